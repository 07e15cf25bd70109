package tessera.net;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;

/** The idle time of the cores that this process may run on, as Linux counts it. */
final class IdleCores {
  private static final String ALLOWED = "Cpus_allowed_list:";
  private static final long NANOS_PER_TICK = 10_000_000;

  private IdleCores() {}

  /** A running total, from the files under {@code /proc}. */
  static long nanos(Path proc) throws IOException {
    BitSet allowed = allowed(proc);
    long ticks = 0;
    try (BufferedReader stat = Files.newBufferedReader(proc.resolve("stat"))) {
      // The sum over all cores comes first, and then "cpuN user nice system idle iowait ...".
      stat.readLine();
      for (String line = stat.readLine();
          line != null && line.startsWith("cpu");
          line = stat.readLine()) {
        String[] fields = line.substring("cpu".length()).split(" ", -1);
        if (allowed.get(Integer.parseInt(fields[0]))) {
          ticks += Long.parseLong(fields[4]) + Long.parseLong(fields[5]);
        }
      }
    }
    if (ticks == 0) {
      throw new IOException("the system counts no idle time for this process's cores");
    }
    return ticks * NANOS_PER_TICK;
  }

  private static BitSet allowed(Path proc) throws IOException {
    BitSet cores = new BitSet();
    for (String line : Files.readAllLines(proc.resolve("self/status"))) {
      if (line.startsWith(ALLOWED)) {
        for (String range : line.substring(ALLOWED.length()).strip().split(",", -1)) {
          String[] ends = range.split("-", -1);
          cores.set(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]) + 1);
        }
      }
    }
    return cores;
  }
}
