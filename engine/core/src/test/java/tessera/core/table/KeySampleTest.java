package tessera.core.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.protocol.HotKey;

class KeySampleTest {
  @Test
  void aKeyWithATenthOfTheUpdatesIsFoundAmongKeysThatAreAllDifferent() {
    KeySample sample = new KeySample();
    for (int batch = 0; batch < 10_000; batch++) {
      sample.add(batch % 10 == 0 ? -7 : batch, 500);
    }
    List<HotKey> hot = sample.hotKeys("counts", 5);
    assertThat(hot).map(HotKey::key).containsExactly("-7");
    assertThat(hot.getFirst().updates()).isBetween(99_000L, 101_000L);
  }
}
