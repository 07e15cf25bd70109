package tessera.core.store;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import tessera.core.spi.FileStore;
import tessera.core.task.Ticks;
import tessera.internal.volume.Volume;
import tessera.protocol.Member;
import tessera.protocol.SavedFileName;
import tessera.protocol.Volumes;

/**
 * Shows that a directory which has been made on one machine's own disk, under a unique name, is
 * every worker's. That holds on a single machine, and on the server of a network file system. It
 * does not under a mount point with nothing mounted. Runs on the event loop.
 */
public final class PathCheck {
  /** Stands for the directory in a worker's answer. */
  private static final SavedFileName ANY_FILE = new SavedFileName(0, 0);

  private static final int PATIENCE_TICKS = 5 * Ticks.PER_SECOND;

  private final Store store;
  private final long begunTick;
  private final String maker;
  private final FileCopier.Inspect look;
  private final Set<Member> asked = new HashSet<>();
  private final Set<String> finding = new HashSet<>();

  /** A worker stays here until it finds the directory, however long it is away. */
  private final TreeSet<String> missing = new TreeSet<>();

  private long nextTick;

  /** {@code maker} names the machine that made the directory, for messages. */
  public PathCheck(Store store, String directory, String maker) {
    this(store, directory, maker, Volumes.NONE);
  }

  private PathCheck(Store store, String directory, String maker, Volumes makerVolumes) {
    this.store = store;
    this.maker = maker;
    begunTick = store.clock.now();
    look = new FileCopier.Inspect(directory, new Inspection.Presence(ANY_FILE, makerVolumes));
  }

  /**
   * For a directory that not every worker needs, as in a store or a backup. One that {@linkplain
   * #lacksMount lacks the maker's mount} of its parent counts as finding it.
   */
  public static PathCheck forSomeWorkers(
      Store store, String directory, String maker, Volumes seenByMaker) {
    return new PathCheck(store, directory, maker, seenByMaker);
  }

  /**
   * Whether a machine has found its own disk on the way to a directory, where another file system
   * is expected that is mounted nearer to it.
   */
  public static boolean lacksMount(Volumes found, Volumes expected, String directory) {
    Volume wanted = expected.byDirectory().get(directory);
    List<String> paths = Volumes.upFrom(directory);
    for (int up = 0; wanted != null && up < paths.size(); up++) {
      Volume own = found.byDirectory().get(paths.get(up));
      if (own != null) {
        return !own.shared()
            && (up > 0 || own.inode() != wanted.inode())
            && up + own.depth() > wanted.depth();
      }
    }
    return false;
  }

  /** The same for this machine. On a task. */
  public static boolean lacksMount(FileStore files, Volumes expected, String directory)
      throws IOException {
    return expected.byDirectory().containsKey(directory)
        && lacksMount(Volumes.above(List.of(directory), files.mounts()), expected, directory);
  }

  /** A directory on a network file system lies under no bare mount point, and needs none. */
  public static boolean isNeededFor(String directory, Volumes seenByMaker) {
    Volume volume = seenByMaker.byDirectory().get(directory);
    return volume != null && !volume.shared();
  }

  /** Asks the workers that have not found the directory. */
  public void advance(long nowTick) {
    if (nowTick >= nextTick) {
      nextTick = nowTick + Ticks.PER_SECOND;
      store.staying().stream()
          .filter(worker -> !finding.contains(worker.name()) && asked.add(worker))
          .forEach(this::ask);
    }
  }

  public boolean isFoundByAll() {
    return missing.isEmpty()
        && store.staying().stream().allMatch(worker -> finding.contains(worker.name()));
  }

  /** Whether none has missed it, and at most a minority has not answered in time. */
  public boolean isFoundByEnough() {
    return isFoundByAll() || (isLate() && isFoundByMost());
  }

  boolean isLate() {
    return store.clock.now() - begunTick >= PATIENCE_TICKS;
  }

  private boolean isFoundByMost() {
    List<Member> workers = store.staying();
    long finders = workers.stream().filter(worker -> finding.contains(worker.name())).count();
    return missing.isEmpty() && 2 * finders > workers.size();
  }

  public boolean isFoundByNone() {
    return finding.isEmpty()
        && !missing.isEmpty()
        && store.staying().stream().allMatch(worker -> missing.contains(worker.name()));
  }

  /** What holds it up, for the command to show. Its timeout runs only while there is a reason. */
  public Optional<String> delay() {
    return problem()
        .or(
            () ->
                Optional.of(tooFewHaveLooked(look.location()))
                    .filter(_ -> isLate() && !isFoundByAll()));
  }

  static String tooFewHaveLooked(String location) {
    return "too few workers have looked at " + location + "; the leader's log says why";
  }

  /** Names a worker that does not find the directory. */
  public Optional<String> problem() {
    return missing.stream()
        .findFirst()
        .map(
            worker ->
                "%s and %s see different directories at %s; mount the same one on all"
                    .formatted(worker, maker, look.location()));
  }

  private void ask(Member worker) {
    store.scheduler.inspect(
        worker,
        look,
        absent -> {
          asked.remove(worker);
          if (absent.filter(List::isEmpty).isPresent()) {
            finding.add(worker.name());
            missing.remove(worker.name());
          } else if (absent.isPresent()) {
            missing.add(worker.name());
          }
        });
  }
}
