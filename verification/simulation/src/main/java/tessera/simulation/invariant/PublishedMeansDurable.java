package tessera.simulation.invariant;

import static java.util.Objects.requireNonNull;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import tessera.core.store.Holders;
import tessera.core.store.Manifest;
import tessera.protocol.Member;
import tessera.protocol.Since;
import tessera.protocol.TableInfo;
import tessera.protocol.Wire;
import tessera.simulation.fault.Damage;
import tessera.simulation.invariant.DurableCopies.Place;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.world.Disk;
import tessera.testkit.world.Machine;
import tessera.testkit.world.Observer;

/**
 * A version of a table is recorded only once every copy of it is durable. No node removes a copy
 * that the metadata store names, and copies that faults destroy are made again with no job running.
 */
public final class PublishedMeansDurable extends Invariant implements Observer {
  static final String MANIFEST = "table-manifest-";

  private record Drained(List<Member> workers, @Since(9) List<Member> requested) {}

  private final Cluster cluster;
  private final Damage damage;
  private final DurableCopies copies;
  private final RepairCheck repairs;
  private final Map<Long, Manifest> versions = new TreeMap<>();

  /** Versions that at some time had a checkpoint file with no intact copy. */
  private final Set<Long> unrecoverable = new HashSet<>();

  public PublishedMeansDurable(Cluster cluster, Damage damage) {
    super(cluster.world());
    this.cluster = cluster;
    this.damage = damage;
    copies = new DurableCopies(cluster, damage);
    repairs = new RepairCheck(cluster, damage, copies);
    world.addObserver(this);
    world.addObserver(copies);
  }

  /** Whether faults destroyed every copy of some of a version's rows. */
  public boolean isUnrecoverable(long version) {
    Manifest manifest = versions.get(version);
    if (manifest != null
        && manifest.files().stream()
            .anyMatch(
                checkpointFile ->
                    placesOf(manifest, checkpointFile).stream().noneMatch(copies::isIntact))) {
      unrecoverable.add(version);
    }
    return unrecoverable.contains(version);
  }

  /** Lets time pass until a version has the copies that the remaining workers can hold. */
  public void awaitRepair(long version) {
    long usable = cluster.workers().stream().filter(damage::isUsable).count();
    long due = Math.min(SavedMeansDurable.COPIES, usable - (damage.pathBrokenForGood() ? 1 : 0));
    if (!world
        .eventQueue()
        .poll(
            () -> isUnrecoverable(version) || fewestCopies(version) >= due, JobsFinish.PATIENCE)) {
      broken(
          "version %d still has %d copies on %d workers", version, fewestCopies(version), usable);
    }
    world.eventQueue().runFor(0);
  }

  private long fewestCopies(long version) {
    Manifest manifest = versions.get(version);
    if (manifest == null) {
      return 0;
    }
    var live = manifest.segmentsByFile();
    return manifest.files().stream()
        .mapToLong(
            file ->
                placesOf(manifest, file).stream()
                    .filter(place -> !Holders.isController(place.holder()))
                    .filter(place -> copies.exists(place, requireNonNull(live.get(file.name()))))
                    .count())
        .min()
        .orElseThrow();
  }

  @Override
  public void recorded(Machine leader, Map<String, byte[]> puts, Set<String> deletes) {
    versions.keySet().removeIf(version -> deletes.contains(MANIFEST + version));
    puts.forEach(
        (key, value) -> {
          if (key.startsWith(MANIFEST)) {
            check(
                leader,
                Long.parseLong(key.substring(MANIFEST.length())),
                Wire.decode(Manifest.class, value));
          }
        });
  }

  /** What is recorded about a version. */
  private record Contents(TableInfo info, Map<String, byte[]> files) {}

  private TableInfo infoOf(long version) {
    byte[] contents =
        cluster.ensemble().metadata().getOrDefault("table-contents-" + version, new byte[0]);
    return Wire.decode(Contents.class, contents).info;
  }

  /**
   * How many workers' last processes the leader has recorded as drained. A restart ends a drain.
   */
  private long drainedProcesses() {
    byte[] recorded = cluster.ensemble().metadata().get("drained");
    List<Member> drained =
        recorded == null ? List.of() : Wire.decode(Drained.class, recorded).workers;
    return drained.stream()
        .filter(
            member ->
                cluster.processOf(member).isPresent()
                    || cluster.workers().stream()
                        .anyMatch(
                            each ->
                                cluster.nameOf(each).equals(member.name())
                                    && each.process().isEmpty()))
        .count();
  }

  private void check(Machine leader, long version, Manifest manifest) {
    // Each member of the job's epoch wrote one shard.
    int published = Math.min(SavedMeansDurable.COPIES, manifest.chains().size());
    TableInfo info = infoOf(version);
    if (info.job().startsWith("restore-")) {
      // Its shards are another cluster's, and say nothing of how many workers there are here.
      published = info.copies();
    }
    int due = published;
    Manifest before = versions.put(version, manifest);
    if (before != null) {
      world.reach("a published table was repaired");
      repairs
          .violations(
              leader,
              before,
              manifest,
              SavedMeansDurable.COPIES,
              file -> new SavedCheckpointFile(placesOf(manifest, file), file.cellBytes()))
          .forEach(violation -> broken("version %d: %s", version, violation));
      // The least for any file, however few workers are left.
      due = published == SavedMeansDurable.COPIES ? 2 : 1;
    } else {
      List<Place> written =
          manifest.files().stream().flatMap(file -> placesOf(manifest, file).stream()).toList();
      // A member may have been drained since it wrote its shard, and then no longer counts.
      long staying = cluster.workers().size() - drainedProcesses();
      due = Math.max((int) Math.min(due, Math.max(2, staying)), repairs.dueFor(leader, written));
    }
    for (Manifest.SavedFile checkpointFile : manifest.files()) {
      List<Place> places = placesOf(manifest, checkpointFile);
      if (Set.copyOf(places).size() < due) {
        broken(
            "version %d needs %d copies, and has a checkpoint file only at %s",
            version, due, places);
      }
      places.stream()
          .filter(place -> !copies.wasCommitted(place))
          .forEach(place -> broken("version %d was recorded without %s", version, place));
    }
  }

  @Override
  public void created(Machine machine, Disk disk, String location) {
    deleting(machine, disk, location);
  }

  @Override
  public void deleting(Machine machine, Disk disk, String location) {
    String holder = copies.holderOf(machine, disk);
    versions.forEach(
        (version, manifest) -> {
          if (manifest.files().stream()
              .flatMap(checkpointFile -> placesOf(manifest, checkpointFile).stream())
              .anyMatch(place -> DurableCopies.covers(holder, location, place))) {
            broken("%s destroyed %s, which version %d needs", machine, location, version);
          }
        });
  }

  private static List<Place> placesOf(Manifest manifest, Manifest.SavedFile checkpointFile) {
    return DurableCopies.placesOnDisks(manifest.id(), checkpointFile);
  }
}
