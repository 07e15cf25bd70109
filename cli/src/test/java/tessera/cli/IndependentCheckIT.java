package tessera.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The short form of the check in verification/faults/, which needs Python 3.10 and reads /proc. */
@EnabledOnOs(OS.LINUX)
class IndependentCheckIT {
  private static final Path FAULTS = Path.of("../verification/faults").toAbsolutePath();

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @BeforeEach
  void requirePython() {
    assumeTrue(Tools.hasPython(10), "needs Python 3.10 or newer");
  }

  @Test
  void doctoredRecordsAreCaught() throws Exception {
    assertSucceeds("python3", "-m", "unittest", "checker.test_verdict");
  }

  @Test
  void everyPromiseHoldsUnderLoadAndFaults() throws Exception {
    String home = Command.HOME.toString();
    assertSucceeds("python3", "check", home, directory.resolve("run").toString(), "--short");
  }

  private void assertSucceeds(String... command) throws IOException, InterruptedException {
    Path output = directory.resolve("output");
    Process process =
        new ProcessBuilder(command)
            .directory(FAULTS.toFile())
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    try {
      assertTrue(process.waitFor(15, TimeUnit.MINUTES), "still running: see " + directory);
      assertEquals(0, process.exitValue(), Files.readString(output));
    } finally {
      process.descendants().forEach(ProcessHandle::destroyForcibly);
      process.destroyForcibly();
    }
  }
}
