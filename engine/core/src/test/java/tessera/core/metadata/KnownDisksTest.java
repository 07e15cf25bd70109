package tessera.core.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import tessera.protocol.Wire;

class KnownDisksTest {
  record Earlier(Map<String, Long> controllers, Map<Long, String> workers) {}

  @Test
  void entryThatNamesNoPlacesIsRead() {
    byte[] stored = Wire.encode(Earlier.class, new Earlier(Map.of("a:1", 1L), Map.of(2L, "w")));

    assertThat(Wire.decode(KnownDisks.class, stored))
        .isEqualTo(new KnownDisks(Map.of("a:1", 1L), Map.of(2L, new KnownDisks.Worker("w", ""))));
  }
}
