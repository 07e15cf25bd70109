package tessera.frontier;

import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * The slots of one queue's URLs in the order of their discovery. Full pages are in the {@code
 * pages} table; the last few slots are saved with the queue.
 */
final class QueueSlots {
  private static final int PAGE = 16;

  private final int queue;
  private int count;
  private int[] tail;

  QueueSlots(int queue, int count, int[] tail) {
    this.queue = queue;
    this.count = count;
    this.tail = tail;
  }

  int count() {
    return count;
  }

  int[] tail() {
    return tail;
  }

  int slot(RoundWrites round, int position) {
    return (position / PAGE == count / PAGE ? tail : page(round, position / PAGE))[position % PAGE];
  }

  void add(RoundWrites round, int slot) {
    tail = Arrays.copyOf(tail, tail.length + 1);
    tail[tail.length - 1] = slot;
    count = Math.incrementExact(count);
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
    return round.pages().get(FrontierTables.key(queue, page)).orElseThrow();
  }
}
