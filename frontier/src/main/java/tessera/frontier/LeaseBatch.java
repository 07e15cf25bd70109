package tessera.frontier;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import tessera.api.Codec;
import tessera.frontier.protocol.Answer;
import tessera.frontier.protocol.Command.Lease;
import tessera.frontier.protocol.Command.Wanted;
import tessera.frontier.protocol.Url;

/**
 * Gathers the answer to one {@link Lease}, and never goes over its room. It stops at a URL that
 * does not fit. If that is the first, it stays first, and the answer says how much room to ask
 * again with.
 */
final class LeaseBatch {
  private static final Codec<Url> URL = Codec.ofRecord(Url.class);

  private final RoundWrites round;
  private final Lease asked;
  private final Wanted wanted;
  private final Leases.Saved lease;
  private final Queues queues;
  private final Leases leases;
  private final QueueScheduler queueScheduler;
  private final RankOrder order;
  private final List<Url> urls = new ArrayList<>();
  private long roomBytes;
  private int servedQueues;

  /** The size of the URL that did not fit, once one has not. */
  private int leftOutBytes;

  LeaseBatch(
      RoundWrites round,
      Lease asked,
      Queues queues,
      Leases leases,
      QueueScheduler queueScheduler,
      RankOrder order,
      long shareBytes) {
    this.order = order;
    roomBytes = Math.max(shareBytes, asked.roomBytes());
    this.round = round;
    this.asked = asked;
    this.queues = queues;
    this.leases = leases;
    this.queueScheduler = queueScheduler;
    wanted = asked.wanted();
    lease = new Leases.Saved(asked.token(), wanted.termMillis() + asked.graceMillis());
  }

  Answer.Leased make() {
    queueScheduler.advance(round.nanos(), asked.today());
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
          .select(wanted.crawl().orElse(""), wanted.key())
          .filter(this::canGive)
          .forEach(this::takeFrom);
    } else {
      more = takeInTurns();
      if (wanted.crawl().isEmpty() && !(full() && urls.isEmpty())) {
        queueScheduler.nextCrawl();
      }
    }
    return new Answer.Leased(urls, servedQueues, more, urls.isEmpty() ? leftOutBytes : 0);
  }

  /** Returns whether a queue that could give was left out for the number asked for. */
  private boolean takeInTurns() {
    for (SequencedSet<Queue> ready : queueScheduler.ready(wanted.crawl())) {
      for (int turns = ready.size(); turns > 0 && !full(); turns--) {
        Queue queue = ready.getFirst();
        if (canGive(queue)) {
          if (servedQueues >= asked.queues()) {
            return true;
          }
          if (takeFrom(queue) == 0 && full()) {
            return false;
          }
        }
        queueScheduler.fileLast(queue);
      }
    }
    return false;
  }

  private boolean canGive(Queue queue) {
    return queueScheduler.file(queue) && queue.leased < wanted.perQueue() && !queue.isAtLimit();
  }

  /** Returns how many URLs it leased. */
  private int takeFrom(Queue queue) {
    int taken = 0;
    for (; taken < wanted.perQueue() && !queue.isAtLimit(); taken++) {
      Optional<Queue.Next> next = queue.next(round, asked.today(), order);
      if (next.isEmpty() || !include(next.get().url())) {
        break;
      }
      queue.take(round, next.get());
      leases.grant(round, queue, next.get().slot(), lease);
    }
    if (taken > 0) {
      served(queue);
    }
    return taken;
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
    queue.everLeased = true;
    long delivered = round.nanos() + TimeUnit.MILLISECONDS.toNanos(asked.graceMillis());
    queue.restingSinceNanos = Math.max(queue.restingSinceNanos, delivered);
    queues.changed(queue);
    queueScheduler.file(queue);
  }

  private boolean full() {
    return leftOutBytes > 0;
  }
}
