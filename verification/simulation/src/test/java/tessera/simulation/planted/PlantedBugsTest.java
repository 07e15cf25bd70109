package tessera.simulation.planted;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.Method;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.FieldSource;
import tessera.simulation.CopiesTest;
import tessera.simulation.DrainAfterRestartTest;
import tessera.simulation.LostWorkersTest;
import tessera.simulation.PublishedTablesTest;
import tessera.simulation.Simulation;
import tessera.simulation.SimulationTest;
import tessera.simulation.SlowMachinesTest;
import tessera.simulation.ThreeDisksTest;

/** A check that cannot fail proves nothing: each invariant must catch a bug that breaks it. */
// Simulated time cannot end a loop that never waits.
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Execution(ExecutionMode.CONCURRENT)
@Tag("planted")
class PlantedBugsTest {
  /** No more than the ordinary test runs. */
  private static final int MOST_SEEDS = 2000;

  private static final int SEEDS_BEFORE_WIDENING = 32;

  static final List<PlantedBug> BUGS =
      List.of(
          new PlantedBug(
              "no deduplication of resent messages",
              "core/rpc/Streams",
              "stream.sawResend = true;",
              "receiver.receive(sender, envelope.body().get(), payload);",
              "NothingReportsAViolation"),
          new PlantedBug(
              "no epoch check",
              "core/rpc/Streams",
              "envelope.epoch() != epoch ||",
              "",
              "NothingReportsAViolation"),
          new PlantedBug(
              "a barrier that does not wait for merging",
              "core/shuffle/InputChannel",
              "&& unhandled == 0",
              "",
              "MergedExactlyOnce"),
          new PlantedBug(
              "a sender that does not remember what it last sent",
              "graph/exchange/RoundMemory",
              "last[first + i] = value;",
              "last[first + i] = value - (value >> 8);",
              "CrashesLeaveResultsIdentical"),
          new PlantedBug(
              "a receiver that predicts from other values than its sender",
              "graph/exchange/Predictor",
              "values[i] = value; predicted[start + i] = (float) value;",
              "values[i] = value; predicted[start + i] = (float) (value / 2);",
              "CrashesLeaveResultsIdentical"),
          new PlantedBug(
              "a checkpoint of the sources' totals that lacks the last few",
              "core/table/dense/DenseChain",
              "Math.ceilDiv(narrow.length, Long.SIZE)",
              "narrow.length / Long.SIZE",
              "CrashesLeaveResultsIdentical"),
          new PlantedBug(
              "a receiver that takes a route's first total for all of them",
              "graph/exchange/Inbound",
              "if (count > 1) {",
              "if (count < 0) {",
              "CrashesLeaveResultsIdentical"),
          new PlantedBug(
              "an early restore that keeps a partition without filling it",
              "core/checkpoint/EarlyRestore",
              "Objects.requireNonNull(filling).restore(segment);",
              "Objects.requireNonNull(filling);",
              "CrashesLeaveResultsIdentical"),
          new PlantedBug(
              "an input channel that expects the steps that took another grid",
              "core/shuffle/InputChannel",
              "active = true; step = number;",
              "active = true;",
              "NothingReportsAViolation"),
          new PlantedBug(
              "a vote that counts only the last vote",
              "core/worker/epoch/QuietRoundVote",
              "anySent |= sent;",
              "anySent = sent;",
              "MergedExactlyOnce"),
          new PlantedBug(
              "a read of the pending version",
              "core/table/log/HashedPartition",
              "return frozen.find(key) != LogIndex.ABSENT;",
              "var all = new tessera.core.table.primitive.LongList(); updates.drain((e, n) -> Arrays.stream(e, 0, n * (1 + width)).forEach(all::add)); updates.mergeAll(all.toArray(), all.size() / (1 + width)); boolean pending = false; for (int i = 0; i < all.size(); i += 1 + width) pending |= all.get(i) == key; return frozen.find(key) != LogIndex.ABSENT || pending;",
              "ReadsSeeTheLastBarrier"),
          new PlantedBug(
              "a merge that drops tombstones above older runs",
              "core/table/log/Runs",
              "inputs.getFirst().equals(complete.getFirst());",
              "true;",
              "VisitsSeeEachEntryOnce",
              Simulation.FIRST_SPILLING_SEED),
          new PlantedBug(
              "a restore that forgets which run has the last round's changes",
              "core/table/log/LogPartition",
              "summary.changesAreNewestRun() ? runs.newest() : null;",
              "null;",
              "VisitsSeeEachEntryOnce",
              Simulation.FIRST_SPILLING_SEED),
          new PlantedBug(
              "a checkpoint recorded before the fsync",
              "core/checkpoint/UploadChannel",
              "unanswered.incrementAndGet();",
              "unanswered.incrementAndGet(); durable = last;",
              "SavedMeansDurable"),
          new PlantedBug(
              "a parity that leaves out a stripe",
              "core/checkpoint/CheckpointEncoder",
              "int at = cellBytes;",
              "int at = 2 * cellBytes;",
              "SavedMeansDurable"),
          new PlantedBug(
              "a report that names a hedged upload which lost the race",
              "core/checkpoint/CheckpointWriter",
              "slot.winner().orElseThrow().holder()",
              "slot.latest().holder()",
              "SavedMeansDurable"),
          new PlantedBug(
              "a hedged upload to a holder that has another part of the checkpoint file",
              "core/checkpoint/CheckpointWriter",
              "slots.indexOf(slot), striped, used)",
              "slots.indexOf(slot), striped, List.of())",
              "SavedMeansDurable"),
          new PlantedBug(
              "old checkpoint files removed before the new manifest is written",
              "core/store/Dataset",
              "Stream.of(recorded.stream(), recording.stream()",
              "Stream.of(recorded.filter(_ -> recording.isEmpty()).stream(), recording.stream()",
              "SavedMeansDurable"),
          new PlantedBug(
              "an epoch that begins while its checkpoint is being erased",
              "core/store/Dataset",
              "return !recording.isEmpty();",
              "return recording.stream().anyMatch(Optional::isPresent);",
              "EpochsStartFromOneRecord",
              Simulation.FIRST_RETURNING_FILES_SEED),
          new PlantedBug(
              "a re-replication recorded after its first copy",
              "core/store/CopyScheduler",
              "durableCopies == targets.size()",
              "durableCopies >= (kind == Kind.REPAIR ? 1 : targets.size())",
              "SavedMeansDurable"),
          new PlantedBug(
              "a task that leaves out one holder of its input",
              "core/stage/StepReads",
              "int local = blocks.size();",
              "tasks.pollLastEntry(); int local = blocks.size();",
              "CrashesLeaveResultsIdentical",
              Simulation.FIRST_LOAD_SEED),
          new PlantedBug(
              "a checkpoint that leaves out rows to publish",
              "core/coordinator/job/Epoch",
              "if (results.hasRows())",
              "if (false)",
              "PublishedRowsAreExact",
              Simulation.FIRST_PUBLISHING_SEED),
          new PlantedBug(
              "a lookup that skips its block's checksum",
              "core/published/SegmentFormat",
              "throw new IOException(\"a block fails its checksum\");",
              "",
              "PublishedRowsAreExact",
              Simulation.FIRST_PUBLISHING_SEED),
          new PlantedBug(
              "a lookup that does not confirm its leader",
              "core/coordinator/catalog/TableRequests",
              "term.confirm(() -> leading.complete(true));",
              "leading.complete(true);",
              "LatestIsNeverStale",
              Simulation.FIRST_DEPOSED_LEADER_SEED),
          new PlantedBug(
              "a backup that overlooks the checkpoint of a job that is not running",
              "core/coordinator/Backup",
              "job.dataset().recorded()",
              "job.dataset().recorded().filter(_ -> job.state().name().equals(\"RUNNING\"))",
              "BackupsAreExact",
              Simulation.FIRST_BACKUP_SEED),
          new PlantedBug(
              "a restore recorded after its first copy",
              "core/store/CopyScheduler",
              "durableCopies == targets.size()",
              "durableCopies >= (kind == Kind.TRANSFER ? 1 : targets.size())",
              "SavedMeansDurable",
              Simulation.FIRST_BACKUP_SEED),
          new PlantedBug(
              "no repair of published tables",
              "core/coordinator/catalog/TableVersion",
              "return !removed;",
              "return false;",
              "PublishedMeansDurable",
              Simulation.FIRST_PUBLISHING_SEED),
          new PlantedBug(
              "no re-replication",
              "core/coordinator/job/CheckpointCoordinator",
              "return !resuming && metadata.checkpoint.get().isPresent();",
              "return false;",
              "LostCopiesAreMadeAgain"),
          new PlantedBug(
              "a drain that overlooks failed jobs",
              "core/store/Store",
              "whoNeeds(worker).isPresent()",
              "datasets.values().stream().anyMatch(each -> each.needs(worker) && (each.hasWriters() || !each.isRecomputable()))",
              "DrainedMeansUnneeded"),
          new PlantedBug(
              "re-replication that makes only two copies",
              "core/store/Repair",
              "possibleCopies, targets -> safety.mayMoveTo(census.of(file), targets)",
              "Math.min(2, possibleCopies), targets -> targets.size() >= Math.min(2, possibleCopies)",
              "SavedMeansDurable"),
          new PlantedBug(
              "a new leader that forgets drains",
              "core/coordinator/Leader",
              "drains.inherit();",
              "",
              "DrainedMeansUnneeded"),
          new PlantedBug(
              "a restore that skips a dense table",
              "core/table/dense/DensePartition",
              "chain.read(segment, frozen::restorable, changed, exceptions);",
              "",
              "CrashesLeaveResultsIdentical"),
          new PlantedBug(
              "a reply before its round is saved",
              "core/coordinator/checkpoint/CallQueue",
              "open.get(handled++).reply = reply;",
              "open.get(handled++).client.accept(reply);",
              "NeverServedStale"),
          new PlantedBug(
              "no deduplication of a client's retries",
              "api/ServedTable",
              "boolean first = ids.get(id).isEmpty();",
              "boolean first = true;",
              "NeverServedStale"),
          new PlantedBug(
              "a table that forgets update ids and still accepts their stamps",
              "api/ServedTable",
              "partition.of(forgotten).update(partition.index(), latest);",
              "",
              "NeverServedStale",
              Simulation.FIRST_EXPIRING_ID_SEED),
          new PlantedBug(
              "a table that forgets its newest update ids too",
              "api/ServedTable",
              "stamps[stamps.length - 1 - maxStampedIds / 2]",
              "stamps[stamps.length - 1]",
              "OnlyForgottenIdsExpire",
              Simulation.FIRST_EXPIRING_ID_SEED),
          new PlantedBug(
              "a table that accepts stamps from the future",
              "api/ServedTable",
              "|| id.stamp() >= Stamp.ofRound(partition.round()).value()",
              "",
              "OnlyForgottenIdsExpire",
              Simulation.FIRST_EXPIRING_ID_SEED),
          new PlantedBug(
              "_SUCCESS before the parts",
              "core/output/OutputDirectory",
              "files.move(parts);",
              "files.move(Map.of(stagedSuccessFile(publication), location + '/' + SUCCESS)); files.move(parts);",
              "OutputIsWholeAndFinal"),
          new PlantedBug(
              "no resending after a reconnect",
              "core/rpc/Streams",
              "broken = false;",
              "broken = false; unacknowledged.clear();",
              "JobsFinish"),
          new PlantedBug(
              "a link that is judged by its worst path",
              "core/worker/epoch/HealthSampler",
              "roundTripOrWait(peer, now)).min()",
              "roundTripOrWait(peer, now)).max()",
              "OnlySlowMachinesAreBlamed",
              Simulation.FIRST_SLOW_MACHINE_SEED),
          new PlantedBug(
              "a slow processor that no job reacts to",
              "core/health/JobHealth",
              "new Suspect(outlier, TICK_SECONDS, share * TICK_SECONDS);",
              "new Suspect(outlier, TICK_SECONDS, (share *= outlier.resource() == Resource.PROCESSOR ? 0 : 1) * TICK_SECONDS);",
              "SlowWorkerIsLeftOut",
              Simulation.FIRST_SLOW_MACHINE_SEED),
          new PlantedBug(
              "a slow worker left out although it is needed for copies",
              "core/health/JobHealth",
              "serves ? 3 : 2;",
              "1;",
              "EnoughWorkersStay",
              Simulation.FIRST_SLOW_MACHINE_SEED),
          new PlantedBug(
              "a confirmation that does not wait for the records in the store",
              "core/records/RecordLog",
              "case STORED -> isOwner && isStored;",
              "case STORED -> isOwner;",
              "ConfirmedOutlivesTheCluster",
              Simulation.FIRST_LOST_CLUSTER_SEED),
          new PlantedBug(
              "a cluster that begins before the lease of the one that it replaces is over",
              "core/records/RecordImport",
              "scope.sleep(ReadLease.SUCCESSORS_WAIT);",
              "scope.sleep(RETRY_DELAY);",
              "ConfirmedOutlivesTheCluster",
              Simulation.FIRST_LOST_CLUSTER_SEED),
          new PlantedBug(
              "earlier leaders' records that stay in the store",
              "core/records/RecordDirectory",
              "if (term.name().compareTo(own) < 0) {",
              "if (term.name().isEmpty()) {",
              "RecordLogIsBounded",
              Simulation.FIRST_LOST_CLUSTER_SEED),
          new PlantedBug(
              "a repeated round that reads a worker before it has committed",
              "core/shuffle/RemoteReads",
              "|| read.uncommanded() > uncommanded",
              "",
              "CrashesLeaveResultsIdentical",
              Simulation.FIRST_REPEATING_SEED),
          new PlantedBug(
              "a lender that accepts a borrower's run after its own has won",
              "core/kernel/loan/Lender",
              "if (!task.winFor(Winner.BORROWER)) {",
              "if (task.winFor(Winner.BORROWER) && task.isOpen()) {",
              "OneRunOfAPartCounts",
              Simulation.FIRST_LENDING_SEED),
          new PlantedBug(
              "an owner's run that changes a table after it has lost",
              "core/kernel/loan/Lender",
              "needsOwners = true; return winFor(Winner.OWNER);",
              "needsOwners = true; return winFor(Winner.OWNER) || begun;",
              "OneRunOfAPartCounts",
              Simulation.FIRST_LENDING_SEED),
          pauseCountsAsTime("NobodyIsEvicted", Simulation.FIRST_STEADY_SEED),
          pauseCountsAsTime("NobodyIsGivenUp", 1),
          new PlantedBug(
              "a finished job's checkpoint files kept",
              "core/store/WorkerStore",
              "job < horizon",
              "false",
              "OldCheckpointFilesAreRemoved"));

