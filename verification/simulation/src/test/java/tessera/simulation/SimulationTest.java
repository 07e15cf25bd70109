package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.simulation.fault.Fault;

// Simulated time cannot end a loop that never waits.
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
public class SimulationTest {
  /** Enough to catch a bug that shows in one run of fifty, in all but one of 3,000 builds. */
  public static final int SEEDS_OF_ONE_KIND = 400;

  private static final int SEEDS = 2000;

  /** If runs stop getting here, they pass for the wrong reason. */
  private static final List<String> RARE =
      List.of(
          "a checkpoint was kept off members that lag",
          "a closed connection lost frames",
          "a deposed leader's write was fenced",
          "a drained worker was taken away",
          "a failed job was left until the faults were over",
          "a failed job was resumed",
          "a heartbeat relay reported a refusal",
          "a checkpoint file was saved as stripes",
          "a quiet round ended by a vote",
          "a quiet round had messages after all",
          "a serving job stopped for want of its checkpoint",
          "a serving job waited for disks that were gone",
          "a task was interrupted in I/O",
          "a temporary file was damaged",
          "a worker relied on heartbeat relays alone",
          "a worker was probed",
          "a write landed without its leader knowing",
          "a write met a full disk",
          "a write that was not durable was lost",
          "checkpoints built on earlier ones",
          "event: bad_copy",
          "event: checkpoint_lost",
          "event: moved",
          "event: recovery",
          "faults during a recovery",
          "faults while output was published",
          "output parts were kept",
          "outside reads answered",
          "outside updates acknowledged",
          "checkpoint files were re-replicated",
          "two controllers believed that they led");

  @Test
  void everyPromiseHoldsWhateverFails() {
    Seeds seeds = Seeds.run(1, SEEDS, 5);

    assertThat(seeds.failures().stream().map(Simulation.Result::describe)).isEmpty();
    assertThat(seeds.reached()).containsKeys(RARE.toArray(String[]::new));
    assertThat(seeds.reached())
        .containsKeys(
            Fault.all().stream().map(each -> "fault: " + each.name()).toArray(String[]::new));
  }

  @Test
  void whatWasConfirmedOutlivesItsCluster() {
    long first = Simulation.FIRST_LOST_CLUSTER_SEED;
    Seeds seeds = Seeds.run(first, first + 59, 5);

    assertThat(seeds.failures().stream().map(Simulation.Result::describe)).isEmpty();
    assertThat(seeds.reached())
        .containsKeys(
            "lost: every disk",
            "lost: a cluster that goes on running",
            "lost: every controller's disk",
            "lost: two disks while the third controller is behind",
            "a replaced cluster refused a request");
  }

  @Test
  void jobsWithTextIdsGiveTheSameOutputWhateverFails() {
    Seeds seeds = Seeds.run(Simulation.FIRST_TEXT_ID_SEED, Simulation.FIRST_TEXT_ID_SEED + 199, 5);

    assertThat(seeds.failures().stream().map(Simulation.Result::describe)).isEmpty();
    assertThat(seeds.reached()).containsKeys("event: recovery", "faults during a recovery");
  }

  @Test
  void repeatedRoundsOnRowsAndStateGiveTheSameOutputWhateverFails() {
    Seeds seeds =
        Seeds.run(Simulation.FIRST_REPEATING_SEED, Simulation.FIRST_REPEATING_SEED + 79, 5);

    assertThat(seeds.failures().stream().map(Simulation.Result::describe)).isEmpty();
    assertThat(seeds.reached()).containsKeys("event: recovery", "faults during a recovery");
  }

  @Test
  void oneRunOfEachPartOfAnOutputCountsWhateverFails() {
    long first = Simulation.FIRST_LENDING_SEED;
    Seeds seeds = Seeds.run(first, first + 199, 5);

    assertThat(seeds.failures().stream().map(Simulation.Result::describe)).isEmpty();
    assertThat(seeds.reached())
        .containsKeys(
            "a borrower's part counted", "a borrower's part was stale", "event: recovery");
  }

