package tessera.frontier;

import java.util.BitSet;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import tessera.frontier.protocol.Answer;
import tessera.frontier.protocol.QueueName;
import tessera.frontier.protocol.Url;

/**
 * One queue. Each of its URLs is in one of four states:
 *
 * <pre>
 * fresh     only discovered and never leased, and at or after the cursor in the members
 * leased    in Leases; when the term ends it waits, already due
 * waiting   in the calendar, until its date
 * finished  completed, with no date
 * </pre>
 *
 * A lease takes a fresh URL or one that is due. A completion takes a URL from any state to waiting
 * or finished.
 */
final class Queue {
  static final long NO_DELAY_OF_ITS_OWN = -1;

  /** What a queue saves. The fields are those of {@link Queue} and its {@link QueueSlots}. */
  record Saved(
      QueueName name,
      int members,
      int[] tail,
      int cursor,
      int fresh,
      int finished,
      long delaySeconds,
      long blockedUntil,
      boolean everLeased,
      boolean deleted) {
    static Saved empty(QueueName name) {
      return new Saved(name, 0, new int[0], 0, 0, 0, NO_DELAY_OF_ITS_OWN, 0, false, false);
    }
  }

  /** A URL that could be leased. */
  record Next(int slot, Url url, boolean fresh) {}

  final int number;
  final QueueName name;
  final QueueSlots members;
  final ScheduledUrls scheduled;
  long delaySeconds;
  long blockedUntil;

  /**
   * The most URLs that may be finished or leased; 0 for any number. Saved in a table of its own.
   */
  long limit;

  /** Until then it owes its host no politeness delay, not even after a recovery. */
  boolean everLeased;

  boolean deleted;

  /** The position among the members before which no URL is fresh. */
  private int cursor;

  private int fresh;
  private int finished;

  // Not saved: a recovery counts leases again and starts politeness delays again.
  int leased;
  long restingSinceNanos;

  /** The token of the latest answer with URLs of this queue that may reach a crawler. */
  OptionalLong lastToken = OptionalLong.empty();

  /**
   * Whether one late answer has lost its URLs to a later one. No further answer gets any until the
   * present leases have ended, or on a slow cluster each would displace the one before it.
   */
  boolean contested;

  private boolean freshGoesFirst = true;
  @Nullable RankHeap ranked;

  // Kept here for the scheduler and for Queues, which would otherwise need a map entry for each
  // queue.
  QueueScheduler.Place place = QueueScheduler.Place.NONE;
  long wake;
  boolean unsaved;

  Queue(int number, Saved saved, long nanos) {
    this.number = number;
    name = saved.name;
    members = new QueueSlots(number, saved.members, saved.tail);
    scheduled = new ScheduledUrls(number);
    cursor = saved.cursor;
    fresh = saved.fresh;
    finished = saved.finished;
    delaySeconds = saved.delaySeconds;
    blockedUntil = saved.blockedUntil;
    everLeased = saved.everLeased;
    deleted = saved.deleted;
    restingSinceNanos = nanos;
  }

  Saved saved() {
    return new Saved(
        name,
        members.count(),
        members.tail(),
        cursor,
        fresh,
        finished,
        delaySeconds,
        blockedUntil,
        everLeased,
        deleted);
  }

  long key(int slot) {
    return FrontierTables.key(number, slot);
  }

  int open() {
    return members.count() - finished;
  }

  Answer.Totals totals() {
    return new Answer.Totals(
        open(), leased, finished, Math.min(members.count(), 1), Math.min(open(), 1));
  }

  /** The first date on which it may have a URL to give; {@link Long#MAX_VALUE} for none. */
  long firstDate() {
    boolean closed = deleted || (limit > 0 && finished >= limit);
    return closed ? Long.MAX_VALUE : Math.max(blockedUntil, fresh > 0 ? 0 : scheduled.earliest());
  }

  /** Whether it is at its limit, or would be if all its leased URLs were finished. */
  boolean isAtLimit() {
    return limit > 0 && (long) finished + leased >= limit;
  }

  Optional<StoredUrl> find(RoundWrites round, Url url) {
    return round.urls().get(key(probe(round, url, _ -> {})));
  }

