package tessera.simulation.invariant;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.zip.CRC32C;
import tessera.core.store.Holders;
import tessera.core.store.Manifest;
import tessera.core.store.StoreLayout;
import tessera.protocol.JobSpec;
import tessera.simulation.fault.Damage;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.world.Disk;
import tessera.testkit.world.Machine;
import tessera.testkit.world.Observer;

/** Every file that a node has made durable and not removed, whatever faults did to it since. */
final class DurableCopies implements Observer {
  /** The holder of what is in shared storage. */
  private static final String STORE = "";

  private final Cluster cluster;
  private final Damage damage;
  private final Map<Place, Copy> committed = new HashMap<>();

  /** Where a manifest says that a copy is. */
  record Place(String holder, String location) {}

  private record Copy(Machine machine, Disk disk, byte[] content, long committedNanos) {}

  DurableCopies(Cluster cluster, Damage damage) {
    this.cluster = cluster;
    this.damage = damage;
  }

  static List<Place> placesOf(long job, JobSpec spec, Manifest.SavedFile checkpointFile) {
    String file = "/" + checkpointFile.name().fileName();
    Optional<String> inStore = StoreLayout.checkpointOf(spec);
    if (inStore.isPresent() && checkpointFile.isShared()) {
      return List.of(new Place(STORE, inStore.get() + file));
    } else if (spec.checkpoints().isEmpty()) {
      return placesOnDisks(job, checkpointFile);
    }
    String directory = spec.name() + "-" + Long.toHexString(spec.submission());
    return List.of(new Place(STORE, spec.checkpoints() + "/" + directory + file));
  }

  static List<Place> placesOnDisks(long dataset, Manifest.SavedFile file) {
    String location =
        "%s/checkpoint-files/%x/%s".formatted(Cluster.STATE, dataset, file.name().fileName());
    return file.holders().stream().map(holder -> new Place(holder, location)).toList();
  }

  String holderOf(Machine machine, Disk disk) {
    if (!disk.equals(machine.disk())) {
      return STORE;
    } else if (cluster.controllers().contains(machine)) {
      return Holders.nameOfDisk(machine.name());
    }
    return cluster.isWorker(machine) ? cluster.nameOf(machine) : STORE;
  }

  boolean wasCommitted(Place place) {
    return committed.containsKey(place);
  }

  /** When it became durable, or 0. */
  long committedNanos(Place place) {
    return Optional.ofNullable(committed.get(place)).map(Copy::committedNanos).orElse(0L);
  }

  /**
   * Whether the copy is still there, on a disk that will be seen again. A disk that was put back to
   * an image of before the file's sync has the copy only if all its live segments reached the
   * image.
   */
  boolean exists(Place place, List<Manifest.Segment> live) {
    return reachable(place)
        .filter(
            copy ->
                copy.disk.durable(place.location)
                    || copy.disk
                        .read(place.location)
                        .filter(content -> live.stream().allMatch(each -> holds(content, each)))
                        .isPresent())
        .isPresent();
  }

  /** What was made durable there, whatever has become of it. */
  Optional<byte[]> contentOf(Place place) {
    return Optional.ofNullable(committed.get(place)).map(Copy::content);
  }

  boolean isIntact(Place place) {
    return reachable(place)
        .filter(copy -> !copy.disk.wasCorrupted(place.location))
        .filter(copy -> Arrays.equals(copy.content, copy.disk.read(place.location).orElse(null)))
        .isPresent();
  }

  /** For shared storage, only an outage since the given time counts. */
  boolean mayHaveBeenSilent(Place place, long sinceNanos, boolean serves) {
    // Only a batch job may start again instead of waiting for its store.
    return place.holder.equals(STORE)
        ? !serves && damage.storeWasDownSince(sinceNanos)
        : reachable(place).filter(copy -> damage.mayHaveBeenSilent(copy.machine)).isPresent();
  }

  boolean mayHaveBeenUnreadable(Place place) {
    return !place.holder.equals(STORE)
        && reachable(place)
            .filter(copy -> damage.diskHasDiedSince(copy.machine, copy.committedNanos))
            .isPresent();
  }

  private Optional<Copy> reachable(Place place) {
    return Optional.ofNullable(committed.get(place))
        .filter(copy -> place.holder.equals(STORE) || !damage.isGoneForGood(copy.machine));
  }

  @Override
  public void created(Machine machine, Disk disk, String location) {
    committed.remove(new Place(holderOf(machine, disk), location));
  }

  @Override
  public void committed(Machine machine, Disk disk, String location) {
    disk.readAsWritten(location)
        .ifPresent(
            content ->
                committed.put(
                    new Place(holderOf(machine, disk), location),
                    new Copy(machine, disk, content, cluster.world().eventQueue().now())));
  }

  @Override
  public void deleting(Machine machine, Disk disk, String location) {
    String holder = holderOf(machine, disk);
    committed.keySet().removeIf(place -> covers(holder, location, place));
  }

  static boolean holds(byte[] content, Manifest.Segment segment) {
    if (segment.offset() + segment.bytes() > content.length) {
      return false;
    }
    CRC32C crc = new CRC32C();
    crc.update(content, (int) segment.offset(), (int) segment.bytes());
    return (int) crc.getValue() == segment.crc();
  }

  static boolean covers(String holder, String location, Place place) {
    return place.holder.equals(holder)
        && place.location.startsWith(location)
        && (place.location.length() == location.length()
            || place.location.charAt(location.length()) == '/');
  }
}
