package tessera.cli.node;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tessera.cli.cluster.LocalProcesses;
import tessera.cli.command.ClusterOption;
import tessera.net.cluster.ClusterDirectory;
import tessera.net.cluster.DurableFiles;

/** What {@code controller} and {@code worker} have in common. */
final class NodeOptions {
  @Mixin ClusterOption cluster = new ClusterOption();

  @Option(
      names = "--state",
      required = true,
      paramLabel = "DIR",
      description = "A directory on this machine's own disk, for this process alone.")
  Path state;

  @Option(names = "--tied", hidden = true, description = "Ends when standard input does.")
  boolean tied;

  /**
   * Opens the cluster's directory, makes the state directory, and registers this process in {@link
   * LocalProcesses}.
   */
  ClusterDirectory enter() throws IOException {
    ClusterDirectory directory = cluster.open();

    state = DurableFiles.createDirectory(state).toRealPath();
    if (directory.onLoopback() && Files.isWritable(directory.path())) {
      new LocalProcesses(directory.path()).sign(state);
    }
    return directory;
  }

  /**
   * If this process is tied, runs the action and halts once its parent is gone. The parent holds
   * the other end of standard input, which the system closes however the parent ends.
   */
  void whenOrphaned(Runnable action) {
    if (tied) {
      Thread.ofPlatform().name("tie").daemon().start(() -> awaitOrphaning(action));
    }
  }

  private static void awaitOrphaning(Runnable action) {
    try {
      System.in.transferTo(OutputStream.nullOutputStream());
      action.run();
    } catch (IOException _) {
      action.run();
    } finally {
      Runtime.getRuntime().halt(1);
    }
  }
}
