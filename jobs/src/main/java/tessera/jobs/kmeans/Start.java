package tessera.jobs.kmeans;

import tessera.api.BadInputException;
import tessera.api.Codec;
import tessera.api.Controller;
import tessera.api.FileInput;
import tessera.api.Kernel;
import tessera.api.Points;
import tessera.api.Tables;

/** A way to choose the first centroids. It uses passes, so that rounds are Lloyd's iterations. */
interface Start {
  /** Fills the table of centroids, and returns their number. */
  int choose(Controller controller);

  /** Centroids from a file, which is loaded and checked as any other table of points is. */
  static Start given(Tables tables, Points points, CentroidTable table, String location) {
    Points given =
        Points.declare(tables, "initial", FileInput.of(location), CentroidTable::memoryFor);
    Kernel<Codec.Nothing> gather =
        tables.kernel(
            "gather",
            partition -> {
              Points.View own = partition.of(given);
              own.forEach(
                  (number, values, offset) ->
                      table.put(
                          partition, number, Centroids.widen(values, offset, own.dimensions())));
            });
    return controller -> {
      int found = given.dimensions(controller);
      int expected = points.dimensions(controller);
      if (found != expected) {
        throw new BadInputException(
            "%s: the centroids have %d dimensions, but the vectors of %s have %d"
                .formatted(given.location(), found, points.location(), expected));
      }
      checkCount(controller, points, given.count(controller), given.location());
      controller.pass(gather);
      return Math.toIntExact(given.count(controller));
    };
  }

  /** Points of the input, which depend only on the input and the seed. */
  static Start drawn(Tables tables, Points points, CentroidTable table, int clusters, long seed) {
    Start few = new SampledStart(points, table, clusters, seed).declare(tables);
    Start many = new BatchedStart(points, table, clusters, seed).declare(tables);
    return controller -> {
      checkCount(controller, points, clusters, "--k");
      return (SampledStart.isQuick(clusters, points.dimensions(controller)) ? few : many)
          .choose(controller);
    };
  }

  /** Refuses a number of clusters that the points cannot fill, naming where it came from. */
  private static void checkCount(
      Controller controller, Points points, long clusters, String origin) {
    long count = points.count(controller);
    if (clusters > count) {
      throw new BadInputException(
          "%s: k is %d, but %s holds only %d vectors"
              .formatted(origin, clusters, points.location(), count));
    }
  }
}
