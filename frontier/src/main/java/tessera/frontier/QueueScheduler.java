package tessera.frontier;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/** Whose turn it is: the queues that can give URLs now, and when each of the others next can. */
final class QueueScheduler {
  /** Where a queue is filed. */
  enum Place {
    /** It has nothing to give. */
    NONE,
    READY,
    /** Until its politeness delay ends, in monotonic time. */
    RESTING,
    /** Until a date. */
    WAITING
  }

  private static final Comparator<Queue> BY_WAKE =
      Comparator.<Queue>comparingLong(queue -> queue.wake).thenComparingInt(queue -> queue.number);

  private final SequencedMap<String, SequencedSet<Queue>> readyByCrawl = new LinkedHashMap<>();
  private final NavigableSet<Queue> resting = new TreeSet<>(BY_WAKE);
  private final NavigableSet<Queue> waiting = new TreeSet<>(BY_WAKE);
  private long defaultDelaySeconds;
  private long nanos;
  private long today;

  QueueScheduler(long defaultDelaySeconds, long nanos) {
    this.defaultDelaySeconds = defaultDelaySeconds;
    this.nanos = nanos;
  }

  void setDefaultDelay(long seconds) {
    defaultDelaySeconds = seconds;
    List.copyOf(resting).forEach(this::file);
  }

  /** Moves to the present. The date may go backwards, so file a ready queue again before use. */
  void advance(long newNanos, long newToday) {
    nanos = newNanos;
    today = newToday;
    while (!resting.isEmpty() && resting.first().wake <= nanos) {
      file(resting.first());
    }
    while (!waiting.isEmpty() && waiting.first().wake <= today) {
      file(waiting.first());
    }
  }

  /** Puts a queue where it now belongs, and says whether that is among the ready. */
  boolean file(Queue queue) {
    long date = queue.firstDate();
    if (date == Long.MAX_VALUE) {
      move(queue, Place.NONE, 0);
    } else if (date > today) {
      move(queue, Place.WAITING, date);
    } else if (isResting(queue)) {
      move(queue, Place.RESTING, restedNanos(queue));
    } else {
      move(queue, Place.READY, 0);
    }
    return queue.place == Place.READY;
  }

  /** Whether a queue is within its politeness delay. */
  boolean isResting(Queue queue) {
    return queue.everLeased && delaySeconds(queue) > 0 && restedNanos(queue) > nanos;
  }

  private long restedNanos(Queue queue) {
    return queue.restingSinceNanos + TimeUnit.SECONDS.toNanos(delaySeconds(queue));
  }

  private long delaySeconds(Queue queue) {
    return queue.delaySeconds >= 0 ? queue.delaySeconds : defaultDelaySeconds;
  }

  /** Files a queue behind all the others. */
  void fileLast(Queue queue) {
    move(queue, Place.NONE, 0);
    file(queue);
  }

  /** The ready queues of one crawl, or of each. These sets are live. */
  List<SequencedSet<Queue>> ready(Optional<String> crawl) {
    readyByCrawl.values().removeIf(SequencedSet::isEmpty);
    return crawl.isPresent()
        ? crawl.map(readyByCrawl::get).stream().toList()
        : new ArrayList<>(readyByCrawl.values());
  }

  /** Crawls take turns to be first. */
  void nextCrawl() {
    Map.Entry<String, SequencedSet<Queue>> first = readyByCrawl.pollFirstEntry();
    if (first != null) {
      readyByCrawl.putLast(first.getKey(), first.getValue());
    }
  }

  private void move(Queue queue, Place place, long wake) {
    if (queue.place == place && queue.wake == wake) {
      return;
    }
    if (queue.place != Place.NONE) {
      filed(queue).remove(queue);
    }
    queue.place = place;
    queue.wake = wake;
    if (place != Place.NONE) {
      filed(queue).add(queue);
    }
  }

  private SequencedSet<Queue> filed(Queue queue) {
    return switch (queue.place) {
      case READY -> readyByCrawl.computeIfAbsent(queue.name.crawl(), _ -> new LinkedHashSet<>());
      case RESTING -> resting;
      case WAITING -> waiting;
      case NONE -> throw new IllegalStateException("the queue is not filed");
    };
  }
}
