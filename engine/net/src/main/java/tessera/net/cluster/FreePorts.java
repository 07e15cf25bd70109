package tessera.net.cluster;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Loopback ports that are free now. They lie below the ephemeral range, so no outgoing connection
 * takes one while the process that listens there is down.
 *
 * <p>Another local cluster still could. So programs that start many side by side, as the tests do,
 * set {@code TESSERA_PORT_COUNTER} to one file. Ports are then handed out in order, and none is
 * given again until the whole range has been used.
 */
public final class FreePorts {
  private static final int FIRST = 10_000;
  private static final int END = 32_768;
  private static final int MAX_ATTEMPTS = 1000;

  private FreePorts() {}

  public static List<Integer> take(int count) throws IOException {
    Set<Integer> ports = new LinkedHashSet<>();
    while (ports.size() < count) {
      ports.add(takeConsecutive(1));
    }
    return List.copyOf(ports);
  }

  /** Returns the first of this many free ports in a row. */
  public static int takeConsecutive(int count) throws IOException {
    String counter = System.getenv().getOrDefault("TESSERA_PORT_COUNTER", "");
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      int first =
          counter.isEmpty()
              ? ThreadLocalRandom.current().nextInt(FIRST, END - count)
              : advance(counter, count);
      if (areFree(first, count)) {
        return first;
      }
    }
    throw new IOException("too few free ports between " + FIRST + " and " + (END - 1));
  }

  /**
   * The file holds the next port, as a big-endian int. {@code verification/faults/checker} shares
   * it.
   */
  private static synchronized int advance(String counter, int count) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(counter, "rw")) {
      // Closing the file releases the lock.
      file.getChannel().lock();
      int next = file.length() < Integer.BYTES ? FIRST : file.readInt();
      int first = next < FIRST || next > END - count ? FIRST : next;
      file.seek(0);
      file.writeInt(first + count);
      return first;
    }
  }

  private static boolean areFree(int first, int count) throws IOException {
    for (int port = first; port < first + count; port++) {
      try (ServerSocketChannel probe = ServerSocketChannel.open()) {
        probe.bind(new InetSocketAddress(InetAddress.getByName(Address.LOOPBACK), port));
      } catch (BindException e) {
        return false;
      }
    }
    return true;
  }
}
