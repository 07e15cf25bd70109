package tessera.simulation.invariant;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import tessera.core.metadata.JobMetadata;
import tessera.core.store.Manifest;
import tessera.core.store.Membership;
import tessera.core.store.StoreCopy;
import tessera.core.store.StoreLayout;
import tessera.protocol.Event;
import tessera.protocol.JobSpec;
import tessera.protocol.SavedFileName;
import tessera.protocol.Wire;
import tessera.simulation.fault.Damage;
import tessera.simulation.invariant.DurableCopies.Place;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.world.Disk;
import tessera.testkit.world.Machine;
import tessera.testkit.world.Observer;

/**
 * Promise 3: a checkpoint is saved only once every partition is durable and the metadata store says
 * so, and recovery resumes from the last such checkpoint. It looks at the disks at the instant of
 * each write to the metadata store, so a mistake shows even if no fault comes to exploit it.
 */
public final class SavedMeansDurable extends Invariant implements Observer {
  /** Enough to survive two lost disks. */
  static final int COPIES = 3;

  private static final String CHECKPOINT = "checkpoint-";

  private final Cluster cluster;
  private final DurableCopies copies;
  private final RepairCheck repairs;
  private final AnsweredCalls answered;
  private final Map<String, Saved> byJob = new TreeMap<>();
  private final Map<String, Set<Long>> roundsRecorded = new HashMap<>();
  private final Map<String, Set<Long>> roundsOfTurnsToStore = new HashMap<>();
  private final Map<String, Long> roundsAnnounced = new HashMap<>();

  /** By the key under which a job's epochs are recorded. */
  private final Map<String, List<Long>> epochsBegunNanos = new HashMap<>();

  /**
   * Checkpoint files that at some time had no intact copy. They exempt only checkpoints that need
   * them.
   */
  private final Set<SavedCheckpointFile> unrecoverable = new HashSet<>();

  /** The jobs that ended with a checkpoint that faults had destroyed, by submission. */
  private final Set<Long> endedUnrecoverable = new HashSet<>();

  private record Saved(
      long job,
      JobSpec spec,
      boolean serves,
      Manifest manifest,
      List<SavedCheckpointFile> checkpointFiles) {
    long round() {
      return manifest.round();
    }
  }

  public SavedMeansDurable(Cluster cluster, Damage damage) {
    super(cluster.world());
    this.cluster = cluster;
    copies = new DurableCopies(cluster, damage);
    repairs = new RepairCheck(cluster, damage, copies);
    world.addObserver(this);
    world.addObserver(copies);
    var acknowledged = new AcknowledgedSurvivesTwoDisks(cluster, copies);
    world.addObserver(acknowledged);
    answered =
        new AnsweredCalls(
            cluster,
            job -> Optional.ofNullable(byJob.get(job)).map(saved -> saved.manifest.id()).orElse(0L),
            acknowledged::acknowledged);
    world.addObserver(answered);
  }

  /** Whether faults destroyed more copies than the job's checkpoint could lose. */
  public boolean isUnrecoverable(String job) {
    noteUnrecoverable(byJob.values());
    Saved saved = byJob.get(job);
    return saved != null && isUnrecoverable(saved);
  }

  /**
   * The same, for judging a failure. A client may hear of that only after a cancel has erased the
   * checkpoint.
   */
  public boolean isOrEndedUnrecoverable(JobSpec job) {
    return isUnrecoverable(job.name()) || endedUnrecoverable.contains(job.submission());
  }

  private boolean isUnrecoverable(Saved saved) {
    return saved.checkpointFiles.stream().anyMatch(unrecoverable::contains);
  }

