package tessera.net.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FreePortsTest {
  /** This fails if the build does not set the counter: random choices would repeat some. */
  @Test
  void portIsNotGivenTwiceAlthoughNobodyListensThere() throws IOException {
    List<Integer> ports = new ArrayList<>();
    for (int i = 0; i < 500; i++) {
      ports.addAll(FreePorts.take(1));
    }

    assertThat(ports).doesNotHaveDuplicates();
  }
}
