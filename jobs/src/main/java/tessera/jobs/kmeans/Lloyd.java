package tessera.jobs.kmeans;

import java.util.function.BiConsumer;
import tessera.api.Aggregate;
import tessera.api.Codec;
import tessera.api.Controller;
import tessera.api.Derived;
import tessera.api.ExactTotal;
import tessera.api.Kernel;
import tessera.api.Partition;
import tessera.api.Points;
import tessera.api.Tables;

/**
 * Lloyd's algorithm. Each round gives every point to its nearest centroid, the lowest of any that
 * tie, and moves every centroid that has points to their mean. After the rounds on a sample, all
 * points are streamed past the centroids.
 *
 * <p>Distances are added in a fixed order and sums are exact, so the centroids and each round's
 * cost have the same bits for any workers, processors and crashes. Centroids and sums are in
 * tables, and each worker reads a replica of the centroids. So only the workers' memory limits k.
 */
final class Lloyd {
  /** A fault repeats the parts since the last checkpoint. Each also writes a file of labels. */
  static final int USUAL_PART_SIZE = 1 << 19;

  final Training training;
  final CentroidTable table;
  final Assignments assignments;
  final Aggregate<ExactTotal> cost;
  private final Aggregate<Double> furthest;
  private final Kernel<Progress> assign;
  private final Kernel<Codec.Nothing> move;

  /** A worker's partitions share one, since they all ask for it in the same round. */
  private final Derived<Centroids> trained;

  Lloyd(Tables tables, Training training) {
    this.training = training;
    table = new CentroidTable(tables, training);
    assignments = new Assignments(tables, training, table);
    cost = tables.aggregate("cost", ExactTotal.CODEC, ExactTotal::merge);
    furthest = tables.aggregate("furthest", Codec.DOUBLE, Math::max);
    assign =
        tables.kernel(
            "assign",
            Progress.CODEC,
            (partition, progress) ->
                partition.update(cost, assignments.renew(partition, progress)));
    move =
        tables.kernel(
            "move", partition -> partition.update(furthest, table.moveToMeans(partition)));
    trained = tables.derived("trained", partition -> partition.get(table.all));
  }

  /** Stops after so many rounds, or once no centroid has moved further than the tolerance. */
  Progress train(Controller controller, long iterations, double tolerance) {
    return controller.loop(
        Progress.CODEC,
        Progress.START,
        progress -> progress.moves() < iterations && progress.furthest() > tolerance,
        progress -> {
          controller.round(assign, progress);
          controller.pass(move);
          return progress.next(controller.get(furthest).orElseThrow());
        });
  }

  /** How many parts each partition streams. */
  int parts(Controller controller) {
    return training.points().parts(training.points().count(controller), controller.partitions());
  }

  /** Finds so many nearest centroids for each point of one part. The training must be over. */
  void stream(Partition partition, int part, int kept, BiConsumer<Points.Batch, Found> visitor) {
    Found found = new Found(kept);
    Nearest search = new Nearest(trained(partition), training.probes(), kept, found::add);
    partition.of(training.points()).stream(
        part,
        batch -> {
          found.begin(batch);
          training.metric().view(batch).forEach(search::add);
          search.flush();
          visitor.accept(batch, found);
        });
  }

  Centroids trained(Partition partition) {
    return partition.get(trained);
  }
}
