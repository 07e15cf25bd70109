package tessera.engine.port;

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
}
