package tessera.frontier;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import tessera.frontier.BTree.Entry;

/**
 * Whose turn it is. A queue that has URLs to give is filed in one of three trees of its crawl, by
 * when it can next give them, and the one that has been able to for longest goes first. So neither
 * the passing of time nor a new default delay moves any queue.
 *
 * <p>Politeness delays follow the partition's own clock, in milliseconds. It is monotonic, and is
 * saved with each change. A recovery sets it to the latest start of any delay, and all delays that
 * may still have been running start again then.
 */
final class QueueScheduler {
  /** Where a queue is filed, and by which time. */
  enum Place {
    /** It has nothing to give. */
    NONE,
    /** By the end of its delay; or by when it was filed, if it owes none. */
    OWN_DELAY,
    /** By the start of its delay. */
    DEFAULT_DELAY,
    /** By a date. */
    WAITING
  }

  /** The lowest bits of an entry's order count filings, so that equal times keep their order. */
  private static final int SERIAL_BITS = 20;

  private static final long SERIAL_MASK = (1 << SERIAL_BITS) - 1;

  /** Over a century. A longer delay never ends. */
  private static final long MAX_MILLIS = 1L << 42;

  private static final long NANOS_PER_MILLI = 1_000_000;

  /** A delay that starts later than this after the last saved time keeps its start. */
  private static final long MAX_SKIPPED_MILLIS = 60_000;

  /**
   * The clock.
   *
   * @param skipped by how much recoveries have put it forward, in all
   * @param filings how many queues have been filed
   */
  record Saved(long millis, long latestStart, long skipped, long filings) {
    static final Saved INITIAL = new Saved(0, 0, 0, 0);
  }

  /** A delay that ends by this time was over before the recovery. */
  private final long interruptedMillis;

  private final long skippedMillis;
  private final long recoveredMillis;
  private final long recoveredNanos;
  private long defaultDelaySeconds;
  private long filings;
  private long latestStart;

  /** Since the recovery. */
  private long elapsedNanos;

  private long today;

  QueueScheduler(Saved saved, long defaultDelaySeconds, long nanos) {
    this.defaultDelaySeconds = defaultDelaySeconds;
    interruptedMillis = saved.millis - saved.skipped;
    recoveredMillis =
        Math.clamp(saved.latestStart, saved.millis, saved.millis + MAX_SKIPPED_MILLIS);
    skippedMillis = saved.skipped + recoveredMillis - saved.millis;
    recoveredNanos = nanos;
    filings = saved.filings;
  }

  Saved saved() {
    return new Saved(millis(), latestStart, skippedMillis, filings);
  }

  void setDefaultDelay(long seconds) {
    defaultDelaySeconds = seconds;
  }

  void beginRound(long nanos) {
    elapsedNanos = nanos - recoveredNanos;
  }

  /** The date may go backwards, so file a queue again before use. */
  void setDate(long newToday) {
    today = newToday;
  }

  private long millis() {
    return recoveredMillis + elapsedNanos / NANOS_PER_MILLI;
  }

  /** Has a queue's delay start no sooner than so long from now. */
  void rest(Queue queue, long afterMillis) {
    long start =
        recoveredMillis
            + Math.ceilDiv(elapsedNanos, NANOS_PER_MILLI)
            + Math.clamp(afterMillis, 0, MAX_MILLIS);
    latestStart = Math.max(latestStart, start);
    queue.everLeased = true;
    queue.restingSince = Math.max(queue.restingSince, start);
  }

  /** Whether a queue is within its politeness delay. */
  boolean isResting(Queue queue) {
    long seconds = queue.delaySeconds >= 0 ? queue.delaySeconds : defaultDelaySeconds;
    return queue.everLeased && endOfDelay(queue.restingSince, seconds) > millis();
  }

  /** A delay that a recovery has interrupted starts again. */
  private long endOfDelay(long since, long seconds) {
    long delay = Math.min(TimeUnit.SECONDS.toMillis(seconds), MAX_MILLIS);
    if (delay <= 0) {
      return Math.min(since, millis());
    }
    return delay + (since + delay > interruptedMillis ? Math.max(since, recoveredMillis) : since);
  }

  /** Whether a queue can give URLs now. */
  boolean isReady(Queue queue) {
    return queue.firstDate() <= today && queue.firstDate() < Long.MAX_VALUE && !isResting(queue);
  }

