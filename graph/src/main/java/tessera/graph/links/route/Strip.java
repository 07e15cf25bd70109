package tessera.graph.links.route;

import org.jspecify.annotations.Nullable;

/**
 * A piece of a bundle's route: links in the order of their targets, whose values make one parcel. A
 * link is just the slot that holds its source's value.
 *
 * @param firstKey the place of its first target among the bundle's keys for the partition. A hub's
 *     links span strips, each of which sends it a value
 * @param lasts each target's last link, counted from the strip's first
 * @param links shared with other strips; this one's begin at {@code from}
 * @param weights parallel to the links
 */
public record Strip(
    int partition, int firstKey, char[] lasts, int[] links, double @Nullable [] weights, int from) {
  public static final int MAX_LINKS = Character.MAX_VALUE + 1;

  public int keys() {
    return lasts.length;
  }

  int length() {
    return lasts[lasts.length - 1] + 1;
  }

  int to() {
    return from + length();
  }

  /** The same strip, with its keys counted from further back. */
  public Strip after(int earlierKeys) {
    return new Strip(partition, earlierKeys + firstKey, lasts, links, weights, from);
  }

  long bytes() {
    return (weights == null ? 4L : 12L) * length() + 2L * keys();
  }
}