  /** Runs with steady workers must catch it by one invariant, and the rest by another. */
  private static PlantedBug pauseCountsAsTime(String caughtBy, long firstSeed) {
    return new PlantedBug(
        "timeouts that count a node's own pause",
        "core/task/Ticks",
        "scheduler.schedule(LENGTH, () -> { every(scheduler, action); action.run(); });",
"""
long from = scheduler.nowNanos();
scheduler.schedule(LENGTH, () -> {
  every(scheduler, action);
  for (long n = (scheduler.nowNanos() - from) / LENGTH.toNanos(); n > 0; n--) {
    action.run();
  }
});""",
        caughtBy,
        firstSeed);
  }

  @ParameterizedTest(name = "{index}: {0}")
  @FieldSource("BUGS")
  void isCaught(PlantedBug bug, @TempDir Path classes) throws Exception {
    try (URLClassLoader sabotaged = bug.plant(classes)) {
      Method run = sabotaged.loadClass(Simulation.class.getName()).getMethod("run", long.class);

      OptionalLong seed = firstSeedThatCatches(bug, run);

      assertThat(seed).as("a seed that breaks " + bug.caughtBy()).isPresent();
      assertThat(Simulation.run(seed.getAsLong()).verdict())
          .as("that seed without the bug")
          .isEqualTo("passed");
      System.out.printf("%s: %s, at seed %d%n", bug, bug.caughtBy(), seed.getAsLong());
    }
  }

