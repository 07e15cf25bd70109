package tessera.core.worker;

import java.time.Duration;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import tessera.core.task.Ticks;
import tessera.protocol.Message;
import tessera.protocol.Message.HandOver;
import tessera.protocol.spi.Scheduler;

/**
 * A worker's side of leaving with notice. Runs on the event loop.
 *
 * <pre>
 * staying --notice--> leaving --the leader releases it, or is silent, or the grace ends--> gone
 * </pre>
 *
 * <p>While it is leaving its heartbeats say so, and it works on as before. That is the only record
 * of the notice, so a new leader needs no other, and the notice ends with the process.
 */
final class Notice {
  /** Longer than a change of leader takes. Without a leader nothing can be handed over. */
  private static final int LEADERLESS_TICKS = 8 * Ticks.PER_SECOND;

  /**
   * The leader repeats its verdict with each heartbeat. An older one may have been withdrawn. Its
   * age counts from the heartbeat that it answers, since it may have waited out a pause.
   */
  private static final Duration VERDICT_LIFETIME = Duration.ofSeconds(3);

  private final Scheduler scheduler;

  /** When each heartbeat since the notice was sent, from the last that has been answered. */
  private final NavigableMap<Long, Long> sentNanos = new TreeMap<>();

  private long verdictNanos;
  private Consumer<Departure> exit = _ -> {};
  private Optional<Long> graceMillis = Optional.empty();
  private HandOver handOver = HandOver.PENDING;
  private int ticksWithoutLeader = LEADERLESS_TICKS;

  Notice(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** {@code exit} is told once why the process should end now. */
  void give(Duration grace, Consumer<Departure> exit) {
    if (graceMillis.isEmpty()) {
      graceMillis = Optional.of(grace.toMillis());
      this.exit = exit;
      scheduler.schedule(grace, () -> leave("its grace has ended"));
    }
  }

  /** Empty until notice is given. */
  Optional<Long> graceMillis() {
    return graceMillis;
  }

  /** A heartbeat with this number is being sent. */
  void sending(long beat) {
    if (graceMillis.isPresent()) {
      sentNanos.put(beat, scheduler.nowNanos());
    }
  }

  void follow(Message.Directive directive) {
    ticksWithoutLeader = 0;
    sentNanos.headMap(directive.route().beat()).clear();
    Long sent = sentNanos.get(directive.route().beat());
    if (sent == null) {
      return;
    }
    handOver = directive.handOver();
    verdictNanos = sent;
    if (verdict() == HandOver.RELEASED) {
      leave("it has handed over its work and its copies");
    }
  }

  void tick() {
    ticksWithoutLeader = Math.min(ticksWithoutLeader + 1, LEADERLESS_TICKS);
    if (ticksWithoutLeader == LEADERLESS_TICKS) {
      leave("no leader answers");
    }
  }

  private void leave(String why) {
    Consumer<Departure> once = exit;
    exit = _ -> {};
    once.accept(new Departure(why, verdict()));
  }

  private HandOver verdict() {
    boolean fresh = scheduler.nowNanos() - verdictNanos < VERDICT_LIFETIME.toNanos();
    return fresh ? handOver : HandOver.PENDING;
  }
}
