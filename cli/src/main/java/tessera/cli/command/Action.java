package tessera.cli.command;

import java.io.IOException;
import java.util.concurrent.Callable;

/** A command that succeeds unless it throws. */
public interface Action extends Callable<Integer> {
  void perform() throws IOException;

  @Override
  default Integer call() throws IOException {
    perform();
    return Exit.SUCCESS;
  }
}
