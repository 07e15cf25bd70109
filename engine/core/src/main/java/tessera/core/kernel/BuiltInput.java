package tessera.core.kernel;

import java.io.IOException;
import tessera.core.step.Steps;

/**
 * An input table that is loaded between rounds, from some of the job's other tables. Those are
 * saved in its place, and must not change until it is built again. Every epoch's {@link #load}
 * leaves it empty, and its program's history then says which build to bring back.
 */
public interface BuiltInput extends KernelInput {
  /**
   * On the driver's task: replaces the table's contents.
   *
   * @param number no other build of the job has it, in any epoch
   */
  Loaded build(Steps steps, long number) throws IOException;

  /** On the driver's task: leaves the table without keys. */
  void empty(Steps steps) throws IOException;

  /** On the driver's task, after the restore: leaves each owner with its partitions of a build. */
  void reload(Steps steps, Loaded built) throws IOException;
}