  @Test
  void jobsThatGiveWayGiveTheSameOutputWhateverFails() {
    long first = Simulation.FIRST_PRIORITY_SEED;
    Seeds seeds = Seeds.run(first, first + 79, 5);

    assertThat(seeds.failures().stream().map(Simulation.Result::describe)).isEmpty();
    assertThat(seeds.reached())
        .containsKeys(
            "a job gave way from a checkpoint",
            "a job gave way before any round",
            "event: recovery");
  }

  @Test
  void workFollowsChangingSpeedsAndGivesTheSameOutputWhateverFails() {
    long first = Simulation.FIRST_UNEVEN_SEED;
    Seeds seeds = Seeds.run(first, first + 99, 5);

    assertThat(seeds.failures().stream().map(Simulation.Result::describe)).isEmpty();
    assertThat(seeds.reached())
        .containsKeys(
            "a move for balance",
            "faults while a move was prepared",
            "a reserve took part in a round");
  }

  @Test
  void jobsThatBuildGraphsGiveTheSameOutputWhateverFails() {
    for (long first :
        List.of(Simulation.FIRST_BUILDING_SEED, Simulation.FIRST_LOST_BUILDING_SEED)) {
      Seeds seeds = Seeds.run(first, first + 39, 5);

      assertThat(seeds.failures().stream().map(Simulation.Result::describe)).isEmpty();
      assertThat(seeds.reached()).containsKeys("event: recovery", "faults during a recovery");
    }
  }

  @Test
  void jobsThatStreamVectorsGiveTheSameOutputWhateverFails() {
    long first = Simulation.FIRST_STREAMED_VECTORS_SEED;
    Seeds seeds = Seeds.run(first, first + 59, 5);

    assertThat(seeds.failures().stream().map(Simulation.Result::describe)).isEmpty();
    assertThat(seeds.reached()).containsKeys("event: recovery", "faults during a recovery");
  }

  @Test
  void loadsGiveTheSameOutputWhateverFailsInAnyOfTheirSteps() {
    Seeds seeds = Seeds.run(Simulation.FIRST_LOAD_SEED, Simulation.FIRST_LOAD_SEED + 199, 5);

    assertThat(seeds.failures().stream().map(Simulation.Result::describe)).isEmpty();
    assertThat(seeds.reached())
        .containsKeys("faults in a step of a load", "faults during a recovery");
  }

  @Test
  void publishedTablesStayWholeAndCurrentWhateverFails() {
    Seeds seeds =
        Seeds.run(Simulation.FIRST_PUBLISHING_SEED, Simulation.FIRST_PUBLISHING_SEED + 199, 5);

    assertThat(seeds.failures().stream().map(Simulation.Result::describe)).isEmpty();
    assertThat(seeds.reached())
        .containsKeys(
            "event: recovery",
            "a table was read",
            "a replaced version was read",
            "a published table was repaired");
  }

  @Test
  void nothingAcknowledgedIsLostWhileControllersAndSpareCopiesStandIn() {
    long first = Simulation.FIRST_ABSENT_WORKER_SEED;
    Seeds seeds = Seeds.run(first, first + SEEDS_OF_ONE_KIND - 1, 5);

    assertThat(seeds.failures().stream().map(Simulation.Result::describe)).isEmpty();
    assertThat(seeds.reached())
        .containsKeys("a recorded file was on a controller", "a recorded file had a spare copy");
  }

  @Test
  void nothingSavedIsLostToDisksThatFailUnderLiveWorkers() {
    long first = Simulation.FIRST_FAILING_DISK_SEED;
    Seeds seeds = Seeds.run(first, first + 149, 5);

    assertThat(seeds.failures().stream().map(Simulation.Result::describe)).isEmpty();
    assertThat(seeds.reached())
        .containsKeys(
            Fault.failingDisks().stream()
                .map(each -> "fault: " + each.name())
                .toArray(String[]::new));
  }

  @Test
  void outagesCostOnlyTime() {
    Seeds seeds = Seeds.run(Simulation.FIRST_OUTAGE_SEED, Simulation.FIRST_OUTAGE_SEED + 99, 5);

    assertThat(seeds.failures().stream().map(Simulation.Result::describe)).isEmpty();
    assertThat(seeds.reached())
        .containsKeys(
            Fault.outages().stream().map(each -> "fault: " + each.name()).toArray(String[]::new));
  }

