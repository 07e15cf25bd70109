package tessera.frontier;

import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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
 * waiting   in the ScheduledUrls, until its date
 * finished  completed, with no date
 * </pre>
 *
 * A lease takes a fresh URL or one that is due. A completion takes a URL from any state to waiting
 * or finished.
 */
final class Queue {
  static final long NO_DELAY_OF_ITS_OWN = -1;

  /** Of the URLs after the cursor, once some have turned out not to be fresh. */
  private static final int MAX_READ_AHEAD = 1024;

  /**
   * What a queue saves, beside its {@link QueueSlots}. Most discoveries change none of it.
   *
   * @param used how many of its URLs are no longer fresh
   * @param dates the root of its {@link ScheduledUrls}
   */
  record Saved(
      int number,
      long crawl,
      String key,
      int cursor,
      int used,
      int finished,
      long delaySeconds,
      long blockedUntil,
      long limit,
      boolean everLeased,
      long restingSince,
      boolean freshGoesFirst,
      boolean deleted,
      long dates,
      long earliest,
      QueueScheduler.Place place,
      long order,
      Optional<RankedUrls.Saved> ranked) {
    static Saved empty(int number, long crawl, String key) {
      return new Saved(
          number,
          crawl,
          key,
          0,
          0,
          0,
          NO_DELAY_OF_ITS_OWN,
          0,
          0,
          /* everLeased= */ false,
          0,
          /* freshGoesFirst= */ true,
          /* deleted= */ false,
          BTree.EMPTY,
          0,
          QueueScheduler.Place.NONE,
          0,
          Optional.empty());
    }
  }

  /** What its crawl has counted of it, and its order in {@link Crawl#listed}. */
  record Counted(int open, int finished, long listedAs) {}

  /** A URL that could be leased. */
  record Next(int slot, Url url, boolean fresh) {}

  /** Some positions among a queue's members. */
  record Stretch(Queue queue, int from, int to) {}

  final int number;
  final Crawl crawl;
  final QueueName name;
  final QueueSlots members;
  final ScheduledUrls scheduled;
  long delaySeconds;
  long blockedUntil;

  /** The most URLs that may be finished or leased; 0 for any number. */
  long limit;

  /** Until then it owes its host no politeness delay, not even after a recovery. */
  boolean everLeased;

  /** When its latest delay starts, by the clock of the {@link QueueScheduler}. */
  long restingSince;

  /** By itself, and not with its crawl. */
  boolean deleted;

  /** The position among the members before which no URL is fresh. */
  private int cursor;

  private int fresh;
  private int finished;
  private boolean freshGoesFirst;
  @Nullable RankedUrls ranked;

  // Where the scheduler has filed it.
  QueueScheduler.Place place;
  long order;

  // The rest is not saved, and means nothing while it has no leases.
  int leased;

  /** The token of the latest answer with URLs of this queue that may reach a crawler. */
  OptionalLong lastToken = OptionalLong.empty();

  /**
   * Whether one late answer has lost its URLs to a later one. No further answer gets any until the
   * present leases have ended, or on a slow cluster each would displace the one before it.
   */
  boolean contested;

  private Counted counted;
  boolean unsaved;

  Queue(Saved saved, QueueSlots members, Crawl crawl, Nodes nodes) {
    this.members = members;
    this.crawl = crawl;
    number = saved.number;
    name = new QueueName(crawl.name, saved.key);
    scheduled = new ScheduledUrls(number, new BTree(nodes, saved.dates), saved.earliest);
    cursor = saved.cursor;
    fresh = members.count() - saved.used;
    finished = saved.finished;
    delaySeconds = saved.delaySeconds;
    blockedUntil = saved.blockedUntil;
    limit = saved.limit;
    everLeased = saved.everLeased;
    restingSince = saved.restingSince;
    freshGoesFirst = saved.freshGoesFirst;
    deleted = saved.deleted;
    place = saved.place;
    order = saved.order;
    ranked = saved.ranked.map(each -> new RankedUrls(each, nodes)).orElse(null);
    counted = toBeCounted();
  }

