package tessera.core.store;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.core.spi.RecordGate;
import tessera.core.store.FileCopies.Presence;
import tessera.protocol.Member;
import tessera.protocol.Message;
import tessera.protocol.SavedFileName;
import tessera.protocol.Status;
import tessera.protocol.Volumes;

/**
 * One directory of saved files on the workers, and the rule for deleting them. Runs on the event
 * loop.
 *
 * <pre>
 * staged --adopt--> owned --drop--> dropped --no pin is left--> removed
 *    `--------------abandon------------^
 * </pre>
 *
 * <p>A staged dataset keeps every file until one is pinned for a top-up. It is not recorded, so a
 * new leader removes it. An owned one is repaired, and keeps:
 *
 * <ul>
 *   <li>the files of the recorded manifest, of those that are being recorded, and of pinned ones;
 *   <li>the copies that {@link Repair}, {@link SpareCopies} or a {@link TopUp} is making;
 *   <li>all files from the stamp of a write that is under way;
 *   <li>what the records in the cluster's store may still name, since lost controllers go back to
 *       those; unless it can be computed again, or they name a copy of it in a store too.
 * </ul>
 *
 * <p>Workers are told this as "of the names before stamp S, keep only these". That is safe however
 * late it is applied, because a later manifest names only kept files and newer ones. {@code
 * checkpoint.pml} and {@code repair.pml} in {@code verification/faults/model} check this.
 */
public final class Dataset {
  /** A job, or a version of a published table. It writes the manifest to the metadata store. */
  public interface Owner {
    /** For messages. */
    String name();

    /** False while its manifest must not be written again, as when it is being erased. */
    boolean mayRepair();

    /** The workers of a job's epoch, if it has one. */
    default Optional<List<Member>> writers() {
      return Optional.empty();
    }

    /** Whether its files ever had three copies, after which they never make do with one. */
    boolean hadAllCopies();

    default Safety.Content content() {
      return Safety.Content.RESULT;
    }

    /** A clock of its own that goes on through changes of leader, if its manifest ever changes. */
    default long ageNanos() {
      return 0;
    }

    /** Some file cannot be read at all. An owner that still has its data should save it again. */
    default void filesAreLost() {}

    /** A manifest has been recorded, or a copy of one in the store. */
    default void copiesChanged() {}

    /** Makes a store its own, and returns the directory for its copy there. */
    default String takeStore(StoreLayout offered, long dataset) {
      return offered.kept(dataset);
    }

    /** What undoes {@link #takeStore}, if it got its store so. */
    default Optional<Runnable> undoingOfStore() {
      return Optional.empty();
    }

    /** Has the dataset {@link #record} a manifest with these files in place of their sources. */
    void relocate(List<Manifest.Relocation> relocations);
  }

  final Repair repair;
  final SpareCopies spareCopies;

  /** The newest last. Only what never changes has several, each in another store. */
  final List<StoreCopy> storeCopies = new ArrayList<>();

  String stagedBy = "a restore";
  boolean jarIsSafe = true;

  private final Store store;
  private final long id;
  private Optional<Owner> owner = Optional.empty();
  private boolean dropped;
  private Optional<Manifest> staged = Optional.empty();
  private Optional<Manifest> recorded = Optional.empty();

  /** In the order of their writes. An empty one erases the manifest. */
  private final Deque<Optional<Manifest>> recording = new ArrayDeque<>();

  /** Files that a write has given up, until the cluster's store has that write. */
  private record Superseded(List<Manifest.SavedFile> files, long tick) {}

  private final Deque<Superseded> superseded = new ArrayDeque<>();
  private final Map<Object, Manifest> pinned = new LinkedHashMap<>();
  private boolean expectsStore;
  private OptionalLong writingFrom = OptionalLong.empty();
  private long deletableBefore;
  private Optional<TopUp> topUp = Optional.empty();

  /** The files that are kept, by holder and the other way round. */
  private record Index(
      Map<String, List<SavedFileName>> files, Map<SavedFileName, List<String>> holders) {}

