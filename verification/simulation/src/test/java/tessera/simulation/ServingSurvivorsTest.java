package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.api.Controller;
import tessera.api.TableRequest;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.Machine;

class ServingSurvivorsTest extends ServingCluster {
  private static final int KEYS = 30;

  /** Their files are gone, so only their memory has their values. */
  @Test
  void survivorsOfADeathDoNotReadTheirOwnPartitions() {
    Submission job =
        serve(
            (tables, _) -> {
              serveCounts(tables);
              return Controller::serveForever;
            },
            List.of());
    for (int key = 2; key < KEYS; key++) {
      call("job", new TableRequest.Update(key, 100L * key, new TableRequest.NamedId("id" + key)));
    }
    int lost = 0;

    for (Machine worker : cluster.workers()) {
      for (String file : worker.disk().filesUnder("")) {
        if (file.matches(".*/[0-9a-f]+-[01]")) {
          worker.disk().lose(file);
          lost++;
        }
      }
    }
    cluster.workers().get(2).kill();
    cluster.addWorker();

    assertThat(lost).isPositive();
    for (int key = 1; key < KEYS; key++) {
      assertThat(valueOf("job", key)).isEqualTo(100L * key);
    }
    assertThat(job.events()).anyMatch(event -> event.kind().equals("recovery"));
  }
}
