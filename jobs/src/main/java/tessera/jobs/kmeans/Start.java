package tessera.jobs.kmeans;

import tessera.api.BadInputException;
import tessera.api.Controller;
import tessera.api.Points;

/** A way to choose the first centroids. It uses passes, so that rounds are Lloyd's iterations. */
interface Start {
  /** The most numbers in all the centroids together. Their sums must fit in one aggregate. */
  long MAX_ELEMENTS = 1 << 20;

  Centroids choose(Controller controller);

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
