package tessera.cli.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Properties;
import tessera.api.BadInputException;
import tessera.net.cluster.DurableFiles;
import tessera.server.WorkerProcess;

/** How many workers a local cluster has, and how many threads each. */
public record ClusterSize(int workers, int threads) {
  private static final String FILE = "size.properties";

  /** Three workers are the fewest whose checkpoints survive two lost disks. */
  static final int FEWEST_LASTING_WORKERS = 3;

  /** Each is a JVM. More is a slip of the keyboard, which would bring the machine down. */
  private static final int MOST_WORKERS = 1000;

  public ClusterSize {
    if (workers < 1 || workers > MOST_WORKERS) {
      throw new BadInputException(
          "a cluster on one machine has 1 to " + MOST_WORKERS + " workers, not " + workers);
    }
    WorkerProcess.checkThreads(threads);
  }

  /** Fills in what was given as 0, so that the cluster uses each core that this process may. */
  static ClusterSize fitting(int workers, int threads, int fewestWorkers) {
    int cores = Runtime.getRuntime().availableProcessors();
    int fitting =
        threads > 0 ? Math.max(1, cores / threads) : Math.clamp(cores / 4, Math.min(cores, 2), 4);
    int count = workers > 0 ? workers : Math.max(fitting, fewestWorkers);
    return new ClusterSize(count, threads > 0 ? threads : Math.max(1, cores / count));
  }

  public static Optional<ClusterSize> read(Path cluster) throws IOException {
    Path file = cluster.resolve(FILE);
    if (!Files.exists(file)) {
      return Optional.empty();
    }
    Properties saved = DurableFiles.readProperties(file);
    try {
      return Optional.of(
          new ClusterSize(
              Integer.parseInt(saved.getProperty("workers")),
              Integer.parseInt(saved.getProperty("threads"))));
    } catch (NumberFormatException | BadInputException _) {
      throw new BadInputException(file + " is damaged; delete it, and give --workers again");
    }
  }

  void write(Path cluster) throws IOException {
    DurableFiles.write(cluster.resolve(FILE), "workers=" + workers + "\nthreads=" + threads + "\n");
  }
}
