package tessera.core.stage;

import tessera.core.step.Step;
import tessera.protocol.Wire;

/** Lets tests in other packages tell the requests of workers apart. */
public final class Requests {
  private Requests() {}

  /** Whether a step is being asked for a task, rather than for data. */
  public static boolean isForTask(Step step, byte[] request) {
    return step instanceof RunStep
        && switch (Wire.decode(Request.class, request)) {
          case Request.Fetch _, Request.Finished _, Request.Made _ -> false;
          case Request.Steal _, Request.BackUp _, Request.Cancel _ -> true;
        };
  }
}