  /**
   * Puts a queue where it now belongs, and says whether that moved it.
   *
   * @param last whether it goes behind all others of the same time
   */
  boolean file(RoundWrites round, Queue queue, boolean last) {
    long date = queue.firstDate();
    if (date == Long.MAX_VALUE) {
      return move(round, queue, Place.NONE, 0, false);
    } else if (date > today) {
      return move(round, queue, Place.WAITING, date, last);
    } else if (queue.everLeased && queue.delaySeconds < 0) {
      return move(round, queue, Place.DEFAULT_DELAY, queue.restingSince, last);
    } else if (isResting(queue)) {
      long end = endOfDelay(queue.restingSince, queue.delaySeconds);
      return move(round, queue, Place.OWN_DELAY, end, last);
    }
    boolean hasTurn = !last && queue.place == Place.OWN_DELAY && timeOf(queue.order) <= millis();
    return !hasTurn && move(round, queue, Place.OWN_DELAY, millis(), last);
  }

  private boolean move(RoundWrites round, Queue queue, Place place, long time, boolean last) {
    long held = Math.clamp(time, 0, MAX_MILLIS);
    if (!last && queue.place == place && timeOf(queue.order) == held) {
      return false;
    }
    if (queue.place != Place.NONE) {
      queue.crawl.leave(round, queue.place, new Entry(queue.order, queue.number));
    }
    queue.place = place;
    queue.order = place == Place.NONE ? 0 : held << SERIAL_BITS | (filings++ & SERIAL_MASK);
    if (place != Place.NONE) {
      queue.crawl.enter(round, place, new Entry(queue.order, queue.number));
    }
    return true;
  }

  private static long timeOf(long order) {
    return order >>> SERIAL_BITS;
  }

  /** For how long a queue that is filed so has been able to give; negative if it cannot yet. */
  private long waitedMillis(Place place, Entry entry) {
    long time = timeOf(entry.order());
    return switch (place) {
      case OWN_DELAY -> millis() - time;
      case DEFAULT_DELAY -> millis() - endOfDelay(time, defaultDelaySeconds);
      case WAITING -> TimeUnit.SECONDS.toMillis(Math.clamp(today, -1, MAX_MILLIS) - time);
      case NONE -> throw new IllegalStateException("the queue is not filed");
    };
  }

  /** Whether it may be the turn of some queue of a crawl. */
  boolean hasTurns(RoundWrites round, Crawl crawl) {
    return Crawl.PLACES.stream()
        .anyMatch(
            place ->
                crawl.first(round, place).filter(it -> waitedMillis(place, it) >= 0).isPresent());
  }

  /** Goes through the queues of a crawl whose time has come, while they are being filed anew. */
  final class Turns {
    private final Crawl crawl;

    /** By place: the least entry that has not been passed. */
    private final List<Entry> unseen = new ArrayList<>();

    Turns(Crawl crawl) {
      this.crawl = crawl;
      Crawl.PLACES.forEach(_ -> unseen.add(Entry.LEAST));
    }

    /** The numbers of the next few; none at the end. */
    List<Integer> next(RoundWrites round, int most) {
      List<Deque<Entry>> heads = new ArrayList<>();
      for (int at = 0; at < unseen.size(); at++) {
        heads.add(
            new ArrayDeque<>(crawl.at(Crawl.PLACES.get(at)).range(round, unseen.get(at), most)));
      }
      List<Integer> numbers = new ArrayList<>();
      while (numbers.size() < most) {
        Optional<Integer> longest = longestWaiting(heads);
        if (longest.isEmpty()) {
          break;
        }
        Entry entry = heads.get(longest.get()).remove();
        unseen.set(longest.get(), entry.next());
        numbers.add(entry.id());
      }
      return numbers;
    }

    private Optional<Integer> longestWaiting(List<Deque<Entry>> heads) {
      Optional<Integer> best = Optional.empty();
      long bestWaited = -1;
      long bestAge = -1;
      for (int at = 0; at < heads.size(); at++) {
        Entry head = heads.get(at).peek();
        long waited = head == null ? -1 : waitedMillis(Crawl.PLACES.get(at), head);
        long age = head == null ? 0 : (filings - head.order()) & SERIAL_MASK;
        if (waited >= 0 && (waited > bestWaited || (waited == bestWaited && age > bestAge))) {
          best = Optional.of(at);
          bestWaited = waited;
          bestAge = age;
        }
      }
      return best;
    }
  }
}