  @Test
  void drainOfAnEarlierProcessIsCaught(@TempDir Path classes) throws Exception {
    PlantedBug bug =
        new PlantedBug(
            "a drain that is confirmed without an answer from the worker",
            "core/coordinator/Drains",
            "unconfirmed.add(new Unconfirmed(worker.get(), newStamp.getAsLong(), client));",
            "client.accept(new Reply.Accepted());",
            "DrainedMeansUnneeded");
    try (URLClassLoader sabotaged = bug.plant(classes)) {
      Class<?> type = sabotaged.loadClass(DrainAfterRestartTest.class.getName());
      Method test = type.getMethod("secondDrainAppliesToTheNewProcess", long.class);

      assertThatThrownBy(() -> test.invoke(type.getConstructor().newInstance(), 1L))
          .cause()
          .hasMessageStartingWith(bug.caughtBy());
    }
  }

  /** The drain then never ends. Only about one seed in 2,000 shows a table with too few copies. */
  @Test
  void twoCopiesDuringADrainAreCaught(@TempDir Path classes) throws Exception {
    assertCaught(
        new PlantedBug(
            "two copies of a published table for as long as a worker is being drained",
            "core/store/Repair",
            "safety.wanted()",
            "Math.min(store.failureDetector.workers().stream().anyMatch(health::isDrained) ? 2 : 3, candidates.size())",
            "in time"),
        PublishedTablesTest.class,
        "tableHasAllItsCopiesElsewhereWhileADrainedWorkerStillRuns",
        classes);
  }

