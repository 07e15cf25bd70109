package tessera.server.child;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import jdk.jfr.consumer.RecordedFrame;
import jdk.jfr.consumer.RecordedStackTrace;
import jdk.jfr.consumer.RecordingFile;

/** Samples another JVM with its Flight Recorder, by processor time, so that native code counts. */
final class FlightRecording {
  /** Keeps the result within one message. */
  private static final int MOST_STACKS = 2000;

  private static final int JCMD_SECONDS = 30;

  private FlightRecording() {}

  static Map<String, Long> sample(long pid, Duration duration) throws IOException {
    // The recorder replaces a file with one that all may read, so only a directory keeps it
    // private.
    Path directory = Files.createTempDirectory("tessera-profile");
    Path file = directory.resolve("samples.jfr");
    String name = " name=" + directory.getFileName();
    try {
      jcmd(
          pid,
          "JFR.start settings=none +jdk.CPUTimeSample#enabled=true +jdk.CPUTimeSample#stackTrace=true +jdk.CPUTimeSample#throttle=10ms"
              + name);
      Thread.sleep(duration);
      jcmd(pid, "JFR.stop filename=\"" + file + '"' + name);
      return countStacks(file);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the worker is stopping");
    } finally {
      Files.deleteIfExists(file);
      Files.delete(directory);
    }
  }

  private static void jcmd(long pid, String command) throws IOException, InterruptedException {
    Process jcmd =
        new ProcessBuilder(
                System.getProperty("java.home") + "/bin/jcmd", Long.toString(pid), command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start();
    if (!jcmd.waitFor(JCMD_SECONDS, TimeUnit.SECONDS) || jcmd.exitValue() != 0) {
      jcmd.destroyForcibly();
      throw new IOException("the executor has ended, or does not answer");
    }
  }

  private static Map<String, Long> countStacks(Path file) throws IOException {
    Map<String, Long> counts = new HashMap<>();
    try (RecordingFile events = new RecordingFile(file)) {
      while (events.hasMoreEvents()) {
        RecordedStackTrace stack = events.readEvent().getStackTrace();
        if (stack != null) {
          counts.merge(fold(stack), 1L, Long::sum);
        }
      }
    }
    return counts.entrySet().stream()
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .limit(MOST_STACKS)
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  /** Leaves out the classes of lambdas, whose names differ between processes. */
  private static String fold(RecordedStackTrace stack) {
    return stack.getFrames().reversed().stream()
        .map(RecordedFrame::getMethod)
        .filter(method -> !method.isHidden())
        .map(method -> method.getType().getName() + "." + method.getName())
        .collect(Collectors.joining(";"));
  }
}
