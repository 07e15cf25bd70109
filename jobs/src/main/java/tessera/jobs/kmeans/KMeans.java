package tessera.jobs.kmeans;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Optional;
import tessera.api.Aggregate;
import tessera.api.BadInputException;
import tessera.api.Codec;
import tessera.api.Derived;
import tessera.api.ExactTotal;
import tessera.api.Job;
import tessera.api.Kernel;
import tessera.api.Options;
import tessera.api.Output;
import tessera.api.Points;
import tessera.api.Program;
import tessera.api.Shared;
import tessera.api.Tables;

/**
 * Lloyd's algorithm. Each round gives every point to its nearest centroid, the lowest of any that
 * tie, and moves every centroid that has points to their mean. It stops after {@code --iterations}
 * rounds, or once no centroid has moved further than {@code --tolerance}.
 *
 * <p>Distances are added in a fixed order and sums are exact, so the output and each round's cost
 * have the same bits for any workers, processors and crashes. Centroids are doubles until they are
 * written, and the assignments are to the centroids as written.
 */
public final class KMeans implements Job {
  @Override
  public Program declare(Tables tables, Options options) {
    Points points = Points.declare(tables, "vectors", options, tables.output());
    Start start = start(tables, options, points);
    options.describe("--iterations", "How many rounds at most.");
    // Above 0, saves the last rounds, in which centroids hardly move; that gain was not measured.
    // It is 0 because a fitting distance depends on the data's scale. Set it if you know that
    // scale. It has no journal entry of its own; journal/decisions/kmeans-arithmetic.md describes
    // the rounds.
    options.describe("--tolerance", "Stops once no centroid moves farther in a round.");
    long iterations = options.integer("--iterations", 0, Integer.MAX_VALUE, 10);
    double tolerance = options.number("--tolerance", 0, Double.MAX_VALUE, 0);
    boolean hasTolerance = options.optionalText("--tolerance").isPresent();
    Output output = tables.output();

    Aggregate<Scale> range = tables.aggregate("range", Scale.CODEC, Scale::widen);
    Shared<Scale> scale = tables.shared("scale", Scale.CODEC);
    Shared<Centroids> centroids = tables.shared("centroids", Centroids.CODEC);
    Aggregate<long[]> sums = tables.aggregate("sums", Codec.LONGS, ClusterSums::merge);
    Aggregate<ExactTotal> cost = tables.aggregate("cost", ExactTotal.CODEC, ExactTotal::merge);
    Aggregate<long[]> occupied = tables.aggregate("occupied", Codec.LONGS, KMeans::union);
    Derived<Assignments> assignments =
        tables.derived(
            "assignments",
            partition ->
                new Assignments(
                    partition.of(points).size(), partition.get(scale), partition.get(centroids)));

    Kernel<Codec.Nothing> survey =
        tables.kernel(
            "survey", partition -> partition.update(range, Scale.of(partition.of(points))));
    Kernel<Codec.Nothing> assign =
        tables.kernel(
            "assign",
            partition -> {
              Assignments own = partition.get(assignments);
              partition.update(cost, own.renew(partition.of(points), partition.get(centroids)));
              partition.update(sums, own.sums.slice(0));
            });
    Kernel<Codec.Nothing> write =
        tables.kernel(
            "write",
            partition -> {
              Points.View own = partition.of(points);
              Assignments clusters = partition.get(assignments);
              clusters.renew(own, partition.get(centroids));
              Output.Lines lines = partition.of(output);
              BitSet used = new BitSet();
              for (int i = 0; i < own.size(); i++) {
                own.writeId(lines, own.first() + i).add(clusters.clusterOf(i)).endLine();
                used.set(clusters.clusterOf(i));
              }
              partition.update(occupied, used.toLongArray());
            });
    Kernel<Integer> sendSums =
        tables.kernel(
            "send-sums",
            Codec.INT,
            (partition, from) -> {
              Assignments own = partition.get(assignments);
              // This changes nothing, unless a recovery has emptied them since the round.
              own.renew(partition.of(points), partition.get(centroids));
              partition.update(sums, own.sums.slice(from));
            });

    return controller -> {
      Centroids initial = start.choose(controller);
      controller.pass(survey);
      Scale found = controller.get(range).orElseThrow();
      controller.set(scale, found);
      controller.expectRounds(iterations);
      Progress last =
          controller.loop(
              Progress.CODEC,
              new Progress(0, Double.POSITIVE_INFINITY, initial),
              progress -> progress.rounds < iterations && progress.moved > tolerance,
              progress -> {
                controller.set(centroids, progress.centroids);
                controller.round(assign);
                long[] totals = new long[ClusterSums.length(found, progress.centroids.count())];
                for (int from = 0; from < totals.length; from += ClusterSums.SLICE_LENGTH) {
                  if (from > 0) {
                    controller.pass(sendSums, from);
                  }
                  long[] slice = controller.get(sums).orElseThrow();
                  System.arraycopy(slice, 0, totals, from, slice.length);
                }
                return progress.next(ClusterSums.means(found, totals, progress.centroids));
              });
      if (last.moved <= tolerance) {
        controller.note("converged in round " + last.rounds);
      } else if (hasTolerance) {
        controller.warn(
            "did not converge to --tolerance %s in %d rounds (the last moved a centroid by %s; raise --iterations)"
                .formatted(tolerance, last.rounds, (float) last.moved));
      }
      controller.set(centroids, last.centroids.roundedToFloats());
      controller.pass(write);
      int k = last.centroids.count();
      int empty = k - BitSet.valueOf(controller.get(occupied).orElseThrow()).cardinality();
      if (empty > 0) {
        controller.warn(
            "%d of the %d clusters are empty (try fewer clusters, or other initial centroids)"
                .formatted(empty, k));
      }
      controller.write(output, "centroids.fvecs", last.centroids.toFvecs());
    };
  }

  private static long[] union(long[] bits, long[] others) {
    BitSet both = BitSet.valueOf(bits);
    both.or(BitSet.valueOf(others));
    return both.toLongArray();
  }

  private static Start start(Tables tables, Options options, Points points) {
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
    return file.isPresent()
        ? Start.given(tables, points, file.get())
        : new SampledStart(points, (int) k, seed).declare(tables);
  }

  /** The state between rounds, with the furthest that the last one moved any centroid. */
  private record Progress(int rounds, double moved, Centroids centroids) {
    static final Codec<Progress> CODEC =
        Codec.of(
            (progress, out) -> {
              out.writeInt(progress.rounds);
              out.writeDouble(progress.moved);
              Centroids.CODEC.write(progress.centroids, out);
            },
            in -> new Progress(in.readInt(), in.readDouble(), Centroids.CODEC.read(in)));

    Progress next(Centroids means) {
      double furthest = Arrays.stream(means.distancesFrom(centroids)).max().orElse(0);
      return new Progress(rounds + 1, furthest, means);
    }
  }
}
