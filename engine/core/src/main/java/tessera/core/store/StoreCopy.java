package tessera.core.store;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tessera.core.spi.RecordGate;
import tessera.core.spi.RecordGate.Need;
import tessera.core.store.FileCopier.Place;
import tessera.core.store.Manifest.SavedFile;
import tessera.core.store.Manifest.Segment;
import tessera.core.task.Ticks;
import tessera.internal.volume.Volume;
import tessera.protocol.Locations;
import tessera.protocol.Member;
import tessera.protocol.Message;
import tessera.protocol.SavedFileName;
import tessera.protocol.Since;
import tessera.protocol.Status;
import tessera.protocol.Volumes;

/**
 * The copy of one {@link Dataset} in a {@code --store}, which outlives the workers. It follows the
 * recorded manifest, or that of a staged dataset. What cannot be computed again is confirmed only
 * once the copy {@linkplain #covers covers} it. Runs on the event loop.
 *
 * <pre>
 * idle --another manifest is recorded--> copying --its segments are all there--> recording --> idle
 *   `--the dataset is dropped--> removing the directory --> erasing the record
 * </pre>
 *
 * <p>The manifest that is being copied is pinned, so a pass ends however fast others follow it. A
 * segment that the last copy has is not copied again. The last copy's files are deleted only once
 * the next is recorded, by the same rule as on a worker's disk.
 *
 * <p>Nobody waits for the copy of a running batch job's checkpoint, and it takes the links that the
 * rounds need. So a large pass is followed by a rest, and the checkpoints in between are not
 * copied.
 */
public final class StoreCopy {
  /** With a dataset's id, and a number for each further copy, the key of a {@link Recorded}. */
  public static final String KEY = "store-copy-";

  /** A sound store takes a serving job's checkpoint sooner than this. */
  private static final int PATIENCE_TICKS = 2 * Ticks.PER_SECOND;

  /** By then a silent worker has been declared dead, so the delay is the store's. */
  private static final int SILENCE_TICKS = 5 * Ticks.PER_SECOND;

  /** A rest lasts so many times as long as the pass, which leaves copying a fifth of the time. */
  private static final int REST_FACTOR = 4;

  private static final int MOST_REST_TICKS = 30 * Ticks.PER_SECOND;

  /** A pass is large if each worker sends this fraction of a part. */
  private static final int LARGE_PASS_FRACTION = 8;

  /** Each keeps its files. */
  private static final int MOST_UNSTORED_RECORDS = 3;

  /**
   * What the metadata store holds.
   *
   * @param copy a manifest whose files are all in the directory
   * @param atNanos the owner's {@linkplain Dataset.Owner#ageNanos age} when that was its latest
   * @param volumes those on the way to the store
   * @param complete whether no client has been answered from a later manifest than the copy
   */
  public record Recorded(
      long dataset,
      String directory,
      Optional<Manifest> copy,
      long atNanos,
      @Since(10) Volumes volumes,
      @Since(10) boolean complete) {
    public Recorded {
      directory = Locations.plain(directory);
    }

    /** Of a copy that has yet to be made. */
    public static Recorded empty(long dataset, String directory, Volumes volumes) {
      return new Recorded(dataset, directory, Optional.empty(), 0, volumes, false);
    }
  }

  /** Writes or erases a record, in order with all other writes. */
  @FunctionalInterface
  public interface Records {
    void write(String key, Optional<Recorded> value, Runnable done);
  }

  /** {@code firstStamp} is below the name of every file that the transfer makes. */
  private record Pass(
      Manifest source,
      long atNanos,
      Runnable unpin,
      Transfer transfer,
      long firstStamp,
      long begunTick) {}

  private final Store store;
  private final Dataset dataset;
  private final String key;

  /** The record that has passed the {@link RecordGate}, and then those on their way. */
  private final Deque<Recorded> records = new ArrayDeque<>();

  /** Where the latest record has each segment, by its place on the workers. */
  private final Map<Segment, Segment> copied = new HashMap<>();

  /** How many of them the controllers have yet to write. The rest wait for the cluster's store. */
  private int unwritten;

