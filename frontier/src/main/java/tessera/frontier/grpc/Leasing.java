package tessera.frontier.grpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.grpc.Context;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import tessera.frontier.protocol.Answer.Done;
import tessera.frontier.protocol.Answer.Leased;
import tessera.frontier.protocol.Command;
import tessera.frontier.protocol.Command.Delivered;
import tessera.frontier.protocol.Command.Extend;
import tessera.frontier.protocol.Command.Lease;
import tessera.frontier.protocol.Command.Wanted;
import tessera.frontier.protocol.QueueName;
import tessera.frontier.protocol.Url;

/**
 * Gets leases for crawlers.
 *
 * <p>A term starts at the owner, but its answer is held until it is saved, which during a fault can
 * take longer than the term. So the owner adds a grace to each term, and an answer is passed on
 * only if it came within that grace. Otherwise the leases are renewed first. Either way the crawler
 * has its whole term, counted from when the URL leaves here.
 *
 * <p>URLs can also wait here for a crawler that reads slowly. Their leases are then extended at
 * once, by as long as they may wait, so that a later stall of the cluster does no harm. Each lease
 * has a second grace for that, after which the {@link Outbox} drops its URL, whatever this class is
 * waiting for. See {@link Handout}. An answer that exceeds its client's window does not run that
 * race: its leases are renewed with their extension before any URL is queued.
 *
 * <p>A grace would lengthen a short term noticeably, and an extension any term, so the owner of
 * such a lease is told once it has been delivered.
 */
final class Leasing {
  static final long FIRST_GRACE_MILLIS = 500;

  private static final long SHORT_TERM_MILLIS = 10 * FIRST_GRACE_MILLIS;

  /** A call begins with at most this grace, since the cluster may no longer be slow. */
  private static final long GREATEST_FIRST_GRACE_MILLIS = 10_000;

  /** URLs wait for a crawler for one term, and at least so long. */
  private static final long LEAST_PATIENCE_MILLIS = 30_000;

  /** URLs that leave within this time need no extension. */
  static final long QUICK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** How much one call may take in URLs that are each larger than their partition's share. */
  private static final int LARGE_URL_BYTES = 12 << 20;

  private static final int FRAMING_BYTES = 16;
  private static final int MAX_REMEMBERED = 1 << 14;

  /** Where one crawl, or any if it is empty, takes its next URL from. */
  private record Source(Optional<String> crawl, int partition) {}

  /**
   * The room that each source last said its next URL needs, oldest first. A later call begins with
   * it, since a slow crawler's call never has a second round trip.
   */
  private final SequencedMap<Source, Integer> needs = new LinkedHashMap<>();

  /** By crawl: the partition whose turn is next, the longest unused first. */
  private final SequencedMap<Optional<String>, Integer> turns = new LinkedHashMap<>();

  private final SecureRandom tokens = new SecureRandom();
  private final Partitions partitions;
  private final LongSupplier nanoTime;

  // The last two round trips that did not overlap, and so did not wait out the same fault.
  private long lastTripMillis;
  private long tripBeforeMillis;
  private long lastTripEndNanos;

  Leasing(Partitions partitions, LongSupplier nanoTime) {
    this.partitions = partitions;
    this.nanoTime = nanoTime;
    lastTripEndNanos = nanoTime.getAsLong();
  }

  /**
   * Shares the number of queues among the partitions, and then what they left unused among those
   * that have more, or that need more room for their next URL.
   *
   * @param stop asked before each round trip. It must say so while URLs wait for the crawler, since
   *     only those of the last round trip are extended
   * @param crawler takes each URL, and the time by which it must have left
   */
  Handout lease(Wanted wanted, int queues, BooleanSupplier stop, ObjLongConsumer<Url> crawler) {
    return leaseWithin(LeaseWindow.INITIAL_BYTES, wanted, queues, stop, crawler);
  }

