package tessera.core.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tessera.core.spi.MetadataStore.Replica;
import tessera.core.task.Ticks;
import tessera.protocol.Identity;
import tessera.protocol.Member;
import tessera.protocol.Message.Heartbeat;
import tessera.protocol.Message.MetadataVersion;
import tessera.protocol.Processes;

/** Three machines, each with a controller and four workers. The third controller is behind. */
class WitnessChoiceTest {
  private static final Predicate<Member> BESIDE_A_HOLDER = worker -> !worker.host().equals("h2");

  private final List<Heartbeat> workers = IntStream.range(0, 12).mapToObj(this::worker).toList();
  private final WitnessChoice choice = new WitnessChoice(Roster.NONE, WitnessDisks.NONE, _ -> true);

  @Test
  void onlyAWorkerOnTheThirdMachineAddsADisk() {
    choice.review(workers, Map.of(), _ -> Optional.empty(), 0);
    Member first = workers.getFirst().worker();

    assertThat(choice.best(Optional.of(first), BESIDE_A_HOLDER).map(Member::host)).contains("h2");
    assertThat(choice.addsADisk(first, BESIDE_A_HOLDER)).isFalse();
  }

  @Test
  void anyWorkerWillDoOnceTheThirdMachineIsGone() {
    choice.review(workers, Map.of(), _ -> Optional.empty(), 0);
    choice.review(workers.subList(0, 8), Map.of(), _ -> Optional.empty(), 0);

    Member witness = choice.best(Optional.empty(), BESIDE_A_HOLDER).orElseThrow();
    assertThat(choice.addsADisk(witness, BESIDE_A_HOLDER)).isTrue();
  }

  @Test
  void eachOfAFewMachinesHasASecondKnownWorker() {
    Map<String, Replica> voting =
        Map.of("h0:99", new Replica(1, 1), "h1:99", new Replica(1, 1), "h2:99", new Replica(1, 1));
    choice.review(workers, voting, _ -> Optional.empty(), 0);
    List<Heartbeat> left = workers.stream().filter(each -> !each.equals(workers.get(8))).toList();
    for (int tick = 0; tick < 20 * Ticks.PER_SECOND; tick++) {
      choice.review(left, voting, _ -> Optional.empty(), 0);
    }

    assertThat(choice.best(Optional.empty(), BESIDE_A_HOLDER).map(Member::host)).contains("h2");
  }

  private Heartbeat worker(int i) {
    Member member = new Member("w" + i, i, "h" + i / 4 + ":" + i, "", 1, 1 << 30);
    var seen = new MetadataVersion(0, 0, 0);
    return new Heartbeat(
        member,
        Identity.ANY_NODE,
        1,
        1,
        "/" + i,
        1,
        Processes.NONE,
        seen,
        false,
        List.of(),
        List.of(),
        "");
  }
}
