package tessera.jobs.kmeans;

import tessera.api.Aggregate;
import tessera.api.BadInputException;
import tessera.api.Codec;
import tessera.api.Controller;
import tessera.api.FileInput;
import tessera.api.Kernel;
import tessera.api.Points;
import tessera.api.Tables;

/** A way to choose the first centroids. It uses passes, so that rounds are Lloyd's iterations. */
interface Start {
  /** The most numbers in all the centroids together. They travel as one value. */
  long MAX_ELEMENTS = 1 << 20;

  Centroids choose(Controller controller);

  /** Centroids from a file, which is loaded and checked as any other table of points is. */
  static Start given(Tables tables, Points points, String location) {
    Points given = Points.declare(tables, "initial", FileInput.of(location));
    Aggregate<Sample> gathered = tables.aggregate("gathered", Sample.CODEC, Sample::merge);
    Kernel<Integer> gather =
        tables.kernel(
            "gather",
            Codec.INT,
            (partition, count) -> {
              Points.View own = partition.of(given);
              Sample sample = new Sample(count, own.dimensions());
              own.forEach((number, values, offset) -> sample.offer(0, number, values, offset));
              partition.update(gathered, sample);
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
      controller.pass(gather, (int) given.count(controller));
      return new Centroids(controller.get(gathered).orElseThrow().points());
    };
  }

  /** Refuses a number of clusters that the points cannot fill, naming where it came from. */
  static void checkCount(Controller controller, Points points, long clusters, String origin) {
    long count = points.count(controller);
    if (clusters > count) {
      throw new BadInputException(
          "%s: k is %d, but %s holds only %d vectors"
              .formatted(origin, clusters, points.location(), count));
    }
    int dimensions = points.dimensions(controller);
    if (clusters * dimensions > MAX_ELEMENTS) {
      throw new BadInputException(
          "%s: k is %d, but with %d dimensions it can be at most %d"
              .formatted(origin, clusters, dimensions, MAX_ELEMENTS / dimensions));
    }
  }
}