  /** How many copies the least copied checkpoint file has on the disks that remain. */
  public int fewestCopies(String job) {
    Saved saved = byJob.get(job);
    if (saved == null || !saved.spec.checkpoints().isEmpty()) {
      return COPIES;
    }
    Map<SavedFileName, List<Manifest.Segment>> live = saved.manifest.segmentsByFile();
    return saved.manifest.files().stream()
        .mapToInt(
            file ->
                locate(saved.job, saved.spec, file)
                    .lossesThatDestroyIt(
                        place -> copies.exists(place, requireNonNull(live.get(file.name())))))
        .min()
        .orElse(COPIES);
  }

  /** Checks what a client is told against what was recorded. */
  public void checkEvent(String job, Event event) {
    switch (event.kind()) {
      case "checkpoint" -> {
        long round = Long.parseLong(event.get("round").orElseThrow());
        if (!roundsRecorded.getOrDefault(job, Set.of()).contains(round)) {
          broken("%s announced a checkpoint of round %d that was not recorded", job, round);
        }
        roundsAnnounced.put(job, round);
      }
      case "checkpoint_lost", "done" -> roundsAnnounced.remove(job);
      case "note" -> {
        // The client may hear of an earlier checkpoint only after the turn has been recorded.
        for (long round : roundsOfTurnsToStore.getOrDefault(job, Set.of())) {
          String told = "Restoring round %d from the store".formatted(round);
          if (event.get("message").orElse("").startsWith(told)) {
            roundsAnnounced.put(job, round);
          }
        }
      }
      case "recovery", "moved" -> {
        long round = Long.parseLong(event.get("from_round").orElseThrow());
        if (round < roundsAnnounced.getOrDefault(job, 0L)) {
          broken(
              "%s went back to round %d, though %d was saved",
              job, round, roundsAnnounced.get(job));
        }
      }
      default -> {}
    }
  }

  @Override
  public void recorded(Machine leader, Map<String, byte[]> puts, Set<String> deletes) {
    if (puts.keySet().stream()
        .anyMatch(key -> key.startsWith("owners-") || key.startsWith("ending-"))) {
      noteUnrecoverable(byJob.values());
    }
    for (Saved saved : List.copyOf(byJob.values())) {
      if (deletes.contains(CHECKPOINT + saved.job)) {
        if (!puts.containsKey("ending-" + saved.job)) {
          checkGivingUp(saved);
        } else if (isUnrecoverable(saved)) {
          endedUnrecoverable.add(saved.spec.submission());
        }
        byJob.remove(saved.spec.name());
      }
    }
    puts.forEach(
        (key, value) -> {
          if (key.startsWith("owners-")) {
            epochsBegunNanos
                .computeIfAbsent(key, _ -> new ArrayList<>())
                .add(world.eventQueue().now());
          } else if (key.startsWith(CHECKPOINT)) {
            checkSaved(leader, Long.parseLong(key.substring(CHECKPOINT.length())), value);
          }
        });
  }

