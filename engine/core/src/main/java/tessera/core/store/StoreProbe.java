package tessera.core.store;

import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.core.task.Ticks;
import tessera.protocol.Volumes;

/**
 * Makes the parent of copies whose store nothing is known of, as when an upgrade has given them
 * one. The leader may lack the mount, and a worker beside it would then take its disk for the
 * store. So a directory with a unique name must first pass the {@link PathCheck}. Runs on the event
 * loop.
 *
 * <pre>
 * idle --begin--> making the probe --> checking --it has passed--> making the parent
 *   ^----------------removing the probe <--'---------------------------'
 * </pre>
 */
final class StoreProbe {
  private static final Logger LOG = LoggerFactory.getLogger(StoreProbe.class);

  /** Then a new attempt forgets the workers that have gone, and sees a mount that has come. */
  private static final int CHECK_TICKS = 5 * Ticks.PER_SECOND;

  private record Attempt(String probe, Volumes volumes, PathCheck check, long endTick) {}

  private final Store store;
  private final StoreDirectories directories;
  private final String directory;
  private boolean idle = true;
  private Optional<Attempt> checking = Optional.empty();
  private String problem = "";

  /** The directory is that of any one of the copies. */
  StoreProbe(Store store, StoreDirectories directories, String directory) {
    this.store = store;
    this.directories = directories;
    this.directory = directory;
  }

  /** Why the last attempt failed, or empty. */
  String problem() {
    return problem;
  }

  /** Does nothing while an attempt is under way. */
  void begin() {
    if (!idle) {
      return;
    }
    idle = false;
    String location = StoreLayout.storeOf(directory);
    String probe = location + "/probe-" + Long.toHexString(store.nextStamp());
    directories.makeInStore(
        probe,
        Volumes.NONE,
        volumes -> {
          var check = new PathCheck(store, probe, "the leader");
          var attempt = new Attempt(probe, volumes, check, store.clock.now() + CHECK_TICKS);
          if (PathCheck.isNeededFor(location, volumes)) {
            checking = Optional.of(attempt);
          } else {
            pass(attempt);
          }
        },
        this::end);
  }

  void tick() {
    checking.ifPresent(this::advance);
  }

  private void advance(Attempt attempt) {
    attempt.check.advance(store.clock.now());
    if (attempt.check.isFoundByAll() && hasEnoughWorkers()) {
      pass(attempt);
    } else if (store.clock.now() >= attempt.endTick
        && (attempt.check.problem().isPresent() || !hasEnoughWorkers())) {
      checking = Optional.empty();
      String why =
          attempt
              .check
              .problem()
              .orElse(
                  "too few workers are back to show that %s is the same on all; start them, or restart the leader if they are gone for good"
                      .formatted(StoreLayout.storeOf(directory)));
      directories.remove(attempt.probe, () -> end(why));
    }
  }

  /** After an upgrade, the workers beside the leader may well be the first to return. */
  private boolean hasEnoughWorkers() {
    return store.membership.absent().isEmpty()
        && store.staying().size() >= store.membership.inheritedCopies();
  }

  private void pass(Attempt attempt) {
    checking = Optional.empty();
    directories.remakeParentOf(directory, attempt.volumes);
    directories.remove(attempt.probe, () -> end(""));
  }

  private void end(String why) {
    if (!why.isEmpty()) {
      LOG.warn("cannot make {}: {}", StoreLayout.parentOf(directory), why);
    }
    problem = why;
    idle = true;
  }
}
