package tessera.jobs.kmeans;

import java.util.Optional;
import java.util.function.LongUnaryOperator;
import java.util.function.ObjIntConsumer;
import tessera.api.BadInputException;
import tessera.api.Codec;
import tessera.api.Controller;
import tessera.api.FileInput;
import tessera.api.Kernel;
import tessera.api.Points;
import tessera.api.Tables;

/** A way to choose the first centroids. It uses passes, so that rounds are Lloyd's iterations. */
interface Start {
  /** With a sample, the rounds are too short for a pick on one core among more. */
  int MOST_PICKED_FOR_A_SAMPLE = 256;

  /** Fills the table of centroids, and returns their number. */
  int choose(Controller controller);

  /** Centroids from a file, which is read and checked as any other table of points is. */
  static Start given(Tables tables, Training training, CentroidTable table, Settings settings) {
    Points points = training.points();
    Points given =
        Points.declare(
            tables,
            "initial",
            FileInput.of(settings.centroids().orElseThrow()),
            new Points.Use(
                Optional.of(settings::memoryFor),
                points.use().nonZero(),
                Optional.of(new Points.Streamed(_ -> 0, 0, Integer.MAX_VALUE))));
    Kernel<Codec.Nothing> gather =
        tables.kernel(
            "gather",
            partition -> {
              Points.View own = partition.of(given);
              Points.Visitor put =
                  (number, values, offset) ->
                      table.put(partition, number, Centroid.of(values, offset, own.dimensions()));
              own.stream(0, batch -> training.metric().view(batch).forEach(put));
            });
    return controller -> {
      int found = given.dimensions(controller);
      int expected = points.dimensions(controller);
      if (found != expected) {
        throw new BadInputException(
            "%s: the centroids have %d dimensions, but the vectors of %s have %d"
                .formatted(given.location(), found, points.location(), expected));
      } else if (!settings.onlyAssigns()) {
        checkCount(controller, training, given.count(controller), given.location());
      }
      controller.pass(gather);
      return Math.toIntExact(given.count(controller));
    };
  }

  /**
   * Points of the input, which depend only on the input and the seed.
   *
   * @param clustersFor how many, for the count of the input
   */
  static Start drawn(
      Tables tables,
      Training training,
      CentroidTable table,
      LongUnaryOperator clustersFor,
      long seed) {
    Pool pool = new Pool(tables, training, seed);
    ObjIntConsumer<Controller> few = new SampledStart(pool, table, seed).declare(tables);
    ObjIntConsumer<Controller> many = new BatchedStart(pool, table, seed).declare(tables);
    return controller -> {
      int clusters = (int) clustersFor.applyAsLong(training.points().count(controller));
      checkCount(controller, training, clusters, "--k");
      pool.fill(controller, clusters);
      boolean picks =
          SampledStart.isQuick(clusters, training.points().dimensions(controller))
              && (!training.isSampled() || clusters <= MOST_PICKED_FOR_A_SAMPLE);
      (picks ? few : many).accept(controller, clusters);
      return clusters;
    };
  }

  /** Refuses a number of clusters that the points cannot fill, naming where it came from. */
  private static void checkCount(
      Controller controller, Training training, long clusters, String origin) {
    long count = training.points().count(controller);
    if (clusters > count) {
      throw new BadInputException(
          "%s: k is %d, but %s holds only %d vectors"
              .formatted(origin, clusters, training.points().location(), count));
    } else if (clusters > training.count(controller)) {
      throw new BadInputException(
          "%s: k is %d, but --sample takes only %d vectors; give it at least 64 for each cluster"
              .formatted(origin, clusters, training.count(controller)));
    }
  }
}
