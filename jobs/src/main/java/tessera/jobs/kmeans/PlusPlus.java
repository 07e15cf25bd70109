package tessera.jobs.kmeans;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;

/** Greedy k-means++ over weighted candidates: each pick is the best of a few draws. */
final class PlusPlus {
  /** Past this many multiplications, a few seconds' worth, each pick gets fewer draws. */
  private static final double WORK_LIMIT = 2e10;

  private final Centroids candidates;
  private final float[][] asPoints;
  private final long[] weights;
  private final Random random;
  private final double[] lanes = new double[Simd.DISTANCE_LANES];

  PlusPlus(Centroids candidates, long[] weights, long seed) {
    this.candidates = candidates;
    this.weights = weights;
    random = new Random(seed);
    asPoints = new float[candidates.count()][];
    Arrays.setAll(asPoints, index -> candidates.row(index).floats());
  }

  /** Repeats the first candidate if there are too few distinct ones; those clusters stay empty. */
  Centroids pick(int count) {
    double workOfOneDrawEach = (double) count * candidates.count() * candidates.dimensions();
    int draws = (int) Math.clamp(WORK_LIMIT / workOfOneDrawEach, 1, 2 + StrictMath.log(count));
    int first = draw(Arrays.stream(weights).asDoubleStream().toArray());
    double[] costs = new double[weights.length];
    Arrays.fill(costs, Double.POSITIVE_INFINITY);
    costs = costsWith(first, costs);
    List<double[]> picks = new ArrayList<>(List.of(candidates.get(first)));
    while (picks.size() < count) {
      int best = 0;
      double[] bestCosts = costs;
      for (int attempt = 0; attempt < draws; attempt++) {
        int candidate = draw(costs);
        double[] lowered = costsWith(candidate, costs);
        if (attempt == 0 || total(lowered) < total(bestCosts)) {
          best = candidate;
          bestCosts = lowered;
        }
      }
      picks.add(candidates.get(best));
      costs = bestCosts;
    }
    return new Centroids(picks);
  }

  /** Each candidate's weighted squared distance from the picks, if this one were picked too. */
  private double[] costsWith(int pick, double[] costs) {
    double[] picked = candidates.get(pick);
    double[] lowered = new double[costs.length];
    for (int i = 0; i < costs.length; i++) {
      if (costs[i] > 0) {
        double distance = Simd.squaredDistance(asPoints[i], 0, picked, lanes);
        lowered[i] = Math.min(costs[i], weights[i] * distance);
      }
    }
    return lowered;
  }

  private int draw(double[] chances) {
    double left = random.nextDouble() * total(chances);
    int drawn = 0;
    for (int i = 0; i < chances.length && left >= 0; i++) {
      if (chances[i] > 0) {
        drawn = i;
        left -= chances[i];
      }
    }
    return drawn;
  }

  /** A plain loop, because a stream's order of addition is not specified. */
  private static double total(double[] values) {
    double total = 0;
    for (double value : values) {
      total += value;
    }
    return total;
  }
}
