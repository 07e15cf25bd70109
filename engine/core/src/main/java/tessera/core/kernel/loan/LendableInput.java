package tessera.core.kernel.loan;

import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import tessera.core.kernel.view.KernelRun;

/** An input table whose keys, and a few numbers for each, are enough for some kernels. */
public interface LendableInput {
  /** On the owner: how many keys a partition has. */
  int keys(int partition);

  /** On the owner: one of the partition's columns, by the index of a key. From any thread. */
  IntToLongFunction column(int partition, int column);

  /** The most that {@link #view} takes for each key. */
  int bytesPerKey();

  /**
   * On a borrower: the run's partition, from those columns. Whatever the view lacks must {@link
   * KernelRun#requireOwner}, as it does on the owner.
   */
  Object view(KernelRun run, IntFunction<long[]> columns);
}
