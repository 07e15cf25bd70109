package tessera.cli.command;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TerminalTest {
  @Test
  void controlCharactersAreShownAndOtherTextIsKept() {
    byte[] key = "http://möbel/\u001b[2J\u009b1m\u0007".getBytes(UTF_8);
    assertThat(new String(Terminal.escape(key), UTF_8))
        .isEqualTo("http://möbel/\\x1b[2J\\x9b1m\\x07");
  }
}
