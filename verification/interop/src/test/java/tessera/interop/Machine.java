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

  private Machine() {}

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
