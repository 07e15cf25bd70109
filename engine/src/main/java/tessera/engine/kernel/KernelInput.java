package tessera.engine.kernel;

import java.util.Optional;
import tessera.engine.kernel.view.KernelRun;
import tessera.engine.step.InputTable;
import tessera.engine.step.Placement;
import tessera.engine.table.HeldTables;
import tessera.engine.table.KeyRanges;

/** An input table, with what kernels and other tables need of it once it is loaded. */
public interface KernelInput extends InputTable {
  /** The table's keys, if other tables can be dense over them or colocated with them. */
  default Optional<KeyRanges> keys() {
    return Optional.empty();
  }

  /** Connects the loaded table to one worker's mutable tables, for one epoch. */
  Views attach(HeldTables tables, Placement placement, int worker);

  /** How kernels use the table during one epoch. */
  @FunctionalInterface
  interface Views {
    /** The kernel's partition, of the type that the table's handle names. Asked for once a run. */
    Object view(KernelRun run);

    /** Carries the values that kernels send through their views, if they can send any. */
    default Optional<PreparedExchange> exchange() {
      return Optional.empty();
    }
  }
}
