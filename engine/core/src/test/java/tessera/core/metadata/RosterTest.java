package tessera.core.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import tessera.core.metadata.Roster.Witness;
import tessera.core.spi.MetadataStore.Replica;
import tessera.core.spi.MetadataStore.Replicas;
import tessera.protocol.Identity;
import tessera.protocol.Member;
import tessera.protocol.Message.Heartbeat;
import tessera.protocol.Message.MetadataVersion;
import tessera.protocol.Processes;

/** A controller's machine has come back with a new disk, and one new worker. */
class RosterTest {
  private static final Witness FIRST = new Witness("worker-00000000000a", "h:1/h", "/state");

  @Test
  void newWorkerAnswersForNoneOfTheWitnessesThatSharedItsHostAndPath() {
    assertThat(spokenFor(FIRST, new Witness("worker-00000000000b", "h:1/h", "/state"))).isEmpty();
  }

  @Test
  void newWorkerAnswersForTheOnlyWitnessThatHadItsHostAndPath() {
    assertThat(spokenFor(FIRST, new Witness("worker-00000000000b", "h:1/h", "/other")))
        .containsExactly(FIRST);
  }

  private static List<Witness> spokenFor(Witness... witnesses) {
    Roster roster =
        new Roster(Map.of("h:1", new Replica(1, 1)), List.of(witnesses), true, 0, false);
    Member member = new Member("worker-00000000000c", 1, "h:2", "", 1, 1 << 30);
    var seen = new MetadataVersion(0, 0, 0);
    Heartbeat worker =
        new Heartbeat(
            member,
            Identity.ANY_NODE,
            1,
            1,
            "/state",
            1,
            Processes.NONE,
            seen,
            true,
            List.of(),
            List.of(),
            "");
    return roster.witnesses().stream()
        .filter(witness -> roster.speaksFor(worker, witness, new NewDisk()))
        .toList();
  }

  private static final class NewDisk implements Replicas {
    @Override
    public Map<String, Replica> voting() {
      return Map.of("h:1", new Replica(2, 2));
    }

    @Override
    public Set<String> upToDate() {
      return Set.of("h:1");
    }

    @Override
    public void whenAllHaveCommitted(Runnable action) {
      action.run();
    }
  }
}
