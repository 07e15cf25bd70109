package tessera.frontier;

import java.util.Arrays;
import java.util.OptionalInt;

/**
 * The URLs of one queue that wait for a date: the {@code dates} table, and over it a heap of eight
 * bytes a URL. An entry that the table no longer agrees with stays in the heap until it surfaces,
 * or until such entries are half of the heap.
 */
final class ScheduledUrls {
  /** Early in 2106. Later dates are held as this one, so that a date fits in half of an entry. */
  private static final long LAST_DATE = 0xffff_ffffL;

  private static final long[] EMPTY = {};

  private final int queue;
  private long[] heap = EMPTY;
  private int size;
  private int stale;

  ScheduledUrls(int queue) {
    this.queue = queue;
  }

  /** The nearest date that fits in 32 bits. */
  static long held(long date) {
    return Math.clamp(date, 0, LAST_DATE);
  }

  /** No later than the first date; {@link Long#MAX_VALUE} if no URL waits. */
  long earliest() {
    return size == 0 ? Long.MAX_VALUE : dateOf(heap[0]);
  }

  /** Adds a URL that is not waiting. */
  void add(RoundWrites round, int slot, long date) {
    round.dates().add(FrontierTables.key(queue, slot), held(date));
    index(slot, held(date));
  }

  /** Adds to the heap what the table already holds. */
  void index(int slot, long date) {
    if (size == heap.length) {
      heap = Arrays.copyOf(heap, size + size / 2 + 2);
    }
    long entry = entry(date, slot);
    int at = size++;
    for (; at > 0 && heap[(at - 1) / 2] > entry; at = (at - 1) / 2) {
      heap[at] = heap[(at - 1) / 2];
    }
    heap[at] = entry;
  }

  /** Removes a URL, and says whether it was waiting. */
  boolean cancel(RoundWrites round, int slot) {
    long key = FrontierTables.key(queue, slot);
    if (size == 0 || round.dates().get(key).isEmpty()) {
      return false;
    }
    round.dates().remove(key);
    if (++stale > size / 2) {
      // A sorted array is a heap.
      heap = Arrays.stream(heap, 0, size).filter(e -> live(round, e)).sorted().distinct().toArray();
      size = heap.length;
      stale = 0;
    }
    return true;
  }

  /** The slot of the URL that has been due the longest. */
  OptionalInt firstDue(RoundWrites round, long today) {
    while (size > 0 && earliest() <= today) {
      if (live(round, heap[0])) {
        return OptionalInt.of((int) heap[0]);
      }
      pop();
      stale--;
    }
    return OptionalInt.empty();
  }

  /** Removes the URL that {@link #firstDue} has just named. */
  void removeFirst(RoundWrites round) {
    round.dates().remove(FrontierTables.key(queue, (int) pop()));
  }

  private boolean live(RoundWrites round, long entry) {
    return round.dates().get(FrontierTables.key(queue, (int) entry)).orElse(-1L) == dateOf(entry);
  }

  private long pop() {
    long first = heap[0];
    long last = heap[--size];
    int at = 0;
    for (int child = 1; child < size; child = 2 * at + 1) {
      if (child + 1 < size && heap[child + 1] < heap[child]) {
        child++;
      }
      if (heap[child] >= last) {
        break;
      }
      heap[at] = heap[child];
      at = child;
    }
    heap[at] = last;
    if (size < heap.length / 4) {
      heap = Arrays.copyOf(heap, 2 * size);
    }
    return first;
  }

  /** The date is shifted, so that the signed order of entries is the order of their dates. */
  private static long entry(long date, int slot) {
    return FrontierTables.key((int) date + Integer.MIN_VALUE, slot);
  }

  private static long dateOf(long entry) {
    return (entry >> 32) - Integer.MIN_VALUE;
  }
}
