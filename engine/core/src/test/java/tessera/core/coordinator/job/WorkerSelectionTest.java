package tessera.core.coordinator.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tessera.protocol.Member;

class WorkerSelectionTest {
  private static final long HEAP_BYTES = 1000;

  @Test
  void slowWorkersStayIfTheOthersHaveNoRoomForTheTables() {
    List<Member> all = workers(12);
    List<Member> slow = all.subList(0, 2);

    assertThat(without(slow, all, false, 6900)).isEqualTo(all.subList(2, 12));
    assertThat(without(slow, all, false, 7500)).isEqualTo(all.subList(1, 12));
    assertThat(without(slow, all, false, 8000)).isEqualTo(all);
  }

  @Test
  void aServingJobKeepsThreeWorkersForItsCopies() {
    assertThat(without(workers(1), workers(3), true, 0)).hasSize(3);
    assertThat(without(workers(1), workers(4), true, 0)).hasSize(3);
  }

  @Test
  void atMostAQuarterOfTheWorkersAreLeftOut() {
    assertThat(without(workers(9), workers(20), false, 0)).hasSize(15);
  }

  private static List<Member> without(
      List<Member> slow, List<Member> all, boolean serves, long tableBytes) {
    return WorkerSelection.without(slow, all, serves, tableBytes, Member::heapBytes);
  }

  private static List<Member> workers(int count) {
    return IntStream.range(0, count)
        .mapToObj(number -> new Member("w" + number, 1, "host" + number + ":1", "", 1, HEAP_BYTES))
        .toList();
  }
}
