package tessera.cli.command;

import java.util.concurrent.locks.LockSupport;
import java.util.function.IntSupplier;

/** While it is open, Ctrl-C or a termination signal runs an action that gives the exit status. */
public final class Interruption implements AutoCloseable {
  private final Thread hook;

  public Interruption(IntSupplier action) {
    hook = new Thread(() -> haltAfter(action));
    Runtime.getRuntime().addShutdownHook(hook);
  }

  private static void haltAfter(IntSupplier action) {
    int status = Exit.FAILURE;
    try {
      status = action.getAsInt();
    } finally {
      Runtime.getRuntime().halt(status);
    }
  }

  /** Never returns if the action has begun: the last word is the action's. */
  @Override
  public void close() {
    try {
      Runtime.getRuntime().removeShutdownHook(hook);
    } catch (IllegalStateException _) {
      while (true) {
        LockSupport.park();
      }
    }
  }
}
