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
 *
 * <p>Another local cluster still could. So programs that start many side by side, as the tests do,
 * each set {@code TESSERA_PORT_SLICE} to a different number, and get disjoint parts of the range.
 */
public final class FreePorts {
  private static final PortRange ALL = new PortRange(10_000, 32_767);
  private static final int SLICES = 16;

  private FreePorts() {}

  public static List<Integer> take(int count) throws IOException {
    PortRange range = range();
    List<Integer> ports = new ArrayList<>();
    for (int attempt = 0; ports.size() < count; attempt++) {
      if (attempt == range.last() - range.first()) {
        throw new IOException(
            "too few free ports between " + range.first() + " and " + range.last());
      }
      int port = ThreadLocalRandom.current().nextInt(range.first(), range.last() + 1);
      if (!ports.contains(port) && isFree(port)) {
        ports.add(port);
      }
    }
    return ports;
  }

  /** The ports that this process may choose from. */
  public static PortRange range() {
    String slice = System.getenv().getOrDefault("TESSERA_PORT_SLICE", "");
    if (!slice.matches("[0-9]{1,9}")) {
      return ALL;
    }
    int width = (ALL.last() - ALL.first() + 1) / SLICES;
    int first = ALL.first() + Integer.parseInt(slice) % SLICES * width;
    return new PortRange(first, first + width - 1);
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
