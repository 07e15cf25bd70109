package tessera.engine.links;

import java.util.Objects;
import java.util.function.LongBinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A piece of a bundle's route: links in the order of their targets, whose values make one parcel. A
 * link is its source's slot, with {@link #LAST} set on each target's last link in the strip.
 *
 * @param firstKey the place of its first target among the bundle's keys for the partition. A hub's
 *     links span strips, each of which sends it a value
 * @param weights parallel to the links
 */
public record Strip(
    int partition,
    int firstKey,
    int keys,
    int[] links,
    double @Nullable [] weights,
    int from,
    int to) {
  static final int LAST = Integer.MIN_VALUE;

  /** Small enough for lanes to end a round together. */
  static final int MAX_LINKS = 1 << 17;

  /** Merges a value into a total, given the weight of the link that it came along. */
  public interface Weighing {
    long merge(long total, long value, double weight);
  }

  /** The same strip, with its keys counted from further back. */
  Strip after(int earlierKeys) {
    return new Strip(partition, earlierKeys + firstKey, keys, links, weights, from, to);
  }

  /**
   * Leaves each target's wrapping sum in {@code totals}. The scan keeps one running sum and takes
   * differences afterwards, so no branch depends on the links and cache misses overlap.
   */
  public void sum(long[] values, long[] totals) {
    long sum = 0;
    for (int i = from, key = 0; i < to; i++) {
      int link = links[i];
      sum += values[link & ~LAST];
      totals[key] = sum;
      key += link >>> 31;
    }
    takeDifferences(totals);
  }

  /**
   * As {@link #sum}, of values that are doubles, each multiplied by its weight and the scale, and
   * rounded.
   */
  public void sumWeighted(long[] values, double scale, long[] totals) {
    double[] linkWeights = Objects.requireNonNull(weights);
    long sum = 0;
    for (int i = from, key = 0; i < to; i++) {
      int link = links[i];
      sum +=
          (long) Math.rint(Double.longBitsToDouble(values[link & ~LAST]) * linkWeights[i] * scale);
      totals[key] = sum;
      key += link >>> 31;
    }
    takeDifferences(totals);
  }

  /** Leaves each target's merge in {@code totals}. */
  public void merge(long[] values, long identity, LongBinaryOperator merge, long[] totals) {
    long total = identity;
    for (int i = from, key = 0; i < to; i++) {
      int link = links[i];
      total = merge.applyAsLong(total, values[link & ~LAST]);
      totals[key] = total;
      key += link >>> 31;
      total ^= (total ^ identity) & (link >> 31);
    }
  }

  /** As {@link #merge}, for links with weights. */
  public void mergeWeighted(long[] values, long identity, Weighing merge, long[] totals) {
    double[] linkWeights = Objects.requireNonNull(weights);
    long total = identity;
    for (int i = from, key = 0; i < to; i++) {
      int link = links[i];
      total = merge.merge(total, values[link & ~LAST], linkWeights[i]);
      totals[key] = total;
      key += link >>> 31;
      total ^= (total ^ identity) & (link >> 31);
    }
  }

  long bytes() {
    return (weights == null ? 4L : 12L) * (to - from);
  }

  private void takeDifferences(long[] totals) {
    long before = 0;
    for (int key = 0; key < keys; key++) {
      long sum = totals[key];
      totals[key] = sum - before;
      before = sum;
    }
  }
}
