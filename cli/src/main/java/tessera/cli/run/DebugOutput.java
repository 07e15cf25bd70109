package tessera.cli.run;

import java.io.BufferedReader;
import java.io.FileReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import tessera.cli.cluster.ThrowawayCluster;

/**
 * {@code run --debug}. If a throw-away cluster's directory has a debug folder, the launcher script
 * starts the job's processes with a debugger agent, and sends what they print to files there. This
 * shows it.
 */
final class DebugOutput {
  private static final String AGENT_LINE = "Listening for transport dt_socket at address: ";
  private static final String KERNELS = "The kernels wait for a debugger at localhost:";
  private static final String PROGRAM = "To stop in the program too, first attach another to ";
  private static final long POLL_MILLIS = 50;

  private DebugOutput() {}

  /** Called before the cluster starts. */
  static void show(Path cluster) throws IOException {
    Path folder = Files.createDirectory(cluster.resolve(ThrowawayCluster.DEBUG_FOLDER));
    BufferedReader executor = create(folder.resolve("executor"));
    BufferedReader driver = create(folder.resolve("driver"));
    Thread.startVirtualThread(() -> follow(executor, driver));
  }

  private static BufferedReader create(Path file) throws IOException {
    return new BufferedReader(
        new FileReader(Files.createFile(file).toFile(), StandardCharsets.UTF_8));
  }

  private static void follow(BufferedReader executor, BufferedReader driver) {
    try (executor;
        driver) {
      // The port at which the job waits is the first to be shown.
      while (!executor.ready()) {
        Thread.sleep(POLL_MILLIS);
      }
      while (true) {
        executor.lines().forEach(line -> System.err.println(line.replace(AGENT_LINE, KERNELS)));
        driver.lines().forEach(line -> System.err.println(line.replace(AGENT_LINE, PROGRAM)));
        Thread.sleep(POLL_MILLIS);
      }
    } catch (IOException | InterruptedException e) {
      System.err.println("Cannot show what the job prints: " + e);
    }
  }
}
