package tessera.server.child;

import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tessera.protocol.ProcessExit;
import tessera.protocol.ProcessExit.Cause;

/**
 * Reads HotSpot's fatal error log. A child is told to write one when its heap is full too, because
 * that needs no heap, and gives the name and stack of the thread that failed.
 */
final class CrashReport {
  private static final Pattern OUT_OF_MEMORY = Pattern.compile("OutOfMemory encountered: (.*)");
  private static final Pattern SIGNAL = Pattern.compile("(?m)^#\\s+(SIG\\w+|fatal error: .*)");
  private static final Pattern CURRENT_THREAD =
      Pattern.compile("(?m)^Current thread [^\"\n]*\"(.*)\"");
  private static final Pattern ANY_THREAD = Pattern.compile("JavaThread \"(round [^\"]*)\"");
  private static final Pattern FRAME =
      Pattern.compile("(?m)^(?:j |J \\d+\\S* +(?:c[12] )?) *([^\\s(]+)\\(");
  private static final int MOST_FRAMES = 100;

  private CrashReport() {}

  /** {@code sampled} is what {@link HeapGrowthSampler} last said, or empty. */
  static ProcessExit parse(String log, String location, String sampled) {
    String place = place(log);
    Optional<String> memory = first(OUT_OF_MEMORY, log);
    boolean bystander = memory.isPresent() && !runsJobCode(first(CURRENT_THREAD, log).orElse(""));
    String stack =
        stack(log) + (bystander ? sampled : "") + "The JVM's report is in " + location + "\n";
    return memory.isPresent()
        ? new ProcessExit(
            Cause.OUT_OF_MEMORY,
            "ran out of memory (OutOfMemoryError: " + memory.get() + ")",
            place,
            stack)
        : new ProcessExit(
            Cause.CRASHED, "crashed (" + first(SIGNAL, log).orElse("JVM") + ")", place, stack);
  }

  /** A thread that runs a kernel is named by its round and partition. Others give no place. */
  static String placeIn(String threadName) {
    return threadName.startsWith("round ") ? threadName : "";
  }

  static boolean runsJobCode(String threadName) {
    return !placeIn(threadName).isEmpty() || threadName.equals("program");
  }

  static String format(Stream<?> frames) {
    return frames
        .limit(MOST_FRAMES)
        .map(frame -> "\tat " + frame + "\n")
        .collect(Collectors.joining());
  }

  /** Any thread may be the one to find the heap full, so the running kernels come second. */
  private static String place(String log) {
    return first(CURRENT_THREAD, log)
        .filter(name -> !placeIn(name).isEmpty())
        .orElseGet(() -> String.join(" or ", all(ANY_THREAD, log).distinct().limit(4).toList()));
  }

  private static String stack(String log) {
    int start = Math.max(log.indexOf("\nJava frames:"), log.indexOf("\nNative frames:"));
    int end = log.indexOf("\n\n", start);
    if (start < 0 || end < 0) {
      return "";
    }
    return format(all(FRAME, log.substring(start, end)));
  }

  private static Optional<String> first(Pattern pattern, String text) {
    return all(pattern, text).findFirst();
  }

  private static Stream<String> all(Pattern pattern, String text) {
    return pattern.matcher(text).results().map(match -> match.group(1));
  }
}