  private final StoreUpkeep upkeep;
  private Optional<Manifest> lastAligned = Optional.empty();
  private Optional<Pass> pass = Optional.empty();

  /** Those of the record, unless that has none. */
  Volumes volumes;

  /** Present until the first copy may be made. */
  private Optional<StoreProbe> probe = Optional.empty();

  private final long begunTick;
  private boolean removing;
  private boolean removed;
  private long removalTick;

  /** When a pass last ended, or none was needed. */
  private long caughtUpTick;

  private long restsUntilTick;

  private final Map<Member, Long> beatsWhenOverdue = new HashMap<>();
  private boolean writersWereHeard;

  /** No client has been answered from a later manifest than this, unless the copy covered it. */
  private long dirtyReadsUpTo;

  StoreCopy(Store store, Dataset dataset, String key, Recorded recorded) {
    this.key = key;
    this.store = store;
    this.dataset = dataset;
    records.add(recorded);
    volumes = recorded.volumes;
    upkeep = new StoreUpkeep(store, dataset, this);
    caughtUpTick = store.clock.now();
    dirtyReadsUpTo = recorded.complete ? 0 : store.nextStamp();
    begunTick = store.clock.now();
    String location = StoreLayout.storeOf(recorded.directory);
    Volume volume = volumes.byDirectory().get(location);
    if (recorded.copy.isEmpty()
        && location.startsWith("/")
        && (volume == null || !volume.shared())) {
      probe = store.probeOf(location);
    }
  }

  public String directory() {
    return records.getLast().directory;
  }

  /** The store that has the directory. */
  public String location() {
    return StoreLayout.storeOf(directory());
  }

  public Volumes volumes() {
    return volumes;
  }

  /** The latest copy, unless it is known to have lost a file. */
  public Optional<Manifest> manifest() {
    return lastCopy().filter(this::isWhole);
  }

  Optional<Manifest> lastCopy() {
    return records.getLast().copy;
  }

  private boolean isWhole(Manifest manifest) {
    return manifest.files().stream().noneMatch(file -> upkeep.isBad(file.name()));
  }

  /** The owner's age when the {@link #manifest} was its latest manifest. */
  public long copiedAtNanos() {
    return records.getLast().atNanos;
  }

  /** Whether the recorded manifest is known to survive the loss of every worker. */
  public boolean isCurrent() {
    return lacksNothing() && !isInDoubt();
  }

  private boolean isInDoubt() {
    return upkeep.isUnreachable()
        || lastCopy().stream()
            .flatMap(copy -> copy.files().stream())
            .anyMatch(file -> upkeep.isUnreadable(file.name()));
  }

  /** Whether it had all of the recorded manifest when it was last seen. */
  public boolean lacksNothing() {
    return records.size() == 1 && dataset.recorded().filter(this::isCopied).isPresent();
  }

  /** How much it has, if it {@link #isSeenSince} then. */
  Safety.Stored seenSince(long tick) {
    if (!isSeenSince(tick) || !hasAllConfirmed()) {
      return Safety.Stored.TOO_LITTLE;
    }
    return lacksNothing() ? Safety.Stored.ALL : Safety.Stored.CONFIRMED;
  }

  /** Whether a listing that began no earlier than this has seen it. If not, one soon begins. */
  private boolean isSeenSince(long tick) {
    if (!upkeep.wasSeenSince(tick)) {
      upkeep.listSoon();
    }
    return !isInDoubt() && upkeep.wasSeenSince(tick);
  }

  /** Whether it has the manifest with this id or a later one, under any later leader too. */
  public boolean covers(long id) {
    return records.getFirst().copy.filter(copy -> copy.id() >= id && isWhole(copy)).isPresent();
  }

  /** Tells when it {@link #covers} the manifest, and has been seen since this call. */
  public BooleanSupplier coversAtNextLook(long id) {
    long tick = store.clock.now();
    return () -> covers(id) && isSeenSince(tick);
  }

  /** Whether it is current, and its store answers. */
  boolean isReadable() {
    return isCurrent() && !upkeep.isSilent();
  }

