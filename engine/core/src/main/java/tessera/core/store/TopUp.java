package tessera.core.store;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import tessera.core.health.Patience;
import tessera.core.store.CopyScheduler.Copy;
import tessera.core.store.FileCopier.Place;
import tessera.core.store.FileCopier.Source;
import tessera.core.store.Manifest.SavedFile;
import tessera.core.task.Ticks;
import tessera.protocol.Member;
import tessera.protocol.SavedFileName;

/**
 * Gives files that a job has just written the copies that {@link Safety} asks for, before any
 * manifest that names them is recorded. A job's executors write only to each other's disks. That is
 * too few if it runs on one or two workers of a larger cluster, or if their disks fail. Such files
 * are copied as in a repair, to any workers, or for want of those to a controller. Runs on the
 * event loop.
 */
public final class TopUp {
  private static final int READ_ATTEMPTS = 2;
  private static final int WRITE_ATTEMPTS = 6;
  private static final int REPORTED_DELAY_TICKS = 5 * Ticks.PER_SECOND;

  private final Store store;
  private final Dataset dataset;
  private final Manifest manifest;
  private final List<SavedFile> files;
  private final Map<SavedFile, Copy> copies = new LinkedHashMap<>();
  private final long begunTick;

  /** The latest of a worker, and then that of a controller. */
  private final Map<Boolean, String> problems = new TreeMap<>();

  private boolean lacksDisks;
  private long hadDisksTick;

  /**
   * The caller keeps the manifest's files from being deleted, and the result's before it closes.
   */
  TopUp(Store store, Dataset dataset, Manifest manifest, Predicate<SavedFile> isNew) {
    this.store = store;
    this.dataset = dataset;
    this.manifest = manifest;
    files = manifest.files().stream().filter(isNew).filter(it -> !it.holders().isEmpty()).toList();
    begunTick = store.clock.now();
    hadDisksTick = begunTick;
  }

  /**
   * Goes on copying. Returns the replacements for the files that need one, once all are durable.
   */
  public Optional<List<Manifest.Relocation>> advance() {
    Census census = dataset.census();
    Safety safety = census.safety;
    hadDisksTick = safety.hasEnoughDisks() ? store.clock.now() : hadDisksTick;
    for (SavedFile file : files) {
      if (!census.mayRecord(file) || needsRescue(census.of(file), safety)) {
        Copy copy = copies.computeIfAbsent(file, this::newCopy);
        copy.advance(
            copy.withStandIns(store.staying(), safety), safety.needed(), safety::mayWriteTo);
      } else if (copies.containsKey(file)) {
        copies.remove(file).abandon();
      }
    }
    return copies.values().stream().allMatch(Copy::isDurable)
        ? Optional.of(copies.values().stream().map(Copy::relocation).toList())
        : Optional.empty();
  }

  /**
   * Whether only leavers hold it, and a worker stays. {@link Repair} might hand it over only after
   * it was confirmed, and their grace has ended.
   */
  private boolean needsRescue(FileCopies file, Safety safety) {
    return file.remaining() == 0 && safety.awaitsHandOver(file) && !dataset.isRecomputable();
  }

  /** Whether some file cannot be read, and so must be written again. */
  public boolean hasFailed() {
    return copies.values().stream().anyMatch(copy -> copy.failedReads() >= READ_ATTEMPTS);
  }

  /** Whether some file has no disks to go to, or one has refused it. */
  public boolean isRefused() {
    return copies.values().stream().anyMatch(copy -> copy.isWaiting() || copy.failedWrites() > 0);
  }

  /** Whether for minutes there have been too few disks, or they have refused some file. */
  public boolean lacksDisks() {
    return lacksDisks || store.clock.now() - hadDisksTick > Patience.RESULT_TICKS;
  }

  /** Why it is delayed, if it is. */
  public Optional<String> problem() {
    if (!problems.isEmpty()) {
      return Optional.of(
          String.join("; ", problems.values())
              + (dataset.needsStandIns() ? store.membership.describeAbsent() : ""));
    } else if (store.clock.now() - begunTick < REPORTED_DELAY_TICKS) {
      return Optional.empty();
    }
    String slow =
        copies.values().stream()
            .flatMap(copy -> copy.unanswered().stream())
            .map(Member::name)
            .distinct()
            .collect(Collectors.joining(", "));
    return Optional.of(
        slow.isEmpty() ? dataset.describeLackOfDisks() : slow + " is slow to write a copy");
  }

  /**
   * Ends the copying. What was copied is deleted, unless the dataset keeps it for another reason.
   */
  public void close() {
    copies.values().forEach(Copy::abandon);
    copies.clear();
  }

  /** The copies that a worker must keep, although no manifest names them yet. */
  List<SavedFileName> unfinishedOn(String holder) {
    return Repair.namesOn(holder, copies.values());
  }

  private Copy newCopy(SavedFile file) {
    Place disks = new Place(dataset.id(), "");
    var source = new Source(file, manifest.segmentsByFile().getOrDefault(file.name(), List.of()));
    return store.scheduler
    .new Copy(CopyScheduler.Kind.TOP_UP, disks, List.of(source), disks, this::copyChanged);
  }

  private void copyChanged(Copy copy) {
    if (!copy.problem().isEmpty()) {
      problems.put(copy.isControllersProblem(), copy.problem());
    }
    if (copy.isWaiting()) {
      lacksDisks |=
          copy.failedWrites() >= WRITE_ATTEMPTS
              && store.clock.now() - begunTick > Patience.RESULT_TICKS;
      if (dataset.hasOwner() || dataset.isPinned()) {
        dataset.releaseUnneeded();
      }
    }
  }
}
