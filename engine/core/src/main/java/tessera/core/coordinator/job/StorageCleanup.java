package tessera.core.coordinator.job;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.core.metadata.Term;
import tessera.core.output.OutputDirectory;
import tessera.core.spi.Environment;
import tessera.core.spi.RecordGate.Need;
import tessera.core.store.DatasetDirectory;
import tessera.core.store.Store;
import tessera.core.store.StoreLayout;
import tessera.core.task.Scope;
import tessera.protocol.Since;
import tessera.protocol.Volumes;

/**
 * Removes the directories that stopped jobs and unfinished admissions leave in shared storage. They
 * are listed in the metadata store until they are gone, so neither a change of leader nor a store
 * that is down leaves them there for good. Runs on the event loop.
 */
public final class StorageCleanup {
  private static final Logger LOG = LoggerFactory.getLogger(StorageCleanup.class);
  private static final String KEY = "leftovers-";
  private static final Duration RETRY_DELAY = Duration.ofSeconds(30);
  private static final String CLAIM_KEY = KEY + "claim-";

  /** Its staging directories are not removed, but have their interrupted commits finished. */
  private static final String COMMIT_KEY = KEY + "commit-";

  /** How long a store that hangs can hold up the end of a job. */
  private static final Duration PATIENCE = Duration.ofSeconds(20);

  /**
   * The driver of a deposed leader that was paused may make a claim after it has been removed. If
   * it is later than all of these, the next job that publishes there removes the claim.
   */
  private static final int CLAIM_REMOVALS = 20;

  private record Listed(List<String> directories, @Since(10) Volumes volumes) {}

  private final Environment environment;
  private final Term term;
  private final Store store;
  private final Scope scope;

  StorageCleanup(Environment environment, Term term, Store store) {
    this.store = store;
    this.environment = environment;
    this.term = term;
    scope = new Scope(environment.scheduler(), failure -> LOG.warn(failure.message()));
  }

  /** Takes up what earlier leaders did not finish. */
  void inherit() {
    term.inheritedUnder(KEY, Listed.class).forEach((key, listed) -> remove(key, listed, () -> {}));
  }

  /**
   * Adds to a write some directories that nothing will ever use again.
   *
   * @param tried runs after the first attempt to remove them, whether or not that worked, or once
   *     that has taken too long
   */
  void list(Term.Changes changes, List<String> directories, Volumes ofJob, Runnable tried) {
    List<String> above =
        directories.stream().flatMap(each -> Volumes.upFrom(each).stream()).toList();
    Listed listed = new Listed(directories, ofJob.only(above::contains));
    String key = KEY + term.nextStamp();
    changes.put(key, Listed.class, listed);
    CompletableFuture<Boolean> over = new CompletableFuture<>();
    Runnable once =
        () -> {
          if (over.complete(true)) {
            tried.run();
          }
        };
    changes.then(() -> remove(key, listed, once));
    changes.then(() -> environment.scheduler().schedule(PATIENCE, () -> scope.post(once)));
  }

  /** Adds to a write the commit of a failed job that is being forgotten. */
  void listCommit(Term.Changes changes, OutputDirectory output) {
    String key = COMMIT_KEY + term.nextStamp();
    Listed staging = new Listed(List.of(output.staging()), Volumes.NONE);
    changes.put(key, Listed.class, staging);
    changes.then(() -> remove(key, staging, () -> {}));
  }

  /**
   * Records a staging directory before it is made. A later leader removes it, unless a job has been
   * recorded as its owner. A leader that is deposed already never runs {@code recorded}.
   */
  public PendingClaim listClaim(String staging, Runnable recorded) {
    PendingClaim claim = new PendingClaim(staging);
    term.write(new Term.Changes().put(claim.key, Listed.class, claim.staging), recorded);
    return claim;
  }

  /** A claim on an output that no recorded job owns yet. */
  public final class PendingClaim {
    private final String key = CLAIM_KEY + term.nextStamp();
    private final Listed staging;

    private PendingClaim(String staging) {
      this.staging = new Listed(List.of(staging), Volumes.NONE);
    }

    /** Keeps the directory, with the write that records its job. */
    public void keep(Term.Changes changes) {
      changes.delete(key);
    }

    public void release() {
      remove(key, staging, () -> {});
    }
  }

  void close() {
    scope.abort();
  }

  private void remove(String key, Listed listed, Runnable tried) {
    // A copy that was on its way to a store may arrive after the first removal.
    int usual = listed.directories.stream().anyMatch(StoreLayout::isJobDirectory) ? 2 : 1;
    int times = key.startsWith(CLAIM_KEY) ? CLAIM_REMOVALS : usual;
    CompletableFuture<Boolean> begun = new CompletableFuture<>();
    term.await(
        Need.REMOVABLE,
        () -> {
          begun.complete(true);
          remove(key, listed, times, tried);
        });
    term.await(
        Need.STORED_UNLESS_AWAY,
        () -> {
          if (!begun.isDone()) {
            tried.run();
          }
        });
  }

  private void remove(String key, Listed listed, int times, Runnable tried) {
    scope.start(
        "tidy",
        () -> {
          try {
            for (String directory : listed.directories) {
              if (key.startsWith(COMMIT_KEY)) {
                OutputDirectory.ofStaging(environment.files(), directory).finishInterruptedCommit();
              } else if (OutputDirectory.isStaged(directory)) {
                environment.files().delete(directory);
              } else {
                removeCheckpoints(new DatasetDirectory(environment.files(), directory));
              }
            }
            for (String directory : listed.directories) {
              // Without its mount, a directory only seems to be gone.
              listed.volumes.requireMounted(directory, environment.files().mounts());
            }
            scope.post(() -> removeLater(key, listed, times - 1));
          } catch (IOException | RuntimeException e) {
            LOG.warn("cannot remove {}: {}", listed.directories, e.toString());
            scope.post(() -> removeLater(key, listed, times));
          }
          scope.post(tried);
        });
  }

  /** On a task. */
  private void removeCheckpoints(DatasetDirectory directory) throws IOException {
    if (!directory.mayLackItsMount()) {
      directory.removeFor(term.fork());
    } else if (!scope.<Boolean>call(
        removed -> store.removeShared(directory.location(), removed::complete))) {
      throw new IOException("the leader cannot see it, and no worker could remove it");
    }
  }

  private void removeLater(String key, Listed listed, int times) {
    if (times == 0) {
      term.write(new Term.Changes().delete(key));
    } else {
      environment.scheduler().schedule(RETRY_DELAY, () -> remove(key, listed, times, () -> {}));
    }
  }
}
