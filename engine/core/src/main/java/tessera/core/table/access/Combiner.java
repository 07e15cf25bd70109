package tessera.core.table.access;

import org.jspecify.annotations.Nullable;
import tessera.core.table.primitive.LongMap;
import tessera.core.table.primitive.Merger;
import tessera.core.table.primitive.UpdateMap;

/**
 * Merges one thread's updates to the same key before they are sent. An entry is a key followed by
 * the elements of its value. The method adapts to the keys:
 *
 * <ul>
 *   <li>Keys that fill a range densely are merged in a {@link RangeCombiner}.
 *   <li>Others pass through a {@link CombiningCache}, which takes the frequent ones.
 *   <li>The rest go to a hash map, which grows while the hit rate suggests that all will fit, and
 *       that each will be updated several times.
 *   <li>If they will not, a map would cost a cache miss for each update and save almost nothing.
 *       They are passed on, until the round has had enough updates to repay a larger map.
 * </ul>
 */
final class Combiner {
  /** The smallest map whose hit rate is judged. Up to here it stays in a core's own cache. */
  private static final int FIRST_REVIEW_ENTRIES = 1 << 15;

  /** A map of so many keys is cheap enough to try before the number of updates is known. */
  private static final int ALWAYS_WORTH_ENTRIES = 1 << 19;

  /** With fewer updates for each key, a larger map costs more than sending them would. */
  private static final int MIN_UPDATES_PER_KEY = 3;

  /** It stays in a core's own cache, beside what is being sent. */
  private static final int CACHE_LONGS = 16 << 10;

  /** A lookup in the map costs about as much as so many in the cache. */
  private static final int WORTH_OF_PROBE = 5;

  /** More than sending costs, since the updates to one key all meet at one owner. */
  static final int WORTH_OF_SENDING = 128;

  /** Fewer are not worth another turn of all threads. */
  private static final int MANY_LONGS = 64 << 10;

  /** Takes entries from the front of an array, which is then reused. */
  interface Sink {
    void accept(long[] entries, int count);
  }

  final int maxEntries;
  private final Sink sink;
  private final int stride;
  private final UpdateMap map;
  private final @Nullable RangeCombiner range;
  private final CombiningCache cache;

  /** Of this round; 0 until the map has been reviewed. */
  private double estimatedKeys;

  private long updates;
  private long updatesLastRound;

  // How many entries were held at the last review, and the updates since.
  private int reviewedSize;
  private long updatesSinceReview;

  Combiner(Merger merger, int width, long maxBytes, Sink sink) {

    this.sink = sink;
    stride = 1 + width;
    maxEntries = LongMap.entriesWithin(maxBytes, width);
    map = UpdateMap.of(LongMap.Use.COMBINING, merger, width, maxBytes / 4);
    cache = new CombiningCache(merger, 1, width, CACHE_LONGS, maxEntries);
    range = width == 1 ? new RangeCombiner(merger, maxBytes, sink) : null;
  }

  /** Takes a batch, and may overwrite it. */
  void add(long[] entries, int count) {
    int left = range == null ? count : range.absorb(entries, count);
    updates += left;
    if (!isUsingMap()) {
      passOn(entries, cache.absorb(entries, left, WORTH_OF_SENDING));
      return;
    }
    hold(entries, cache.absorb(entries, left, WORTH_OF_PROBE));
    updatesSinceReview += left;
    if (size() >= Math.max(FIRST_REVIEW_ENTRIES, 2 * reviewedSize)) {
      review();
    }
  }

  private boolean isUsingMap() {
    return estimatedKeys <= keysWorthAMap();
  }

  private int size() {
    return map.size() + cache.size();
  }

  private void hold(long[] entries, int count) {
    if (map.size() + count > maxEntries) {
      drain();
    }
    map.mergeAll(entries, count);
  }

  /** If keys are drawn evenly, the share of updates that hit is the share of keys that are held. */
  private void review() {
    long merged = updatesSinceReview - map.waiting();
    long hits = merged - (size() - reviewedSize);
    estimatedKeys = (size() + reviewedSize) / 2.0 * merged / Math.max(1, hits);
    reviewedSize = size();
    updatesSinceReview -= merged;
    if (!isUsingMap()) {
      drain();
    }
  }

  private long keysWorthAMap() {
    long repaid = Math.max(updates, updatesLastRound) / MIN_UPDATES_PER_KEY;
    return Math.min(maxEntries, Math.max(ALWAYS_WORTH_ENTRIES, repaid));
  }

  /**
   * A key's first updates may be held here and its later ones in the range. Merging them here sends
   * the key only once.
   */
  private void passOn(long[] entries, int count) {
    sink.accept(entries, range == null ? count : range.merge(entries, count));
  }

  private void drain() {
    map.drain(this::passOn);
    reviewedSize = cache.size();
    updatesSinceReview = 0;
  }

  boolean holdsManyKeys() {
    return ((long) size() + map.waiting()) * stride >= MANY_LONGS;
  }

  /** Hands what the cache and the map hold to another sink. */
  void drainTo(Sink other) {
    cache.endRound(this::hold);
    map.drain(other::accept);
  }

  /**
   * Passes on all that it holds.
   *
   * @param start any number that differs between senders, so that they begin at different owners
   */
  void endRound(long start) {
    cache.endRound(map.size() + map.waiting() > 0 ? this::hold : this::passOn);
    drain();
    map.endRound();
    estimatedKeys = 0;
    updatesLastRound = updates > 0 ? updates : updatesLastRound;
    updates = 0;
    if (range != null) {
      range.endRound(start);
    }
  }

  long bytes() {
    return cache.bytes() + map.bytes() + (range == null ? 0 : range.bytes());
  }
}
