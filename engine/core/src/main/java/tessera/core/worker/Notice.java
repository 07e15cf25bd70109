package tessera.core.worker;

import java.time.Duration;
import java.util.Optional;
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

  /** The leader repeats its verdict with each heartbeat. An older one may have been withdrawn. */
  private static final Duration VERDICT_LIFETIME = Duration.ofSeconds(3);

  private final Scheduler scheduler;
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

  void follow(Message.Directive directive) {
    ticksWithoutLeader = 0;
    handOver = directive.handOver();
    verdictNanos = scheduler.nowNanos();
    if (handOver == HandOver.RELEASED) {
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
    boolean fresh = scheduler.nowNanos() - verdictNanos < VERDICT_LIFETIME.toNanos();
    once.accept(new Departure(why, fresh ? handOver : HandOver.PENDING));
  }
}
