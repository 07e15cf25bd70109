package tessera.frontier;

import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import tessera.frontier.BTree.Entry;

/**
 * The URLs of one queue that wait for a date. The table {@code dates} has them by slot, and a tree
 * by date.
 */
final class ScheduledUrls {
  /** Early in 2106. Later dates are held as this one, so that a date fits in 32 bits. */
  private static final long LAST_DATE = 0xffff_ffffL;

  private final int queue;
  final BTree byDate;

  /** The first date, if there is any. It is saved, so that filing a queue reads no node. */
  private long earliest;

  ScheduledUrls(int queue, BTree byDate, long earliest) {
    this.queue = queue;
    this.byDate = byDate;
    this.earliest = earliest;
  }

  /** The nearest date that fits in 32 bits. */
  static long held(long date) {
    return Math.clamp(date, 0, LAST_DATE);
  }

  /** The first date; {@link Long#MAX_VALUE} if no URL waits. */
  long earliest() {
    return byDate.isEmpty() ? Long.MAX_VALUE : earliest;
  }

  /** Adds a URL that is not waiting. */
  void add(RoundWrites round, int slot, long date) {
    round.dates().add(FrontierTables.key(queue, slot), held(date));
    index(round, slot, held(date));
  }

  /** Adds to the tree what the table already holds. */
  void index(RoundWrites round, int slot, long date) {
    earliest = Math.min(earliest(), date);
    byDate.add(round, new Entry(date, slot));
  }

  /** Removes a URL, and says whether it was waiting. */
  boolean cancel(RoundWrites round, int slot) {
    Optional<Long> date =
        byDate.isEmpty() ? Optional.empty() : round.dates().get(FrontierTables.key(queue, slot));
    date.ifPresent(due -> remove(round, new Entry(due, slot)));
    return date.isPresent();
  }

  /** The URLs that have been due the longest, up to so many. */
  List<Entry> due(RoundWrites round, long today, int most) {
    return earliest() > today
        ? List.of()
        : byDate.range(round, Entry.LEAST, most).stream()
            .filter(entry -> entry.order() <= today)
            .toList();
  }

  /** The slot of the first of those. */
  OptionalInt firstDue(RoundWrites round, long today) {
    return due(round, today, 1).stream().mapToInt(Entry::id).findFirst();
  }

  /** Removes the URL that {@link #firstDue} has just named. */
  void removeFirst(RoundWrites round, int slot) {
    remove(round, new Entry(earliest, slot));
  }

  private void remove(RoundWrites round, Entry entry) {
    round.dates().remove(FrontierTables.key(queue, entry.id()));
    byDate.remove(round, entry);
    if (entry.order() == earliest) {
      earliest = byDate.first(round).map(Entry::order).orElse(0L);
    }
  }
}
