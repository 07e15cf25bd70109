package tessera.jobs.kmeans;

import java.util.Locale;
import java.util.Optional;
import tessera.api.BadInputException;
import tessera.api.Options;
import tessera.api.Points;

/**
 * The options of k-means.
 *
 * @param clusters 0 if there is a file of centroids
 * @param sample 0 if none was asked for
 */
record Settings(
    Optional<String> centroids,
    long clusters,
    long seed,
    long iterations,
    Optional<Double> tolerance,
    int probes,
    long sample,
    int partSize,
    Metric metric,
    boolean distances) {
  /** So many vectors for each cluster train about as well as all do. */
  private static final int ADVISED_FOR_A_CLUSTER = 256;

  /** A round of fewer multiplications takes under a minute of one core. */
  private static final double LONG_ROUND = 2e12;

  private static final int LEAST_CLUSTERS_TO_PROBE = 4096;

  static Settings from(Options options) {
    options.describe("--centroids", "A file of initial centroids, in place of --k.");
    options.describe("--k", "How many clusters.");
    options.describe("--seed", "For the random choice of initial centroids, and of the sample.");
    options.describe("--iterations", "How many rounds at most. With 0, it only assigns.");
    // Above 0, saves the last rounds, in which centroids hardly move; that gain was not measured.
    // It is 0 because a fitting distance depends on the data's scale. Set it if you know that
    // scale. It has no journal entry of its own; journal/decisions/kmeans-arithmetic.md describes
    // the rounds.
    options.describe("--tolerance", "Stops once no centroid moves farther in a round.");
    // Makes a round several times faster for a k in the tens of thousands. Off because some points
    // then miss their nearest centroid. Set it when an exact round takes too long. See
    // journal/decisions/kmeans-at-large-k.md.
    options.describe(
        "--probes",
        "Approximate: searches only the nearest so many of sqrt(k) groups of centroids.");
    // Took 4M vectors with k = 1,000 from 78 s to 16, and holds only the sample. Off because the
    // centroids then fit the other vectors about 1% less well. Set it when there are over 1,000
    // vectors for each cluster. See journal/decisions/kmeans-on-a-sample.md.
    options.describe("--sample", "Trains on so many vectors, and then assigns all in one pass.");
    options.describe(
        "--part-size", "In that pass, how many vectors a partition assigns in one round at most.");
    options.describe("--distances", "Adds each vector's distance: squared, or 1 less the cosine.");
    Settings settings =
        new Settings(
            options.optionalLocation("--centroids"),
            options.integer("--k", 1, Integer.MAX_VALUE, 0),
            options.integer("--seed", Long.MIN_VALUE, Long.MAX_VALUE, 1),
            options.integer("--iterations", 0, Integer.MAX_VALUE, 10),
            options
                .optionalText("--tolerance")
                .map(_ -> options.number("--tolerance", 0, Double.MAX_VALUE, 0)),
            (int) options.integer("--probes", 1, Integer.MAX_VALUE, Nearest.EXACT),
            options.integer("--sample", 1, Integer.MAX_VALUE, 0),
            (int) options.integer("--part-size", 1, Integer.MAX_VALUE, Lloyd.USUAL_PART_SIZE),
            Metric.from(options),
            options.flag("--distances"));
    if (settings.centroids.isPresent()
        && settings.clusters == 0
        && settings.sample == 0
        && options.optionalText("--seed").isPresent()) {
      throw new BadInputException(
          "--seed chooses initial centroids, and --centroids gives them; leave one out");
    } else if (settings.streamed().isEmpty() && options.optionalText("--part-size").isPresent()) {
      throw new BadInputException(
          "--part-size needs --sample, or --centroids with --iterations 0; leave it out");
    }
    return settings;
  }

  boolean onlyAssigns() {
    return centroids.isPresent() && iterations == 0;
  }

  Points.Use use() {
    Points.Reservation drawn =
        new Points.Reservation() {
          @Override
          public Points.Memory of(long count, int dimensions) {
            return memoryFor(clusters, dimensions);
          }

          @Override
          public Optional<String> advice(long count, int dimensions) {
            return Settings.this.advice(clusters, count, dimensions);
          }
        };
    return new Points.Use(
        Optional.of(drawn).filter(_ -> centroids.isEmpty()), metric == Metric.COSINE, streamed());
  }

  Points.Memory memoryFor(long k, int dimensions) {
    return CentroidTable.memoryFor(k, dimensions, sample > 0, iterations > 0);
  }

  /** For a job that a sample would make several times shorter. */
  Optional<String> advice(long k, long count, int dimensions) {
    long advised = ADVISED_FOR_A_CLUSTER * k;
    if (sample > 0
        || iterations == 0
        || count < 4 * advised
        || (double) count * (double) k * dimensions < LONG_ROUND) {
      return Optional.empty();
    }
    boolean probing = probes == Nearest.EXACT && k >= LEAST_CLUSTERS_TO_PROBE;
    return Optional.of(
        String.format(
            Locale.ROOT,
            "every round reads all %,d vectors; --sample %d%s would be far faster and hold less, at a cost that is usually 1 or 2%% higher",
            count,
            advised,
            probing ? " --probes 8" : ""));
  }

  private Optional<Points.Streamed> streamed() {
    long size = onlyAssigns() ? 0 : sample;
    return Optional.of(new Points.Streamed(_ -> size, seed, partSize))
        .filter(_ -> onlyAssigns() || sample > 0);
  }
}
