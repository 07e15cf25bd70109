package tessera.core.coordinator.job;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import tessera.core.checkpoint.Manifest;
import tessera.protocol.Member;

/**
 * When a restored checkpoint is saved again, to replace the copies that went with lost disks.
 *
 * <p>Usually that is at once. It slows the first round as any checkpoint does, though, and a batch
 * job's next checkpoint makes it needless. So a large batch job waits for that one, if it is due
 * soon and every file would still survive the loss of another disk. Losing two more in that time
 * would cost the job its progress, but no data that it cannot compute again.
 */
final class ResavePolicy {
  private static final long MAX_DELAY_NANOS = Duration.ofSeconds(30).toNanos();

  /** On a smaller cluster, any two further losses are likely to hit the same files. */
  private static final int MIN_WORKERS = 16;

  private final boolean serves;

  /** The processes that wrote the recorded checkpoint; none if that was under another leader. */
  private Set<Member> writers = Set.of();

  private long round;
  private long sinceNanos;
  private long intervalNanos = Long.MAX_VALUE;

  ResavePolicy(boolean serves) {
    this.serves = serves;
  }

  void filesDurable(Manifest manifest, List<Member> members, long nowNanos) {
    writers = Set.copyOf(members);
    if (manifest.round() > round) {
      intervalNanos = nowNanos - sinceNanos;
      roundsBegin(manifest.round(), nowNanos);
    }
  }

  /** The job goes on from this round. */
  void roundsBegin(long afterRound, long nowNanos) {
    round = afterRound;
    sinceNanos = nowNanos;
  }

  /** For how long the new epoch's members may do without saving this checkpoint again. */
  long delayNanos(Manifest restored, List<Member> members) {
    // A worker that has restarted may have another disk.
    Set<String> holders =
        members.stream().filter(writers::contains).map(Member::name).collect(Collectors.toSet());
    boolean mayWait =
        !serves
            && members.size() >= MIN_WORKERS
            && intervalNanos <= MAX_DELAY_NANOS
            && restored.survivableDiskLosses(holders).orElse(0) >= 1;
    return mayWait ? MAX_DELAY_NANOS : 0;
  }
}
