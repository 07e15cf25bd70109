package tessera.graph.links.bundle;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.engine.step.Lane;
import tessera.graph.links.ids.IdCounts;
import tessera.graph.links.ids.Ranges;
import tessera.graph.links.packed.Pile;
import tessera.graph.links.packed.Run;
import tessera.graph.links.route.KeyBlock;
import tessera.graph.links.route.Strip;

/**
 * A bundle's links to one interval of ids, few enough to sort within the cache. They arrive with
 * slots for sources, and leave as keys and strips.
 */
final class Bucket {
  private final long least;
  private final long most;
  private final Pile pile;
  private final List<KeyBlock> keys = new ArrayList<>();
  private final List<Strip> strips = new ArrayList<>();
  private int @Nullable [] links;
  private double @Nullable [] weights;
  private int start;

  Bucket(long least, long most, Pile pile) {
    this.least = least;
    this.most = most;
    this.pile = pile;
  }

  Pile pile() {
    return pile;
  }

  List<KeyBlock> keys() {
    return keys;
  }

  /** Each counts its keys from the bucket's first key in the strip's partition. */
  List<Strip> strips() {
    return strips;
  }

  /** Says where its sorted links go. A bucket that is given no place yields only keys. */
  void place(int[] allLinks, double @Nullable [] allWeights, int offset) {
    links = allLinks;
    weights = allWeights;
    start = offset;
  }

  /** A counting sort by target. */
  void sort(IdCounts counts, byte[] scratch, Ranges ranges, Lane lane) {
    long[] batch = new long[Run.MAX_LINKS];
    counts.reset(least, most, pile.links());
    pile.read(
        lane,
        run -> {
          run.unpack(Run.TARGET, batch);
          counts.count(batch, run.count());
        });
    long[] targets = counts.ascending();
    int[] ends = links == null ? new int[0] : sortLinks(links, targets, counts, lane);
    for (int from = 0; from < targets.length; ) {
      int range = ranges.rangeOf(targets[from]);
      int to = from + 1;
      long last = ranges.last(range);
      while (to < targets.length && Long.compareUnsigned(targets[to], last) <= 0) {
        to++;
      }
      for (int first = from; first < to; first += KeyBlock.MAX_KEYS) {
        int end = Math.min(to, first + KeyBlock.MAX_KEYS);
        keys.add(KeyBlock.ofRoute(ranges.partition(range), targets, first, end, scratch));
        if (links != null) {
          cutStrips(links, ranges.partition(range), ends, first, end, from);
        }
      }
      from = to;
    }
  }

  /** Returns where each target's links end. */
  private int[] sortLinks(int[] sorted, long[] targets, IdCounts counts, Lane lane) {
    int[] ends = new int[targets.length];
    counts.cellsOf(targets, targets.length, ends);
    int[] cursors = counts.cells();
    for (int key = 0, next = start; key < ends.length; key++) {
      int cell = ends[key];
      ends[key] = next + counts.countIn(cell);
      cursors[cell] = next;
      next = ends[key];
    }
    // Only to bring the place into the cache in order, before it is written at random.
    Arrays.fill(sorted, start, start + pile.links(), 0);
    long[] batch = new long[Run.MAX_LINKS];
    int[] places = new int[Run.MAX_LINKS];
    pile.drain(
        lane,
        run -> {
          run.unpack(Run.TARGET, batch);
          counts.cellsOf(batch, run.count(), places);
          run.unpack(Run.SOURCE, batch);
          scatter(batch, run.count(), cursors, places, sorted);
          if (weights != null) {
            run.unpack(Run.WEIGHT, batch);
            scatterWeights(batch, run.count(), places, weights);
          }
        });

    return ends;
  }

  /** Replaces each link's cell with the place that the link went to. */
  private static void scatter(long[] slots, int count, int[] cursors, int[] places, int[] sorted) {
    for (int i = 0; i < count; i++) {
      int place = cursors[places[i]]++;
      sorted[place] = (int) slots[i];
      places[i] = place;
    }
  }

  private static void scatterWeights(long[] bits, int count, int[] places, double[] sorted) {
    for (int i = 0; i < count; i++) {
      sorted[places[i]] = Double.longBitsToDouble(bits[i]);
    }
  }

  private void cutStrips(int[] sorted, int partition, int[] ends, int key, int endKey, int base) {
    int from = key == 0 ? start : ends[key - 1];
    while (key < endKey) {
      int to = from + Math.min(Strip.MAX_LINKS, ends[endKey - 1] - from);
      int lastKey = key;
      while (ends[lastKey] < to) {
        lastKey++;
      }
      char[] lasts = new char[lastKey - key + 1];
      for (int i = 0; i < lasts.length; i++) {
        lasts[i] = (char) (Math.min(to, ends[key + i]) - 1 - from);
      }
      strips.add(new Strip(partition, key - base, lasts, sorted, weights, from));
      key = ends[lastKey] == to ? lastKey + 1 : lastKey;
      from = to;
    }
  }
}
