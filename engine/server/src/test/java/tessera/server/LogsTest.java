package tessera.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.LoggerFactory;

@Timeout(60)
class LogsTest {
  @TempDir Path directory;

  /** Exits with 0 if SLF4J is ready before any other thread could have used it. */
  static final class SetsUpLogging {
    public static void main(String[] arguments) throws ReflectiveOperationException {
      Logs.toConsole();
      Field provider = LoggerFactory.class.getDeclaredField("PROVIDER");
      provider.setAccessible(true);
      System.exit(provider.get(null) == null ? 1 : 0);
    }
  }

  /** Logs far more than a pipe holds, and then halts as a node does. */
  static final class LogsMuch {
    public static void main(String[] arguments) throws IOException {
      Logs.toConsoleAnd(Path.of(arguments[0]));
      for (int i = 0; i < BackgroundLog.MOST_ENTRIES / 2; i++) {
        LoggerFactory.getLogger(LogsMuch.class).info("{}", "entry ".repeat(100));
      }
      NodeProcess.halt(new IllegalStateException("the last words"));
    }
  }

  @Test
  void loggingIsSetUpByOneThread() throws Exception {
    assertThat(exitOf(SetsUpLogging.class)).isZero();
  }

  @Test
  void aLogThatTakesNothingHoldsUpNoThread() throws Exception {
    assertThat(exitOf(LogsMuch.class)).isOne();
    assertThat(directory.resolve("tessera.log.0")).content().contains("entry");
  }

  /** Nobody reads its standard error. */
  private int exitOf(Class<?> main) throws IOException, InterruptedException {
    Process process = new ProcessBuilder(Jvm.command(List.of(), main, directory)).start();
    try {
      return process.waitFor();
    } finally {
      process.destroyForcibly();
    }
  }
}
