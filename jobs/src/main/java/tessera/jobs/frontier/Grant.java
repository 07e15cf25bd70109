package tessera.jobs.frontier;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import tessera.api.Codec;
import tessera.jobs.frontier.protocol.Answer;
import tessera.jobs.frontier.protocol.Command.Lease;
import tessera.jobs.frontier.protocol.Command.Wanted;
import tessera.jobs.frontier.protocol.Url;

/** Gathers the answer to one {@link Lease}. */
final class Grant {
  private static final Codec<Url> URL = Codec.ofRecord(Url.class);

  private final Round round;
  private final Lease asked;
  private final Wanted wanted;
  private final Leases.Saved lease;
  private final Queues queues;
  private final Leases leases;
  private final Rota rota;
  private final List<Url> urls = new ArrayList<>();
  private long roomBytes;
  private int servedQueues;

  Grant(Round round, Lease asked, Queues queues, Leases leases, Rota rota, long roomBytes) {
    this.roomBytes = roomBytes;
    this.round = round;
    this.asked = asked;
    this.queues = queues;
    this.leases = leases;
    this.rota = rota;
    wanted = asked.wanted();
    lease = new Leases.Saved(asked.token(), wanted.termMillis() + asked.graceMillis());
  }

  Answer.Leased make() {
    rota.advance(round.nanos(), asked.today());
    List<Leases.Held> renewed = leases.renew(round, lease);
    boolean more = false;
    if (!renewed.isEmpty()) {
      renewed.forEach(held -> include(held.queue(), held.slot()));
      renewed.stream().map(Leases.Held::queue).distinct().forEach(this::served);
    } else if (wanted.key().isPresent()) {
      queues
          .select(wanted.crawl().orElse(""), wanted.key())
          .filter(this::canGive)
          .forEach(this::takeFrom);
    } else {
      more = takeInTurns();
    }
    return new Answer.Leased(urls, servedQueues, more);
  }

  /** Returns whether a queue that could give was left out for the number asked for. */
  private boolean takeInTurns() {
    for (SequencedSet<Queue> ready : rota.ready(wanted.crawl())) {
      for (int turns = ready.size(); turns > 0 && !full(); turns--) {
        Queue queue = ready.getFirst();
        if (canGive(queue)) {
          if (servedQueues >= asked.queues()) {
            return true;
          }
          takeFrom(queue);
        }
        rota.fileLast(queue);
      }
    }
    return false;
  }

  private boolean canGive(Queue queue) {
    return rota.file(queue) && queue.leased < wanted.perQueue();
  }

  private void takeFrom(Queue queue) {
    int taken = 0;
    for (; taken < wanted.perQueue() && !full(); taken++) {
      OptionalInt slot = queue.take(round, asked.today());
      if (slot.isEmpty()) {
        break;
      }
      leases.grant(round, queue, slot.getAsInt(), lease);
      include(queue, slot.getAsInt());
    }
    if (taken > 0) {
      served(queue);
    }
  }

  private void include(Queue queue, int slot) {
    Url url = queue.stored(round, slot).in(queue.name);
    urls.add(url);
    roomBytes -= URL.encode(url).length;
  }

  private void served(Queue queue) {
    servedQueues++;
    queue.everLeased = true;
    long delivered = round.nanos() + TimeUnit.MILLISECONDS.toNanos(asked.graceMillis());
    queue.restingSinceNanos = Math.max(queue.restingSinceNanos, delivered);
    queues.changed(queue);
    rota.file(queue);
  }

  private boolean full() {
    return roomBytes <= 0;
  }
}