  void listSoon() {
    upkeep.listSoon();
  }

  /** Whether it has a serving job's input, under any later leader too. */
  public boolean hasInput() {
    return records.getFirst().copy.filter(Manifest::hasInput).isPresent();
  }

  /** Whether going back to the {@link #manifest} would undo nothing that a client has been told. */
  public boolean hasAllConfirmed() {
    return lacksNothing() || (records.getLast().complete && manifest().isPresent());
  }

  /** Whether it is behind, and has been for longer than a sound store takes. */
  public boolean isOverdue() {
    return store.clock.now() - caughtUpTick > PATIENCE_TICKS;
  }

  /**
   * Gives up {@link #hasAllConfirmed} until it covers a manifest. Returns whether that is durable,
   * so that clients may be shown what the manifest holds.
   */
  public boolean allowDirtyReads(long id) {
    dirtyReadsUpTo = Math.max(dirtyReadsUpTo, id);
    Recorded last = records.getLast();
    if (last.complete && !isComplete(last.copy)) {
      record(last.copy, last.atNanos);
    }
    return records.stream().skip(records.size() - unwritten - 1L).noneMatch(Recorded::complete);
  }

  /**
   * Whether a cluster that started from the store would know of that {@link #allowDirtyReads} too.
   */
  public boolean storeRecordsDirtyReads(long id) {
    return dirtyReadsUpTo >= id
        && store.gate.hasInherited()
        && records.stream().allMatch(each -> each.copy.isPresent() && !each.complete);
  }

  private boolean isComplete(Optional<Manifest> copy) {
    long latest = dataset.latest().map(Manifest::id).orElse(0L);
    return copy.filter(each -> each.id() >= Math.min(dirtyReadsUpTo, latest)).isPresent();
  }

  Status.InStore state() {
    if (manifest().isEmpty() || records.getFirst().copy.isEmpty()) {
      return Status.InStore.NOT_YET;
    } else if (isInDoubt()) {
      return Status.InStore.UNKNOWN;
    }
    return lacksNothing() ? Status.InStore.CURRENT : Status.InStore.OLDER;
  }

  private boolean isCopied(Manifest manifest) {
    return manifest().filter(copy -> copy.id() == manifest.id()).isPresent();
  }

  /** What holds the copy up, or empty. */
  public String problem() {
    if (probe.isPresent()) {
      return probe.get().problem();
    } else if ((awaitsRecords() || records.size() - unwritten > 1)
        && !store.gate.problem().isEmpty()) {
      return store.gate.problem();
    }
    return upkeep.isUnreachable()
        ? "the workers cannot use " + directory() + "; the leader's log says why"
        : pass.map(each -> each.transfer.problem()).orElse("");
  }

  /** Whether the cluster's store is so far behind the records that no further copy is begun. */
  private boolean awaitsRecords() {
    return !store.gate.hasInherited() || records.size() - unwritten > MOST_UNSTORED_RECORDS;
  }

  /** For whatever is waiting for it. */
  public String describeWait() {
    return "waiting for the store" + (problem().isEmpty() ? "" : ": " + problem());
  }

  /** Whether it is overdue, and not merely for its size. */
  public boolean isStalled() {
    return isOverdue() && (!upkeep.hasDirectory() || !problem().isEmpty());
  }

  /**
   * Whether those who need not wait for it should stop. Silent workers hold a copy up just as a
   * silent store does, so each of the job's must have been heard since it became overdue.
   */
  public boolean isStalledOrSilent() {
    return (isStalled() || store.clock.now() - caughtUpTick > SILENCE_TICKS) && writersWereHeard;
  }

  private void listenToWriters() {
    if (!isOverdue()) {
      beatsWhenOverdue.clear();
      writersWereHeard = false;
      return;
    }
    Set<Member> heard = new HashSet<>();
    for (Message.Heartbeat each : store.failureDetector.heartbeats()) {
      if (each.beat() > beatsWhenOverdue.computeIfAbsent(each.worker(), _ -> each.beat())) {
        heard.add(each.worker());
      }
    }
    writersWereHeard = dataset.writers().filter(heard::containsAll).isPresent();
  }

