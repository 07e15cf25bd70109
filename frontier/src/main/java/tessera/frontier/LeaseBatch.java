package tessera.frontier;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import tessera.api.Codec;
import tessera.frontier.protocol.Answer;
import tessera.frontier.protocol.Command.Lease;
import tessera.frontier.protocol.Command.Wanted;
import tessera.frontier.protocol.QueueName;
import tessera.frontier.protocol.Url;

/**
 * Gathers the answer to one {@link Lease}, and never goes over its room. It stops at a URL that
 * does not fit. If that is the first, it stays first, and the answer says how much room to ask
 * again with.
 */
final class LeaseBatch {
  private static final Codec<Url> URL = Codec.ofRecord(Url.class);

  /** So many queues, and up to so many URLs of each, are read at once. */
  private static final int QUEUES_READ_TOGETHER = 256;

  private static final int URLS_READ_TOGETHER = 32;

  /** After a recovery, or if the date has gone back, many queues may be filed too early. */
  private static final int MAX_REFILED = 4096;

  /** A queue may have any number of URLs that were completed without a lease. */
  private static final int MAX_PASSED = 1 << 14;

  private final RoundWrites round;
  private final Queues queues;
  private final QueueScheduler queueScheduler;
  private final Leases leases;
  private final RankOrder order;
  private final Lease asked;
  private final Wanted wanted;
  private final Leases.Saved lease;
  private final List<Url> urls = new ArrayList<>();
  private long roomBytes;
  private int servedQueues;
  private int refiledQueues;
  private int passesLeft = MAX_PASSED;

  /** The size of the URL that did not fit, once one has not. */
  private int leftOutBytes;

  private boolean outOfRoom;

  LeaseBatch(
      RoundWrites round,
      Queues queues,
      QueueScheduler queueScheduler,
      Leases leases,
      RankOrder order,
      Lease asked,
      long shareBytes) {
    this.queues = queues;
    this.queueScheduler = queueScheduler;
    this.leases = leases;
    this.order = order;
    roomBytes = Math.max(shareBytes, asked.roomBytes());
    this.round = round;
    this.asked = asked;
    wanted = asked.wanted();
    lease = new Leases.Saved(asked.token(), wanted.termMillis() + asked.graceMillis(), 0);
  }

  Answer.Leased make() {
    queueScheduler.setDate(asked.today());
    takeBackWhatWouldBreakADelay();
    List<Leases.Held> renewed = leases.renew(round, lease);
    boolean more = false;
    if (!renewed.isEmpty()) {
      // They fitted before, unless a repeated completion has put larger metadata back since.
      for (int at = 0; at < renewed.size() && !full(); at++) {
        Queue queue = renewed.get(at).queue();
        include(queue.stored(round, renewed.get(at).slot()).in(queue.name));
      }
      renewed.stream().map(Leases.Held::queue).distinct().forEach(this::served);
    } else if (wanted.key().isPresent()) {
      queues
          .find(round, new QueueName(wanted.crawl().orElse(""), wanted.key().get()))
          .filter(this::canGive)
          .ifPresent(this::takeFrom);
    } else {
      more = takeInTurns();
    }
    return new Answer.Leased(
        urls, servedQueues, more || passesLeft == 0, urls.isEmpty() ? leftOutBytes : 0, outOfRoom);
  }

  /**
   * While an answer was late, its queues may have rested and given URLs to another. A renewal would
   * then reach its crawler within that other answer's delay. After a recovery it is not known which
   * came last.
   */
  private void takeBackWhatWouldBreakADelay() {
    OptionalLong own = OptionalLong.of(asked.token());
    for (Leases.Held held : leases.undelivered(round, lease)) {
      Queue queue = held.queue();
      if (queue.lastToken.equals(own) || !queueScheduler.isResting(queue)) {
        queue.lastToken = own;
      } else {
        queue.contested = queue.lastToken.isPresent();
        leases.takeBack(
            round, held, (ended, date) -> FrontierPartition.reschedule(round, queues, ended, date));
      }
    }
  }