  /** Few seeds publish a table on two workers and then add one. */
  @Test
  void newWorkerThatGetsNoCopiesIsCaught(@TempDir Path classes) throws Exception {
    assertCaught(
        new PlantedBug(
            "no copies on a worker that replaces a lost one",
            "core/store/Repair",
            "|| lacksCopies(file) || safety.awaitsHandOver(census.of(file)) || isCrowded(file)",
            "|| isOnDrainedWorker(file) || census.of(file).sound() < file.holders().size()",
            "in time"),
        CopiesTest.class,
        "tableThatGotItsThirdCopyLaterIsNotDrainedDownToOneByAnyLeader",
        classes);
  }

  /** Few seeds save while a live worker is outside a job of under three. */
  @Test
  void countingOnlyAJobsOwnWorkersIsCaught(@TempDir Path classes) throws Exception {
    assertCaught(
        new PlantedBug(
            "copies that are counted among a job's own workers",
            "core/store/Safety",
            "return Math.max(required, least());",
            "return least();",
            "to match given predicate"),
        CopiesTest.class,
        "tableOfAJobOnOneWorkerIsOnThreeDisksWhenItIsPublished",
        classes);
  }

  /** Few seeds lose two workers for a moment, beside a job that saves or is repaired. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          core/store/Safety | disks.replicationFactor() - inStore | workers | drainLeavesNoFileWithTwoCopiesWhileAFourthWorkerRestarts
          core/store/Safety | holders.size() >= enough | holders.size() >= least() | workersThatTheLeaderBrieflyLosesCostNoFileACopy
          """)
  void forgettingAnAbsentWorkerAtOnceIsCaught(
      String source, String right, String wrong, String test, @TempDir Path classes)
      throws Exception {
    PlantedBug bug =
        new PlantedBug("an absence that counts at once", source, right, wrong, "Expecting");
    assertCaught(bug, CopiesTest.class, test, classes);
  }

  /** The invariant must see it when the update is acknowledged, before any disk is lost. */
  @Test
  void silenceThatLowersTheCopiesIsCaught(@TempDir Path classes) throws Exception {
    assertCaught(
        new PlantedBug(
            "an update that is acknowledged on two disks while a third worker is cut off",
            "core/store/Membership",
            "lost.size() > size - present.size()",
            "lost.size() > 0",
            "AcknowledgedSurvivesTwoDisks"),
        ThreeDisksTest.class,
        "updateThatIsAcknowledgedWhileAWorkerIsCutOffSurvivesBothOtherDisks",
        classes);
  }

