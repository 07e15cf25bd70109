package tessera.jobs.kmeans;

import java.util.BitSet;
import java.util.Optional;
import tessera.api.Aggregate;
import tessera.api.BadInputException;
import tessera.api.Codec;
import tessera.api.ExactTotal;
import tessera.api.Job;
import tessera.api.Kernel;
import tessera.api.Options;
import tessera.api.Output;
import tessera.api.Points;
import tessera.api.Program;
import tessera.api.Tables;

/**
 * Lloyd's algorithm. Each round gives every point to its nearest centroid, the lowest of any that
 * tie, and moves every centroid that has points to their mean. It stops after {@code --iterations}
 * rounds, or once no centroid has moved further than {@code --tolerance}.
 *
 * <p>Distances are added in a fixed order and sums are exact, so the output and each round's cost
 * have the same bits for any workers, processors and crashes. Centroids are doubles until they are
 * written, and the assignments are to the centroids as written.
 *
 * <p>Centroids and sums are in tables, and each worker reads a replica of the centroids. So only
 * the workers' memory limits k.
 */
public final class KMeans implements Job {
  @Override
  public Program declare(Tables tables, Options options) {
    options.describe("--centroids", "A file of initial centroids, in place of --k.");
    options.describe("--k", "How many clusters.");
    options.describe("--seed", "For the random choice of initial centroids.");
    Optional<String> file = options.optionalLocation("--centroids");
    long k = options.integer("--k", 1, Integer.MAX_VALUE, 0);
    long seed = options.integer("--seed", Long.MIN_VALUE, Long.MAX_VALUE, 1);
    if (file.isPresent() == (k > 0)) {
      throw new BadInputException("kmeans needs either --k K or --centroids FILE, and not both");
    } else if (file.isPresent() && options.optionalText("--seed").isPresent()) {
      throw new BadInputException(
          "--seed chooses initial centroids, and --centroids gives them; leave one out");
    }
    Output output = tables.output();
    Points points =
        file.isPresent()
            ? Points.declare(tables, "vectors", options, output)
            : Points.declare(
                tables,
                "vectors",
                options,
                output,
                (_, dimensions) -> CentroidTable.memoryFor(k, dimensions));
    CentroidTable table = new CentroidTable(tables);
    Start start =
        file.isPresent()
            ? Start.given(tables, points, table, file.get())
            : Start.drawn(tables, points, table, (int) k, seed);
    options.describe("--iterations", "How many rounds at most.");
    // Above 0, saves the last rounds, in which centroids hardly move; that gain was not measured.
    // It is 0 because a fitting distance depends on the data's scale. Set it if you know that
    // scale. It has no journal entry of its own; journal/decisions/kmeans-arithmetic.md describes
    // the rounds.
    options.describe("--tolerance", "Stops once no centroid moves farther in a round.");
    long iterations = options.integer("--iterations", 0, Integer.MAX_VALUE, 10);
    double tolerance = options.number("--tolerance", 0, Double.MAX_VALUE, 0);
    boolean hasTolerance = options.optionalText("--tolerance").isPresent();
    // Makes a round several times faster for a k in the tens of thousands. Off because some points
    // then miss their nearest centroid. Set it when an exact round takes too long. See
    // journal/decisions/kmeans-at-large-k.md.
    options.describe(
        "--probes",
        "Approximate: searches only the nearest so many of sqrt(k) groups of centroids.");
    long given = options.integer("--probes", 1, Integer.MAX_VALUE, 0);
    int probes = given == 0 ? Nearest.EXACT : (int) given;

    Assignments assignments = new Assignments(tables, points, table, probes);
    CentroidFile centroidFile = new CentroidFile(tables, table);
    Aggregate<ExactTotal> cost = tables.aggregate("cost", ExactTotal.CODEC, ExactTotal::merge);
    Aggregate<Double> furthest = tables.aggregate("furthest", Codec.DOUBLE, Math::max);
    Aggregate<long[]> occupied = tables.aggregate("occupied", Codec.LONGS, KMeans::union);

    Kernel<Progress> assign =
        tables.kernel(
            "assign",
            Progress.CODEC,
            (partition, progress) ->
                partition.update(cost, assignments.renew(partition, progress)));
    Kernel<Codec.Nothing> move =
        tables.kernel(
            "move", partition -> partition.update(furthest, table.moveToMeans(partition)));
    Kernel<Progress> write =
        tables.kernel(
            "write",
            Progress.CODEC,
            (partition, progress) -> {
              Points.View own = partition.of(points);
              CentroidTable.Rounded rounded = partition.get(table.rounded);
              int[] clusters =
                  assignments.search(
                      partition,
                      rounded.centroids(),
                      progress.rounded(rounded.moved()),
                      (_, _) -> {});
              Output.Lines lines = partition.of(output);
              BitSet used = new BitSet();
              for (int i = 0; i < own.size(); i++) {
                own.writeId(lines, own.first() + i).add(clusters[i]).endLine();
                used.set(clusters[i]);
              }
              partition.update(occupied, used.toLongArray());
            });

    return controller -> {
      int clusters = start.choose(controller);
      Runnable writeCentroids =
          centroidFile.writer(controller, clusters, points.dimensions(controller));
      if (probes < Groups.countFor(clusters)) {
        controller.note(
            "the clusters are approximate: each vector searches %d of about %d groups of centroids"
                .formatted(probes, Groups.countFor(clusters)));
      }
      controller.expectRounds(iterations);
      Progress last =
          controller.loop(
              Progress.CODEC,
              Progress.START,
              progress -> progress.moves() < iterations && progress.furthest() > tolerance,
              progress -> {
                controller.round(assign, progress);
                controller.pass(move);
                return progress.next(controller.get(furthest).orElseThrow());
              });
      if (last.furthest() <= tolerance) {
        controller.note("converged in round " + last.moves());
      } else if (hasTolerance) {
        controller.warn(
            "did not converge to --tolerance %s in %d rounds (the last moved a centroid by %s; raise --iterations)"
                .formatted(tolerance, last.moves(), (float) last.furthest()));
      }
      writeCentroids.run();
      controller.pass(write, last);
      int empty = clusters - BitSet.valueOf(controller.get(occupied).orElseThrow()).cardinality();
      if (empty > 0) {
        controller.warn(
            "%d of the %d clusters are empty (try fewer clusters, or other initial centroids)"
                .formatted(empty, clusters));
      }
    };
  }

  private static long[] union(long[] bits, long[] others) {
    BitSet both = BitSet.valueOf(bits);
    both.or(BitSet.valueOf(others));
    return both.toLongArray();
  }
}
