package tessera.core.store;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.core.store.Disks.Departure;
import tessera.core.store.Disks.Disk;
import tessera.core.store.FileCopies.Presence;
import tessera.core.store.FileCopies.Shared;
import tessera.core.store.Manifest.SavedFile;
import tessera.protocol.Member;
import tessera.protocol.SavedFileName;

/**
 * Takes the snapshot that {@link Safety} judges, for one dataset. It costs one pass over the
 * workers, and a look at each file that is asked about. It is used within one turn of the event
 * loop.
 */
final class Census {
  final Safety safety;

  private final Store store;
  private final Dataset dataset;
  private final Map<String, Member> live = new HashMap<>();
  private final Disks disks;
  private final IdentityHashMap<SavedFile, FileCopies> counted = new IdentityHashMap<>();
  private @Nullable Set<SavedFileName> recorded;

  Census(Store store, Dataset dataset, Safety.Data data) {
    this.store = store;
    this.dataset = dataset;
    disks = disksOf(store, live);
    safety = new Safety(disks, data);
  }

  static Disks disksOf(Store store) {
    return disksOf(store, new HashMap<>());
  }

  private static Disks disksOf(Store store, Map<String, Member> live) {
    Map<String, Disk> disks = new HashMap<>();
    store.membership.givenUp().forEach(name -> disks.put(name, Disk.GIVEN_UP));
    store.membership.recent().forEach(name -> disks.put(name, Disk.AWAY));
    for (Member worker : store.failureDetector.workers()) {
      live.put(worker.name(), worker);
      disks.put(worker.name(), diskOf(store, worker));
    }
    for (Member controller : store.holders.controllers()) {
      live.put(controller.name(), controller);
      disks.put(
          controller.name(),
          new Disk(Disks.Kind.CONTROLLER, stateOf(store, controller), Departure.NONE, false));
    }
    int copies = store.membership.copies();
    Disks workers = new Disks(disks, copies, 0);
    return workers.writableWorkers() < ReplicaSet.COPIES
        ? new Disks(disks, copies, store.standIns().size())
        : workers;
  }

  private static Disks.State stateOf(Store store, Member holder) {
    if (!store.canHold(holder)) {
      return Disks.State.UNREADABLE;
    }
    return store.takesWrites(holder) ? Disks.State.SOUND : Disks.State.UNWRITABLE;
  }

  private static Disk diskOf(Store store, Member worker) {
    Disks.State state = stateOf(store, worker);
    if (!store.health.isLeaving(worker)) {
      return new Disk(Disks.Kind.WORKER, state, Departure.NONE, false);
    }
    Departure departure =
        store.health.isReleased(worker)
            ? Departure.RELEASED
            : store.health.mayExit(worker) ? Departure.MAY_EXIT : Departure.REQUESTED;
    return new Disk(Disks.Kind.WORKER, state, departure, store.health.isDrained(worker));
  }

  FileCopies of(SavedFile file) {
    return counted.computeIfAbsent(file, this::count);
  }

  Stream<FileCopies> filesOf(Stream<Manifest> manifests) {
    return manifests.flatMap(manifest -> manifest.files().stream()).map(this::count);
  }

  List<Member> liveHolders(SavedFile file) {
    return file.holders().stream().filter(live::containsKey).map(live::get).toList();
  }

  /** See {@link Safety#mayRecord}. */
  boolean mayRecord(SavedFile file) {
    if (recorded == null) {
      recorded =
          dataset.latest().stream()
              .flatMap(manifest -> manifest.files().stream())
              .map(SavedFile::name)
              .collect(Collectors.toSet());
    }
    return safety.mayRecord(of(file), !recorded.contains(file.name()));
  }

  private FileCopies count(SavedFile file) {
    List<FileCopies.Copy> copies = new ArrayList<>(file.holders().size());
    file.holders().forEach(holder -> copies.add(copyOn(holder, file.name())));
    return new FileCopies(file, Collections.unmodifiableList(copies), sharedStateOf(file));
  }

  private FileCopies.Copy copyOn(String holder, SavedFileName file) {
    Disk disk = disks.of(holder);
    Member process = live.get(holder);
    if (process == null) {
      return new FileCopies.Copy(holder, disk, Presence.UNKNOWN);
    }
    Presence presence =
        store.canHold(process) ? dataset.repair.presence(process, file) : Presence.UNANSWERED;
    return new FileCopies.Copy(holder, disk, presence);
  }

  private Shared sharedStateOf(SavedFile file) {
    if (!file.isShared()) {
      return Shared.NO;
    } else if (dataset.repair.isMissingFromSharedStorage(file.name())) {
      return Shared.MISSING;
    }
    return file.name().fork() == store.fork() ? Shared.PRESENT : Shared.FOREIGN;
  }
}
