package tessera.engine.kernel.view;

import tessera.engine.step.Lane;
import tessera.engine.table.HeldTables;
import tessera.engine.table.access.Workbench;

/** One run of a kernel on one partition: what its views work with, and whether they still may. */
public final class KernelRun {
  private final int partition;
  private final Lane lane;
  private final HeldTables tables;
  private final Workbench bench;
  private int unfinishedHandovers;
  private boolean ended;

  /** The bench is the lane's own. */
  public KernelRun(int partition, Lane lane, HeldTables tables, Workbench bench) {
    this.partition = partition;
    this.lane = lane;
    this.tables = tables;
    this.bench = bench;
    bench.attach(lane);
  }

  public int partition() {
    return partition;
  }

  public Lane lane() {
    return lane;
  }

  public HeldTables tables() {
    return tables;
  }

  Workbench bench() {
    return bench;
  }

  /**
   * Begins to pass on values in a way that may throw into the kernel half done. A kernel that
   * caught that would lose some in silence, or send those of the round before.
   */
  public void beginHandover() {
    unfinishedHandovers++;
  }

  public void endHandover() {
    unfinishedHandovers--;
  }

  /** Called once the kernel has returned. */
  public void checkHandedOver() {
    if (unfinishedHandovers > 0) {
      throw new IllegalStateException(
          "a kernel caught an exception that left its updates half sent, and went on");
    }
  }

  public void end() {
    ended = true;
  }

  /** A view that outlived its kernel would race with whichever now has the lane. */
  public void checkRunning() {
    if (ended) {
      throw new IllegalStateException(
          "a partition and its views last only while their kernel runs");
    }
  }
}