  /** A cache, computed lazily so as not to delay a commit. */
  private @Nullable Index index;

  Dataset(Store store, long id) {
    this.store = store;
    this.id = id;
    repair = new Repair(store, this);
    spareCopies = new SpareCopies(store, this);
  }

  public long id() {
    return id;
  }

  RecordGate gate() {
    return store.gate;
  }

  /** The fork in the names of its new files in shared storage. */
  public int fork() {
    return store.fork();
  }

  /** Gives the dataset an owner, whose manifest the metadata store has or is about to have. */
  public void adopt(Owner next, Optional<Manifest> manifest) {
    owner = Optional.of(next);
    recorded = manifest;
    releaseUnneeded();
  }

  /**
   * Has all that is recorded from now on copied to a directory in a store, under later leaders too,
   * until the dataset is dropped. The directory's parent must exist.
   */
  public void copyTo(String directory, Volumes volumes) {
    if (storeCopies.isEmpty()) {
      addCopy(directory, volumes);
    } else {
      StoreCopy copy = storeCopies.getFirst();
      // The job may have been admitted before the store was mounted.
      volumesOf(directory, volumes)
          .filter(known -> !PathCheck.lacksMount(known, copy.volumes, copy.location()))
          .ifPresent(known -> copy.volumes = known);
    }
  }

  /**
   * Returns its copy in a store, and begins one there if it has none. Those in other stores stay,
   * since what was saved beside them may build on them. It must not have been dropped.
   */
  public StoreCopy copyIn(StoreLayout layout, Volumes volumes) {
    for (StoreCopy copy : storeCopies) {
      if (copy.location().equals(layout.store())) {
        return copy;
      }
    }
    addCopy(layout.kept(id), volumes);
    return storeCopies.getLast();
  }

  private void addCopy(String directory, Volumes volumes) {
    if (dropped) {
      return;
    }
    String key = StoreCopy.KEY + id + (storeCopies.isEmpty() ? "" : "-" + storeCopies.size());
    var empty =
        StoreCopy.Recorded.empty(id, directory, volumesOf(directory, volumes).orElse(Volumes.NONE));
    store.copyRecords.write(key, Optional.of(empty), () -> {});
    storeCopies.add(new StoreCopy(store, this, key, empty));
  }

  /** Empty if they were recorded for other paths, before an upgrade gave the job its store. */
  private static Optional<Volumes> volumesOf(String directory, Volumes volumes) {
    return Optional.of(volumes.only(Volumes.upFrom(directory)::contains))
        .filter(above -> above.byDirectory().containsKey(StoreLayout.storeOf(directory)));
  }

  /** It is staged, and will be confirmed only once a store has it, which counts as a disk. */
  public void expectStore() {
    expectsStore = true;
  }

  /** Whether it cannot be computed again, and is only on the workers. */
  boolean lacksStore() {
    return storeCopies.isEmpty()
        && jarIsSafe
        && !isRecomputable()
        && ownerForRepair().isPresent()
        && recorded.stream().flatMap(it -> it.files().stream()).anyMatch(it -> !it.isShared());
  }

  void giveStore(StoreLayout layout, Volumes volumes) {
    addCopy(owner.orElseThrow().takeStore(layout, id), volumes);
    storeCopies.getFirst().remakeParent();
  }

  /** Nothing has been confirmed by a store that has never had a copy. */
  void leaveUnusedStoreUnless(String location) {
    Optional<Runnable> undo = ownerForRepair().flatMap(Owner::undoingOfStore);
    if (undo.isPresent()
        && storeCopies.size() == 1
        && storeCopies.getFirst().isUnusedBeside(location)) {
      storeCopies.removeFirst().withdraw();
      undo.get().run();
    }
  }

  /** The same for a staged dataset, beginning with the manifest that it is to be adopted with. */
  public StoreCopy copyTo(String directory, Volumes volumes, Manifest durable) {
    staged = Optional.of(durable);
    copyTo(directory, volumes);
    return storeCopies.getFirst();
  }

