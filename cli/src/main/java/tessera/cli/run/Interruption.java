package tessera.cli.run;

import java.util.concurrent.locks.LockSupport;
import tessera.cli.command.Exit;

/** While it is open, Ctrl-C or a termination signal runs an action and then fails the command. */
final class Interruption implements AutoCloseable {
  private final Thread hook;

  Interruption(Runnable action) {
    hook =
        new Thread(
            () -> {
              try {
                action.run();
              } finally {
                Runtime.getRuntime().halt(Exit.FAILURE);
              }
            });
    Runtime.getRuntime().addShutdownHook(hook);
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
