package tessera.core.coordinator.job;

import java.util.Optional;
import tessera.core.metadata.Usage;
import tessera.core.task.Ticks;
import tessera.protocol.Health;
import tessera.protocol.Member;
import tessera.protocol.Message;

/** Adds up the latest heartbeats of an epoch's members, twice a second. Runs on the event loop. */
final class UsageSampler {
  private static final int PERIOD_TICKS = Ticks.PER_SECOND / 2;

  private final Barrier barrier;
  private final Usage usage;
  private long ticks;
  private long countedTemporaryBytes;

  UsageSampler(Barrier barrier, Usage usage) {
    this.barrier = barrier;
    this.usage = usage;
  }

  void tick() {
    if (++ticks % PERIOD_TICKS == 0) {
      sample();
    }
  }

  private void sample() {
    long threadNanos = 0;
    long busyNanos = 0;
    long tableBytes = 0;
    long temporaryBytes = 0;
    double heapShare = 0;
    for (Member member : barrier.plan.members()) {
      Optional<Message.JobProgress> progress = barrier.progressOf(member);
      if (progress.isPresent()) {
        Health health = progress.get().health();
        threadNanos += health.elapsedNanos() * member.threads();
        busyNanos +=
            Math.min(health.processor().busyNanos(), health.elapsedNanos() * member.threads());
        long held = progress.get().tableBytes().values().stream().mapToLong(Long::longValue).sum();
        tableBytes += held;
        heapShare = Math.max(heapShare, (double) held / Math.max(1, member.heapBytes()));
        temporaryBytes += progress.get().temporaryBytes();
      }
    }
    if (threadNanos > 0) {
      long more = Math.max(0, temporaryBytes - countedTemporaryBytes);
      countedTemporaryBytes += more;
      usage.add(
          new Usage.Sample(1 - (double) busyNanos / threadNanos, tableBytes, heapShare, more));
    }
  }
}