  Saved saved() {
    return new Saved(
        number,
        crawl.id,
        name.key(),
        cursor,
        members.count() - fresh,
        finished,
        delaySeconds,
        blockedUntil,
        limit,
        everLeased,
        restingSince,
        freshGoesFirst,
        deleted,
        scheduled.byDate.root(),
        scheduled.byDate.isEmpty() ? 0 : scheduled.earliest(),
        place,
        order,
        Optional.ofNullable(ranked).map(RankedUrls::saved));
  }

  /** For an empty queue. A delay that it owes starts now, since the clock does too. */
  void takeOver(FormerQueues.Saved former) {
    members.set(new QueueSlots.Tail(former.members(), former.tail()));
    cursor = former.cursor();
    fresh = former.fresh();
    finished = former.finished();
    delaySeconds = former.delaySeconds();
    blockedUntil = former.blockedUntil();
    everLeased = former.everLeased();
  }

  boolean isDeleted() {
    return deleted || crawl.deleted;
  }

  /** Brings its crawl's totals and list up to date. */
  void recount(RoundWrites round) {
    Counted now = toBeCounted();
    crawl.recount(round, number, counted, now);
    counted = now;
  }

  private Counted toBeCounted() {
    if (deleted || members.count() == 0) {
      return new Counted(0, 0, Crawl.UNLISTED);
    }
    long activeFrom = open() == 0 ? Crawl.INACTIVE : Math.clamp(blockedUntil, 0, Crawl.INACTIVE);
    return new Counted(open(), finished, activeFrom);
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

  /** The key at which a search for a URL begins. */
  long firstKey(Url url) {
    return key((int) QueueName.hash(number, url.text()));
  }

  /** The keys of the URLs in some stretches, whose pages are read together. */
  static List<Long> keysOf(RoundWrites round, List<Stretch> stretches) {
    round
        .pages()
        .prefetch(stretches.stream().flatMap(it -> it.queue.members.pagesOf(it.from, it.to)));
    return stretches.stream().flatMap(it -> it.queue.keysAt(round, it.from, it.to)).toList();
  }

  private Stream<Long> keysAt(RoundWrites round, int from, int to) {
    return IntStream.range(from, to).mapToObj(position -> key(members.slot(round, position)));
  }

  /** Where its next fresh URLs are, up to so many, unless some were completed out of turn. */
  Stretch nextFresh(int most) {
    return new Stretch(this, cursor, cursor + Math.min(fresh, most));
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
          // Otherwise a lease would have to read all that were completed without one.
          cursor = fresh == 0 ? members.count() : cursor;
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
    for (int slot = (int) firstKey(url); ; slot++) {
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
    forgetRanks(round);
  }

  void forgetRanks(RoundWrites round) {
    if (ranked != null) {
      ranked.byRank.clear(round);
      ranked = null;
    }
  }

  /** Removes about so many URLs of a deleted queue, and returns how many. */
  int sweep(RoundWrites round, int most) {
    scheduled.byDate.clear(round);
    forgetRanks(round);
    int before = members.count();
    round.pages().prefetch(members.pagesOf(Math.max(0, before - most), before));
    while (members.count() > 0 && before - members.count() < most) {
      for (int slot : members.removeNewest(round)) {
        round.urls().remove(key(slot));
        round.dates().remove(key(slot));
      }
    }
    return before - members.count();
  }

  /**
   * The URL to lease next. Fresh and due ones take turns, so that neither kind starves.
   *
   * @param mostPassed it gives up once its cursor has passed so many that are no longer fresh
   */
  Optional<Next> next(RoundWrites round, long today, RankOrder order, int mostPassed) {
    OptionalInt due =
        fresh > 0 && freshGoesFirst ? OptionalInt.empty() : scheduled.firstDue(round, today);
    if (due.isPresent()) {
      return Optional.of(new Next(due.getAsInt(), stored(round, due.getAsInt()).in(name), false));
    }
    for (int passed = 0, readTo = cursor + 1;
        fresh > 0 && passed < mostPassed;
        cursor++, passed++) {
      if (cursor == readTo) {
        readTo += Math.min(Math.min(2 * passed, MAX_READ_AHEAD), members.count() - cursor);
        round.urls().prefetch(keysOf(round, List.of(new Stretch(this, cursor, readTo))).stream());
      }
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
      scheduled.removeFirst(round, next.slot);
    }
  }
}
