package tessera.core.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.core.spi.RecordGate.Need;
import tessera.core.store.Manifest.SavedFile;
import tessera.core.store.Manifest.Segment;
import tessera.core.task.Scope;
import tessera.core.task.Ticks;
import tessera.protocol.EpochMessage.ExpectedFile;
import tessera.protocol.SavedFileName;
import tessera.protocol.spi.Scheduler;

/**
 * Looks after a running job's files in {@code --checkpoints}, where they have no holder to do so.
 * It deletes those that are not needed, and tells the {@link Dataset} of those that are gone or
 * corrupt, while the job's memory still has their contents. Runs on the event loop. Each {@link
 * Inspection} goes through these states:
 *
 * <pre>
 * on the leader --it finds a good file--------------------------------------------> done
 *      `--it finds none, fails or hangs--> on a member of the epoch --it answers--'
 * </pre>
 *
 * <p>The leader may lack the mount, so its finding nothing is no evidence. A member's is, since
 * members write the files: what they save again, they also see.
 */
public final class SharedFiles {
  private static final Logger LOG = LoggerFactory.getLogger(SharedFiles.class);

  /** How often the directory is listed while no checkpoint is saved. */
  private static final int SWEEP_TICKS = 5 * Ticks.PER_SECOND;

  /**
   * A listing that takes this long hangs. If the store hangs for the workers too, it holds up a
   * checkpoint that has nothing to write for this long, once.
   */
  private static final int LISTING_PATIENCE_TICKS = 30 * Ticks.PER_SECOND;

  /** The scrub reads at most one file a second, and 4 MB a second on average. */
  private static final int SCRUB_BYTES_PER_TICK = 4_000_000 / Ticks.PER_SECOND;

  private final DatasetDirectory directory;
  private final Dataset dataset;
  private final boolean scrubs;
  private final Scope scope;

  private boolean sweeping;
  private int ticksSinceSweep = SWEEP_TICKS;

  /** Those that the leader's own tasks have not finished. */
  private final List<Look> ownLooks = new ArrayList<>();

  /** Whether a member has found files where the leader did not, and the leader none since. */
  private boolean lacksMount;

  /** Whether the member that was asked last could not look. */
  private boolean memberFailed;

  /** Picks the member to ask. It is the same one for as long as that finds files. */
  private int turn;

  private int listings;
  private long ticksSinceListing;

  private boolean scrubbing;
  private long ticksToScrub = Ticks.PER_SECOND;

  /** The files of the scrub's present pass that it has not read yet. */
  private List<SavedFileName> unscrubbed = List.of();

  /**
   * Does nothing until it is called.
   *
   * @param scrubs whether to compare the files with their checksums, over and over
   */
  public SharedFiles(
      Scheduler scheduler, DatasetDirectory directory, Dataset dataset, boolean scrubs) {
    this.directory = directory;
    this.dataset = dataset;
    this.scrubs = scrubs;
    scope =
        new Scope(
            scheduler, failure -> LOG.warn("{}: {}", directory.location(), failure.message()));
  }

  /** During an epoch. */
  public void tick() {
    ticksSinceListing++;
    ownLooks.forEach(look -> look.ticks++);
    if (hangsHere()) {
      List.copyOf(ownLooks).forEach(look -> look.askMember(List.of()));
    }
    if (++ticksSinceSweep >= SWEEP_TICKS && dataset.recorded().isPresent()) {
      sweep();
    }
    if (scrubs && !scrubbing && --ticksToScrub <= 0) {
      dataset.recorded().ifPresent(this::scrubNextFile);
    }
  }

  /**
   * Begins to look for the files that a checkpoint builds on.
   *
   * @param done runs once the dataset knows of those that are gone, or the store has failed
   */
  public void lookFor(List<SavedFile> files, Runnable done) {
    if (files.isEmpty() || (listings > 0 && !isLooking()) || (hangsHere() && memberFailed)) {
      return;
    }
    List<ExpectedFile> expected =
        files.stream().map(file -> file.expectedOn(SavedFile.SHARED)).toList();
    listings++;
    ticksSinceListing = 0;
    inspect(
        new Inspection.Listing(expected),
        () -> {
          listings--;
          done.run();
        });
  }

