package tessera.core.metadata;

import java.util.Arrays;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.LongSupplier;
import tessera.protocol.Event.Field;

/**
 * Where a job's time has gone. Every instant of its age belongs to one phase. The sums are recorded
 * now and then, so a new leader may count the last second before it took over in the wrong phase.
 */
public final class Phases {
  /** What a job is doing. */
  public enum Phase {
    /** For workers, memory, its first executors, or the end of an outage. */
    WAITING,
    /** The first load, however many epochs it takes. */
    LOAD,
    /** Those that are repeated too. */
    ROUNDS,
    /** Writing and committing files. */
    OUTPUT,
    PUBLISH,
    RECOVERY,
    MOVES;

    public String label() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** The sums when the present phase began. */
  record Sums(Map<Phase, Long> nanos, Phase present) {}

  private final MetadataEntry<Sums> entry;
  private final LongSupplier ageNanos;
  private final Map<Phase, Long> nanos = new EnumMap<>(Phase.class);
  private final Phase inheritedPhase;
  private Phase present;

  /** The time since the inherited phase began, of which some may have had no leader. */
  private long inheritedNanos;

  private boolean changed;

  Phases(Term term, String key, LongSupplier ageNanos) {
    this.ageNanos = ageNanos;
    entry = new MetadataEntry<>(term, key, Sums.class);
    Sums inherited = entry.get().orElse(new Sums(Map.of(), Phase.WAITING));
    nanos.putAll(inherited.nanos);
    present = inherited.present;
    inheritedPhase = present;
    inheritedNanos = uncountedNanos();
  }

  public Phase present() {
    return present;
  }

  /** The job is in this phase from now on. */
  public void enter(Phase next) {
    if (next != present) {
      charge();
      present = next;
      changed = true;
    }
  }

  /** Counts time without a leader as recovery, and not as the phase that it interrupted. */
  public void countAsRecovery(long leaderlessNanos) {
    charge();
    long moved = Math.min(leaderlessNanos, inheritedNanos);
    inheritedNanos -= moved;
    nanos.merge(inheritedPhase, -moved, Long::sum);
    nanos.merge(Phase.RECOVERY, moved, Long::sum);
    changed |= moved > 0;
  }

  /** How long the job has done anything but wait. */
  public long activeNanos() {
    charge();
    return ageNanos.getAsLong() - nanos.getOrDefault(Phase.WAITING, 0L);
  }

  private void charge() {
    nanos.merge(present, uncountedNanos(), Long::sum);
  }

  private long uncountedNanos() {
    long counted = nanos.values().stream().mapToLong(each -> each).sum();
    return Math.max(0, ageNanos.getAsLong() - counted);
  }

  /** An object of each phase's seconds, which add up to the job's age. */
  public Field toField() {
    charge();
    return Field.object(
        "phases",
        Arrays.stream(Phase.values())
            .map(each -> Field.seconds(each.label(), nanos.getOrDefault(each, 0L)))
            .toList());
  }

  boolean hasChanged() {
    return changed;
  }

  /** Adds the sums to a write, if the phase has changed since the last. */
  void flush(Term.Changes changes) {
    if (changed) {
      changed = false;
      entry.set(new Sums(new EnumMap<>(nanos), present), changes);
    }
  }

  void erase(Term.Changes changes) {
    changed = false;
    entry.clear(changes);
  }
}