  /** Those that are, or may become, the recorded copy. */
  public Stream<Manifest> manifests() {
    return Stream.concat(recordedCopies(), pass.map(Pass::source).stream());
  }

  private Stream<Manifest> recordedCopies() {
    return records.stream().flatMap(each -> each.copy.stream());
  }

  /**
   * The same content as the latest manifest, with the store's files in place of some, if it can.
   */
  public Optional<Manifest> inPlaceOf(Predicate<SavedFile> lost) {
    Manifest latest = dataset.latest().orElseThrow();
    Set<SavedFileName> names =
        Set.copyOf(latest.files().stream().filter(lost).map(SavedFile::name).toList());
    Manifest mended =
        latest.withShared(each -> names.contains(each.file()) ? find(each) : Optional.empty());
    return Optional.of(mended)
        .filter(_ -> mended.files().stream().noneMatch(file -> names.contains(file.name())));
  }

  /** Where the store has a segment of the latest manifest. */
  Optional<Segment> find(Segment segment) {
    return Optional.ofNullable(copied.get(segment)).filter(at -> !upkeep.isBad(at.file()));
  }

  /** Whether the copy of some segment of a workers' file is known to be gone or damaged. */
  boolean hasLostPartOf(SavedFile file) {
    return !upkeep.isUnreachable()
        && copied.entrySet().stream()
            .anyMatch(
                each ->
                    each.getKey().file().equals(file.name())
                        && upkeep.isBad(each.getValue().file()));
  }

  /** The dataset's manifest is being erased, so nothing may go back to a copy of it. */
  public void forget() {
    endPass();
    copied.clear();
    if (records.getLast().copy.isPresent()) {
      record(Optional.empty(), 0);
    }
  }

  /** The dataset goes on from this manifest, so no later one is to become the copy. */
  public void keepTo(Manifest manifest) {
    if (pass.filter(open -> open.source.id() != manifest.id()).isPresent()) {
      endPass();
    }
  }

  void setHistory(byte[] history) {
    endPass();
    record(lastCopy().map(copy -> copy.withHistory(history)), copiedAtNanos());
  }

  /** Whether it is in another store than this, and has no copy yet. */
  boolean isUnusedBeside(String other) {
    return !location().equals(Locations.plain(other)) && recordedCopies().findAny().isEmpty();
  }

  /** Erases its record. Its files are removed only if the store answers. */
  void withdraw() {
    endPass();
    store.copyRecords.write(key, Optional.empty(), () -> {});
    store.gate.await(Need.STORED, this::removeUnlessTakenAgain);
  }

  private void removeUnlessTakenAgain() {
    if (!store.hasCopyIn(directory())) {
      store.removeShared(StoreLayout.parentOf(directory()), _ -> {});
    }
  }

  boolean isRemoved() {
    return removed;
  }

  void tick() {
    if (dataset.isDropped()) {
      endPass();
      remove();
      return;
    }
    advance();
    if (dataset.toCopy().filter(next -> !isCopied(next)).isEmpty() || isResting()) {
      caughtUpTick = store.clock.now();
    } else if (!problem().isEmpty()) {
      upkeep.listSoon();
    }
    listenToWriters();
    probe.flatMap(each -> each.prove(volumes, begunTick)).ifPresent(this::proven);
    if (probe.isEmpty()) {
      upkeep.tick();
    }
  }

  /** No admission has made the parent if an upgrade gave it the store, or the mount came later. */
  private void proven(Volumes found) {
    probe = Optional.empty();
    if (!found.equals(volumes)) {
      volumes = found;
      remakeParent();
    }
  }

  /** Goes on without waiting for a tick. */
  void advance() {
    // A repair moves segments and changes no content, and a new leader knows only the two
    // manifests.
    dataset.latest().filter(this::isCopied).ifPresent(this::align);
    Optional<Manifest> next = dataset.toCopy();
    if (next.isEmpty()) {
      endPass();
    }
    pass.ifPresent(this::endIfCopied);
    next.filter(_ -> !dataset.isRecording()).ifPresent(this::beginIfDue);
  }

