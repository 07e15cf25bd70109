package tessera.net;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/**
 * What Linux has counted of the whole machine's network traffic, so also of a DataNode's. Where
 * those counters do not exist, the total stays zero. They are read from memory and never block.
 */
final class NetworkStatistics {
  // Fields of a line of /proc/net/dev, after the interface's name.
  private static final int BYTES_RECEIVED = 0;
  private static final int BYTES_SENT = 8;

  private final Path counters;
  private final Map<String, Long> bytesByInterface = new HashMap<>();
  private long total;

  /** The root is that of the file system. */
  NetworkStatistics(Path root) {
    counters = root.resolve("proc/net/dev");
  }

  /**
   * A running total of the bytes received and sent. Each call adds those of the busiest interface
   * only, since bonds, bridges and tunnels count the same bytes again.
   */
  long read() {
    long busiest = 0;
    try {
      for (String line : Files.readAllLines(counters)) {
        int colon = line.indexOf(':');
        String name = line.substring(0, Math.max(0, colon)).strip();
        if (!name.isEmpty() && !name.equals("lo")) {
          String[] fields = line.substring(colon + 1).strip().split("\\s+", -1);
          long bytes = Long.parseLong(fields[BYTES_RECEIVED]) + Long.parseLong(fields[BYTES_SENT]);
          Long before = bytesByInterface.put(name, bytes);
          busiest = Math.max(busiest, before == null ? 0 : bytes - before);
        }
      }
    } catch (IOException | NumberFormatException | IndexOutOfBoundsException e) {
      // This is not Linux as we know it. The network then looks idle.
    }
    total += busiest;
    return total;
  }
}
