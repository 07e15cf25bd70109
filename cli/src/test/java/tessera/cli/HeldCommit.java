package tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.cli.Command.eventually;

import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Holds the commit of a job with {@code --overwrite} just before it removes the old files.
 * Preparing and committing each read the list of those, and then the old marker. Both become pipes,
 * whose readers wait for a writer.
 */
final class HeldCommit {
  private final Path output;

  /** The first thing that the commit removes. */
  private final Path earlierClaim;

  private Closeable marker = () -> {};

  /** Before the job is started. */
  HeldCommit(Path output) throws IOException {
    this.output = output;
    earlierClaim = Files.createDirectories(output.resolve("_staging-1000000000000"));
  }

  /** Waits for the job's claim. The job must be held, so that it cannot prepare its commit yet. */
  void set() throws Exception {
    Files.delete(list());
    for (Path pipe : List.of(lastClaim().resolve("_replaces"), output.resolve("_SUCCESS"))) {
      assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    }
  }

  void awaitBegun() throws IOException {
    open(list());
    // It is read again before each claim is revoked, so it stays open.
    marker = new RandomAccessFile(output.resolve("_SUCCESS").toFile(), "rw");
    eventually().until(() -> Files.notExists(earlierClaim));
    Files.delete(output.resolve("_SUCCESS"));
  }

  void release() throws IOException {
    open(list());
    marker.close();
  }

  private Path list() {
    return eventually().until(() -> lastClaim().resolve("_replaces"), Files::exists);
  }

  private Path lastClaim() throws IOException {
    return output.resolve(
        Results.names(output).stream()
            .filter(name -> name.startsWith("_staging-"))
            .max(String::compareTo)
            .orElseThrow());
  }

  /** In another process, so that a reader that never comes fails the test, and does not hang it. */
  private static void open(Path pipe) throws IOException {
    Process writer = new ProcessBuilder("bash", "-c", ": >\"$0\"", pipe.toString()).start();
    try {
      eventually().until(() -> !writer.isAlive());
    } finally {
      writer.destroyForcibly();
    }
  }
}
