package tessera.core.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tessera.protocol.DiskSpace;
import tessera.protocol.Identity;
import tessera.protocol.Member;
import tessera.protocol.Message;
import tessera.protocol.Processes;

/** Times are in ticks, of which a second has ten. A heartbeat is due after two. */
class FailureDetectorTest {
  private static final int SETTLED = 150;

  private final FailureDetector detector = new FailureDetector();
  private List<Member> workers = workers(20);
  private long beat;

  @Test
  void lostWorkerIsListedUntilItReturns() {
    run(SETTLED);
    ticksUntilRemoved(0);
    assertThat(detector.lostWorkers()).containsExactly(workers.getFirst());

    run(SETTLED);
    assertThat(detector.lostWorkers()).isEmpty();
  }

  @Test
  void workerIsRemovedThreeSecondsAfterItsHeartbeatWasDue() {
    run(SETTLED);

    assertThat(ticksUntilRemoved(0)).isEqualTo(33);
  }

  @Test
  void starvedControllerAsksALargeClusterForFewerHeartbeats() {
    workers = workers(600);
    run(1);

    assertThat(detector.heartbeatTicks(1)).isEqualTo(6);
    assertThat(detector.heartbeatTicks(1.5)).isEqualTo(12);
    assertThat(detector.heartbeatTicks(10)).isEqualTo(21);
  }

  /** Silences these workers, and waits for the first of them to be removed. */
  private int ticksUntilRemoved(int... silent) {
    int ticks = 1;
    while (!run(1, silent).contains(workers.get(silent[0]))) {
      ticks++;
    }
    return ticks;
  }

  /** Returns the workers that were removed meanwhile. */
  private List<Member> run(int ticks, int... silent) {
    List<Member> removed = new ArrayList<>();
    for (int tick = 0; tick < ticks; tick++) {
      removed.addAll(detector.tick());
      beat++;
      IntStream.range(0, workers.size())
          .filter(worker -> IntStream.of(silent).noneMatch(each -> each == worker))
          .forEach(worker -> detector.heard(heartbeat(workers.get(worker))));
    }
    return removed;
  }

  private Message.Heartbeat heartbeat(Member worker) {
    return new Message.Heartbeat(
        worker,
        Identity.ANY_NODE,
        beat,
        1,
        "",
        Processes.NONE,
        new Message.MetadataVersion(1, 1, 1),
        Message.MetadataVersion.NONE,
        0,
        List.of(),
        List.of(),
        "",
        Optional.empty(),
        Map.of(),
        /* machine= */ 0,
        DiskSpace.UNKNOWN);
  }

  private static List<Member> workers(int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> new Member("w" + i, i, "h" + i + ":1", "", 1, 1 << 30))
        .toList();
  }
}
