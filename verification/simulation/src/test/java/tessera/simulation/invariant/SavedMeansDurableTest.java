package tessera.simulation.invariant;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.jobs.ledger.Ledger;
import tessera.simulation.fault.Damage;
import tessera.simulation.workload.LedgerWorkload;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.SingleJobRun;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.Machine;

class SavedMeansDurableTest {
  private final List<Boolean> unrecoverable = new ArrayList<>();

  @Test
  void destroyedCheckpointDoesNotPermitTheLossOfALaterOne() {
    List<String> options = new LedgerWorkload.Size(60, 3, 10, 10).options();
    new SingleJobRun(Ledger::new, options, Map.of())
        .run(
            3,
            3,
            1,
            stage -> {
              SavedMeansDurable saved = new SavedMeansDurable(stage.cluster(), new Damage());
              stage.submission().onRound(10, () -> eraseAllOnce(stage.cluster(), saved));
              stage.submission().onRound(40, () -> unrecoverable.add(saved.isUnrecoverable("job")));
            })
        .requireDone();

    assertThat(unrecoverable).containsExactly(true, false);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cancelDoesNotChangeWhetherTheCheckpointWasDestroyed(boolean destroyed) {
    List<String> options = new LedgerWorkload.Size(60, 3, 10, 10).options();
    new SingleJobRun(Ledger::new, options, Map.of())
        .run(
            3,
            3,
            1,
            stage -> {
              SavedMeansDurable saved = new SavedMeansDurable(stage.cluster(), new Damage());
              Submission job = stage.submission();
              job.onRound(
                  10,
                  () -> {
                    if (destroyed) {
                      eraseAllOnce(stage.cluster(), saved);
                    }
                    job.cancel();
                  });
              job.onStop(() -> unrecoverable.add(saved.isOrEndedUnrecoverable(job.spec())));
            });

    assertThat(unrecoverable).isNotEmpty().containsOnly(destroyed);
  }

  private void eraseAllOnce(Cluster cluster, SavedMeansDurable saved) {
    if (unrecoverable.isEmpty()) {
      for (Machine worker : cluster.workers()) {
        worker.kill();
        worker.disk().erase();
        cluster.start(worker);
      }
      unrecoverable.add(saved.isUnrecoverable("job"));
    }
  }
}
