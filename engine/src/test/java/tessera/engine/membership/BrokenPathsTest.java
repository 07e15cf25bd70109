package tessera.engine.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tessera.engine.step.Activity;
import tessera.engine.wire.Health;
import tessera.engine.wire.Identity;
import tessera.engine.wire.Member;
import tessera.engine.wire.Message;
import tessera.engine.wire.Processes;

class BrokenPathsTest {
  private static final long EPOCH = 7;

  private final List<Member> members =
      IntStream.range(0, 4)
          .mapToObj(i -> new Member("w" + i, i, "h" + i + ":1", "", 1, 1 << 30))
          .toList();
  private final Roster roster = new Roster();

  @Test
  void ofOnePathTheEndThatDoesNotAnswerIsLeftOut() {
    report(0, "w3");

    assertThat(culprits()).containsExactly(members.get(3));
  }

  @Test
  void aWorkerThatReachesNobodyIsLeftOutInPlaceOfThoseItAccuses() {
    report(2, "w0", "w1", "w3");

    assertThat(culprits()).containsExactly(members.get(2));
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
            List.of(),
            List.of(unreachable),
            "",
            Optional.empty());
    roster.heard(
        new Message.Heartbeat(
            members.get(worker),
            Identity.ANY_NODE,
            1,
            1,
            "",
            Processes.NONE,
            new Message.Mark(1, 1, 1),
            List.of(progress),
            List.of(),
            ""));
  }

  private List<Member> culprits() {
    BrokenPaths paths = new BrokenPaths(roster, new Exclusions(roster), members, EPOCH);
    return Stream.generate(() -> paths.tick(List.of()))
        .limit(100)
        .filter(culprits -> !culprits.isEmpty())
        .findFirst()
        .orElseThrow();
  }
}