  private void checkSaved(Machine leader, long job, byte[] encoded) {
    Manifest manifest = Wire.decode(Manifest.class, encoded);
    JobSpec spec = read(JobMetadata.Submitted.class, "job-" + job).spec();
    int workers = read(JobMetadata.Owners.class, "owners-" + job).members().size();
    List<SavedCheckpointFile> checkpointFiles =
        manifest.files().stream().map(file -> locate(job, spec, file)).toList();
    Saved before =
        byJob.put(
            spec.name(),
            new Saved(
                job,
                spec,
                read(JobMetadata.Submitted.class, "job-" + job).serves(),
                manifest,
                checkpointFiles));
    int due = Math.min(COPIES, workers);
    List<SavedCheckpointFile> untouched = List.of();
    List<SavedCheckpointFile> inStore =
        manifest.files().stream()
            .filter(file -> file.isShared() && spec.savesOnWorkers() && !spec.store().isEmpty())
            .map(file -> locate(job, spec, file))
            .toList();
    boolean turnsToStore = before != null && !before.checkpointFiles.containsAll(inStore);
    if (before != null && turnsToStore) {
      untouched = before.checkpointFiles;
      checkTurningToStore(before, manifest);
    } else if (before != null && before.manifest.id() == manifest.id()) {
      // A repair answers for the files that it makes. The others were checked when they were
      // recorded.
      untouched = before.checkpointFiles;
      checkRelocation(before, manifest);
      checkRelocatedCopies(leader, before, manifest);
      // The least for any checkpoint file, however few workers are left.
      due = mayHaveOneCopy(job) ? 1 : 2;
    } else {
      List<Place> written =
          manifest.files().stream()
              .filter(file -> file.name().checkpoint() >= manifest.id())
              .flatMap(file -> locate(job, spec, file).places().stream())
              .toList();
      due = Math.max(due, repairs.dueFor(leader, written));
      if (before != null && before.serves) {
        // The store is one of the disks.
        int inAStore = StoreLayout.checkpointOf(spec).isPresent() ? 1 : 0;
        due = Math.max(due, read(Membership.Recorded.class, Membership.KEY).copies() - inAStore);
      }
    }
    for (SavedCheckpointFile checkpointFile : checkpointFiles) {
      List<Place> places = checkpointFile.places();
      if (spec.checkpoints().isEmpty()
          && !untouched.contains(checkpointFile)
          && !inStore.contains(checkpointFile)
          && (Set.copyOf(places).size() < places.size()
              || checkpointFile.lossesThatDestroyIt(_ -> true) < due)) {
        broken(
            "%s needs %d copies, but saved a checkpoint file only at %s", spec.name(), due, places);
      }
      places.stream()
          .filter(place -> !copies.wasCommitted(place))
          .forEach(place -> broken("round %d was recorded without %s", manifest.round(), place));
      if (checkpointFile.isStriped()) {
        checkStripes(job, checkpointFile);
      }
    }
    if (before != null && before.round() > manifest.round() && !turnsToStore) {
      broken("%s recorded round %d over round %d", spec.name(), manifest.round(), before.round());
    }
    roundsRecorded.computeIfAbsent(spec.name(), _ -> new HashSet<>()).add(manifest.round());
    world.reach(
        "checkpoints built on earlier ones",
        manifest.files().stream()
                .anyMatch(checkpointFile -> checkpointFile.name().checkpoint() != manifest.id())
            ? 1
            : 0);
  }

  /**
   * A serving job may lose by it only what no client has heard of, and any job only where one
   * without a store could give its checkpoint up.
   */
  private void checkTurningToStore(Saved before, Manifest after) {
    world.reach("a job turned to the copy in its store");
    if (before.serves
        && before.manifest.id() != after.id()
        && (answered.anyIsLaterThan(before.spec.name(), after.id())
            || !read(StoreCopy.Recorded.class, StoreCopy.KEY + before.job).complete())) {
      broken("%s went back to its store by itself", before.spec.name());
    }
    noteUnrecoverable(List.of(before));
    checkGivingUp(before);
    if (before.manifest.id() == after.id()) {
      checkRelocation(before, after);
    }
    roundsAnnounced.put(before.spec.name(), after.round());
    roundsOfTurnsToStore
        .computeIfAbsent(before.spec.name(), _ -> new HashSet<>())
        .add(after.round());
  }

  /** Re-replication must leave the same chains of the same bytes. */
  private void checkRelocation(Saved before, Manifest after) {
    world.reach("checkpoint files were re-replicated");
    if (!contentsOf(before.manifest).equals(contentsOf(after))) {
      broken("re-replication changed the chains of %s", before.spec.name());
    }
    Map<SavedFileName, List<Place>> moved = new HashMap<>();
    after.files().stream()
        .filter(checkpointFile -> !before.manifest.files().contains(checkpointFile))
        .forEach(
            checkpointFile ->
                moved.put(
                    checkpointFile.name(),
                    DurableCopies.placesOf(before.job, before.spec, checkpointFile)));
    for (Manifest.Chain chain : after.chains()) {
      for (Manifest.Segment segment : chain.segments()) {
        for (Place place : moved.getOrDefault(segment.file(), List.of())) {
          if (copies
              .contentOf(place)
              .filter(content -> DurableCopies.holds(content, segment))
              .isEmpty()) {
            broken("re-replication was recorded without a good copy at %s", place);
          }
        }
      }
    }
  }

