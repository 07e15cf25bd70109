package tessera.frontier;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.ObjLongConsumer;

/**
 * One partition's live leases. Only a lease's length is saved: monotonic time means nothing on
 * another machine, so a recovery starts every term again.
 */
final class Leases {
  /**
   * A lease as its table holds it.
   *
   * @param date when its URL is due if the term runs out; 0 for at once
   */
  record Saved(long token, long millis, long date) {}

  /** A lease and the time at which it ends. */
  record Held(Queue queue, int slot, long token, long endNanos) {
    long key() {
      return queue.key(slot);
    }
  }

  private static final Comparator<Held> BY_END =
      Comparator.comparingLong(Held::endNanos).thenComparingLong(Held::key);

  // What a lease takes of the heap, and a queue that has any, without its key.
  private static final int LEASE_BYTES = 320;
  private static final int QUEUE_BYTES = 900;

  private final Map<Long, Held> byKey = new HashMap<>();
  private final Map<Long, NavigableSet<Held>> byToken = new HashMap<>();
  private final NavigableSet<Held> byEnd = new TreeSet<>(BY_END);

  private final Queues queues;
  private long queueBytes;

  Leases(RoundWrites round, Queues queues) {
    this.queues = queues;
    Map<Integer, Map<Integer, Saved>> byQueue = new TreeMap<>();
    round
        .leases()
        .forEachSaved(
            (key, saved) ->
                byQueue
                    .computeIfAbsent(FrontierTables.upper(key), _ -> new TreeMap<>())
                    .put(key.intValue(), saved));
    for (Queue queue : queues.withNumbers(round, List.copyOf(byQueue.keySet()))) {
      byQueue
          .getOrDefault(queue.number, Map.of())
          .forEach((slot, saved) -> hold(round, queue, slot, saved));
    }
  }

  /** About what they take of the heap, with the queues that they keep there. */
  long bytes() {
    return (long) LEASE_BYTES * byKey.size() + queueBytes;
  }

  /** Holds a URL's saved lease, if it has one, in a queue that has come since the recovery. */
  void holdSaved(RoundWrites round, Queue queue, int slot) {
    if (!holds(queue, slot)) {
      round.leases().get(queue.key(slot)).ifPresent(lease -> hold(round, queue, slot, lease));
    }
  }

  void grant(RoundWrites round, Queue queue, int slot, Saved lease) {
    round.leases().add(queue.key(slot), lease);
    hold(round, queue, slot, lease);
  }

  /**
   * The token's leases that were granted with a shorter grace. A gateway asks with a longer one
   * only after it has dropped the earlier answer, so no crawler has these. A mere copy of a
   * command, which may arrive after its answer was delivered, finds none.
   */
  List<Held> undelivered(RoundWrites round, Saved lease) {
    return grantedTo(lease.token).stream()
        .filter(held -> saved(round, held.key()).millis < lease.millis)
        .toList();
  }

  /** Starts the terms of a token's leases again, never shortening one, and returns those leases. */
  List<Held> renew(RoundWrites round, Saved lease) {
    List<Held> renewed = grantedTo(lease.token);
    for (Held held : renewed) {
      Saved before = saved(round, held.key());
      end(round, held.queue, held.slot);
      grant(
          round,
          held.queue,
          held.slot,
          new Saved(lease.token, Math.max(lease.millis, before.millis), before.date));
    }
    return renewed;
  }

  /**
   * Ends a token's leases after this long at the latest, and returns their number. That is not
   * saved, since a recovery may make a term longer.
   */
  int shorten(RoundWrites round, long token, long millis) {
    long endNanos = round.nanos() + TimeUnit.MILLISECONDS.toNanos(millis);
    List<Held> granted = grantedTo(token);
    for (Held held : granted) {
      forget(held);
      remember(new Held(held.queue, held.slot, token, Math.min(held.endNanos, endNanos)));
    }
    return granted.size();
  }

  boolean holds(Queue queue, int slot) {
    return byKey.containsKey(queue.key(slot));
  }

  /** Lets a lease run on, and keeps its URL away until a date after that. */
  void postpone(RoundWrites round, Queue queue, int slot, long date) {
    Saved before = saved(round, queue.key(slot));
    round.leases().replace(queue.key(slot), new Saved(before.token, before.millis, date));
  }

  /** Ends a URL's lease, and says whether it had one. */
  boolean end(RoundWrites round, Queue queue, int slot) {
    Held held = queue.leased == 0 ? null : byKey.get(queue.key(slot));
    if (held == null) {
      return false;
    }
    forget(held);
    round.leases().remove(held.key());
    return true;
  }

  /** Ends the leases of the queues that have been deleted. */
  void endDeleted(RoundWrites round) {
    for (Held held : byEnd.stream().filter(held -> held.queue.isDeleted()).toList()) {
      end(round, held.queue, held.slot);
    }
  }

  /** Ends the leases whose term is over, and gives the date on which each URL is due. */
  void expire(RoundWrites round, ObjLongConsumer<Held> expired) {
    List<Held> over = byEnd.stream().takeWhile(held -> held.endNanos <= round.nanos()).toList();
    round.leases().prefetch(over.stream().map(Held::key));
    BTree.prefetch(
        round,
        over.stream().map(held -> new BTree.Path(held.queue.scheduled.byDate, BTree.Entry.LEAST)));
    over.forEach(held -> takeBack(round, held, expired));
  }

  /** Ends a lease that was not completed, and gives the date on which its URL is due. */
  void takeBack(RoundWrites round, Held held, ObjLongConsumer<Held> due) {
    long date = saved(round, held.key()).date;
    end(round, held.queue, held.slot);
    due.accept(held, date);
  }

  private List<Held> grantedTo(long token) {
    return List.copyOf(byToken.getOrDefault(token, Collections.emptyNavigableSet()));
  }

  private static Saved saved(RoundWrites round, long key) {
    return round.leases().get(key).orElseThrow();
  }

  private void hold(RoundWrites round, Queue queue, int slot, Saved lease) {
    long endNanos = round.nanos() + TimeUnit.MILLISECONDS.toNanos(lease.millis);
    remember(new Held(queue, slot, lease.token, endNanos));
  }

  private void remember(Held held) {
    if (byKey.put(held.key(), held) != null) {
      throw new IllegalStateException("a URL of " + held.queue.name + " was leased twice");
    }
    byEnd.add(held);
    byToken.computeIfAbsent(held.token, _ -> new TreeSet<>(BY_END)).add(held);
    if (held.queue.leased++ == 0) {
      queueBytes += QUEUE_BYTES + held.queue.name.key().length();
    }
    held.queue.crawl.leased++;
  }

  private void forget(Held held) {
    byKey.remove(held.key());
    byEnd.remove(held);
    byToken.computeIfPresent(
        held.token, (_, granted) -> granted.remove(held) && granted.isEmpty() ? null : granted);
    held.queue.crawl.leased--;
    if (--held.queue.leased == 0) {
      queueBytes -= QUEUE_BYTES + held.queue.name.key().length();
      queues.unpin(held.queue);
    }
  }
}