  @Test
  void filesThatReturnTooLateChangeNoAnswer() {
    long first = Simulation.FIRST_RETURNING_FILES_SEED;
    Seeds seeds = Seeds.run(first, first + 59, 5);
    assertThat(seeds.failures().stream().map(Simulation.Result::describe)).isEmpty();
    assertThat(seeds.reached()).containsKeys("event: checkpoint_lost", "a fault ended on a write");
  }

  @Test
  void deposedLeadersGiveNoStaleVersions() {
    long first = Simulation.FIRST_DEPOSED_LEADER_SEED;
    Seeds seeds = Seeds.run(first, first + 49, 5);

    assertThat(seeds.failures().stream().map(Simulation.Result::describe)).isEmpty();
  }

  @Test
  void backupsRestoreExactlyWhateverFails() {
    Seeds seeds = Seeds.run(Simulation.FIRST_BACKUP_SEED, Simulation.FIRST_BACKUP_SEED + 149, 5);

    assertThat(seeds.failures().stream().map(Simulation.Result::describe)).isEmpty();
    assertThat(seeds.reached())
        .containsKeys(
            "event: recovery",
            "a backup was restored and read during faults",
            "backups restored on another cluster",
            "a damaged backup was refused");
  }

  @ParameterizedTest
  @ValueSource(longs = {Simulation.FIRST_SAVED_INPUT_SEED, Simulation.FIRST_LOST_SAVED_INPUT_SEED})
  void servingJobsKeepTheirInputWhateverFails(long first) {
    Seeds seeds = Seeds.run(first, first + 99, 5);

    assertThat(seeds.failures().stream().map(Simulation.Result::describe)).isEmpty();
    assertThat(seeds.reached())
        .containsKeys("event: recovery", "files of a serving job's input lost or changed");
  }

  @Test
  void updatesCountOnceWhileTheirIdsExpireWhateverFails() {
    long first = Simulation.FIRST_EXPIRING_ID_SEED;
    Seeds seeds = Seeds.run(first, first + 149, 5);

    assertThat(seeds.failures().stream().map(Simulation.Result::describe)).isEmpty();
    assertThat(seeds.reached())
        .containsKeys("event: recovery", "an update's id had expired", "a forged stamp was sent");
  }

  @ParameterizedTest
  @ValueSource(longs = {Simulation.FIRST_SLOW_MACHINE_SEED, Simulation.FIRST_STEADY_SEED})
  void healthyWorkersAreNeitherBlamedNorEvicted(long first) {
    Seeds seeds = Seeds.run(first, first + SEEDS_OF_ONE_KIND - 1, 5);

    assertThat(seeds.failures().stream().map(Simulation.Result::describe)).isEmpty();
  }

  @Test
  void repairPassesOverAWorkerThatCannotReachTheOnlyCopy() {
    assertThat(Simulation.run(Simulation.FIRST_PUBLISHING_SEED + 848).failure()).isEmpty();
  }

  @Test
  void healthyOneOfTwoWorkersIsNotBlamedForTheOthersSlowLink() {
    assertThat(Simulation.run(Simulation.FIRST_SLOW_MACHINE_SEED + 7_101_070).failure()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {9_420_093, 9_423_096})
  void repeatedPausesOfEveryoneGetNoProcessorBlamed(long seed) {
    assertThat(Simulation.run(seed).failure()).isEmpty();
  }

  @Test
  void fullDiskFailsAStepWhoseOtherThreadAwaitsTheFailedTask() {
    assertThat(Simulation.run(56_417_300_089L).failure()).isEmpty();
  }

  @Test
  void aSeedReplaysExactly() {
    LongStream.rangeClosed(1, 100)
        .parallel()
        .forEach(seed -> assertThat(Simulation.run(seed)).isEqualTo(Simulation.run(seed)));
  }

  @Test
  void onALargeClusterNoWorkerTalksToAllAndARoundCostsTheControllerAFewMessages() {
    LargeClusterRun run = LargeClusterRun.run(150);

    assertThat(run.exact()).isTrue();
    assertThat(run.recoveries()).isEqualTo(1);
    assertThat(run.mostWorkerConnections()).isLessThan(150 * 2 / 3);
    assertThat(run.controllerConnections()).isLessThan(150 / 4);
    assertThat(run.roundMessages()).isLessThan(12);
  }
}
