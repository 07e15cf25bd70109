package tessera.core.store;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import tessera.core.store.Manifest.SavedFile;
import tessera.core.task.Ticks;
import tessera.protocol.Member;
import tessera.protocol.SavedFileName;

/**
 * Has workers read all that a manifest needs from a {@link StoreCopy}, and compare it with its
 * checksums, before anything is given up for it. Runs on the event loop.
 */
public final class StoreCheck {
  /** How a check stands. */
  public enum Verdict {
    READING,
    INTACT,
    /** A file is missing or damaged. */
    BAD,
    /** The workers could not use the store. */
    UNKNOWN
  }

  private static final int READS_PER_WORKER = 8;

  /** Each goes to the next worker, since one may lack the mount, or die. */
  private static final int ATTEMPTS = 3;

  private static final int VALID_TICKS = 10 * Ticks.PER_SECOND;

  private record Read(Inspection.Scrub scrub, int firstWorker, int failures) {}

  private final Store store;
  private Optional<Pass> latest = Optional.empty();

  public StoreCheck(Store store) {
    this.store = store;
  }

  /** Begins a check or goes on with it. Call it again for as long as it is reading. */
  public Verdict check(StoreCopy copy, Manifest manifest) {
    Pass pass =
        latest
            .filter(each -> each.isOf(manifest) && !each.isOutdated())
            .orElseGet(() -> new Pass(copy.directory(), manifest));
    latest = Optional.of(pass);
    pass.advance();
    return pass.verdict;
  }

  /** Whether the latest check was of these segments, and found a bad one. */
  public boolean hasFoundBad(Manifest manifest) {
    return latest.filter(pass -> pass.isOf(manifest) && pass.verdict == Verdict.BAD).isPresent();
  }

  /** Two manifests may need different segments of the same files. */
  private static List<Inspection.Scrub> scrubsOf(Manifest manifest) {
    var segments = manifest.segmentsByFile();
    return manifest.files().stream()
        .filter(SavedFile::isShared)
        .map(SavedFile::name)
        .map(
            file ->
                new Inspection.Scrub(
                    file, segments.getOrDefault(file, List.of()), /* needsProof= */ true))
        .toList();
  }

  private final class Pass {
    private final String directory;
    private final List<Inspection.Scrub> scrubs;
    private final Deque<Read> waiting = new ArrayDeque<>();
    private int open;
    private Verdict verdict = Verdict.READING;
    private long lastReadTick = store.clock.now();

    Pass(String directory, Manifest manifest) {
      this.directory = directory;
      scrubs = scrubsOf(manifest);
      scrubs.forEach(scrub -> waiting.add(new Read(scrub, waiting.size(), 0)));
    }

    boolean isOf(Manifest manifest) {
      return scrubs.equals(scrubsOf(manifest));
    }

    boolean isOutdated() {
      return open == 0 && store.clock.now() - lastReadTick > VALID_TICKS;
    }

    void advance() {
      List<Member> workers = store.staying();
      while (!waiting.isEmpty() && open < READS_PER_WORKER * workers.size()) {
        Read read = waiting.remove();
        open++;
        store.scheduler.inspect(
            workers.get((read.firstWorker + read.failures) % workers.size()),
            new FileCopier.Inspect(directory, read.scrub),
            bad -> ended(read, bad));
      }
      if (waiting.isEmpty() && open == 0) {
        conclude(Verdict.INTACT);
      }
    }

    private void ended(Read read, Optional<List<SavedFileName>> bad) {
      open--;
      lastReadTick = store.clock.now();
      if (verdict != Verdict.READING || bad.filter(List::isEmpty).isPresent()) {
        return;
      }
      if (read.failures + 1 < ATTEMPTS) {
        waiting.addFirst(new Read(read.scrub, read.firstWorker, read.failures + 1));
      } else {
        conclude(bad.isPresent() ? Verdict.BAD : Verdict.UNKNOWN);
      }
    }

    private void conclude(Verdict found) {
      if (verdict == Verdict.READING) {
        verdict = found;
        waiting.clear();
      }
    }
  }
}
