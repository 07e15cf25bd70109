package tessera.core.input;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.protocol.Placement;

class MemoryCheckTest {
  private static final long MIB = 1 << 20;

  @Test
  void hubThatFitsOnNoWorkerAsksForAHeapThatSuffices() {
    assertThatThrownBy(() -> MemoryCheck.requireWithHub(workerWith(400), 0, 500 * MIB, 400 * MIB))
        .hasMessageContaining("a heap of 704 MiB")
        .hasMessageNotContaining("add workers");
    MemoryCheck.requireWithHub(workerWith(704), 0, 500 * MIB, 400 * MIB);
  }

  @Test
  void advisedWorkersDivideOnlyWhatIsNotTheHubs() {
    assertThatThrownBy(() -> MemoryCheck.requireWithHub(workerWith(400), 0, 880 * MIB, 80 * MIB))
        .hasMessageContaining("needs about 9,");
  }

  private static Placement workerWith(long heapMib) {
    return new Placement(new int[1], List.of(new Placement.Machine("host", 1, heapMib * MIB)));
  }
}
