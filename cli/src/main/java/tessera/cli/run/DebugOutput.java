package tessera.cli.run;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import tessera.server.child.JvmLauncher;

/**
 * {@code run --debug}. If a cluster's directory has a debug folder, the launcher script starts the
 * job's processes with a debugger agent, and sends what they print to files there. This shows it.
 */
final class DebugOutput {
  private static final String AGENT_LINE = "Listening for transport dt_socket at address: ";
  private static final long POLL_MILLIS = 50;

  private DebugOutput() {}

  /** Called before the cluster starts. */
  static void show(Path cluster) throws IOException {
    Path folder = Files.createDirectory(cluster.resolve(JvmLauncher.DEBUG_FOLDER));
    follow(folder.resolve("executor"), "The kernels wait for a debugger at localhost:");
    follow(folder.resolve("driver"), "The program's debugger is optional, and attaches first: ");
  }

  private static void follow(Path file, String announcement) throws IOException {
    var in =
        new InputStreamReader(Files.newInputStream(Files.createFile(file)), StandardCharsets.UTF_8);
    Thread.startVirtualThread(() -> copy(new BufferedReader(in), announcement));
  }

  private static void copy(BufferedReader lines, String announcement) {
    try (lines) {
      while (true) {
        String line = lines.readLine();
        if (line == null) {
          Thread.sleep(POLL_MILLIS);
        } else {
          System.err.println(line.replace(AGENT_LINE, announcement));
        }
      }
    } catch (IOException | InterruptedException e) {
      System.err.println("Cannot show what the job prints: " + e);
    }
  }
}
