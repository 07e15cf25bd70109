package tessera.server.child;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.DataInputStream;
import java.io.EOFException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PipeTest {
  /** {@code cat} echoes the frames, and stops reading while nobody reads its output. */
  @Test
  void sendingDoesNotBlockOnAFullPipeAndKeepsTheOrder() throws Exception {
    Process echo = new ProcessBuilder("cat").start();
    try {
      Pipe pipe = new Pipe();
      Thread.ofPlatform().daemon().start(() -> pipe.writeTo(echo.getOutputStream()));
      DataInputStream in = Pipe.reader(echo.getInputStream());
      for (int burst : new int[] {1, 1, 3, 5000, 1, 1, 5000}) {
        for (int i = 0; i < burst; i++) {
          pipe.send(Pipe.Kind.MESSAGE, new byte[i % 700]);
        }
        for (int i = 0; i < burst; i++) {
          assertThat(pipe.read(in).bytes()).hasSize(i % 700);
        }
      }
      pipe.close();

      assertThatThrownBy(() -> pipe.read(in)).isInstanceOf(EOFException.class);
    } finally {
      echo.destroyForcibly();
    }
  }
}
