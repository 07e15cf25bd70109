package tessera.simulation.invariant;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import tessera.core.store.Manifest;
import tessera.simulation.fault.Damage;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.world.Machine;

/**
 * Checks that re-replication gives a file a copy on each available worker, up to a limit. Some
 * disks may refuse writes, so it may have fewer if that is more than those workers had before.
 */
final class RepairCheck {
  private final Cluster cluster;
  private final Damage damage;
  private final DurableCopies copies;
  private final LeaderContacts contacts;

  RepairCheck(Cluster cluster, Damage damage, DurableCopies copies) {
    this.cluster = cluster;
    this.damage = damage;
    this.copies = copies;
    contacts = new LeaderContacts(cluster);
    cluster.world().addObserver(contacts);
  }

  /** Describes each file that has moved between two manifests and got too few copies. */
  List<String> violations(
      Machine leader,
      Manifest before,
      Manifest after,
      int mostCopies,
      Function<Manifest.SavedFile, SavedCheckpointFile> locate) {
    List<String> violations = new ArrayList<>();
    for (int i = 0; i < after.chains().size(); i++) {
      List<Manifest.Segment> old = before.chains().get(i).segments();
      List<Manifest.Segment> moved = after.chains().get(i).segments();
      for (int j = 0; j < moved.size(); j++) {
        if (!old.get(j).file().equals(moved.get(j).file())) {
          SavedCheckpointFile from = locate.apply(fileOf(before, old.get(j)));
          SavedCheckpointFile to = locate.apply(fileOf(after, moved.get(j)));
          violation(leader, from, to, mostCopies).ifPresent(violations::add);
        }
      }
    }
    return violations;
  }

  /**
   * How many copies new files must have, whichever workers run the job: one for each worker that
   * the leader has known since before they were written, and that no fault may have cut off.
   */
  int dueFor(Machine leader, List<DurableCopies.Place> written) {
    long since = written.stream().mapToLong(copies::committedNanos).min().orElse(0);
    long available =
        cluster.workers().stream()
            .filter(worker -> damage.isUsable(worker) && !damage.mayHaveBeenSilent(worker))
            .filter(worker -> contacts.isUnbrokenSince(since, leader, worker))
            .count();
    return (int) Math.min(SavedMeansDurable.COPIES, available);
  }

  private Optional<String> violation(
      Machine leader, SavedCheckpointFile from, SavedCheckpointFile to, int mostCopies) {
    long durableNanos = to.places().stream().mapToLong(copies::committedNanos).max().orElse(0);
    List<String> available =
        cluster.workers().stream()
            .filter(damage::isUsable)
            .filter(worker -> contacts.isUnbrokenSince(durableNanos, leader, worker))
            .map(cluster::nameOf)
            .toList();
    int had =
        from.lossesThatDestroyIt(
            place ->
                available.contains(place.holder())
                    && copies.isIntact(place)
                    && !copies.mayHaveBeenUnreadable(place));
    int has = to.lossesThatDestroyIt(_ -> true);
    if (has >= Math.min(mostCopies, available.size()) || has > had) {
      return Optional.empty();
    }
    return Optional.of(
        "re-replication moved a file from %s to %s, though %s were available"
            .formatted(from.places(), to.places(), available));
  }

  private static Manifest.SavedFile fileOf(Manifest manifest, Manifest.Segment segment) {
    return manifest.files().stream()
        .filter(each -> each.name().equals(segment.file()))
        .findAny()
        .orElseThrow();
  }
}