  /** A busy job may be recording its next manifest at every tick. */
  void committed() {
    dataset.toCopy().ifPresent(this::beginIfDue);
  }

  private void beginIfDue(Manifest next) {
    boolean due =
        pass.map(each -> !each.source.files().equals(next.files()) && isStuck(each, next))
            .orElseGet(
                () -> !isResting() && (!isCopied(next) || needlesslyHasUnreliableFiles(next)));
    if (!due || awaitsRecords() || !upkeep.hasDirectory() || !isWhole(next)) {
      return;
    }
    Optional<Dataset.Owner> owner = dataset.ownerForRepair();
    boolean clientsWait = dataset.hasWriters() && !dataset.isRecomputable();
    var kind = clientsWait ? CopyScheduler.Kind.CONFIRMATION : CopyScheduler.Kind.TRANSFER;
    Transfer transfer = pass.map(Pass::transfer).orElseGet(() -> new Transfer(store, kind));
    long firstStamp = pass.map(Pass::firstStamp).orElseGet(store::nextStamp);
    pass.ifPresent(stuck -> stuck.unpin.run());
    long ageNanos = owner.map(Dataset.Owner::ageNanos).orElse(0L);
    pass =
        Optional.of(
            new Pass(next, ageNanos, dataset.pin(next), transfer, firstStamp, store.clock.now()));
    transfer.copyRest(
        next.withShared(each -> find(each).filter(at -> !isUnreliable(at.file()))),
        new Place(dataset.id(), ""),
        new Place(0, directory()));
    pass.ifPresent(this::endIfCopied);
  }

  /** It ends early once the copy may be needed: a worker is leaving, or the epoch has ended. */
  private boolean isResting() {
    return store.clock.now() < restsUntilTick
        && dataset.isRecomputable()
        && manifest().isPresent()
        && dataset
            .writers()
            .filter(all -> all.stream().noneMatch(store.health::isLeaving))
            .isPresent();
  }

  private void restAfter(Pass ended) {
    long ticks = Math.min(REST_FACTOR * (store.clock.now() - ended.begunTick), MOST_REST_TICKS);
    // The output may have begun during this pass.
    restsUntilTick =
        Math.max(
            restsUntilTick, isLarge(ended.transfer.totalBytes()) ? store.clock.now() + ticks : 0);
  }

  /** Rests if a manifest is large, since the job is writing its output and will soon have ended. */
  public void yieldToOutput(Manifest next) {
    restsUntilTick = isLarge(next.bytes()) ? store.clock.now() + MOST_REST_TICKS : restsUntilTick;
  }

  private boolean isLarge(long bytes) {
    long bytesEach = bytes / dataset.writers().map(List::size).orElse(1);
    return bytesEach >= store.scheduler.partBytes / LARGE_PASS_FRACTION;
  }

  /** Whether another fork may delete the file, or it could not be read. */
  private boolean isUnreliable(SavedFileName file) {
    return file.fork() != store.fork() || upkeep.isUnreadable(file);
  }

  /** Whether it relies on such files for something that the workers have. */
  private boolean needlesslyHasUnreliableFiles(Manifest source) {
    return lastCopy().stream()
        .flatMap(copy -> copy.files().stream())
        .anyMatch(file -> isUnreliable(file.name()) && !source.files().contains(file));
  }

  /** Why the manifest that is being copied cannot be read from the workers, if it cannot. */
  public Optional<String> unreadableSource() {
    return pass.flatMap(open -> open.transfer.unreadableSource());
  }

  private boolean isStuck(Pass open, Manifest next) {
    return store.clock.now() % Ticks.PER_SECOND == 0
        && (open.transfer.unreadableSource().isPresent()
            || dataset.census().filesOf(Stream.of(open.source)).anyMatch(FileCopies::isLost)
            || holdsUpALeaver(open.source, next));
  }

  private boolean holdsUpALeaver(Manifest pinned, Manifest next) {
    Set<String> spared = holdersOf(pinned);
    spared.removeAll(holdersOf(next));
    return store.failureDetector.workers().stream()
        .anyMatch(worker -> spared.contains(worker.name()) && store.health.isLeaving(worker));
  }