  /**
   * Gives the staged manifest and its copy in a store the history that the job is about to be
   * recorded with, since the job may go back to that copy.
   */
  public void setStagedHistory(byte[] history) {
    staged = staged.map(manifest -> manifest.withHistory(history));
    storeCopies.forEach(copy -> copy.setHistory(history));
  }

  boolean hasOwner() {
    return owner.isPresent();
  }

  /** What a copy in a store is to follow, if anything. */
  Optional<Manifest> toCopy() {
    return owner.isEmpty() && !dropped ? staged : ownerForRepair().flatMap(_ -> recorded);
  }

  /**
   * Whether an update in the recorded manifest with this id may be confirmed: the store has it, or
   * there is none and every recorded file has all its copies. Those that lack one are repaired at
   * once.
   */
  public boolean secure(long manifest) {
    Census census = census();
    boolean inStore = !storeCopies.isEmpty() && storeCopies.getFirst().covers(manifest);
    boolean secure =
        census.safety.mayAcknowledge(census.filesOf(recorded.stream()), inStore, jarIsSafe);
    if (!secure && storeCopies.isEmpty()) {
      repairNow(List.of());
    }
    return secure;
  }

  /** Why a recorded manifest is not {@link #secure}. */
  public String describeWait() {
    if (!jarIsSafe) {
      return "the job's jar has lost a copy, and has not been saved again; the leader's log says why";
    }
    return storeCopy()
        .map(StoreCopy::describeWait)
        .orElse("a saved file is waiting for its lost copies" + store.membership.describeAbsent());
  }

  /** The rules for its files, with the disks as they are now. */
  public Safety safety() {
    return census().safety;
  }

  Census census() {
    return new Census(
        store,
        this,
        new Safety.Data(
            owner.map(Owner::content).orElse(Safety.Content.RESULT),
            owner.filter(Owner::hadAllCopies).isPresent(),
            writers().orElse(List.of()),
            stored()));
  }

  /** An update is acknowledged only once the store has it, so any whole copy has them all. */
  private Safety.Stored stored() {
    if (storeCopies.isEmpty()) {
      return expectsStore ? Safety.Stored.CONFIRMED : Safety.Stored.NO_STORE;
    }
    return recorded.isEmpty() || storeCopies.getFirst().covers(0)
        ? Safety.Stored.CONFIRMED
        : Safety.Stored.TOO_LITTLE;
  }

  void copiesChanged() {
    owner.ifPresent(Owner::copiesChanged);
  }

  /** Of several, the newest that can be read, or else that was whole, or else the first. */
  public Optional<StoreCopy> storeCopy() {
    if (storeCopies.size() < 2) {
      return storeCopies.stream().findFirst();
    }
    return Stream.<Predicate<StoreCopy>>of(StoreCopy::isReadable, StoreCopy::lacksNothing)
        .flatMap(usable -> storeCopies.reversed().stream().filter(usable))
        .findFirst()
        .or(() -> Optional.of(storeCopies.getFirst()));
  }

  /** Whether an epoch of its job is under way. */
  public boolean hasWriters() {
    return writers().isPresent();
  }

  Optional<List<Member>> writers() {
    return owner.flatMap(Owner::writers);
  }

  /** How safe the recorded files are, if there are any. */
  Optional<Status.Saved> status() {
    if (owner.isEmpty() || recorded.filter(each -> !each.files().isEmpty()).isEmpty()) {
      return Optional.empty();
    }
    Census census = census();
    List<Manifest.SavedFile> files = recorded.get().files();
    return Optional.of(
        new Status.Saved(
            user(),
            files.size(),
            (int) census.filesOf(recorded.stream()).filter(FileCopies::isLost).count(),
            survivableDiskLosses(recorded.get()).stream().boxed().findFirst(),
            storeCopy().map(StoreCopy::state).orElse(Status.InStore.NO_STORE),
            storeCopy().map(StoreCopy::problem).orElse("")));
  }

