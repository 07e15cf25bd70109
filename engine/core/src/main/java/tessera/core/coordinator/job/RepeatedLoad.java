package tessera.core.coordinator.job;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tessera.core.step.Steps;
import tessera.protocol.Member;

/**
 * The time that a job's first load has lost to the ends of epochs. As with rounds, that runs from
 * the start of the interrupted {@linkplain Steps.Section section} until the load is back there. But
 * a load keeps most of that section's work, which is taken off. Runs on the event loop.
 */
final class RepeatedLoad {
  private record Interrupted(List<Long> parts, long lastedNanos, int threads) {}

  private final Set<Long> finished = new HashSet<>();
  private List<Long> open = List.of();
  private long openedNanos;
  private int threads;

  /** Present until the load is back at that section, or beyond it. */
  private @Nullable Interrupted interrupted;

  private long lostNanos;

  void epochBegan(long nowNanos) {
    openedNanos = interrupted == null ? nowNanos : openedNanos;
  }

  void began(Steps.Section section, List<Member> members, long nowNanos) {
    threads = members.stream().mapToInt(Member::threads).sum();
    finished.addAll(open);
    open = section.parts();
    if (interrupted == null) {
      openedNanos = nowNanos;
    } else if (!finished.containsAll(open)) {
      long keptNanos =
          Collections.disjoint(open, interrupted.parts)
              ? interrupted.lastedNanos
              : section.keptOf(interrupted.lastedNanos, interrupted.threads);
      lostNanos += nowNanos - openedNanos - keptNanos;
      openedNanos = nowNanos - keptNanos;
      interrupted = null;
    }
  }

  /** Before any loss, the inputs that a section waits for are made for the first time. */
  void delayed(long nanos) {
    lostNanos += lostNanos > 0 && interrupted == null ? nanos : 0;
  }

  void epochEnded(long atNanos) {
    if (interrupted == null) {
      interrupted = new Interrupted(open, open.isEmpty() ? 0 : atNanos - openedNanos, threads);
    }
    open = List.of();
  }

  /** Adds time that this leader has not seen. */
  void lose(long nanos) {
    lostNanos += nanos;
  }

  long lostNanos(long nowNanos) {
    return lostNanos + (interrupted == null ? 0 : nowNanos - openedNanos);
  }
}
