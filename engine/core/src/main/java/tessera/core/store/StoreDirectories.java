package tessera.core.store;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.core.spi.Environment;
import tessera.core.spi.FileStore;
import tessera.core.task.Scope;
import tessera.protocol.Volumes;

/**
 * Makes the upper directories of a {@link StoreLayout} on the leader's machine, where no admission
 * of a job does. Runs on the event loop.
 */
public final class StoreDirectories {
  private static final Logger LOG = LoggerFactory.getLogger(StoreDirectories.class);

  private final FileStore files;
  private final Scope scope;
  private final Set<String> underWay = new HashSet<>();

  public StoreDirectories(Environment environment) {
    files = environment.files();
    scope = new Scope(environment.scheduler(), failure -> LOG.warn(failure.message()));
  }

  /**
   * Makes the parent of a copy's directory again, if the store is known to have been emptied. A
   * bare mount point looks the same, but for its volume.
   */
  public void remakeParentOf(String directory, Volumes volumes) {
    String parent = StoreLayout.parentOf(directory);
    String store = StoreLayout.storeOf(directory);
    if (!volumes.byDirectory().containsKey(store) || !underWay.add(parent)) {
      return;
    }
    scope.start(
        "remake-store",
        () -> {
          volumes.requireSame(store, files.mounts());
          if (files.describe(store).isPresent() && files.describe(parent).isEmpty()) {
            files.makeDirectory(parent);
          }
        },
        () -> underWay.remove(parent));
  }

  /** Removes a directory if it can. */
  void remove(String directory, Runnable ended) {
    scope.start("remove-probe", () -> files.delete(directory), ended);
  }

  /** Tells what is on the way to a copy's store, if this machine sees the copy's directory. */
  void findVolumesOf(String directory, Consumer<Volumes> found) {
    if (!directory.startsWith("/") || !underWay.add(directory)) {
      return;
    }
    scope.start(
        "find-store",
        () -> {
          if (files.describe(directory).isPresent()) {
            scope.post(
                found, Volumes.above(List.of(StoreLayout.storeOf(directory)), files.mounts()));
          }
        },
        () -> underWay.remove(directory));
  }

  /**
   * Makes the parent of a new copy's directory.
   *
   * @param seen what the client saw on the way to the store
   * @param made takes what this machine then sees there
   */
  public void makeParentOf(
      String directory, Volumes seen, Consumer<Volumes> made, Consumer<Exception> failed) {
    make(StoreLayout.parentOf(directory), seen, made, failed);
  }

  /** The same for any directory that lies directly in a store. */
  void makeInStore(
      String directory, Volumes seen, Consumer<Volumes> made, Consumer<String> failed) {
    make(directory, seen, made, thrown -> failed.accept(thrown.toString()));
  }

  private void make(
      String directory, Volumes seen, Consumer<Volumes> made, Consumer<Exception> failed) {
    scope.start(
        "make-store",
        () -> {
          try {
            seen.expectedOf(files.mounts(), List.of()).requireMounted(directory, files.mounts());
            files.makeDirectory(directory);
            scope.post(
                made, Volumes.above(List.of(StoreLayout.parentOf(directory)), files.mounts()));
          } catch (IOException | RuntimeException e) {
            scope.post(failed, e);
          }
        });
  }
}
