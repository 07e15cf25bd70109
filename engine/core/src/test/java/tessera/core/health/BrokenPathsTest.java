package tessera.core.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tessera.core.task.TickClock;
import tessera.protocol.Activity;
import tessera.protocol.DiskSpace;
import tessera.protocol.Health;
import tessera.protocol.Identity;
import tessera.protocol.Member;
import tessera.protocol.Message;
import tessera.protocol.Processes;

class BrokenPathsTest {
  private static final long EPOCH = 7;

  private final List<Member> members =
      IntStream.range(0, 4)
          .mapToObj(i -> new Member("w" + i, i, "h" + i + ":1", "", 1, 1 << 30))
          .toList();
  private final FailureDetector failureDetector = new FailureDetector();
  private Processes processes = Processes.NONE;

  @Test
  void ofOnePathTheEndThatDoesNotAnswerIsLeftOut() {
    report(0, "w3");

    assertThat(culprits()).containsExactly(members.get(3));
  }

  @Test
  void workerThatReachesNobodyIsExcludedInsteadOfThePeersItReports() {
    report(2, "w0", "w1", "w3");

    assertThat(culprits()).containsExactly(members.get(2));
  }

  @Test
  void workerWhoseJobsFillItsCoresIsGivenHalfAMinute() {
    processes = new Processes(List.of(), 0, 0, 0, true, List.of());
    report(3);
    report(0, "w3");
    BrokenPaths paths =
        new BrokenPaths(new HealthLedger(failureDetector, new TickClock()), members, EPOCH);

    assertThat(Stream.generate(() -> paths.tick(List.of())).limit(300)).allMatch(List::isEmpty);
    assertThat(paths.tick(List.of())).containsExactly(members.get(3));
  }

  private void report(int worker, String... unreachable) {
    Message.JobProgress progress =
        new Message.JobProgress(
            1,
            EPOCH,
            0,
            Activity.NONE,
            List.of(),
            Health.UNKNOWN,
            Map.of(),
            0,
            List.of(),
            List.of(unreachable),
            "",
            0,
            0,
            Optional.empty());
    failureDetector.heard(
        new Message.Heartbeat(
            members.get(worker),
            Identity.ANY_NODE,
            1,
            1,
            "",
            processes,
            new Message.MetadataVersion(1, 1, 1),
            Message.MetadataVersion.NONE,
            0,
            List.of(progress),
            List.of(),
            "",
            Optional.empty(),
            Map.of(),
            /* machine= */ 0,
            DiskSpace.UNKNOWN));
  }

  private List<Member> culprits() {
    BrokenPaths paths =
        new BrokenPaths(new HealthLedger(failureDetector, new TickClock()), members, EPOCH);
    return Stream.generate(() -> paths.tick(List.of()))
        .limit(100)
        .filter(culprits -> !culprits.isEmpty())
        .findFirst()
        .orElseThrow();
  }
}
