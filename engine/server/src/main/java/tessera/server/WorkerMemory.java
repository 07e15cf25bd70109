package tessera.server;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.Locale;
import java.util.Map;
import tessera.api.BadInputException;

/**
 * How much memory a worker has for its jobs.
 *
 * @param totalBytes what all of its executors may take together
 * @param heapBytes the heap of an executor whose job has no budget
 */
public record WorkerMemory(long totalBytes, long heapBytes) {
  /** Of the machine. The rest is for the JVMs themselves, the system and its file cache. */
  public static final double DEFAULT_PERCENT = 80;

  /** The rest is for what the executor holds off the heap, and for a small job beside it. */
  private static final double HEAP_SHARE = 0.9;

  private static final long LEAST_HEAP_BYTES = 32 << 20;

  /** A program holds no tables. One that leaks fails sooner with a small heap, and harms less. */
  private static final long DEFAULT_DRIVER_HEAP_BYTES = 1L << 30;

  /** The launcher script gives a driver this much at its start. */
  private static final long MIN_DRIVER_HEAP_BYTES = 64 << 20;

  /** From {@code TESSERA_MEMORY} and {@code TESSERA_HEAP}, and the machine or container. */
  public static WorkerMemory of(Map<String, String> environment) {
    long total =
        sizeOrShare(
            "TESSERA_MEMORY", environment.getOrDefault("TESSERA_MEMORY", DEFAULT_PERCENT + "%"));
    String given = environment.getOrDefault("TESSERA_HEAP", "");
    long heap = given.isEmpty() ? (long) (HEAP_SHARE * total) : sizeOrShare("TESSERA_HEAP", given);
    heap = Math.max(LEAST_HEAP_BYTES, heap >> 20 << 20);
    return new WorkerMemory(Math.max(total, heap), heap);
  }

  /** The heap of a controller's drivers, from {@code TESSERA_DRIVER_HEAP}. */
  static long driverHeapBytes(Map<String, String> environment) {
    String variable = "TESSERA_DRIVER_HEAP";
    String given = environment.getOrDefault(variable, "");
    long heap =
        given.isEmpty()
            ? Math.min(DEFAULT_DRIVER_HEAP_BYTES, sizeOrShare(variable, "50%"))
            : sizeOrShare(variable, given);
    return Math.max(MIN_DRIVER_HEAP_BYTES, heap >> 20 << 20);
  }

  /** The heap that an executor gets by default on a machine with this much memory. */
  public static long defaultHeapBytes(long machineBytes) {
    return (long) (HEAP_SHARE * DEFAULT_PERCENT / 100 * machineBytes);
  }

  /** Reads a size such as {@code 900m}, {@code 1.5g} or {@code 2GiB}, in powers of 1024. */
  public static long parseSize(String option, String text) {
    String size = text.toLowerCase(Locale.ROOT).replaceFirst("(?<=[kmgt])i?b$", "");
    if (!size.matches("\\d{1,15}|\\d{1,6}(\\.\\d+)?[kmgt]") || !size.matches(".*[1-9].*")) {
      throw new BadInputException(
          option + ": expected a size such as 900m or 12g, found \"" + text + "\"");
    }
    int power = 1 + "kmgt".indexOf(size.charAt(size.length() - 1));
    double number = Double.parseDouble(power == 0 ? size : size.substring(0, size.length() - 1));
    return (long) (number * (1L << 10 * power));
  }

  private static long sizeOrShare(String variable, String text) {
    if (!text.matches("\\d{1,3}(\\.\\d+)?%")) {
      return parseSize(variable, text);
    }
    var system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    double percent = Double.parseDouble(text.substring(0, text.length() - 1));
    return (long) (percent / 100 * system.getTotalMemorySize());
  }
}