  /** Each lost data in 0.4.0. The invariant must see it before any disk is lost. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          core/store/Repair | case SCRUBBING -> isOwn | case SCRUBBING -> true | drainOfALostWorkerWaitsWhileTheOthersAreBackWithEmptyDisks
          core/store/Membership | lost.size() > size - present.size() | lost.size() > Math.min(3, size - present.size()) | firstOfFourLostWorkersStillCountsOnceTheOthersAreDrained
          core/store/Safety | usual = isIrreplaceable ? required | usual = data.content == Content.UPDATES ? required | repairBesideTwoLostWorkersKeepsTheirCopiesOfATableWithoutAThirdDisk
          core/store/Safety | isIrreplaceable ? disks.replicationFactor() - inStore : 1 | data.hadAllCopies && data.content == Content.RESULT ? 1 : isIrreplaceable ? disks.replicationFactor() - inStore : 1 | tableKeepsAControllersCopyWhenOneOfTwoLostWorkersReturns
          """)
  void copyThatIsLostToADrainOrARepairIsCaught(
      String source, String right, String wrong, String test, @TempDir Path classes)
      throws Exception {
    PlantedBug bug = new PlantedBug(test, source, right, wrong, "OnlyADrainLowersCopies");
    assertCaught(bug, LostWorkersTest.class, test, classes);
  }

  /** The same bug as in {@link #BUGS}, which a directed test must catch too. */
  @Test
  void lookupThatDoesNotConfirmItsLeaderIsCaught(@TempDir Path classes) throws Exception {
    assertCaught(
        new PlantedBug(
            "a lookup that does not confirm its leader",
            "core/coordinator/catalog/TableRequests",
            "term.confirm(() -> leading.complete(true));",
            "leading.complete(true);",
            "VersionGone"),
        PublishedTablesTest.class,
        "deposedLeaderDoesNotPassOffAReplacedVersionAsTheLatest",
        classes);
  }

