package tessera.core.store;

import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.core.task.Ticks;
import tessera.protocol.Member;
import tessera.protocol.Volumes;

/**
 * Shows that what the leader has at a store's path is the store. The leader may lack the mount, and
 * a worker beside it would then take its disk for the store. So before a first copy, a directory
 * with a unique name must pass the {@link PathCheck}. Runs on the event loop.
 *
 * <pre>
 * idle --a copy needs a proof--> making the probe --> checking --> removing the probe --> idle
 * </pre>
 */
final class StoreProbe {
  private static final Logger LOG = LoggerFactory.getLogger(StoreProbe.class);

  /** A new attempt forgets the workers that have gone, and sees a mount that has come. */
  private static final int RETRY_TICKS = 2 * Ticks.PER_SECOND;

  private record Attempt(String probe, Volumes volumes, PathCheck check, long begunTick) {}

  /** {@code allWereBack} says whether the workers that this leader inherited took part. */
  private record Proof(Volumes volumes, long begunTick, Set<String> workers, boolean allWereBack) {}

  private final Store store;
  private final StoreDirectories directories;
  private final String location;
  private final boolean mustBeUsable;
  private Optional<Attempt> checking = Optional.empty();
  private Optional<Proof> proof = Optional.empty();
  private long nextTick;
  private String problem = "";

  /** {@code mustBeUsable} has it show too that the workers have its mount, or its credentials. */
  StoreProbe(Store store, StoreDirectories directories, String location, boolean mustBeUsable) {
    this.mustBeUsable = mustBeUsable;
    this.store = store;
    this.directories = directories;
    this.location = location;
  }

  /** Why the last attempt was not enough, or empty. */
  String problem() {
    return problem;
  }

  /**
   * What is on the way to the store, once that has been shown. Until then, call it at every tick.
   *
   * @param recorded what a leader saw there for the copy; none if an upgrade gave it the store
   * @param sinceTick when the copy was begun or inherited
   */
  Optional<Volumes> prove(Volumes recorded, long sinceTick) {
    Optional<Proof> usable =
        proof.filter(
            it ->
                it.begunTick >= sinceTick
                    || (it.volumes.equals(recorded) && it.workers.containsAll(workers())));
    if (usable.filter(it -> PathCheck.lacksMount(it.volumes, recorded, location)).isPresent()) {
      problem = "the leader lacks the file system of " + location + "; mount it there";
    } else if (usable.filter(it -> !it.allWereBack && recorded.equals(Volumes.NONE)).isPresent()) {
      // After an upgrade, the workers beside the leader may well be the first to return.
      problem =
          "too few workers are back to show that %s is the same on all; start them, or drain those that are gone for good"
              .formatted(location);
    } else if (usable.isPresent()) {
      return Optional.of(usable.get().volumes);
    }
    if (store.clock.now() >= nextTick && !store.staying().isEmpty()) {
      begin();
    }
    return Optional.empty();
  }

  private void begin() {
    nextTick = Long.MAX_VALUE;
    long begunTick = store.clock.now();
    String probe = location + "/probe-" + Long.toHexString(store.nextStamp());
    directories.makeInStore(
        probe,
        Volumes.NONE,
        volumes -> {
          var attempt =
              new Attempt(
                  probe,
                  volumes,
                  PathCheck.forSomeWorkers(
                      store, probe, "the leader", mustBeUsable ? Volumes.NONE : volumes),
                  begunTick);
          if (mustBeUsable || PathCheck.isNeededFor(location, volumes)) {
            checking = Optional.of(attempt);
          } else {
            pass(attempt, /* allWereBack= */ true);
          }
        },
        this::fail);
  }

  void tick() {
    checking.ifPresent(this::advance);
  }

  private void advance(Attempt attempt) {
    PathCheck check = attempt.check;
    check.advance(store.clock.now());
    boolean late = check.isLate();
    int present = store.staying().size();
    if (present >= Census.disksOf(store).expectedWorkers() && check.isFoundByEnough()) {
      pass(
          attempt,
          store.membership.isNobodyAway() && present >= store.membership.inheritedCopies());
    } else if (late && check.problem().isPresent()) {
      checking = Optional.empty();
      proof = Optional.empty();
      directories.remove(attempt.probe, () -> fail(check.problem().orElse(problem)));
    } else if (late) {
      problem = PathCheck.tooFewHaveLooked(location);
    }
  }

  /** The proof counts once the probe is gone, so that a job that ends at once leaves nothing. */
  private void pass(Attempt attempt, boolean allWereBack) {
    checking = Optional.empty();
    var passed = new Proof(attempt.volumes, attempt.begunTick, workers(), allWereBack);
    directories.remove(
        attempt.probe,
        () -> {
          proof = Optional.of(passed);
          problem = "";
          nextTick = store.clock.now() + Ticks.PER_SECOND;
        });
  }

  private void fail(String why) {
    LOG.warn("cannot use {}: {}", location, why);
    problem = why;
    nextTick = store.clock.now() + RETRY_TICKS;
  }

  private Set<String> workers() {
    return store.staying().stream().map(Member::name).collect(Collectors.toSet());
  }
}
