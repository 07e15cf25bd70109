package tessera.core.kernel;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import tessera.api.Input;
import tessera.core.kernel.kept.Keeper;
import tessera.core.kernel.loan.LendableInput;
import tessera.core.kernel.view.KernelRun;
import tessera.core.published.ShardReader;
import tessera.core.step.InputTable;
import tessera.core.step.TaskThread;
import tessera.core.table.KeyRanges;
import tessera.core.table.OwnedTables;
import tessera.protocol.Placement;
import tessera.protocol.WireException;

/** An input table, with what kernels and other tables need of it once it is loaded. */
public interface KernelInput extends InputTable {
  /** The table's keys, if other tables can be dense over them or colocated with them. */
  default Optional<KeyRanges> keys() {
    return Optional.empty();
  }

  /** One of its {@link #keys} as users know it, if that takes no lookup. Called on any thread. */
  default String nameOf(String key) {
    return key;
  }

  /** Called once, with the job's tables that were declared before this one. */
  default void follow(List<KernelInput> earlier) {}

  /**
   * Whether its load needs no other table, and keeps only checksums of the files that kernels read.
   */
  default boolean isReadByKernels() {
    return false;
  }

  /** Called on a worker at the start of each epoch, before any step. */
  default void connect(ShardReader.Nodes nodes) {}

  /**
   * This worker has done its own work in a round, and waits for the others. Until {@link
   * #endWaiting}, or the epoch's end, any task may {@linkplain TaskThread#ask ask} through the
   * thread.
   */
  default void beginWaiting(TaskThread thread) {}

  default void endWaiting() {}

  /** Whether it is loaded again, between rounds of serving, when a published table changes. */
  default boolean followsLatest() {
    return false;
  }

  /** Changes when a table that {@link #followsLatest} is loaded with other contents. */
  default long version() {
    return 0;
  }

  /** Visits the rows of all partitions, in the same order on every worker, for a broadcast. */
  default void scanAll(KernelRun run, Consumer<Object> visitor) {
    throw new IllegalArgumentException("\"" + name() + "\" cannot be broadcast");
  }

  /** Connects the loaded table to one worker's mutable tables, for one epoch. */
  Views attach(OwnedTables tables, Placement placement, int worker);

  /**
   * Begins a remote read of an input table, for {@link tessera.core.step.TaskThread#ask}. What the
   * caller adds is given to {@link #answer} on the other worker.
   */
  static ByteBuffer request(Input<?> input, int bytes) {
    return ByteBuffer.allocate(Integer.BYTES + bytes)
        .order(ByteOrder.LITTLE_ENDIAN)
        .putInt(~input.index());
  }

  /** Answers a {@link #request}. Called on several threads at once. */
  default byte[] answer(ByteBuffer request) {
    throw new WireException("this input table has no remote reads");
  }

  /** How kernels use the table during one epoch. */
  @FunctionalInterface
  interface Views {
    /** The kernel's partition, of the type that the table's handle names. Asked for once a run. */
    Object view(KernelRun run);

    /** Present if other workers can run some kernels on a partition of it. */
    default Optional<LendableInput> lendable() {
      return Optional.empty();
    }

    /** Carries the values that kernels send through their views, if they can send any. */
    default Optional<PreparedExchange> exchange() {
      return Optional.empty();
    }

    /** Present if the job leaves the table, or columns of it, in the cluster. */
    default Optional<Keeper> keeper() {
      return Optional.empty();
    }
  }
}
