package tessera.engine.kernel;

import tessera.api.LongKeyed;
import tessera.api.Table;
import tessera.engine.table.Fold;
import tessera.engine.table.NumberPartition;
import tessera.engine.table.NumberReads;
import tessera.engine.table.NumberUpdates;

/** What the views of longs, doubles and vectors share: all but turning values into bits. */
abstract class NumberView implements LongKeyed {
  private static final int VISITS_BETWEEN_CHECKS = 1 << 10;

  final Fold fold;
  private final KernelPartition kernel;
  private final NumberPartition own;
  private final NumberUpdates updates;
  private final NumberReads reads;
  private int visits;

  NumberView(KernelPartition kernel, Table table) {
    this.kernel = kernel;
    fold = kernel.tables().numbers(table).fold();
    own = kernel.tables().numbers(table).partition(kernel.index());
    updates = kernel.bench().numberUpdates(table);
    reads = kernel.bench().numberReads(table);
  }

  final NumberUpdates updates() {
    kernel.checkRunning();
    return updates;
  }

  final NumberReads reads() {
    kernel.checkRunning();
    visited();
    return reads;
  }

  final NumberPartition own() {
    kernel.checkRunning();
    return own;
  }

  /** Lets a recovery break into a long scan. */
  final void visited() {
    if (++visits % VISITS_BETWEEN_CHECKS == 0) {
      kernel.lane().checkAborted();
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
}
