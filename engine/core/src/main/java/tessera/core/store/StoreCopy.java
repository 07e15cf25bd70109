package tessera.core.store;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.core.store.FileCopier.Place;
import tessera.core.store.Manifest.SavedFile;
import tessera.core.store.Manifest.Segment;
import tessera.core.task.Ticks;
import tessera.protocol.Member;
import tessera.protocol.Message;
import tessera.protocol.SavedFileName;
import tessera.protocol.Status;

/**
 * The copy of one {@link Dataset} in a {@code --store}, which outlives the workers. It follows the
 * recorded manifest in the background, and nothing waits for it. Runs on the event loop.
 *
 * <pre>
 * idle --another manifest is recorded--> copying --its segments are all there--> recording --> idle
 *   `--the dataset is dropped--> removing the directory --> erasing the record
 * </pre>
 *
 * <p>The manifest that is being copied is pinned, so a pass ends however fast others follow it. A
 * segment that the last copy has is not copied again. The last copy's files are deleted only once
 * the next is recorded, by the same rule as on a worker's disk.
 */
public final class StoreCopy {
  /** With a dataset's id, the key of its {@link Recorded} in the metadata store. */
  public static final String KEY = "store-copy-";

  private static final Logger LOG = LoggerFactory.getLogger(StoreCopy.class);
  private static final int UPKEEP_TICKS = 60 * Ticks.PER_SECOND;
  private static final int RETRY_TICKS = 2 * Ticks.PER_SECOND;

  /** A serving job saves many times a second, and every file in a store costs a request. */
  private static final int SERVING_PAUSE_TICKS = 10 * Ticks.PER_SECOND;

  /**
   * What the metadata store holds.
   *
   * @param copy a manifest whose files are all in the directory
   * @param atNanos the owner's {@linkplain Dataset.Owner#ageNanos age} when that was its latest
   */
  public record Recorded(long dataset, String directory, Optional<Manifest> copy, long atNanos) {}

  /** Writes or erases a dataset's record, in order with all other writes. */
  @FunctionalInterface
  public interface Records {
    void write(long dataset, Optional<Recorded> value, Runnable done);
  }

  /** {@code firstStamp} is below the name of every file that the transfer makes. */
  private record Pass(
      Manifest source, long atNanos, Runnable unpin, Transfer transfer, long firstStamp) {}

  private final Store store;
  private final Dataset dataset;

  /** The record that is durable, and then those that are being written. */
  private final Deque<Recorded> records = new ArrayDeque<>();

  /** Where the latest record has each segment, by its place on the workers. */
  private final Map<Segment, Segment> copied = new HashMap<>();

  private final Set<SavedFileName> missing = new HashSet<>();
  private Optional<Manifest> lastAligned = Optional.empty();
  private Optional<Pass> pass = Optional.empty();
  private boolean hasDirectory;
  private boolean unreachable;
  private boolean inspecting;
  private boolean removed;
  private long upkeepTick;
  private long passTick;
  private int turn;

  StoreCopy(Store store, Dataset dataset, Recorded recorded) {
    this.store = store;
    this.dataset = dataset;
    records.add(recorded);
  }

  public String directory() {
    return records.getLast().directory;
  }

  /** The latest copy, unless it is known to have lost a file. */
  public Optional<Manifest> manifest() {
    return records
        .getLast()
        .copy
        .filter(copy -> copy.files().stream().noneMatch(file -> missing.contains(file.name())));
  }

  /** The owner's age when the {@link #manifest} was its latest manifest. */
  public long copiedAtNanos() {
    return records.getLast().atNanos;
  }

  /** Whether the recorded manifest would survive the loss of every worker. */
  public boolean isCurrent() {
    return records.size() == 1 && dataset.recorded().filter(this::isCopied).isPresent();
  }

  Status.InStore state() {
    boolean hasAny = manifest().isPresent() && records.getFirst().copy.isPresent();
    return isCurrent()
        ? Status.InStore.CURRENT
        : hasAny ? Status.InStore.OLDER : Status.InStore.NOT_YET;
  }

  private boolean isCopied(Manifest manifest) {
    return manifest().filter(copy -> copy.id() == manifest.id()).isPresent();
  }