  /** The same, for a call whose client takes so many more bytes without reading them. */
  Handout leaseWithin(
      long windowBytes,
      Wanted wanted,
      int queues,
      BooleanSupplier stop,
      ObjLongConsumer<Url> crawler) {
    List<Integer> candidates = candidates(wanted, queues);
    Map<Integer, Integer> rooms = new HashMap<>();
    int spareBytes = LARGE_URL_BYTES;
    for (int partition : candidates) {
      int needed = lastNeeded(wanted, partition);
      if (needed > 0 && needed <= spareBytes) {
        spareBytes -= needed;
        rooms.put(partition, needed);
      }
    }
    Handout handout = new Handout(wanted.termMillis());
    while (handout.queues < queues && !candidates.isEmpty()) {
      long token = tokens.nextLong();
      InTime inTime =
          leaseInTime(token, wanted, queues - handout.queues, candidates, rooms, windowBytes, stop);
      windowBytes -= bytesOf(inTime.answers);
      if (inTime.extended) {
        handout.extendedTokens.add(token);
      }
      Terms terms = new Terms(token, inTime, handout);
      List<Integer> again = new ArrayList<>();
      for (int partition : candidates) {
        Leased answer = inTime.answers.get(partition);
        if (answer == null) {
          return handout;
        }
        for (int at = 0; at < answer.urls().size() && terms.hold(partition); at++) {
          crawler.accept(answer.urls().get(at), terms.leaveByNanos);
        }
        handout.queues += answer.queues();
        handout.outOfRoom |= answer.outOfRoom();
        noteNeed(wanted, partition, answer);
        if (!answer.urls().isEmpty()) {
          rooms.remove(partition);
          handout.partitionsByToken.computeIfAbsent(token, _ -> new ArrayList<>()).add(partition);
        }
        if (answer.neededBytes() > 0 && answer.neededBytes() <= spareBytes) {
          spareBytes -= answer.neededBytes();
          rooms.put(partition, answer.neededBytes());
          again.add(partition);
        } else if (answer.more()) {
          again.add(partition);
        }
      }
      candidates = again;
    }
    return handout;
  }

  private synchronized int lastNeeded(Wanted wanted, int partition) {
    return needs.getOrDefault(new Source(wanted.crawl(), partition), 0);
  }

  /**
   * A call for one queue has no URLs waiting when it asks again, and says nothing of the others.
   */
  private synchronized void noteNeed(Wanted wanted, int partition, Leased answer) {
    if (wanted.key().isPresent()) {
      return;
    }
    Source source = new Source(wanted.crawl(), partition);
    if (answer.neededBytes() > 0) {
      needs.putLast(source, answer.neededBytes());
      if (needs.size() > MAX_REMEMBERED) {
        needs.pollFirstEntry();
      }
    } else if (!answer.urls().isEmpty() || !answer.more()) {
      needs.remove(source);
    }
  }

  /** The URLs of one call that the gateway has queued for its crawler. */
  interface Outbox {
    /**
     * Waits at most so long for all to leave, or for the call to end, and says whether they did.
     */
    boolean awaitSent(long nanos) throws InterruptedException;

    /** Drops those that have not left, and throws to end the call. */
    void drop();

    /** Lets those that have not left stay until this time, when they will be dropped. */
    void keepUntil(long nanos);

    /** Runs a request to the cluster, once there is room for it. */
    void askCluster(Runnable request);
  }

  /** The leases whose URLs one step has given to the outbox. */
  final class Handout {
    private final long termMillis;
    private final SequencedMap<Long, List<Integer>> partitionsByToken = new LinkedHashMap<>();

    private final Set<Long> extendedTokens = new HashSet<>();

    /** How many queues gave URLs. */
    int queues;

    /** See {@link Leased#outOfRoom}. */
    boolean outOfRoom;

    private Handout(long termMillis) {
      this.termMillis = termMillis;
    }

    /** Keeps the leases alive until their URLs have left. */
    void awaitDelivery(Outbox outbox) throws InterruptedException {
      if (!partitionsByToken.isEmpty() && !outbox.awaitSent(QUICK_NANOS)) {
        awaitSlowCrawler(outbox, partitionsByToken.pollLastEntry());
      }
      partitionsByToken.forEach(
          (token, owners) -> {
            if (extendedTokens.contains(token)) {
              giveBack(token, owners);
            } else if (termMillis < SHORT_TERM_MILLIS) {
              outbox.askCluster(() -> tell(owners, new Delivered(token, termMillis)));
            }
          });
    }