  StoredUrl stored(RoundWrites round, int slot) {
    return round.urls().get(key(slot)).orElseThrow();
  }

  /** Finds a URL's slot, and first stores it as fresh if it is new. */
  int discover(RoundWrites round, Url url) {
    return probe(
        round,
        url,
        slot -> {
          round.urls().add(key(slot), StoredUrl.discovered(url));
          members.add(round, slot);
          fresh++;
        });
  }

  /**
   * The slot that a URL has or would take. URLs whose hashes collide take consecutive slots. One
   * that is removed from before another leaves a tombstone.
   */
  private int probe(RoundWrites round, Url url, IntConsumer ifAbsent) {
    StoredUrl wanted = StoredUrl.discovered(url);
    for (int slot = (int) QueueName.hash(number, url.text()); ; slot++) {
      Optional<StoredUrl> there = round.urls().get(key(slot));
      if (there.isEmpty()) {
        ifAbsent.accept(slot);
        return slot;
      } else if (there.get().sameUrl(wanted)) {
        return slot;
      }
    }
  }

  /** Moves a URL to waiting or finished. Its lease, if it had one, has just been ended. */
  void complete(RoundWrites round, int slot, StoredUrl before, StoredUrl after, boolean wasLeased) {
    leaveState(round, slot, before, wasLeased);
    enterState(round, slot, after, Optional.of(after.date()));
  }

  /** Leaves a URL in none of the four states. Its lease, if it had one, has just been ended. */
  void leaveState(RoundWrites round, int slot, StoredUrl url, boolean wasLeased) {
    if (url.finished()) {
      finished--;
    } else if (!wasLeased && !scheduled.cancel(round, slot)) {
      fresh--;
    }
  }

  /** Makes a URL finished, or else waiting. If it is neither, the caller leases it. */
  void enterState(RoundWrites round, int slot, StoredUrl url, Optional<Long> due) {
    round.urls().replace(key(slot), url);
    if (url.finished()) {
      finished++;
    } else {
      due.ifPresent(date -> scheduled.add(round, slot, date));
    }
  }

  /**
   * Removes the URLs at some positions among the members.
   *
   * @param endLease ends a slot's lease, and says whether it had one
   */
  void remove(RoundWrites round, BitSet positions, IntPredicate endLease) {
    int[] slots = members.remove(round, positions);
    for (int slot : slots) {
      leaveState(round, slot, stored(round, slot), endLease.test(slot));
      if (round.urls().get(key(slot + 1)).isPresent()) {
        round.urls().replace(key(slot), StoredUrl.TOMBSTONE);
      } else {
        round.urls().remove(key(slot));
      }
    }
    cursor -= positions.get(0, cursor).cardinality();
    ranked = null;
  }

  /** The URL to lease next. Fresh and due ones take turns, so that neither kind starves. */
  Optional<Next> next(RoundWrites round, long today, RankOrder order) {
    OptionalInt due =
        fresh > 0 && freshGoesFirst ? OptionalInt.empty() : scheduled.firstDue(round, today);
    if (due.isPresent()) {
      return Optional.of(new Next(due.getAsInt(), stored(round, due.getAsInt()).in(name), false));
    }
    for (; fresh > 0; cursor++) {
      int slot = members.slot(round, cursor);
      StoredUrl url = stored(round, slot);
      if (isFresh(round, slot, url)) {
        int best = order.best(round, this).orElse(slot);
        return Optional.of(
            new Next(best, (best == slot ? url : stored(round, best)).in(name), true));
      }
    }
    return Optional.empty();
  }

  /** For a URL at or after the cursor. It may have been leased out of turn, because of its rank. */
  boolean isFresh(RoundWrites round, int slot, StoredUrl url) {
    return url.neverCompleted()
        && round.leases().get(key(slot)).isEmpty()
        && round.dates().get(key(slot)).isEmpty();
  }

  int cursor() {
    return cursor;
  }

  /** Takes the URL that {@link #next} has just named. */
  void take(RoundWrites round, Next next) {
    freshGoesFirst = !freshGoesFirst;
    if (next.fresh) {
      if (members.slot(round, cursor) == next.slot) {
        cursor++;
      }
      fresh--;
    } else {
      scheduled.removeFirst(round);
    }
  }
}
