package tessera.cli;

import java.io.IOException;
import java.util.List;
import tessera.cli.bundled.BundledJobs;
import tessera.server.ChildProcess;

/** The entry point of the drivers, executors and sidecars that controllers and workers start. */
public final class ChildMain {
  private ChildMain() {}

  public static void main(String[] arguments) throws IOException {
    ChildProcess.run(List.of(arguments), BundledJobs.loader(), BundledJobs::sidecar);
  }
}
