package tessera.jobs.kmeans;

import tessera.api.Aggregate;
import tessera.api.BadInputException;
import tessera.api.Codec;
import tessera.api.Controller;
import tessera.api.Kernel;
import tessera.api.Points;
import tessera.api.Tables;

/** Centroids from a file, which is loaded and checked as any other table of points is. */
final class GivenStart implements Start {
  private final Points points;
  private final Points given;
  private final Aggregate<Sample> gathered;
  private final Kernel<Integer> gather;

  GivenStart(Tables tables, Points points, String location) {
    this.points = points;
    given = tables.points("initial", location);
    gathered = tables.aggregate("gathered", Sample.CODEC, Sample::merge);
    gather =
        tables.kernel(
            "gather",
            Codec.INT,
            (partition, count) -> {
              Points.View own = partition.of(given);
              Sample sample = new Sample(count, own.dimensions());
              own.forEach((number, values, offset) -> sample.offer(0, number, values, offset));
              partition.update(gathered, sample);
            });
  }

  @Override
  public Centroids choose(Controller controller) {
    if (controller.dimensions(given) != controller.dimensions(points)) {
      throw new BadInputException(
          "%s: the centroids have %d dimensions, but the vectors of %s have %d"
              .formatted(
                  given.location(),
                  controller.dimensions(given),
                  points.location(),
                  controller.dimensions(points)));
    }
    Start.checkCount(controller, points, controller.pointCount(given), given.location());
    controller.pass(gather, (int) controller.pointCount(given));
    return new Centroids(controller.get(gathered).orElseThrow().points());
  }
}