  /** What holds the copy up, or empty. */
  public String problem() {
    return unreachable
        ? "the workers cannot use " + directory() + "; the leader's log says why"
        : pass.map(each -> each.transfer.problem()).orElse("");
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
    return Optional.ofNullable(copied.get(segment)).filter(at -> !missing.contains(at.file()));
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

  boolean isRemoved() {
    return removed;
  }

  void tick() {
    if (dataset.isDropped()) {
      endPass();
      remove();
      return;
    }
    // A repair moves segments and changes no content, and a new leader knows only the two
    // manifests.
    dataset.latest().filter(this::isCopied).ifPresent(this::align);
    Optional<Dataset.Owner> owner = dataset.ownerForRepair();
    if (owner.isEmpty()) {
      endPass();
    } else if (hasDirectory && !dataset.isRecording()) {
      beginIfDue(owner.get(), dataset.recorded().orElseThrow());
    }
    pass.ifPresent(this::advance);
    keepUp();
  }

  /** A busy job may be recording its next manifest at every tick. */
  void committed(Manifest manifest) {
    dataset.ownerForRepair().filter(_ -> hasDirectory).ifPresent(it -> beginIfDue(it, manifest));
  }

  private void beginIfDue(Dataset.Owner owner, Manifest next) {
    boolean due =
        pass.map(each -> !each.source.files().equals(next.files()) && isStuck(each, next))
            .orElseGet(() -> store.clock.now() >= passTick && !isCopied(next));
    if (!due || next.files().stream().anyMatch(file -> missing.contains(file.name()))) {
      return;
    }
    passTick = store.clock.now() + (owner.isRecomputable() ? 0 : SERVING_PAUSE_TICKS);
    Transfer transfer = pass.map(Pass::transfer).orElseGet(() -> new Transfer(store));
    long firstStamp = pass.map(Pass::firstStamp).orElseGet(store::nextStamp);
    pass.ifPresent(stuck -> stuck.unpin.run());
    pass = Optional.of(new Pass(next, owner.ageNanos(), dataset.pin(next), transfer, firstStamp));
    transfer.copyRest(
        next.withShared(this::find), new Place(dataset.id(), ""), new Place(0, directory()));
  }

  private boolean isStuck(Pass open, Manifest next) {
    return store.clock.now() % Ticks.PER_SECOND == 0
        && (open.transfer.unreadableSource().isPresent()
            || open.source.files().stream().anyMatch(dataset.repair.census()::isLost)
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

  private void advance(Pass open) {
    Optional<Manifest> copy = open.transfer.result(open.source.id());
    if (copy.isPresent()) {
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
    Recorded next = new Recorded(dataset.id(), directory(), copy, atNanos);
    records.add(next);
    store.copyRecords.write(
        dataset.id(),
        Optional.of(next),
        () -> {
          records.remove();
          upkeepTick = 0;
        });
  }

  /** Has a worker make the directory, delete what is not needed, and look for what is. */
  private void keepUp() {
    if (inspecting || store.clock.now() < upkeepTick || store.staying().isEmpty()) {
      return;
    }
    List<SavedFileName> keep =
        Stream.concat(
                recordedCopies().flatMap(copy -> copy.files().stream()).map(SavedFile::name),
                dataset.neededFrom(SavedFile.SHARED).stream())
            .distinct()
            .toList();
    long deletableBefore = pass.map(Pass::firstStamp).orElseGet(store::nextStamp);
    var upkeep = new Inspection.Upkeep(new Message.Retention(dataset.id(), deletableBefore, keep));
    List<Member> workers = store.staying();
    inspecting = true;
    upkeepTick = store.clock.now() + UPKEEP_TICKS;
    store.scheduler.inspect(
        workers.get(Math.floorMod(turn, workers.size())),
        new FileCopier.Inspect(directory(), upkeep),
        this::inspected);
  }

  private void inspected(Optional<List<SavedFileName>> absent) {
    inspecting = false;
    unreachable = absent.isEmpty();
    hasDirectory |= absent.isPresent();
    if (absent.isPresent()) {
      missing.retainAll(absent.get());
      if (missing.addAll(absent.get())) {
        LOG.warn("{} has lost {} files of {}", directory(), missing.size(), dataset.user());
      }
    }
    if (unreachable || !missing.isEmpty()) {
      turn++;
      upkeepTick = store.clock.now() + RETRY_TICKS;
    }
  }

  /** A backup that has pinned the dataset may be reading from the store. */
  private void remove() {
    if (inspecting || dataset.isPinned() || (unreachable && store.clock.now() < upkeepTick)) {
      return;
    }
    inspecting = true;
    store.removeShared(
        directory(),
        gone -> {
          inspecting = gone;
          unreachable = !gone;
          upkeepTick = store.clock.now() + Store.GRACE_TICKS;
          if (gone) {
            store.copyRecords.write(dataset.id(), Optional.empty(), () -> removed = true);
          }
        });
  }
}
