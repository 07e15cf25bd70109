package tessera.simulation.fault;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import tessera.testkit.world.Machine;

/** The lasting effects of the faults so far. Invariants allow for what no system could hide. */
public final class Damage {
  final Set<Machine> goneForGood = new HashSet<>();
  final Set<Machine> drained = new HashSet<>();
  final Set<Machine> stopped = new HashSet<>();
  final Map<Machine, Long> diskDiedNanos = new HashMap<>();
  final Map<Machine, String> slowForLong = new HashMap<>();
  final List<Machine> forgetfulControllers = new ArrayList<>();
  int childrenAffected;
  int childrenCrashed;
  int temporaryFilesDamaged;
  boolean answersDelayed;
  boolean storeFailed;
  int storeOutages;
  long storeBackNanos = -1;
  boolean pathBrokenForGood;
  Consumer<Machine> onRelease = _ -> {};

  /**
   * Sets what runs just before the disk of a worker that left with the leader's consent is erased.
   */
  public void beforeErasingReleased(Consumer<Machine> check) {
    onRelease = check;
  }

  /** An operator is about to drain it. */
  public void noteDrain(Machine worker) {
    drained.add(worker);
  }

  public boolean isGoneForGood(Machine machine) {
    return goneForGood.contains(machine);
  }

  /** Whether a worker is neither gone nor being drained. */
  public boolean isUsable(Machine worker) {
    return !goneForGood.contains(worker) && !drained.contains(worker);
  }

  /** Whether some fault may have kept a machine from answering for a time. */
  public boolean mayHaveBeenSilent(Machine machine) {
    return answersDelayed || stopped.contains(machine);
  }

  /** Whether its disk has died since a time, refusing all reads whatever it held. */
  public boolean diskHasDiedSince(Machine worker, long nanos) {
    return diskDiedNanos.getOrDefault(worker, -1L) >= nanos;
  }

  /** Which of a machine's resources has turned slow for long, if any. */
  public Optional<String> slowResourceOf(Machine machine) {
    return Optional.ofNullable(slowForLong.get(machine));
  }

  /** Whether the shared store failed for a time, which may fail a job until it is resumed. */
  public boolean storeFailed() {
    return storeFailed;
  }

  /** Whether it could not be read at some moment since a time. */
  public boolean storeWasDownSince(long nanos) {
    return storeOutages > 0 || storeBackNanos >= nanos;
  }

  /** Whether two workers can never reach each other, so that one of them is of no use. */
  public boolean pathBrokenForGood() {
    return pathBrokenForGood;
  }
}
