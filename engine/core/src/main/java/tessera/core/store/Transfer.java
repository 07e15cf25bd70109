package tessera.core.store;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import tessera.core.store.CopyScheduler.Copy;
import tessera.core.store.FileCopier.Place;
import tessera.core.store.FileCopier.Source;
import tessera.core.store.Manifest.SavedFile;
import tessera.core.store.Manifest.Segment;
import tessera.protocol.Member;
import tessera.protocol.SavedFileName;

/**
 * Copies the segments of a manifest into a backup or a {@link StoreCopy}, or out of a backup, for
 * as long as its user keeps calling {@link #tick}. Runs on the event loop.
 *
 * <p>A file in shared storage is written by one worker, and a file on workers' disks by three. A
 * smaller cluster makes fewer copies, but only once no worker has joined or left for a while: the
 * workers of a new cluster may still be starting. {@link StandInCopies} makes any others.
 */
public final class Transfer {
  /** A task is repeated in every answer to a heartbeat, so it must stay small. */
  private static final int SEGMENTS_PER_FILE = 1024;

  private static final int READ_ATTEMPTS = 3;

  /** Bounds the work of one tick: so many files may be found waiting for a busy worker. */
  private static final int LOOK_AHEAD = 128;

  private final Store store;
  private final CopyScheduler.Kind kind;
  private final List<Copy> copies = new ArrayList<>();
  private Manifest manifest = Manifest.EMPTY;
  private List<SavedFile> inPlace = List.of();
  private boolean toDisks;
  private String problem = "";

  public Transfer(Store store) {
    this(store, CopyScheduler.Kind.TRANSFER);
  }

  Transfer(Store store, CopyScheduler.Kind kind) {
    this.store = store;
    this.kind = kind;
  }

  /**
   * Sets what is to be copied. If that changes, the segments that have been copied are kept.
   *
   * @param merge whether small files are to be merged into files of about the part size
   */
  public void copy(Manifest next, Place from, Place to, boolean merge) {
    copy(next, next.files(), _ -> from, to, merge);
  }

  /** The same for files that lie in several places, and are not merged. */
  public void copy(Manifest next, Function<SavedFileName, Place> from, Place to) {
    copy(next, next.files(), from, to, false);
  }

  private void copy(
      Manifest next,
      List<SavedFile> files,
      Function<SavedFileName, Place> from,
      Place to,
      boolean merge) {
    stop();
    manifest = next;
    toDisks = !to.isShared();
    Set<Segment> copied =
        copies.stream().flatMap(copy -> copy.segments().stream()).collect(Collectors.toSet());
    Map<SavedFileName, List<Segment>> live = manifest.segmentsByFile();
    List<SavedFile> byWriter = new ArrayList<>(files);
    byWriter.sort(Comparator.comparing(file -> file.places().getFirst()));
    List<List<Source>> groups = new ArrayList<>();
    for (SavedFile file : byWriter) {
      List<Segment> segments = new ArrayList<>(live.getOrDefault(file.name(), List.of()));
      segments.removeAll(copied);
      if (!segments.isEmpty()) {
        if (groups.isEmpty() || !merge || isFull(groups.getLast())) {
          groups.add(new ArrayList<>());
        }
        groups.getLast().add(new Source(file, segments));
      }
    }
    for (List<Source> sources : groups) {
      copies.add(
          store.scheduler
          .new Copy(
              kind,
              from.apply(sources.getFirst().file().name()),
              sources,
              to,
              copy -> problem = copy.problem()));
    }
  }

  /** The same for a manifest whose files in shared storage are at the destination already. */
  void copyRest(Manifest next, Place from, Place to) {
    inPlace = next.files().stream().filter(SavedFile::isShared).toList();
    copy(
        next, next.files().stream().filter(file -> !file.isShared()).toList(), _ -> from, to, true);
  }

  /** Withdraws the tasks of all files that are not finished. */
  public void stop() {
    pause();
    copies.removeIf(Copy::isWaiting);
  }

  /** The same, but only until the next {@link #tick}. */
  public void pause() {
    copies.stream().filter(copy -> !copy.isDurable()).forEach(Copy::abandon);
  }

  public void tick() {
    List<Member> candidates = store.staying();
    Optional<Disks> disks = toDisks ? Optional.of(Census.disksOf(store)) : Optional.empty();
    int wanted = disks.map(Safety::copiesOfRestore).orElse(1);
    Predicate<List<Member>> isEnough =
        targets ->
            targets.size() >= wanted && disks.stream().allMatch(it -> it.anyRemains(targets));
    int waiting = 0;
    for (int at = 0; at < copies.size() && waiting < LOOK_AHEAD; at++) {
      copies.get(at).advance(candidates, wanted, isEnough);
      waiting += copies.get(at).isWaiting() ? 1 : 0;
    }
  }

  /** What is wrong, if several attempts in a row could not read one file. */
  public Optional<String> unreadableSource() {
    return copies.stream()
        .filter(copy -> copy.failedReads() >= READ_ATTEMPTS)
        .map(Copy::problem)
        .findFirst();
  }

  /** The latest failure, unless a task has succeeded since; or empty. */
  public String problem() {
    List<Member> workers = store.staying();
    List<String> unreadable =
        workers.stream().filter(each -> !store.canHold(each)).map(Member::name).toList();
    if (workers.isEmpty()) {
      return "no worker is available";
    } else if (!unreadable.isEmpty()
        && workers.size() - unreadable.size()
            < (toDisks ? Safety.copiesOfRestore(Census.disksOf(store)) : 1)) {
      return "too few workers can take a copy, since %s cannot read its disk; mend that, drain the worker or add another"
          .formatted(unreadable.getFirst());
    }
    return problem;
  }

  public int durableFiles() {
    return (int) copies.stream().filter(Copy::isDurable).count();
  }

  public long totalBytes() {
    return copies.stream().mapToLong(copy -> copy.bytes).sum();
  }

  public long copiedBytes() {
    return copies.stream().mapToLong(Copy::copiedBytes).sum();
  }

  /** The manifest with every segment in its new place, once all of them are durable. */
  public Optional<Manifest> result(long id) {
    // A dead worker's copies must not be counted, even between two ticks.
    tick();
    boolean mayGetMoreCopies =
        toDisks && store.staying().size() < ReplicaSet.COPIES && !store.isMembershipStable();
    if (copies.stream().anyMatch(copy -> mayGetMoreCopies || !copy.isDurable())) {
      return Optional.empty();
    }
    // The old files are left out: a backup's names are another cluster's, and may equal ours.
    Manifest chains =
        new Manifest(
            id, manifest.round(), manifest.history(), inPlace, manifest.chains(), totalBytes());
    return Optional.of(chains.relocated(copies.stream().map(Copy::relocation).toList()));
  }

  private boolean isFull(List<Source> file) {
    return file.stream().mapToLong(Source::bytes).sum() >= store.scheduler.partBytes
        || file.stream().mapToInt(source -> source.segments().size()).sum() >= SEGMENTS_PER_FILE;
  }
}
