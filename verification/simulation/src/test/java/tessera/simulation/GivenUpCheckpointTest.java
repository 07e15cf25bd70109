package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.testkit.world.EventQueue.MILLISECOND;

import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.Machine;
import tessera.testkit.world.Observer;

/** A batch job gives its checkpoint up, and the files then return. */
class GivenUpCheckpointTest extends CountingCluster {
  @ParameterizedTest
  @ValueSource(ints = {0, 3, 100, 3000})
  void jobStartsAgainOnEmptyTablesWheneverTheStoreReturns(int millis) {
    Submission job = submit(counting(2, Cluster.CHECKPOINTS));
    awaitRound(job, 5);
    Runnable bringBack = world.shared().health().failReads();
    whenGivenUp(() -> world.eventQueue().after(millis * MILLISECOND, bringBack));
    cluster.workers().getFirst().kill();

    requireExact(job);
    assertThat(kinds(job)).contains("checkpoint_lost");
  }

  private void whenGivenUp(Runnable action) {
    world.addObserver(
        new Observer() {
          private boolean done;

          @Override
          public void recorded(Machine leader, Map<String, byte[]> puts, Set<String> deletes) {
            if (!done && deletes.stream().anyMatch(key -> key.startsWith("checkpoint-"))) {
              done = true;
              action.run();
            }
          }
        });
  }
}
