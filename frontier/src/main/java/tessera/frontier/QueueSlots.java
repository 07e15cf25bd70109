package tessera.frontier;

import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The slots of one queue's URLs in the order of their discovery. Full pages are in the table {@code
 * pages}. The rest is written again for each discovery, so it has a small row of its own.
 */
final class QueueSlots {
  private static final int PAGE = 16;

  /** How many slots there are in all, and those after the last full page. */
  record Tail(int count, int[] slots) {}

  private final int queue;
  private int count;
  private int[] tail = {};

  /** Whether the table has a tail for this queue. */
  private boolean stored;

  private boolean unsaved;

  QueueSlots(int queue) {
    this.queue = queue;
  }

  static QueueSlots read(RoundWrites round, int queue) {
    QueueSlots slots = new QueueSlots(queue);
    round.tails().get(FrontierTables.key(queue, 0)).ifPresent(slots::set);
    slots.stored = slots.count > 0;
    slots.unsaved = false;
    return slots;
  }

  void set(Tail saved) {
    count = saved.count;
    tail = saved.slots;
    unsaved = true;
  }

  void save(RoundWrites round) {
    long key = FrontierTables.key(queue, 0);
    if (!unsaved) {
      return;
    } else if (count == 0) {
      round.tails().remove(key);
    } else if (stored) {
      round.tails().replace(key, new Tail(count, tail));
    } else {
      round.tails().add(key, new Tail(count, tail));
    }
    stored = count > 0;
    unsaved = false;
  }

  int count() {
    return count;
  }

  /** The keys of the full pages that have these positions. */
  Stream<Long> pagesOf(int from, int to) {
    return IntStream.range(from / PAGE, Math.min(Math.ceilDiv(to, PAGE), count / PAGE))
        .mapToObj(page -> FrontierTables.key(queue, page));
  }

  int slot(RoundWrites round, int position) {
    return (position / PAGE == count / PAGE ? tail : page(round, position / PAGE))[position % PAGE];
  }

  void add(RoundWrites round, int slot) {
    tail = Arrays.copyOf(tail, tail.length + 1);
    tail[tail.length - 1] = slot;
    count = Math.incrementExact(count);
    unsaved = true;
    if (tail.length == PAGE) {
      round.pages().add(FrontierTables.key(queue, count / PAGE - 1), tail);
      tail = new int[0];
    }
  }

  /** Removes the newest few, at least one, and returns their slots. */
  int[] removeNewest(RoundWrites round) {
    int[] removed = tail;
    if (removed.length == 0) {
      removed = page(round, count / PAGE - 1);
      round.pages().remove(FrontierTables.key(queue, count / PAGE - 1));
    }
    tail = new int[0];
    count -= removed.length;
    unsaved = true;
    return removed;
  }

  /** Removes those at some positions, and returns their slots. The others keep their order. */
  int[] remove(RoundWrites round, BitSet positions) {
    int[] all = IntStream.range(0, count).map(at -> slot(round, at)).toArray();
    while (count > 0) {
      removeNewest(round);
    }
    IntStream.range(0, all.length)
        .filter(at -> !positions.get(at))
        .forEach(at -> add(round, all[at]));
    return positions.stream().map(at -> all[at]).toArray();
  }

  private int[] page(RoundWrites round, int page) {
    return round.pages().getAndKeep(FrontierTables.key(queue, page)).orElseThrow();
  }
}