  /** Drops the dataset, unless it has been adopted. */
  public void abandon() {
    dropped |= owner.isEmpty();
  }

  /** The metadata store no longer names the dataset. Only pinned files are still kept. */
  public void drop() {
    dropped = true;
    replaceRecorded(Optional.empty());
  }

  private void replaceRecorded(Optional<Manifest> next) {
    if (!gate().store().isEmpty()
        && !isRecomputable()
        && storeCopies.stream().noneMatch(copy -> copy.covers(0))) {
      Set<Manifest.SavedFile> kept = Set.copyOf(next.orElse(Manifest.EMPTY).files());
      List<Manifest.SavedFile> files = new ArrayList<>(recorded.orElse(Manifest.EMPTY).files());
      files.removeIf(file -> file.isShared() || kept.contains(file));
      if (!files.isEmpty()) {
        superseded.add(new Superseded(files, store.clock.now()));
        gate().await(RecordGate.Need.STORED, superseded::remove);
      }
    }
    recorded = next;
    releaseUnneeded();
  }

  /** For how long it has kept files only because the cluster's store lags behind the records. */
  public long supersededTicks() {
    return superseded.isEmpty() ? 0 : store.clock.now() - superseded.getFirst().tick;
  }

  private Stream<SavedFileName> supersededOn(String holder) {
    return superseded.stream()
        .flatMap(each -> each.files.stream())
        .filter(file -> file.holders().contains(holder))
        .map(Manifest.SavedFile::name);
  }

  /** The manifest that the metadata store is known to have, and so the last one committed. */
  public Optional<Manifest> recorded() {
    return recorded;
  }

  /** The manifest that it will have once the writes under way are done. */
  public Optional<Manifest> latest() {
    return recording.isEmpty() ? recorded : recording.getLast();
  }

  public boolean isRecording() {
    return !recording.isEmpty();
  }

  /** Returns a stamp with which workers are to name new files. Those are kept until the end. */
  public long beginWrite() {
    writingFrom = OptionalLong.of(store.nextStamp());
    return writingFrom.getAsLong();
  }

  /** The new files that no manifest names by now will never be used. */
  public void endWrite() {
    writingFrom = OptionalLong.empty();
    releaseUnneeded();
  }

  /** The owner is writing this manifest to the metadata store. Its files must be durable. */
  public void record(Manifest manifest) {
    recording.add(Optional.of(manifest));
    index = null;
  }

  /** A checkpoint with the fourth copies that are finished. The owner must record it at once. */
  public Manifest withSpareCopies(Manifest checkpoint) {
    return spareCopies.takeForCheckpoint().map(checkpoint::relocated).orElse(checkpoint);
  }

  /** The owner is erasing its manifest from the metadata store. */
  public void recordErasure() {
    recording.add(Optional.empty());
  }

  /** The oldest such write is durable. */
  public void committed() {
    replaceRecorded(recording.remove());
    storeCopies.forEach(StoreCopy::committed);
    copiesChanged();
  }

  /** Keeps files that are being kept now, until the returned action is run. */
  public Runnable pin(Manifest manifest) {
    Object token = new Object();
    pinned.put(token, manifest);
    index = null;
    return () -> {
      pinned.remove(token);
      index = null;
    };
  }

  /** Repairs files without waiting any longer for absent holders. A reader found these bad. */
  public void repairNow(List<SegmentSearch.BadCopy> bad) {
    repair.stopWaiting(bad);
  }

  /** The fewest good copies that any recorded file has on live workers, as far as is known. */
  public int fewestReadableCopies() {
    return census()
        .filesOf(Stream.of(recorded.orElseThrow()))
        .mapToInt(file -> file.count(Presence.FOUND))
        .min()
        .orElse(0);
  }

  /**
   * How many disks can be lost without losing a manifest's files, if they are on workers' disks.
   */
  public OptionalInt survivableDiskLosses(Manifest manifest) {
    // A controller that has just started has not heard from every holder.
    Presence least = store.isStartingUp() ? Presence.UNKNOWN : Presence.FOUND;
    return census()
        .filesOf(Stream.of(manifest))
        .filter(each -> !each.file().isShared())
        .mapToInt(each -> Math.max(0, each.count(least) - 1))
        .min();
  }