    private void awaitSlowCrawler(Outbox outbox, Map.Entry<Long, List<Integer>> last)
        throws InterruptedException {
      long patienceMillis = patienceMillis(termMillis);
      long endNanos = nanoTime.getAsLong() + TimeUnit.MILLISECONDS.toNanos(patienceMillis);
      Command extend = new Extend(last.getKey(), termMillis, patienceMillis);
      try {
        if (!extendedTokens.contains(last.getKey())) {
          outbox.askCluster(
              () -> {
                extendedTokens.add(last.getKey());
                tell(last.getValue(), extend);
              });
          outbox.keepUntil(endNanos);
        }
        if (!outbox.awaitSent(endNanos - nanoTime.getAsLong())) {
          outbox.drop();
        }
      } finally {
        if (extendedTokens.contains(last.getKey())) {
          giveBack(last.getKey(), last.getValue());
        }
      }
    }

    /** Even if the call has ended, or its URLs would be withheld for the whole extension. */
    private void giveBack(long token, List<Integer> owners) {
      Context.ROOT.run(() -> tell(owners, new Delivered(token, termMillis)));
    }
  }

  /** Answers that came before their grace ended; none if the call is to stop. */
  private record InTime(Map<Integer, Leased> answers, long leaveByNanos, boolean extended) {}

  /** The leases of one round trip, while their URLs are passed on. A pause may outlast them. */
  private final class Terms {
    private final long token;
    private final Handout handout;
    private final Set<Integer> owners = new LinkedHashSet<>();
    long leaveByNanos;

    Terms(long token, InTime inTime, Handout handout) {
      this.token = token;
      this.handout = handout;
      leaveByNanos = inTime.leaveByNanos;
      inTime.answers.forEach(
          (partition, answer) -> {
            if (!answer.urls().isEmpty()) {
              owners.add(partition);
            }
          });
    }

    /** Whether a partition's URLs would have their whole term from now. They all end together. */
    boolean hold(int partition) {
      for (long now; (now = nanoTime.getAsLong()) - leaveByNanos > 0 && !owners.isEmpty(); ) {
        long patienceMillis = patienceMillis(handout.termMillis);
        handout.extendedTokens.add(token);
        Map<Integer, Done> extended =
            tell(owners, new Extend(token, handout.termMillis, patienceMillis));
        extended.forEach(
            (owner, done) -> {
              if (done.count() == 0) {
                owners.remove(owner);
              }
            });
        leaveByNanos = now + TimeUnit.MILLISECONDS.toNanos(patienceMillis);
      }
      return owners.contains(partition);
    }
  }

  private Map<Integer, Done> tell(Collection<Integer> owners, Command command) {
    Map<Integer, Command> commands = new LinkedHashMap<>();
    owners.forEach(partition -> commands.put(partition, command));
    return partitions.ask(commands, Done.class);
  }

  private static long patienceMillis(long termMillis) {
    return Math.max(termMillis, LEAST_PATIENCE_MILLIS);
  }

  private static long bytesOf(Map<Integer, Leased> answers) {
    return answers.values().stream()
        .flatMap(answer -> answer.urls().stream())
        .mapToLong(Leasing::bytesOf)
        .sum();
  }

  /** No less than a URL takes of its call's window. */
  static long bytesOf(Url url) {
    return (long) url.text().getBytes(UTF_8).length
        + url.queue().key().getBytes(UTF_8).length
        + url.queue().crawl().getBytes(UTF_8).length
        + url.metadata().length
        + FRAMING_BYTES;
  }

