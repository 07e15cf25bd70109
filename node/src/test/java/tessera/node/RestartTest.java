package tessera.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import tessera.node.cluster.FreePorts;
import tessera.node.net.LoopScheduler;

@Timeout(120)
@EnabledOnOs(OS.LINUX)
class RestartTest {
  @Test
  void aProcessWhoseLoopHitsTheEndOfTheHeapStartsAfreshWithItsPidPortAndLock(@TempDir Path state)
      throws Exception {
    Jvm.Ended jvm = Jvm.runWithSmallHeap(Starved.class, state, FreePorts.take(1).getFirst());

    assertThat(jvm.output().lines().filter(("alive as " + jvm.pid())::equals)).hasSize(3);
  }

  /** In its first two lives, an action fills the heap to the last byte and keeps it so. */
  static final class Starved {
    static volatile Object[] held;
    static volatile Object[] hoard;

    public static void main(String[] arguments) throws IOException {
      Path state = Path.of(arguments[0]);
      int port = Integer.parseInt(arguments[1]);
      held =
          new Object[] {
            StateDirectory.lock(state), new ServerSocket(port, 1, InetAddress.getLoopbackAddress())
          };
      System.out.println("alive as " + ProcessHandle.current().pid());
      Path lives = state.resolve("lives");
      String before = Files.exists(lives) ? Files.readString(lives) : "";
      if (Restart.happened() == before.isEmpty()) {
        throw new IllegalStateException("wrong about having restarted");
      }
      if (before.length() == 2) {
        return;
      }
      Files.writeString(lives, before + "x");
      Restart.prepare();
      LoopScheduler.sheltered(NodeProcess::halt).post(Starved::fill);
      while (true) {
        LockSupport.park();
      }
    }

    private static void fill() {
      while (true) {
        hoard = new Object[] {hoard};
      }
    }
  }
}