  private static void assertCaught(PlantedBug bug, Class<?> tests, String name, Path classes)
      throws Exception {
    try (URLClassLoader sabotaged = bug.plant(classes)) {
      Class<?> type = sabotaged.loadClass(tests.getName());
      Method test = type.getMethod(name);

      assertThatThrownBy(() -> test.invoke(type.getConstructor().newInstance()))
          .cause()
          .hasMessageContaining(bug.caughtBy());
    }
  }

  /** Few seeds have work so uneven that the others wait for seconds, so a skewed job catches it. */
  @Test
  void processorThatIsJudgedByItsLoadIsCaught(@TempDir Path classes) throws Exception {
    PlantedBug bug =
        new PlantedBug(
            "a processor that is judged by its load and not by its speed",
            "core/health/Sample",
            ">= resource.slowCost(medianCost);",
            ">= (resource == Resource.PROCESSOR ? 0 : resource.slowCost(medianCost));",
            "worker-10 processor");
    try (URLClassLoader sabotaged = bug.plant(classes)) {
      Class<?> type = sabotaged.loadClass(SlowMachinesTest.class.getName());
      Method test = type.getMethod("ownerOfAHeavyPartitionIsReportedAsSlowestButNotBlamed");
      assertThatThrownBy(() -> test.invoke(type.getConstructor().newInstance()))
          .cause()
          .hasMessageContaining(bug.caughtBy());
    }
  }

  @Test
  void aBugThatNoLongerAppliesSaysSo(@TempDir Path classes) {
    PlantedBug bug = new PlantedBug("stale", "core/rpc/Streams", "long gone;", "", "none");

    assertThatThrownBy(() -> bug.plant(classes)).hasMessageContaining("no longer applies");
  }

  @Test
  void bugIsStillPlantedAfterItsClassAndAVariableWereRenamed(@TempDir Path classes)
      throws Exception {
    PlantedBug bug =
        new PlantedBug(
            "renamed", "core/old/OldName", "oldName |= sent;", "oldName = sent;", "none");

    bug.plant(classes).close();

    assertThat(classes.resolve("tessera/core/worker/epoch/QuietRoundVote.class")).exists();
  }

  /** A long search tries ever more seeds at once, on the cores that shorter ones have left. */
  private static OptionalLong firstSeedThatCatches(PlantedBug bug, Method run) {
    OptionalLong found = OptionalLong.empty();
    for (int tried = 0; tried < mostSeeds(bug) && found.isEmpty(); ) {
      int end = Math.min(mostSeeds(bug), tried + 1 + tried / SEEDS_BEFORE_WIDENING);
      found =
          LongStream.range(bug.firstSeed() + tried, bug.firstSeed() + end)
              .parallel()
              .filter(each -> verdict(run, each).equals(bug.caughtBy()))
              .findFirst();
      tried = end;
    }
    return found;
  }

  private static int mostSeeds(PlantedBug bug) {
    boolean oneKind =
        bug.firstSeed() == Simulation.FIRST_SLOW_MACHINE_SEED
            || bug.firstSeed() == Simulation.FIRST_STEADY_SEED;
    return oneKind ? SimulationTest.SEEDS_OF_ONE_KIND : MOST_SEEDS;
  }

  private static String verdict(Method run, long seed) {
    try {
      Object result = run.invoke(null, seed);
      return (String) result.getClass().getMethod("verdict").invoke(result);
    } catch (ReflectiveOperationException e) {
      throw new AssertionError(e);
    }
  }
}
