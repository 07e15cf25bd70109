package tessera.interop;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import tessera.net.cluster.FreePorts;

/** Folders, ports and commands on the machine that runs the tests. */
final class Machine {
  static final Path ROOT = Path.of(System.getProperty("tessera.root")).normalize();
  static final Path TARGET = Path.of(System.getProperty("tessera.target"));

  private static final Path TESSERA = Path.of(System.getProperty("tessera.home"), "tessera");

  private Machine() {}

  /** The packaged command, with the test's S3 server. */
  static ProcessBuilder tessera(Object... words) {
    ProcessBuilder command = command(words);
    command.command().addFirst(TESSERA.toString());
    command.environment().putAll(S3Server.ENVIRONMENT);
    return command;
  }

  static Path jarOfInputCounters(Path scratch) {
    Path tools = Path.of(System.getProperty("java.home"), "bin");
    Path source = ROOT.resolve("verification/faults/jobs/InputCounters.java");
    Path classes = scratch.resolve("classes");
    Path jar = scratch.resolve("job.jar");
    run(tools.resolve("javac"), "-cp", TESSERA.resolveSibling("lib/*"), "-d", classes, source);
    run(tools.resolve("jar"), "cf", jar, "-C", classes, ".");
    return jar;
  }

  static Path scratch(String name) throws IOException {
    return Files.createTempDirectory(TARGET, name);
  }

  /** The first of some free ports in a row. */
  static int freePorts(int count) {
    try {
      return FreePorts.takeConsecutive(count);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static ProcessBuilder command(Object... words) {
    ProcessBuilder command =
        new ProcessBuilder(Arrays.stream(words).map(Object::toString).toArray(String[]::new));
    command.environment().put("JAVA_HOME", System.getProperty("java.home"));
    return command.redirectErrorStream(true);
  }

  /** Runs a command that must succeed, and returns what it printed. */
  static String run(Object... words) {
    return run(command(words));
  }

  static String run(ProcessBuilder command) {
    try {
      Process process = command.start();
      String output = new String(process.getInputStream().readAllBytes(), UTF_8);
      assertThat(process.waitFor()).as("%s%n%s", command.command(), output).isZero();
      return output;
    } catch (IOException | InterruptedException e) {
      throw new AssertionError(e);
    }
  }
}
