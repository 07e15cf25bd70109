package tessera.jobs.kmeans;

import java.util.Optional;
import java.util.function.LongUnaryOperator;
import tessera.api.Controller;
import tessera.api.Options;
import tessera.api.Output;
import tessera.api.Partition;
import tessera.api.Points;
import tessera.api.Tables;

/**
 * Divides a job's vectors into the cells of a k-means, so that similar ones can meet. A vector is
 * at <em>home</em> in the cell of its nearest centroid, and <em>visits</em> a few others.
 *
 * <p>Of two vectors that are within r of each other and have different homes, one is within r / 2
 * of the plane between the two centroids. So a vector visits only cells that are so near, and a
 * pair is missed only if that is not among the nearest few.
 */
public final class CosineCells {
  /** The most vectors in one part. */
  public static final int PART_SIZE = Lloyd.USUAL_PART_SIZE;

  private static final int VECTORS_IN_A_CELL = 1024;
  private static final int MOST_CELLS = 1 << 18;
  private static final int SAMPLED_FOR_A_CELL = 32;
  private static final int ITERATIONS = 5;
  private static final int PROBES = 16;
  private static final long SEED = 1;

  /** Far more than the rounding of squared distances between vectors of length 1. */
  private static final double MARGIN = 1e-9;

  public final Points points;
  private final int neighbours;
  private final double radius;
  private final Lloyd lloyd;
  private final Start start;

  /** Takes one vector. */
  public interface Visitor {
    /** Its cells are the first so many, and the first of them is its home. */
    void visit(Points.Batch batch, long number, int[] cells, int count);
  }

  /** Declares the job's input, whose ids go to this output. */
  public CosineCells(Tables tables, Options options, Output output, double similarity) {
    options.describe("--k", "For vectors: how many clusters; one for each 1,024 by default.");
    options.describe("--neighbours", "For vectors: how many other clusters one may search.");
    long given = options.integer("--k", 1, Integer.MAX_VALUE / SAMPLED_FOR_A_CELL, 0);
    neighbours = (int) options.integer("--neighbours", 0, 255, 5);
    radius = Math.sqrt(NearPairs.squaredRadius(similarity));
    LongUnaryOperator cellsFor =
        count -> given > 0 ? given : Math.clamp(count / VECTORS_IN_A_CELL, 1, MOST_CELLS);
    Points.Reservation memory =
        (count, dimensions) ->
            CentroidTable.memoryFor(
                cellsFor.applyAsLong(count), dimensions, /* sampled= */ true, /* trains= */ true);
    var streamed =
        new Points.Streamed(
            count -> SAMPLED_FOR_A_CELL * cellsFor.applyAsLong(count), SEED, PART_SIZE);
    var use = new Points.Use(Optional.of(memory), /* nonZero= */ true, Optional.of(streamed));
    points = Points.declare(tables, "vectors", options, output, use);
    lloyd = new Lloyd(tables, new Training(points, Metric.COSINE, PROBES));
    start = Start.drawn(tables, lloyd.training, lloyd.table, cellsFor, SEED);
  }

  /** Finds the centroids, and returns how many parts each partition has. */
  public int train(Controller controller) {
    start.choose(controller);
    lloyd.train(controller, ITERATIONS, 0);
    return lloyd.parts(controller);
  }

  /** Visits the vectors of one part, in order. */
  public void stream(Partition partition, int part, Visitor visitor) {
    Centroids centroids = lloyd.trained(partition);
    int[] cells = new int[1 + neighbours];
    double[] lanes = new double[Simd.DISTANCE_LANES];
    lloyd.stream(
        partition,
        part,
        cells.length,
        (batch, found) -> {
          for (int place = 0; place < batch.size(); place++) {
            cells[0] = found.cluster(place, 0);
            float[] home = centroids.row(cells[0]).floats();
            int count = 1;
            for (int rank = 1; rank < cells.length && found.cluster(place, rank) >= 0; rank++) {
              cells[count] = found.cluster(place, rank);
              // The plane is at half this, divided by the distance between the centroids.
              double lead = found.squaredDistance(place, rank) - found.squaredDistance(place, 0);
              double apart = Math.sqrt(centroids.row(cells[count]).squaredDistance(home, 0, lanes));
              count += lead <= radius * apart + MARGIN ? 1 : 0;
            }
            visitor.visit(batch, batch.first() + place, cells, count);
          }
        });
  }
}
