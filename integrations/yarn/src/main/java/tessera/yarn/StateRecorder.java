package tessera.yarn;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves the master's state in the background, so that its next attempt can adopt the containers.
 *
 * <p>A container should be recorded before it starts, but waits only briefly for that. A write to
 * HDFS takes over a minute if it includes a dead DataNode, which is likely just when a machine's
 * containers need replacing. Starting unrecorded is safe: the next attempt releases a container
 * that it does not know, and replaces it.
 */
final class StateRecorder {
  private static final Logger LOG = LoggerFactory.getLogger(StateRecorder.class);

  interface Store {
    void save(MasterState state) throws IOException;
  }

  private final Store store;
  private final Duration longestWait;
  private final Executor saver =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name("saver").factory());
  private final AtomicReference<MasterState> unsaved = new AtomicReference<>();

  StateRecorder(Store store, Duration longestWait) {
    this.store = store;
    this.longestWait = longestWait;
  }

  /** Returns at once. The action runs once, when the save has ended or has taken too long. */
  void recordAndThen(MasterState state, Runnable action) {
    unsaved.set(state);
    var _ =
        CompletableFuture.runAsync(this::saveNewest, saver)
            // A copy, since a task whose own future has timed out would be skipped.
            .copy()
            .completeOnTimeout(null, longestWait.toMillis(), TimeUnit.MILLISECONDS)
            .thenRun(action);
  }

  private void saveNewest() {
    MasterState newest = unsaved.getAndSet(null);
    if (newest == null) {
      return;
    }
    try {
      store.save(newest);
    } catch (IOException | RuntimeException e) {
      LOG.warn("cannot save the list of containers: {}", e.toString());
    }
  }
}
