package tessera.simulation.invariant;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import tessera.core.store.Manifest;
import tessera.core.store.StoreCopy;
import tessera.protocol.Wire;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.world.Machine;

/**
 * Erasing the disks of the workers that were released after notice destroys no recorded file by
 * itself.
 */
public final class ReleasedMeansCopied extends Invariant {
  private final Cluster cluster;

  /** The holders that have not been released since the file was recorded. */
  private final Map<Manifest.SavedFile, Set<String>> left = new HashMap<>();

  public ReleasedMeansCopied(Cluster cluster) {
    super(cluster.world());
    this.cluster = cluster;
  }

  /** Runs before the disk is erased. */
  public void released(Machine worker) {
    cluster
        .ensemble()
        .metadata()
        .forEach(
            (key, value) -> {
              if (key.startsWith("checkpoint-") || key.startsWith(PublishedMeansDurable.MANIFEST)) {
                check(cluster.nameOf(worker), key, Wire.decode(Manifest.class, value));
              }
            });
  }

  private void check(String worker, String key, Manifest manifest) {
    for (Manifest.SavedFile file : manifest.files()) {
      Set<String> holders = left.computeIfAbsent(file, _ -> new HashSet<>(file.holders()));
      if (holders.remove(worker) && file.copiesAmong(holders) == 0 && !isInStore(manifest)) {
        broken("%s was released with the last copy of a file of %s", worker, key);
      }
    }
  }

  private boolean isInStore(Manifest manifest) {
    return cluster.ensemble().metadata().entrySet().stream()
        .filter(entry -> entry.getKey().startsWith(StoreCopy.KEY))
        .flatMap(entry -> Wire.decode(StoreCopy.Recorded.class, entry.getValue()).copy().stream())
        .anyMatch(copy -> copy.id() == manifest.id());
  }
}
