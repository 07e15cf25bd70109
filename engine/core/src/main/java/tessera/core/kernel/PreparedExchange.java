package tessera.core.kernel;

import java.io.IOException;
import java.nio.ByteBuffer;
import tessera.core.step.Step;
import tessera.core.step.TaskThreads;
import tessera.core.table.ShuffleMessages;

/**
 * Updates whose keys sender and receiver agreed on at loading, so that a round sends only values.
 * Its messages begin with {@link ShuffleMessages.Kind#PREPARED} and the index of its input table,
 * and are handed over from just after that header. The methods are called as those of a {@link
 * Step} are.
 */
public interface PreparedExchange {

  /** Sends what is still to be sent, once all of this worker's kernels have returned. */
  void send(TaskThreads threads) throws IOException;

  /** Takes how long some of a partition's work took. Callable from any thread. */
  @FunctionalInterface
  interface Costs {
    void add(int partition, long nanos);
  }

  /** After {@link #send}, while that travels: merges the values that stay in their partition. */
  void mergeInternal(TaskThreads threads, Costs costs) throws IOException;

  /** Merges values into the pending version of their table, or keeps them for {@link #finish}. */
  void receive(ByteBuffer message);

  /**
   * Merges what it has kept for a partition. Called once all has arrived, just before the commit.
   */
  void finish(int partition);

  /** The memory that its buffers take, roughly. Callable from any thread. */
  long bytes();
}