  private void checkRelocatedCopies(Machine leader, Saved saved, Manifest after) {
    repairs
        .violations(
            leader, saved.manifest, after, COPIES, file -> locate(saved.job, saved.spec, file))
        .forEach(violation -> broken("%s", violation));
  }

  private static SavedCheckpointFile locate(long job, JobSpec spec, Manifest.SavedFile file) {
    return new SavedCheckpointFile(DurableCopies.placesOf(job, spec, file), file.cellBytes());
  }

  private static List<String> contentsOf(Manifest manifest) {
    return manifest.chains().stream()
        .map(
            chain ->
                "%d %d %s %s"
                    .formatted(
                        chain.table(),
                        chain.partition(),
                        chain.lasting(),
                        chain.segments().stream().map(Manifest.Segment::crc).toList()))
        .toList();
  }

  private boolean mayHaveOneCopy(long job) {
    return !read(JobMetadata.Submitted.class, "job-" + job).serves()
        || read(JobMetadata.Owners.class, "owners-" + job).mostWorkers() < COPIES;
  }

  private void checkStripes(long job, SavedCheckpointFile checkpointFile) {
    world.reach("a checkpoint file was saved as stripes");
    if (read(JobMetadata.Submitted.class, "job-" + job).serves()) {
      broken("outside updates were saved as stripes at %s", checkpointFile.places());
    }
    if (!checkpointFile.stripesMatchTheWhole(
        place -> copies.contentOf(place).orElse(new byte[0]))) {
      broken("the stripes at %s would not give their checkpoint file", checkpointFile.places());
    }
  }

  private <T> T read(Class<T> type, String key) {
    return Wire.decode(type, cluster.ensemble().metadata().getOrDefault(key, new byte[0]));
  }

  /**
   * What can be recomputed need not be waited for, but one sound copy of each checkpoint file is
   * enough.
   */
  private void checkGivingUp(Saved saved) {
    // The last attempt to restore may have failed before its epoch was recorded, so one more
    // counts.
    List<Long> begun = epochsBegunNanos.getOrDefault("owners-" + saved.job, List.of());
    long sinceNanos = begun.size() < 2 ? 0 : begun.get(begun.size() - 2);
    boolean exempt =
        saved.checkpointFiles.stream()
            .anyMatch(
                checkpointFile ->
                    checkpointFile.lossesThatDestroyIt(
                            place ->
                                copies.isIntact(place)
                                    && !copies.mayHaveBeenSilent(place, sinceNanos, saved.serves))
                        == 0);
    if (!exempt && !isUnrecoverable(saved)) {
      broken("%s gave up round %d, which could be restored", saved.spec.name(), saved.round());
    }
  }

  private void noteUnrecoverable(Collection<Saved> checkpoints) {
    checkpoints.stream()
        .flatMap(saved -> saved.checkpointFiles.stream())
        .filter(checkpointFile -> checkpointFile.lossesThatDestroyIt(copies::isIntact) == 0)
        .forEach(unrecoverable::add);
  }

  @Override
  public void created(Machine machine, Disk disk, String location) {
    deleting(machine, disk, location);
  }

  @Override
  public void deleting(Machine machine, Disk disk, String location) {
    String holder = copies.holderOf(machine, disk);
    for (Saved saved : byJob.values()) {
      for (SavedCheckpointFile checkpointFile : saved.checkpointFiles) {
        if (checkpointFile.places().stream()
            .anyMatch(place -> DurableCopies.covers(holder, location, place))) {
          broken("%s destroyed %s, which saved round %d needs", machine, location, saved.round());
        }
      }
    }
  }
}
