package tessera.net.cluster;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Loopback ports that are free now. They lie below the ephemeral range, so no outgoing connection
 * takes one while the process that listens there is down.
 */
public final class FreePorts {
  private static final int FIRST = 10_000;
  private static final int END = 32_768;

  private FreePorts() {}

  public static List<Integer> take(int count) throws IOException {
    List<Integer> ports = new ArrayList<>();
    for (int attempt = 0; ports.size() < count; attempt++) {
      if (attempt == END - FIRST) {
        throw new IOException("too few free ports between " + FIRST + " and " + END);
      }
      int port = ThreadLocalRandom.current().nextInt(FIRST, END);
      if (!ports.contains(port) && isFree(port)) {
        ports.add(port);
      }
    }
    return ports;
  }

  private static boolean isFree(int port) throws IOException {
    try (ServerSocketChannel probe = ServerSocketChannel.open()) {
      probe.bind(new InetSocketAddress(InetAddress.getByName(Address.LOOPBACK), port));
      return true;
    } catch (BindException e) {
      return false;
    }
  }
}
