package tessera.core.store;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import tessera.core.rpc.Peers;
import tessera.core.task.Ticks;

/**
 * The workers whose disks count, by name, and the number of copies that follows from them. Both are
 * recorded, so that no leader takes the workers that it happens to hear for the whole cluster. Runs
 * on the event loop.
 *
 * <pre>
 * unknown --a heartbeat--> present &lt;--a heartbeat, or none--> absent
 *    ^------an operator's drain--'                                |
 *    `-----------------------------------the absence has lasted---'
 * </pre>
 *
 * <p>The number rises as soon as that many workers are present together, and falls only when too
 * few names are left. Nothing else lowers it: not a slow or broken path, not a full disk, and not a
 * job's choice of workers.
 */
public final class Membership {
  /** Its key in the metadata store. */
  public static final String KEY = "membership";

  /**
   * Until a controller has run for this long, a healthy worker may still be waiting for an answer
   * to a dial that the controller's last process took.
   */
  public static final int REDIALLED_TICKS = Peers.REDIAL_TICKS + 3 * Ticks.PER_SECOND;

  /** What the metadata store holds. */
  public record Recorded(List<String> workers, int copies) {}

  /**
   * For how long each has been absent. Presence takes from that, and does not clear it, or a worker
   * that keeps dying as it starts would hold every write up for ever.
   */
  private final Map<String, Long> absentTicks = new TreeMap<>();

  private Set<String> present = Set.of();
  private boolean hearsAny;
  private int copies = 1;
  private int inheritedCopies = 1;

  /** Takes over from an earlier leader, on a controller that has run for so many ticks. */
  void inherit(Recorded recorded, long nowTick) {
    long grace = Math.max(0, REDIALLED_TICKS - Store.GRACE_TICKS - nowTick);
    recorded.workers.forEach(name -> absentTicks.put(name, -grace));
    copies = recorded.copies;
    inheritedCopies = copies;
  }

  /** Takes the names of the live workers that stay, and of those that are drained. */
  void update(Collection<String> staying, Collection<String> drained) {
    present = Set.copyOf(staying);
    hearsAny = !staying.isEmpty() || !drained.isEmpty();
    staying.forEach(name -> absentTicks.putIfAbsent(name, 0L));
    drained.forEach(absentTicks::remove);
    count();
  }

  /** A leader that hears nobody learns nothing about any one worker. */
  void tick() {
    if (hearsAny) {
      absentTicks.replaceAll(
          (name, ticks) -> present.contains(name) ? Math.max(0, ticks - 1) : ticks + 1);
      absentTicks.values().removeIf(ticks -> ticks > Store.GRACE_TICKS);
      count();
    }
  }

  private void count() {
    int kept = Math.min(copies, absentTicks.size());
    copies = Math.clamp(Math.max(kept, present.size()), 1, ReplicaSet.COPIES);
  }

  /** How many copies a file needs. */
  int copies() {
    return copies;
  }

  /** How many it needed when this leader took over. */
  int inheritedCopies() {
    return inheritedCopies;
  }

  /** The workers that are present, or have not been absent for long. */
  Set<String> recent() {
    return absentTicks.keySet();
  }

  /** A few of those that are not present. */
  List<String> absent() {
    return absentTicks.keySet().stream()
        .filter(name -> !present.contains(name))
        .limit(ReplicaSet.COPIES)
        .toList();
  }

  Recorded toRecord() {
    return new Recorded(List.copyOf(absentTicks.keySet()), copies);
  }
}
