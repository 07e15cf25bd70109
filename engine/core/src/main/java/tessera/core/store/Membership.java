package tessera.core.store;

import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import tessera.core.rpc.Peers;
import tessera.core.task.Ticks;
import tessera.protocol.Since;

/**
 * The workers whose disks count, by name, and the replication factor that follows from them. Both
 * are recorded, so that no leader takes the workers that it happens to hear for the whole cluster.
 * Runs on the event loop.
 *
 * <pre>
 * unknown --a heartbeat--> present &lt;--a heartbeat, or none--> away --that has lasted--> lost
 *    ^--------a drain--------'  ^------------------a heartbeat-----------------------------|
 *    `----------------------------------------a drain, or another has taken its place------'
 * </pre>
 *
 * <p>The factor rises as soon as that many workers are present together, up to three. Only a drain
 * lowers it: not silence, however long, not a full disk, and not a job's choice of workers.
 */
public final class Membership {
  /** Its key in the metadata store. */
  public static final String KEY = "membership";

  /**
   * Until a controller has run for this long, a healthy worker may still be waiting for an answer
   * to a dial that the controller's last process took.
   */
  public static final int REDIALLED_TICKS = Peers.REDIAL_TICKS + 3 * Ticks.PER_SECOND;

  /**
   * What the metadata store holds.
   *
   * @param workers those that are present or away
   * @param copies the replication factor
   * @param givenUp those that were drained while they were lost, and have not returned
   * @param spansMachines see {@link Membership#spansMachines}
   */
  public record Recorded(
      List<String> workers,
      int copies,
      @Since(11) List<String> lost,
      @Since(11) List<String> givenUp,
      @Since(12) boolean spansMachines) {}

  private static final int MOST_GIVEN_UP = 100;

  /**
   * For how long each has been absent. Presence takes from that, and does not clear it, or a worker
   * that keeps dying as it starts would hold every write up for ever.
   */
  private final Map<String, Long> absentTicks = new TreeMap<>();

  /** The latest last. Each is remembered until it is drained, or another has taken its place. */
  private final SequencedSet<String> lost = new LinkedHashSet<>();

  /** So that a drain can be repeated, as after its reply was lost. The latest last. */
  private final SequencedSet<String> givenUp = new LinkedHashSet<>();

  /** Those that this leader has seen drained while they were alive. */
  private final Set<String> left = new HashSet<>();

  private Set<String> present = Set.of();
  private boolean spansMachines;
  private boolean hearsAny;

  /** The most that were present together, less those that have been drained since. */
  private int size;

  private int inheritedCopies = 1;

  /** Takes over from an earlier leader, on a controller that has run for so many ticks. */
  void inherit(Recorded recorded, long nowTick) {
    long grace = Math.max(0, REDIALLED_TICKS - Store.GRACE_TICKS - nowTick);
    recorded.workers.forEach(name -> absentTicks.put(name, -grace));
    lost.addAll(recorded.lost);
    givenUp.addAll(recorded.givenUp);
    size = recorded.copies < ReplicaSet.COPIES ? recorded.copies : names();
    inheritedCopies = Math.clamp(absentTicks.size(), 1, recorded.copies);
    spansMachines = recorded.spansMachines;
  }

  /** Takes the names of the live workers that stay, and of those that are drained. */
  void update(Collection<String> staying, Collection<String> drained) {
    present = Set.copyOf(staying);
    hearsAny = !staying.isEmpty() || !drained.isEmpty();
    staying.forEach(name -> absentTicks.putIfAbsent(name, 0L));
    drained.forEach(absentTicks::remove);
    // One that returns after its drain takes its own place again, and not that of a lost one.
    size += (int) staying.stream().filter(it -> left.remove(it) || givenUp.contains(it)).count();
    left.addAll(drained);
    lost.removeIf(name -> present.contains(name) || drained.contains(name));
    givenUp.removeIf(name -> present.contains(name) || drained.contains(name));
    count();
  }

  /** Takes whether the live nodes are on several machines. */
  void updateMachines(boolean several) {
    spansMachines = several || (spansMachines && !(isNobodyAway() && lost.isEmpty()));
  }

  /** Whether the cluster has several machines, though all but one may be silent. */
  boolean spansMachines() {
    return spansMachines;
  }

  /** An operator has asked to drain a worker that {@link #isLost}. */
  void remove(String worker) {
    lost.remove(worker);
    givenUp.add(worker);
    if (givenUp.size() > MOST_GIVEN_UP) {
      givenUp.removeFirst();
    }
    count();
    inheritedCopies = Math.min(inheritedCopies, copies());
  }

  /** A leader that hears nobody learns nothing about any one worker. */
  void tick() {
    if (hearsAny) {
      absentTicks.replaceAll(
          (name, ticks) -> present.contains(name) ? Math.max(0, ticks - 1) : ticks + 1);
      absentTicks.forEach(
          (name, ticks) -> {
            if (ticks > Store.GRACE_TICKS) {
              lost.add(name);
            }
          });
      lost.forEach(absentTicks::remove);
      count();
    }
  }

  private void count() {
    size = Math.max(Math.min(size, names()), present.size());
    while (lost.size() > size - present.size()) {
      lost.removeFirst();
    }
  }

  private int names() {
    return absentTicks.size() + lost.size();
  }

  /** The replication factor. */
  int copies() {
    return Math.clamp(size, 1, ReplicaSet.COPIES);
  }

  /** What it was without the lost workers when this leader took over, or since a drain. */
  int inheritedCopies() {
    return inheritedCopies;
  }

  /** Whether it has long been silent, drained or not. */
  boolean isLost(String worker) {
    return lost.contains(worker) || givenUp.contains(worker);
  }

  /** The lost workers that have been drained, or are being. */
  Set<String> givenUp() {
    return givenUp;
  }

  /** Whether each worker that is not lost is present. */
  boolean isNobodyAway() {
    return present.containsAll(absentTicks.keySet());
  }

  /** The workers that are present, or have not been absent for long. */
  Set<String> recent() {
    return absentTicks.keySet();
  }

  /** What ends a wait for the workers that are not present, as the rest of a sentence; or empty. */
  String describeAbsent() {
    List<String> absent =
        Stream.concat(absentTicks.keySet().stream(), lost.stream())
            .filter(name -> !present.contains(name))
            .limit(ReplicaSet.COPIES)
            .toList();
    return absent.isEmpty()
        ? ""
        : "; waiting for %s to return. Add a worker, or drain one that is gone for good"
            .formatted(String.join(", ", absent));
  }

  Recorded toRecord() {
    return new Recorded(
        List.copyOf(absentTicks.keySet()),
        copies(),
        List.copyOf(lost),
        List.copyOf(givenUp),
        spansMachines);
  }
}
