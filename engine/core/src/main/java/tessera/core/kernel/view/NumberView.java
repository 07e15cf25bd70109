package tessera.core.kernel.view;

import org.jspecify.annotations.Nullable;
import tessera.api.LongKeyed;
import tessera.api.PendingRead;
import tessera.api.Table;
import tessera.core.table.NumberTable;
import tessera.core.table.access.NumberReads;
import tessera.core.table.access.NumberUpdates;
import tessera.core.table.partition.NumberPartition;
import tessera.core.table.primitive.Merger;

/** What the views of longs, doubles and rows share: all but turning values into bits. */
abstract class NumberView<A> implements LongKeyed {
  private static final int VISITS_BETWEEN_CHECKS = 1 << 10;

  final Merger merger;
  private final KernelRun run;
  private final NumberTable table;
  private final NumberPartition own;
  private final NumberUpdates updates;
  private final NumberReads reads;
  private @Nullable OwnValues<A> ownValues;
  private int visits;

  NumberView(KernelRun run, Table table) {
    this.run = run;
    this.table = run.tables().numbers(table);
    merger = this.table.merger();
    own = this.table.partition(run.partition());
    updates = run.threadContext.numberUpdates(table);
    updates.beginKernel(own);
    reads = run.threadContext.numberReads(table);
  }

  final NumberUpdates updates() {
    run.beginEffect();
    return updates;
  }

  final NumberReads reads() {
    run.checkRunning();
    visited();
    return reads;
  }

  final NumberPartition own() {
    run.checkRunning();
    return own;
  }

  /** The destination fills the result. */
  final <T> PendingRead<T> fetch(long[] keys, T result, NumberReads.Destination destination) {
    run.thread().checkAborted();
    Runnable arrival = reads().fetch(keys, destination);
    return () -> {
      run.checkRunning();
      arrival.run();
      return result;
    };
  }

  /** Lets a recovery break into a long scan. */
  final void visited() {
    if (++visits % VISITS_BETWEEN_CHECKS == 0) {
      run.thread().checkAborted();
    }
  }

  @Override
  public final boolean contains(long key) {
    return reads().contains(key);
  }

  @Override
  public final void prefetch(long... keys) {
    reads().prefetch(keys);
  }

  @Override
  public final void remove(long key) {
    updates().remove(key);
  }

  @Override
  public final long size() {
    return own().size();
  }

  @Override
  public final long[] ownKeys() {
    return OwnValues.keysOf(own());
  }

  public final A ownValues() {
    run.beginEffect();
    if (ownValues == null) {
      OwnValues<A> made = new OwnValues<>(table, run.partition());
      own.keep();
      run.atReturn(() -> made.putChanges(updates));
      ownValues = made;
    }
    return ownValues.array;
  }
}
