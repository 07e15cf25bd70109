package tessera.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.BadInputException;

class WorkerMemoryTest {
  @ParameterizedTest
  @CsvSource({
    "900m, 943718400",
    "1.5g, 1610612736",
    "2GiB, 2147483648",
    "2GB, 2147483648",
    "64, 64"
  })
  void sizesAreInPowersOf1024(String text, long bytes) {
    assertThat(WorkerMemory.parseSize("--memory", text)).isEqualTo(bytes);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "0", "0g", "-1g", "g", "1.5", "lots", "50%"})
  void whatIsNoSizeIsRefused(String text) {
    assertThatThrownBy(() -> WorkerMemory.parseSize("--memory", text))
        .isInstanceOf(BadInputException.class);
  }

  @Test
  void theDefaultHeapLeavesRoomForASmallJobAndAGivenOneAlwaysFits() {
    assertThat(WorkerMemory.of(Map.of("TESSERA_MEMORY", "1000m")))
        .isEqualTo(new WorkerMemory(1000L << 20, 900L << 20));
    assertThat(WorkerMemory.of(Map.of("TESSERA_MEMORY", "1g", "TESSERA_HEAP", "2g")))
        .isEqualTo(new WorkerMemory(2L << 30, 2L << 30));
  }
}