  private List<Integer> candidates(Wanted wanted, int queues) {
    if (wanted.key().isPresent()) {
      QueueName queue = new QueueName(wanted.crawl().orElseThrow(), wanted.key().get());
      return List.of(partitions.of(queue));
    }
    List<Integer> all = new ArrayList<>(IntStream.range(0, partitions.count()).boxed().toList());
    Collections.rotate(all, -takeTurn(wanted.crawl(), queues, all.size()));
    return all;
  }

  /**
   * The first partitions get the queues that do not divide evenly, so the next call begins after
   * them. With one turn for all crawls, those that alternate could each keep to some partitions.
   */
  private synchronized int takeTurn(Optional<String> crawl, int queues, int count) {
    int first = turns.getOrDefault(crawl, 0);
    turns.putLast(crawl, (first + Math.max(1, queues % count)) % count);
    if (turns.size() > MAX_REMEMBERED) {
      turns.pollFirstEntry();
    }
    return first;
  }

  private InTime leaseInTime(
      long token,
      Wanted wanted,
      int queues,
      List<Integer> candidates,
      Map<Integer, Integer> rooms,
      long windowBytes,
      BooleanSupplier stop) {
    Map<Integer, Leased> answers = new LinkedHashMap<>();
    long grace = firstGraceMillis();
    long tookBeforeNanos = 0;
    boolean extended = windowBytes <= 0;
    while (!stop.getAsBoolean()) {
      // The second grace lengthens only the term, and not the queues' delays.
      long waitMillis = extended ? patienceMillis(wanted.termMillis()) : grace;
      Wanted longer =
          new Wanted(
              wanted.crawl(), wanted.key(), wanted.perQueue(), wanted.termMillis() + waitMillis);
      Map<Integer, Lease> leases = new LinkedHashMap<>();
      for (int at = 0; at < candidates.size(); at++) {
        int partition = candidates.get(at);
        Leased late = answers.get(partition);
        if (late == null || !late.urls().isEmpty()) {
          int share = queues / candidates.size() + (at < queues % candidates.size() ? 1 : 0);
          int room = rooms.getOrDefault(partition, 0);
          leases.put(partition, new Lease(token, longer, share, grace, Dates.today(), room));
        }
      }
      long start = nanoTime.getAsLong();
      partitions
          .ask(leases, Leased.class)
          .forEach((partition, answer) -> answers.merge(partition, answer, Leasing::renewed));
      long tookNanos = nanoTime.getAsLong() - start;
      noteTrip(start, tookNanos);
      long graceNanos = TimeUnit.MILLISECONDS.toNanos(grace);
      boolean needsExtension = !extended && bytesOf(answers) > windowBytes;
      extended |= needsExtension;
      if (tookNanos <= graceNanos) {
        if (needsExtension) {
          continue;
        }
        return new InTime(
            answers, start + graceNanos + TimeUnit.MILLISECONDS.toNanos(waitMillis), extended);
      }
      // One late answer may have waited out a fault. Two show how slow the cluster is.
      long usualMillis = TimeUnit.NANOSECONDS.toMillis(Math.min(tookNanos, tookBeforeNanos));
      grace = 2 * Math.max(grace, usualMillis);
      tookBeforeNanos = tookNanos;
    }
    return new InTime(Map.of(), 0, false);
  }

  /** A renewal does not look whether other queues have URLs to give. */
  private static Leased renewed(Leased before, Leased now) {
    return new Leased(
        now.urls(), now.queues(), before.more() || now.more(), now.neededBytes(), now.outOfRoom());
  }

  /** Spares a call on a slow cluster the round trips in which it would find that out. */
  private synchronized long firstGraceMillis() {
    long usualMillis = Math.min(lastTripMillis, tripBeforeMillis);
    return Math.clamp(2 * usualMillis, FIRST_GRACE_MILLIS, GREATEST_FIRST_GRACE_MILLIS);
  }

  private synchronized void noteTrip(long startNanos, long tookNanos) {
    if (startNanos - lastTripEndNanos >= 0) {
      tripBeforeMillis = lastTripMillis;
      lastTripMillis = TimeUnit.NANOSECONDS.toMillis(tookNanos);
      lastTripEndNanos = startNanos + tookNanos;
    }
  }
}
