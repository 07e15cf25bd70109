package tessera.cli;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;

/** One run of the packaged {@code tessera}, as a user's shell would start it. */
record Command(Process process, Path outFile, Path errFile) {
  /** Only a hang takes this long. */
  static final Duration HANG = Duration.ofMinutes(1);

  static final Path HOME = Path.of(System.getProperty("tessera.home"));

  static {
    // The tests then run what users do, start-up caches and all. Of several forks, one trains and
    // the others wait, so that no cache is replaced while a test runs.
    Path build = HOME.getParent();
    try (FileChannel channel = FileChannel.open(build.resolve("training.lock"), CREATE, WRITE);
        FileLock _ = channel.lock()) {
      if (!isTrained()) {
        start(Files.createTempDirectory(build, "training"), "train").succeeds();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Whether the cache that training moves into place last is newer than every jar. */
  private static boolean isTrained() {
    File lib = HOME.resolve("lib").toFile();
    long trained = new File(lib, "vector-executor.aot").lastModified();
    return Stream.of(lib.listFiles((_, name) -> name.endsWith(".jar")))
        .allMatch(jar -> jar.lastModified() < trained);
  }

  /** Starts a command in the directory, which also takes its temporary files. */
  static Command start(Path directory, Object... words) {
    return startFrom(HOME, directory, words);
  }

  /** The same, with the package at {@code home}. */
  static Command startFrom(Path home, Path directory, Object... words) {
    List<String> line = new ArrayList<>();
    line.addAll(List.of("bash", home + "/tessera"));
    for (Object word : words) {
      if (word instanceof Collection<?> several) {
        several.forEach(each -> line.add(each.toString()));
      } else {
        line.add(word.toString());
      }
    }
    return startProgram(directory, line);
  }

  /** Starts any program in the directory. */
  static Command startProgram(Path directory, List<String> line) {
    try {
      Path out = Files.createTempFile(directory, "stdout", "");
      Path err = Files.createTempFile(directory, "stderr", "");
      ProcessBuilder builder = new ProcessBuilder(line).directory(directory.toFile());
      builder.environment().put("TESSERA_HEAP", "384m");
      builder.environment().put("TMPDIR", directory.toString());
      return new Command(
          builder.redirectOutput(out.toFile()).redirectError(err.toFile()).start(), out, err);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static ConditionFactory eventually() {
    return Awaitility.await().atMost(HANG).pollInterval(Duration.ofMillis(10)).pollInSameThread();
  }

  /** Stops a node and its children, as if its machine had been suspended. */
  static void pause(long node) throws Exception {
    signalWithChildren("STOP", node);
  }

  static void resume(long node) throws Exception {
    signalWithChildren("CONT", node);
  }

  /** A child may end meanwhile. */
  private static void signalWithChildren(String name, long node) throws Exception {
    signal(name, node);
    for (ProcessHandle child : ProcessHandle.of(node).orElseThrow().children().toList()) {
      new ProcessBuilder("bash", "-c", "kill -" + name + " " + child.pid()).start().waitFor();
    }
  }

  static void signal(String name, long pid) throws Exception {
    assertThat(new ProcessBuilder("bash", "-c", "kill -" + name + " " + pid).start().waitFor())
        .isZero();
  }

  /** Waits until this command's job is held in its trap, and returns that worker's pid. */
  long awaitTrap(Path bait) {
    return Long.parseLong(
        eventually()
            .failFast(() -> assertThat(process.isAlive()).as(this::err).isTrue())
            .until(() -> read(bait), pid -> !pid.isEmpty()));
  }

  int status() {
    Process ended =
        process.onExit().completeOnTimeout(null, HANG.toSeconds(), TimeUnit.SECONDS).join();
    if (ended == null) {
      process.destroyForcibly();
      throw new AssertionError("the command hangs, having said:\n" + err());
    }
    return ended.exitValue();
  }

  Command exitsWith(int expected) {
    assertThat(status()).as(this::err).isEqualTo(expected);
    return this;
  }

  Command succeeds() {
    return exitsWith(0);
  }

  String out() {
    return read(outFile);
  }

  String err() {
    return read(errFile);
  }

  static String read(Path file) {
    try {
      return Files.exists(file) ? Files.readString(file) : "";
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