  private static Set<String> holdersOf(Manifest manifest) {
    Set<String> holders = new HashSet<>();
    manifest.files().forEach(file -> holders.addAll(file.holders()));
    return holders;
  }

  private void endIfCopied(Pass open) {
    Optional<Manifest> copy = open.transfer.result(open.source.id());
    if (copy.isPresent()) {
      caughtUpTick = store.clock.now();
      restAfter(open);
      record(copy, open.atNanos);
      copied.clear();
      lastAligned = Optional.empty();
      align(open.source);
      endPass();
    }
  }

  private void endPass() {
    pass.ifPresent(
        open -> {
          open.transfer.stop();
          open.unpin.run();
        });
    pass = Optional.empty();
  }

  /** Manifests of one id have the same chains, segment by segment. */
  private void align(Manifest source) {
    if (lastAligned.equals(Optional.of(source))) {
      return;
    }
    lastAligned = Optional.of(source);
    var inStore = records.getLast().copy.orElseThrow().segments().iterator();
    source.segments().forEachOrdered(segment -> copied.put(segment, inStore.next()));
  }

  private void record(Optional<Manifest> copy, long atNanos) {
    Recorded next =
        new Recorded(dataset.id(), directory(), copy, atNanos, volumes, isComplete(copy));
    records.add(next);
    unwritten++;
    store.copyRecords.write(
        key,
        Optional.of(next),
        () -> {
          unwritten--;
          store.gate.await(Need.STORED, this::recorded);
        });
  }

  private void recorded() {
    records.remove();
    upkeep.listSoon();
    dataset.copiesChanged();
  }

  /** What makes the directory, deletes what is not needed, and looks for what is. */
  Inspection.Upkeep upkeep() {
    List<SavedFileName> keep =
        Stream.concat(
                recordedCopies().flatMap(copy -> copy.files().stream()).map(SavedFile::name),
                dataset.neededFrom(SavedFile.SHARED).stream())
            .distinct()
            .toList();
    // The store's records may still name the files of an earlier leader's copy.
    long deletableBefore =
        store.gate.hasInherited() ? pass.map(Pass::firstStamp).orElseGet(store::nextStamp) : 0;
    return new Inspection.Upkeep(
        new Message.Retention(dataset.id(), deletableBefore, keep),
        store.fork(),
        lastCopy().stream()
            .flatMap(copy -> copy.files().stream())
            .map(file -> file.expectedOn(SavedFile.SHARED))
            .toList(),
        volumes.only(location()::equals));
  }

  /** A record of format 9 has no volumes, and needs them once the store has been emptied. */
  void learnVolumes() {
    if (volumes.byDirectory().isEmpty()) {
      store.directories.ifPresent(each -> each.findVolumesOf(directory(), this::recordVolumes));
    }
  }

  private void recordVolumes(Volumes found) {
    if (!dataset.isDropped() && !found.byDirectory().isEmpty()) {
      volumes = found;
      record(lastCopy(), copiedAtNanos());
    }
  }

  /** The store may have been emptied. A job that is ending removes that directory itself. */
  void remakeParent() {
    if (dataset.toCopy().isPresent()) {
      store.directories.ifPresent(each -> each.remakeParentOf(directory(), volumes));
    }
  }

  /** A backup that has pinned the dataset may be reading from the store. */
  private void remove() {
    if (removing || upkeep.isListing() || dataset.isPinned() || store.clock.now() < removalTick) {
      return;
    }
    removing = true;
    store.gate.await(Need.REMOVABLE, this::removeDirectory);
  }

  private void removeDirectory() {
    // Nothing else removes the directory of a job whose restore was never recorded.
    String parent = StoreLayout.parentOf(directory());
    store.removeShared(
        !dataset.hasOwner() && StoreLayout.isJobDirectory(parent) ? parent : directory(),
        gone -> {
          removing = gone;
          removalTick = store.clock.now() + Store.GRACE_TICKS;
          if (gone) {
            store.copyRecords.write(key, Optional.empty(), () -> removed = true);
          }
        });
  }
}
