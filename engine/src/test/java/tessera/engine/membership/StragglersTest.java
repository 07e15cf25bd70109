package tessera.engine.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntBinaryOperator;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tessera.engine.step.Activity;
import tessera.engine.wire.Identity;
import tessera.engine.wire.JobSpec;
import tessera.engine.wire.Member;
import tessera.engine.wire.Message;
import tessera.engine.wire.Plan;

class StragglersTest {
  private static final long EPOCH = 7;
  private static final long MOVE_MICROS = 6_000_000;
  private static final int NEVER = -1;

  private IntUnaryOperator stalledPercent = _ -> 0;

  @Test
  void aMachineAtAQuarterSpeedLeavesWithinAFewRounds() {
    assertThat(roundOfMove(200, 30, (worker, _) -> worker == 5 ? 4000 : 1000)).isBetween(3, 5);
  }

  @Test
  void twoSlowMachinesDoNotExcuseEachOther() {
    assertThat(roundOfMove(8, 30, (worker, _) -> worker < 2 ? 4000 : 1000)).isBetween(3, 8);
  }

  @Test
  void aMoveThatWouldGainLittleIsMadeOnlyInALongJob() {
    // In each round some other machine is nearly as slow as the one that always is.
    IntBinaryOperator millis = (worker, round) -> worker == 0 ? 1400 : worker == round ? 1200 : 500;

    assertThat(roundOfMove(200, 30, millis)).isEqualTo(NEVER);
    assertThat(roundOfMove(200, 199, millis)).isGreaterThan(100);
  }

  @Test
  void aProcessThatKeepsStallingLeavesUnlessAllDo() {
    stalledPercent = worker -> worker == 2 ? 70 : 1;
    assertThat(roundOfMove(4, 100, (_, _) -> 10)).isBetween(60, 62);

    stalledPercent = worker -> worker == 2 ? 70 : 50;
    assertThat(roundOfMove(4, 100, (_, _) -> 10)).isEqualTo(NEVER);
  }

  private int roundOfMove(int workers, int rounds, IntBinaryOperator millis) {
    List<Member> members =
        IntStream.range(0, workers)
            .mapToObj(i -> new Member("w" + i, i, "h" + i + ":1", "", 1, 1 << 30))
            .toList();
    JobSpec spec = new JobSpec("job", 1, "", new byte[0], List.of(), "", 0, 5, "", 0);
    Plan plan =
        new Plan(1, spec, 1, "", members, IntStream.range(0, workers).toArray(), 1, 1, 1, 1);
    Roster roster = new Roster();
    Stragglers stragglers =
        new Stragglers(roster, plan, EPOCH, new Paces(), new Stragglers.SetUp(0, MOVE_MICROS));
    for (int round = 1; round <= rounds; round++) {
      for (int worker = 0; worker < workers; worker++) {
        roster.heard(heartbeat(members.get(worker), round, millis.applyAsInt(worker, round)));
      }
      roster.tick();
      if (!stragglers.tick().isEmpty()) {
        return round;
      }
    }
    return NEVER;
  }

  private Message.Heartbeat heartbeat(Member worker, int round, int millis) {
    List<Message.Timing> timings = List.of(new Message.Timing(round, 1000L * millis, 0, 0));
    Message.JobProgress progress =
        new Message.JobProgress(
            1,
            EPOCH,
            round,
            Activity.NONE,
            timings,
            stalledPercent.applyAsInt((int) worker.incarnation()),
            Map.of(),
            List.of(),
            List.of(),
            "",
            Optional.empty());
    return new Message.Heartbeat(
        worker,
        Identity.ANY_NODE,
        round,
        1,
        "",
        false,
        new Message.Mark(1, 1, 1),
        List.of(progress),
        List.of());
  }
}
