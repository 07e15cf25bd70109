package tessera.jobs.kmeans;

import java.util.Arrays;
import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;

/**
 * Joins vectors to those of some <em>members</em> whose cosine with them is high enough. It leaves
 * out a pair that earlier ones already connect, so a group of n vectors gives about n pairs. The
 * groups do not depend on any order, or on the processor. For one thread.
 */
public final class NearPairs {
  private static final int BATCH = 4 * Filter.SLOTS;

  /** Lets a similarity of 1 join two multiples of one vector, which round differently. */
  private static final double ROUNDING = 5e-14;

  /** More than scaling two vectors to length 1 in floats can change their distance. */
  private static final double SCALING_ERROR = 1e-6;

  private final double similarity;
  private final double squaredRadius;
  private final List<float[]> members;
  private final ObjIntConsumer<Long> pairs;
  private final Metric.Scaler scaler;
  private final Within[] batch = new Within[BATCH];
  private final Search search;

  /** A forest of the members that are connected. */
  private final int[] parents;

  private int waiting;

  /** A vector in search of the members within the radius. */
  final class Within extends Query {
    private final float[] unscaled = new float[members.getFirst().length];
    private int joined;

    Within() {
      super(1);
    }

    @Override
    void reset(long number, float[] values, int offset) {
      super.reset(number, values, offset);
      joined = NONE;
    }

    @Override
    double distance() {
      return squaredRadius;
    }

    @Override
    boolean wants(int member) {
      return joined == NONE || rootOf(joined) != rootOf(member);
    }

    @Override
    void offer(int member, double distance) {
      if (distance <= squaredRadius
          && cosine(unscaled, members.get(member)) >= similarity - ROUNDING) {
        pairs.accept(number, member);
        joined = joined == NONE ? member : joined;
        parents[rootOf(member)] = rootOf(joined);
      }
    }
  }

  /**
   * No vector may be zero.
   *
   * @param pairs gets the number of a vector, and the index of a member
   */
  public NearPairs(List<float[]> members, double similarity, ObjIntConsumer<Long> pairs) {
    this.pairs = pairs;
    this.members = members;
    this.similarity = similarity;
    squaredRadius = squaredRadius(similarity);
    scaler = new Metric.Scaler(members.getFirst().length);
    parents = IntStream.range(0, members.size()).toArray();
    Arrays.setAll(batch, _ -> new Within());
    Centroids units =
        new Centroids(members.stream().map(member -> new Centroid.Floats(scaler.unit(member, 0))));
    search = new Search(units.bounds(), batch);
  }

  /** Two vectors that have this cosine are within this squared distance once they are scaled. */
  static double squaredRadius(double similarity) {
    double radius = Math.sqrt(2 * (1 - similarity)) + SCALING_ERROR;
    return radius * radius;
  }

  private static double cosine(float[] one, float[] other) {
    double product = 0;
    double ofOne = 0;
    double ofOther = 0;
    for (int i = 0; i < one.length; i++) {
      product += (double) one[i] * other[i];
      ofOne += (double) one[i] * one[i];
      ofOther += (double) other[i] * other[i];
    }
    return product / Math.sqrt(ofOne * ofOther);
  }

  /** Its pairs are given by the next {@link #flush} at the latest. The array may be reused. */
  public void add(long number, float[] vector) {
    batch[waiting].reset(number, scaler.unit(vector, 0), 0);
    System.arraycopy(vector, 0, batch[waiting].unscaled, 0, vector.length);
    search.want(waiting, 0);
    if (++waiting == BATCH) {
      flush();
    }
  }

  public void flush() {
    search.run(waiting);
    waiting = 0;
  }

  private int rootOf(int member) {
    int at = member;
    while (parents[at] != at) {
      parents[at] = parents[parents[at]];
      at = parents[at];
    }
    return at;
  }
}