  /** Returns whether a queue that could give may have been left out. */
  private boolean takeInTurns() {
    List<Crawl> crawls =
        wanted
            .crawl()
            .map(name -> queues.crawl(name).stream())
            .orElseGet(queues.crawls()::stream)
            .filter(crawl -> queueScheduler.hasTurns(round, crawl))
            .toList();
    boolean more = false;
    for (int at = 0; at < crawls.size() && !more && !full(); at++) {
      more = takeInTurns(crawls.get(at));
    }
    // A partition that had no share of this call has used no turn.
    if (wanted.crawl().isEmpty()
        && asked.queues() > 0
        && !crawls.isEmpty()
        && !(full() && urls.isEmpty())) {
      queues.putLast(crawls.getFirst());
    }
    return more;
  }

  /** A queue that is held back by its leases keeps its turn. */
  private boolean takeInTurns(Crawl crawl) {
    QueueScheduler.Turns turns = queueScheduler.new Turns(crawl);
    for (int passed = 0; refiledQueues < MAX_REFILED; ) {
      int count = Math.clamp(1L + asked.queues() - servedQueues + passed, 1, QUEUES_READ_TOGETHER);
      List<Queue> next = queues.withNumbers(round, turns.next(round, count));
      if (next.isEmpty()) {
        return false;
      }
      prefetch(
          next.stream()
              .filter(this::canGive)
              .limit(Math.max(0, asked.queues() - servedQueues))
              .toList());
      for (Queue queue : next) {
        if (!canGive(queue)) {
          passed++;
          refiledQueues += queues.refile(round, queue) ? 1 : 0;
        } else if (servedQueues >= asked.queues()) {
          return true;
        } else {
          takeFrom(queue);
        }
        if (full()) {
          return false;
        }
      }
    }
    return true;
  }

  /** Reads together the first URLs that these queues are likely to give. */
  private void prefetch(List<Queue> giving) {
    int each = Math.min(wanted.perQueue(), URLS_READ_TOGETHER);
    BTree.prefetch(
        round,
        giving.stream()
            .filter(queue -> queue.scheduled.earliest() <= asked.today())
            .map(queue -> new BTree.Path(queue.scheduled.byDate, BTree.Entry.LEAST)));
    List<Long> keys =
        new ArrayList<>(
            Queue.keysOf(round, giving.stream().map(queue -> queue.nextFresh(each)).toList()));
    for (Queue queue : giving) {
      queue.scheduled.due(round, asked.today(), each).forEach(it -> keys.add(queue.key(it.id())));
    }
    round.urls().prefetch(keys.stream());
  }

  private boolean canGive(Queue queue) {
    queue.contested &= queue.leased > 0;
    return queueScheduler.isReady(queue)
        && !queue.contested
        && queue.leased < wanted.perQueue()
        && !queue.isAtLimit();
  }

  private void takeFrom(Queue queue) {
    int taken = 0;
    for (; queue.leased < wanted.perQueue() && !queue.isAtLimit(); taken++) {
      outOfRoom = leases.bytes() >= round.stateRoomBytes() - round.crawlRoomBytes();
      int cursor = queue.cursor();
      Optional<Queue.Next> next =
          outOfRoom ? Optional.empty() : queue.next(round, asked.today(), order, passesLeft);
      passesLeft -= queue.cursor() - cursor;
      if (next.isEmpty() || !include(next.get().url())) {
        break;
      }
      queue.take(round, next.get());
      leases.grant(round, queue, next.get().slot(), lease);
    }
    if (taken > 0) {
      queue.lastToken = OptionalLong.of(asked.token());
      served(queue);
    } else {
      // Looking for a URL may have moved its cursor, or ranked some.
      queues.changed(round, queue);
    }
  }

  /** Adds a URL to the answer, and says whether it fitted. */
  private boolean include(Url url) {
    int bytes = URL.encode(url).length;
    if (bytes > roomBytes) {
      leftOutBytes = bytes;
      return false;
    }
    roomBytes -= bytes;
    return urls.add(url);
  }

  private void served(Queue queue) {
    servedQueues++;
    queues.served(round, queue, asked.graceMillis());
  }

  private boolean full() {
    return leftOutBytes > 0 || outOfRoom || passesLeft == 0;
  }
}