  /** Whether the checkpoint in flight is to wait for {@link #lookFor}. */
  public boolean isLooking() {
    return listings > 0 && ticksSinceListing < LISTING_PATIENCE_TICKS;
  }

  /** What keeps this leader from looking after the files, for status. */
  public Optional<String> problem() {
    return lacksMount
        ? Optional.of(
            "the leader cannot see %s, so workers look after it, which is slower; mount it on every controller"
                .formatted(directory.location()))
        : Optional.empty();
  }

  /** Deletes, in the background, the files that the dataset does not keep. */
  public void sweep() {
    if (sweeping) {
      return;
    }
    sweeping = true;
    ticksSinceSweep = 0;
    var sweep = new Inspection.Sweep(dataset.retentionOn(SavedFile.SHARED), dataset.fork());
    dataset.gate().await(Need.STORED, () -> inspect(sweep, () -> sweeping = false));
  }

  /** A pass takes the files that there were when it began, so that new ones cannot prolong it. */
  private void scrubNextFile(Manifest manifest) {
    var live = manifest.segmentsByFile();
    unscrubbed = unscrubbed.stream().filter(live::containsKey).toList();
    if (unscrubbed.isEmpty()) {
      unscrubbed =
          live.keySet().stream().sorted(Comparator.comparing(SavedFileName::fileName)).toList();
    }
    ticksToScrub = Ticks.PER_SECOND;
    if (unscrubbed.isEmpty()) {
      return;
    }
    SavedFileName file = unscrubbed.getFirst();
    unscrubbed = unscrubbed.subList(1, unscrubbed.size());
    List<Segment> segments = live.getOrDefault(file, List.of());
    long bytes = segments.stream().mapToLong(Segment::bytes).sum();
    ticksToScrub = Math.max(ticksToScrub, bytes / SCRUB_BYTES_PER_TICK);
    scrubbing = true;
    inspect(new Inspection.Scrub(file, segments, /* needsProof= */ false), () -> scrubbing = false);
  }

  private void inspect(Inspection work, Runnable done) {
    Look look = new Look(work, done);
    if (hangsHere()) {
      look.askMember(List.of());
    } else {
      ownLooks.add(look);
      scope.start("inspect", look::runHere);
    }
  }

  /** The scrub of a large file may take long on a sound store. */
  private boolean hangsHere() {
    return ownLooks.stream()
        .anyMatch(
            look ->
                look.ticks >= LISTING_PATIENCE_TICKS && !(look.work instanceof Inspection.Scrub));
  }

  private final class Look {
    final Inspection work;
    private final Runnable done;
    long ticks;
    private boolean askedMember;

    Look(Inspection work, Runnable done) {
      this.work = work;
      this.done = done;
    }

    /** On a task. */
    void runHere() throws IOException {
      Optional<List<SavedFileName>> bad = Optional.empty();
      try {
        bad = Optional.of(work.findBad(directory));
      } finally {
        scope.post(this::ranHere, bad);
      }
    }

    private void ranHere(Optional<List<SavedFileName>> bad) {
      ownLooks.remove(this);
      if (!askedMember && bad.filter(this::sparesAFile).isPresent()) {
        lacksMount = false;
        finish(bad.get());
      } else {
        askMember(bad.orElse(List.of()));
      }
    }

    /** If the member cannot look, the files that the leader doubts are saved again. */
    void askMember(List<SavedFileName> doubted) {
      if (askedMember) {
        return;
      }
      askedMember = true;
      int asked = turn;
      boolean inEpoch =
          dataset.inspectOnWriter(
              asked,
              new FileCopier.Inspect(directory.location(), work),
              bad -> {
                memberFailed = bad.isEmpty();
                if (bad.filter(this::sparesAFile).isPresent()) {
                  lacksMount |= !(work instanceof Inspection.Scrub);
                } else {
                  turn = asked + 1;
                }
                finish(bad.orElse(doubted));
              });
      if (!inEpoch) {
        finish(List.of());
      }
    }

    private boolean sparesAFile(List<SavedFileName> bad) {
      return bad.isEmpty() || bad.size() < work.size();
    }

    private void finish(List<SavedFileName> bad) {
      dataset.missingFromSharedStorage(bad);
      done.run();
    }
  }
}
