package tessera.core.spi;

import tessera.api.Job;

/** Finds a job's code. */
public interface JobLoader {
  /**
   * Makes a job from a bundled job's name and an empty jar, or from a class name and the jar that
   * holds it, in a class loader of its own. May block.
   *
   * @throws tessera.api.BadInputException if there is no such job
   */
  Job load(String name, byte[] jar);

  /** What a job that {@link #load} accepts needs of its processes. May block. */
  default Needs needs(String name, byte[] jar) {
    return new Needs(false, false);
  }

  /**
   * What must be known before a job's processes start.
   *
   * @param vectorApi whether its executors need the incubating Vector API, which slows their start
   * @param sidecar whether it has a process beside every controller
   */
  record Needs(boolean vectorApi, boolean sidecar) {}
}
