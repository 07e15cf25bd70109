package tessera.core.step;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tessera.api.Input;
import tessera.protocol.HotKey;
import tessera.protocol.Placement;

/**
 * A table that is read from the job's input and never changes. It is not part of checkpoints:
 * survivors keep their partitions of it through a recovery, and lost ones are read again. A serving
 * job reads them from its saved input.
 */
public interface InputTable {
  /**
   * On the driver's task, at the start of every epoch: runs the steps that leave each owner with
   * its partitions, reading only what it must. Workers may hold anything from earlier epochs,
   * including the remains of a step that was aborted and partitions that they no longer own.
   *
   * @param recorded what this returned before, if that was recorded. The table must then come out
   *     exactly as it did, or {@link tessera.api.BadInputException} must say that the input
   *     changed. If there is none, what they hold may be of other files, or cut otherwise
   */
  Loaded load(Steps steps, Optional<Loaded> recorded) throws IOException;

  /**
   * A worker's part in a step that {@link #load} started. Called on a task, once all tasks of
   * earlier steps and epochs have ended.
   */
  Step step(Placement placement, int worker, byte[] common, byte[] own) throws IOException;

  /**
   * On a worker, beside whatever steps are running: fetches and builds what would otherwise hold up
   * the next epoch's {@link #load}. It may do nothing, and may be aborted at any point. The threads
   * send no messages, and what they ask goes to {@link #handOver}.
   *
   * @return false if adopting the partitions would now cost more than their share of the load
   */
  default boolean prepare(Handover handover, TaskThreads threads) throws IOException {
    return true;
  }

  /** Answers another worker's {@link #prepare}, on any task, beside whatever steps are running. */
  default byte[] handOver(byte[] request) {
    return new byte[0];
  }

  /** The bytes that this worker holds, roughly. Callable from any thread. */
  long bytes();

  /** The name that the job declared it by. */
  String name();

  /** The keys that most of this worker's share points at. Callable from any thread. */
  default List<HotKey> hotKeys() {
    return List.of();
  }

  /**
   * What a load settled.
   *
   * @param counts sizes for the program and the {@code loaded} event, such as the number of
   *     vertices
   * @param layout whatever it takes to load any partition the same way again
   * @param sizes how much work each partition is, in any unit; empty if all are alike
   */
  record Loaded(Map<String, Long> counts, byte[] layout, long[] sizes) {
    public Loaded(Map<String, Long> counts, byte[] layout) {
      this(counts, layout, new long[0]);
    }

    /** Starts the name of a count that is kept with the input, but never shown to users. */
    public static final String HIDDEN = "_";
  }

  /** What a program's controller can tell the library that implements an input. */
  interface Loads {
    Loaded loadOf(Input<?> input);
  }
}