  /** Tells which files something may be confirmed on top of, as the workers are now. */
  public Predicate<Manifest.SavedFile> safeFiles() {
    return census()::mayRecord;
  }

  /** Whether some recorded file cannot be read, so that only its writer's memory has the data. */
  public boolean hasLostFiles() {
    return census().filesOf(latest().stream()).anyMatch(FileCopies::isLost);
  }

  /** Whether it can be read after all workers have gone that have been allowed to exit. */
  public boolean outlivesExits() {
    return census().filesOf(latest().stream()).allMatch(FileCopies::outlivesExits);
  }

  /** Whether a drain waits for a file of which every copy is known to be gone. */
  public boolean blocksDrainForGood() {
    Census census = census();
    return census
        .filesOf(recorded.stream())
        .filter(census.safety::mayGiveUp)
        .anyMatch(each -> storeCopies.stream().allMatch(copy -> copy.hasLostPartOf(each.file())));
  }

  /** A holder has looked for its copy, and not found it whole. */
  public void missingFrom(Member holder, SavedFileName file) {
    repair.missingFrom(holder, file);
  }

  /** These files in shared storage are gone or corrupt. */
  void missingFromSharedStorage(List<SavedFileName> files) {
    repair.missingFromSharedStorage(files);
  }

  /**
   * Has one of the epoch's workers look at shared storage. Returns false between epochs.
   *
   * @param turn which of them, counted round and round
   * @param done takes the bad files, or nothing if the worker could not look
   */
  boolean inspectOnWriter(
      int turn, FileCopier.Inspect work, Consumer<Optional<List<SavedFileName>>> done) {
    Optional<List<Member>> writers = owner.flatMap(Owner::writers);
    writers.ifPresent(
        all -> store.scheduler.inspect(all.get(Math.floorMod(turn, all.size())), work, done));
    return writers.isPresent();
  }

  /** Begins to copy those of a manifest's new files that are not safe. One runs at a time. */
  public TopUp topUp(Manifest written) {
    store.beforeSaving();
    return topUp(written, file -> file.name().checkpoint() == written.id());
  }

  TopUp topUp(Manifest manifest, Predicate<Manifest.SavedFile> isNew) {
    topUp = Optional.of(new TopUp(store, this, manifest, isNew));
    return topUp.get();
  }

  /**
   * Disks outside an epoch that could take a copy; never more than a writer could leave.
   *
   * @param writesResult whether the epoch is writing a table or a graph, in place of checkpoints
   */
  public List<Member> otherHolders(Predicate<Member> isMember, boolean writesResult) {
    List<Member> standIns = writesResult || !isRecomputable() ? store.standIns() : List.of();
    return Stream.concat(
            store.failureDetector.workers().stream()
                .filter(isMember.negate())
                .filter(store::isGoodTarget),
            standIns.stream())
        .limit(ReplicaSet.COPIES - 1)
        .toList();
  }

  boolean isRecomputable() {
    return owner.filter(each -> each.content() == Safety.Content.RECOMPUTABLE).isPresent();
  }

  /** The address of each process that is alive and may hold its files, by name. */
  public Map<String, String> liveHolders() {
    return store.holders.addresses();
  }

  /** Whether a controller takes a copy of each new file, so that few should be written. */
  public boolean needsStandIns() {
    return safety().standInsNeeded() > 0;
  }

  /** Why there are not {@linkplain Safety#hasEnoughDisks enough disks}, and what would help. */
  public String describeLackOfDisks() {
    return "too few workers can take its %d copies%s"
        .formatted(safety().needed(), store.membership.describeAbsent());
  }

  /** Whether some worker says that it cannot use its disk. */
  public boolean anyDiskFails() {
    return store.failureDetector.heartbeats().stream().anyMatch(it -> !it.diskProblem().isEmpty());
  }

