package tessera.core.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.core.spi.FileStore;
import tessera.core.store.Manifest.SavedFile;
import tessera.core.store.Manifest.Segment;
import tessera.core.task.Scope;
import tessera.core.task.Ticks;
import tessera.protocol.EpochMessage.ExpectedFile;
import tessera.protocol.Message;
import tessera.protocol.Payload;
import tessera.protocol.SavedFileName;
import tessera.protocol.spi.Scheduler;

/**
 * Looks after a running job's files in {@code --checkpoints}, where they have no holder to do so.
 * It deletes those that are not needed, and tells the {@link Dataset} of those that are gone or
 * corrupt, while the job's memory still has their contents. Runs on the event loop.
 */
public final class SharedFiles {
  private static final Logger LOG = LoggerFactory.getLogger(SharedFiles.class);

  /** How often the directory is listed while no checkpoint is saved. */
  private static final int SWEEP_TICKS = 5 * Ticks.PER_SECOND;

  /** A store that hangs holds up a checkpoint that has nothing to write for this long, once. */
  private static final int LISTING_PATIENCE_TICKS = 30 * Ticks.PER_SECOND;

  /** The scrub reads at most one file a second, and 4 MB a second on average. */
  private static final int SCRUB_BYTES_PER_TICK = 4_000_000 / Ticks.PER_SECOND;

  private final DatasetDirectory directory;
  private final Dataset dataset;
  private final boolean scrubs;
  private final Scope scope;

  private boolean sweeping;
  private int ticksSinceSweep = SWEEP_TICKS;

  /** A leader that lacks the mount sees no file at all, which is no evidence against any. */
  private volatile boolean hasSeenAFile;

  /** Whether the latest sweep missed the directory, in which no file was ever seen. */
  private volatile boolean lacksMount;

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
    if (files.isEmpty() || (listings > 0 && !isLooking())) {
      return;
    }
    List<ExpectedFile> expected =
        files.stream().map(file -> file.expectedOn(SavedFile.SHARED)).toList();
    listings++;
    ticksSinceListing = 0;
    scope.start(
        "list",
        () -> {
          List<SavedFileName> missing = directory.missingOrShort(expected);
          if (missing.size() < expected.size()) {
            hasSeenAFile = true;
          }
          if (!missing.isEmpty() && isMounted()) {
            scope.post(dataset::missingFromSharedStorage, missing);
          }
        },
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
            "the leader cannot see %s, so it notices no lost files there and deletes no old ones; mount it on every controller"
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
    Message.Retention retention = dataset.retentionOn(SavedFile.SHARED);
    scope.start(
        "sweep",
        () -> {
          // Apart from the deleting, which may fail.
          List<SavedFileName> missing = directory.missing(retention.keep());
          if (missing.size() < retention.keep().size()) {
            hasSeenAFile = true;
          }
          lacksMount = !missing.isEmpty() && !hasSeenAFile && directory.mayLackItsMount();
          if (!missing.isEmpty() && (hasSeenAFile || directoryExists())) {
            scope.post(dataset::missingFromSharedStorage, missing);
          }
          var _ = directory.sweep(retention.deletableBefore(), retention.keep());
        },
        () -> sweeping = false);
  }

  /** On a task. If a mounted directory has itself been removed, the workers' writes fail. */
  private boolean isMounted() throws IOException {
    return hasSeenAFile && !directory.mayLackItsMount();
  }

  private boolean directoryExists() throws IOException {
    return directory.files().describe(directory.location()).isPresent();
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
    scope.start(
        "scrub",
        () -> {
          if (!isIntact(file, segments) && isMounted()) {
            scope.post(dataset::missingFromSharedStorage, List.of(file));
          }
        },
        () -> scrubbing = false);
  }

  /** On a task. Throws if it is the whole store that fails. */
  private boolean isIntact(SavedFileName file, List<Segment> segments) throws IOException {
    try (FileStore.Reader reader = directory.open(file)) {
      byte[] buffer = new byte[Payload.CAPACITY];
      for (Segment segment : segments) {
        if (!segment.isIntactIn(reader, buffer)) {
          LOG.warn("{} fails its checksum", directory.locationOf(file));
          return false;
        }
      }
      return true;
    } catch (IOException | UncheckedIOException e) {
      if (directory.files().describe(directory.locationOf(file)).isPresent()) {
        LOG.warn("cannot read {}: {}", directory.locationOf(file), e.toString());
      }
      return false;
    }
  }
}