  /** The workers that hold a file which is being kept. */
  public List<String> holdersOf(SavedFileName file) {
    return index().holders.getOrDefault(file, List.of());
  }

  boolean keeps(SavedFileName file) {
    return index().holders.containsKey(file);
  }

  /** What a holder must keep. Shared storage is one holder. */
  public Message.Retention retentionOn(String holder) {
    List<SavedFileName> keep = new ArrayList<>(neededFrom(holder));
    keep.addAll(repair.unfinishedOn(holder));
    keep.addAll(spareCopies.unfinishedOn(holder));
    topUp.ifPresent(each -> keep.addAll(each.unfinishedOn(holder)));
    supersededOn(holder).forEach(keep::add);
    // The store's records may name what an earlier leader has given up.
    boolean mayDelete = gate().hasInherited() || isRecomputable();
    return new Message.Retention(id, mayDelete ? deletableBefore : 0, keep);
  }

  /** Empty unless the files are to be repaired now. */
  Optional<Owner> ownerForRepair() {
    return owner.filter(each -> !dropped && each.mayRepair() && latest().isPresent());
  }

  /** Only a backup pins a dropped dataset. */
  String user() {
    return dropped && superseded.isEmpty() ? "a backup" : owner.map(Owner::name).orElse(stagedBy);
  }

  boolean isHandedOver() {
    Census census = census();
    return census.filesOf(recorded.stream()).allMatch(census.safety::isHandedOver);
  }

  boolean canDoWithout(String lostHolder) {
    Census census = census();
    return census
        .filesOf(latest().stream())
        .allMatch(file -> census.safety.mayDoWithout(lostHolder, file));
  }

  /** See {@link Safety#lastHolders}. */
  Stream<String> lastHolders() {
    Safety.Stored seen =
        storeCopy().map(copy -> copy.seenSince(store.noticeTick)).orElse(Safety.Stored.NO_STORE);
    // What is pinned in a staged dataset may be recorded at any moment.
    Stream<Manifest> manifests =
        owner.isEmpty() && !dropped
            ? pinned.values().stream()
            : Stream.concat(recorded.stream(), recording.stream().flatMap(Optional::stream));
    Census census = census();
    return census.safety.lastHolders(census.filesOf(manifests), seen);
  }

  boolean isUnused() {
    return dropped
        && !isPinned()
        && superseded.isEmpty()
        && storeCopies.stream().allMatch(StoreCopy::isRemoved);
  }

  boolean isDropped() {
    return dropped;
  }

  boolean isPinned() {
    return !pinned.isEmpty();
  }

  void releaseUnneeded() {
    deletableBefore = writingFrom.orElseGet(store::nextStamp);
    index = null;
  }

  /** Whether it keeps a file on the worker. */
  public boolean needs(Member worker) {
    return !neededFrom(worker.name()).isEmpty()
        || supersededOn(worker.name()).findAny().isPresent();
  }

  /** Whether it keeps one on a worker that is being drained, or has given notice. */
  public boolean needsALeaver() {
    return store.failureDetector.workers().stream()
        .anyMatch(worker -> store.health.isLeaving(worker) && needs(worker));
  }

  List<SavedFileName> neededFrom(String holder) {
    return index().files.getOrDefault(holder, List.of());
  }

  private Index index() {
    if (index == null) {
      index = new Index(new HashMap<>(), new HashMap<>());
      List<Manifest> kept =
          Stream.of(
                  recorded.stream(),
                  recording.stream().flatMap(Optional::stream),
                  pinned.values().stream())
              .flatMap(manifests -> manifests)
              .toList();
      for (Manifest manifest : kept) {
        for (Manifest.SavedFile file : manifest.files()) {
          if (index.holders.put(file.name(), file.holders()) == null) {
            for (String holder : file.places()) {
              index.files.computeIfAbsent(holder, _ -> new ArrayList<>()).add(file.name());
            }
          }
        }
      }
    }
    return index;
  }
}
