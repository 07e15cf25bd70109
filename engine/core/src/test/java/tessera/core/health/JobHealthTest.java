package tessera.core.health;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.core.health.FakeCluster.workers;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import tessera.core.health.HealthLedger.Finding;
import tessera.core.health.Judge.Action;
import tessera.core.task.Ticks;
import tessera.protocol.Health;
import tessera.protocol.Member;

class JobHealthTest {
  private static final Judge.Costs CHEAP = new Judge.Costs(0, 0, false);
  private static final int NEVER = -1;

  private final FakeCluster cluster = new FakeCluster();
  private Predicate<Member> awaited = _ -> false;

  @Test
  void slowWorkersStayIfTheOthersHaveNoRoomForTheTables() {
    List<Member> all = workers(12);
    assertThat(chosen(2, all, false, 6900)).isEqualTo(all.subList(2, 12));
    assertThat(chosen(2, all, false, 7500)).isEqualTo(all.subList(1, 12));
    assertThat(chosen(2, all, false, 8000)).isEqualTo(all);
  }

  @Test
  void aServingJobKeepsThreeWorkersForItsCopies() {
    assertThat(chosen(1, workers(3), true, 0)).hasSize(3);
    assertThat(chosen(1, workers(4), true, 0)).hasSize(3);
  }

  @Test
  void atMostAQuarterOfTheWorkersAreLeftOut() {
    assertThat(chosen(9, workers(20), false, 0)).hasSize(15);
  }

  @Test
  void leavingOutOneSlowWorkerDoesNotTakeBackAnother() {
    List<Member> all = workers(12);
    JobHealth job = cluster.newJob(false);
    all.forEach(each -> cluster.report(each, Health.UNKNOWN, false, 0));
    for (int slow = 0; slow < 2; slow++) {
      // Longer than the first one's back-off.
      for (int tick = 0; tick < 20 * Ticks.PER_SECOND; tick++) {
        cluster.tick();
      }
      cluster.ledger.nameSlow(new Finding(all.get(slow), Resource.LINK, ""));
      assertThat(job.begin(all, 1, all.subList(slow, 12)))
          .as("in a move that was planned with it")
          .isEqualTo(all.subList(slow, 12));
      assertThat(job.begin(all, 1, List.of())).isEqualTo(all.subList(slow + 1, 12));
    }
    assertThat(job.slowHosts()).containsExactlyInAnyOrder("w0", "w1");
    assertThat(job.chooseAgain(all, 1)).contains(all.get(0)).doesNotContain(all.get(1));
  }

  @Test
  void startIsLateOnlyIfItIsFarSlowerThanTheMedianAndCostsMoreThanADeath() {
    assertThat(Judge.isLateToStart(4.2, 0.1)).isFalse();
    assertThat(Judge.isLateToStart(5, 0.1)).isTrue();
    assertThat(Judge.isLateToStart(14, 10)).isFalse();
    assertThat(Judge.isLateToStart(16, 10)).isTrue();
  }

  @Test
  void startIsNeverLateWhileTheWorkersOwnProcessesCompete() {
    List<Member> all = workers(12);
    JobHealth job = cluster.newJob(false);
    cluster.report(all.get(0), Health.UNKNOWN, true, 0);
    cluster.report(all.get(1), Health.UNKNOWN, false, 0);
    for (int tick = 0; tick < 30 * Ticks.PER_SECOND; tick++) {
      cluster.tick();
      job.chargeStart(all.subList(2, 12), all.subList(0, 2));
    }

    assertThat(all).filteredOn(job::isLateToStart).containsExactly(all.get(1));
  }

  @Test
  void theDearerAMoveTheLongerASlowWorkerStays() {
    // The others are idle for 60% of the time, of which 10% is tolerated.
    assertThat(secondsUntilLeftOut(0.4, _ -> true, CHEAP)).isBetween(3, 4);
    assertThat(secondsUntilLeftOut(0.4, _ -> true, new Judge.Costs(10, 0, false)))
        .isBetween(23, 24);
  }

  @Test
  void outlierThatNobodyWaitsForIsNeitherNamedNorLeftOut() {
    assertThat(secondsUntilLeftOut(0.95, _ -> true, CHEAP)).isEqualTo(NEVER);
    assertThat(cluster.ledger.findingOn(workers(1).getFirst())).isEmpty();
    assertThat(cluster.ledger.shouldStorageAvoid(workers(1).getFirst())).isTrue();
  }

  @Test
  void faultThatComesAndGoesAddsUp() {
    assertThat(secondsUntilLeftOut(0.4, second -> second % 2 == 0, CHEAP)).isBetween(6, 9);
  }

  @Test
  void rareOutliersAreForgiven() {
    assertThat(secondsUntilLeftOut(0.4, second -> second % 20 < 2, CHEAP)).isEqualTo(NEVER);
  }

  @Test
  void outliersJustAfterTheLeaderWasPausedAreNoEvidence() {
    LongPredicate afterEachPause =
        second -> {
          cluster.pauseLeader(second % 5 == 0 ? 2_000_000_000L : 0);
          return second % 5 < 3;
        };
    assertThat(secondsUntilLeftOut(0.1, afterEachPause, CHEAP)).isEqualTo(NEVER);
  }

  @Test
  void rollbackWaitsForTheWorkThatItWouldRepeat() {
    Judge.Costs costs = new Judge.Costs(2, 30, false);
    assertThat(Judge.decide(suspect(Resource.LINK, 3), costs)).isEqualTo(Action.STAY);
    assertThat(Judge.decide(suspect(Resource.LINK, 4), costs)).isEqualTo(Action.MOVE);
    assertThat(Judge.decide(suspect(Resource.LINK, 13), costs)).isEqualTo(Action.ROLL_BACK);
    assertThat(Judge.decide(suspect(Resource.PROCESSOR, 13), costs)).isEqualTo(Action.MOVE);
    assertThat(Judge.decide(suspect(Resource.PROCESSOR, 24), costs)).isEqualTo(Action.ROLL_BACK);
  }

  @Test
  void slowProcessorDuringOutputIsGivenAsLongAsTheRollbackWouldRepeat() {
    Judge.Costs costs = new Judge.Costs(0.5, 8, true);
    assertThat(Judge.decide(suspect(Resource.PROCESSOR, 9), costs)).isEqualTo(Action.MOVE);
    assertThat(Judge.decide(suspect(Resource.PROCESSOR, 10), costs)).isEqualTo(Action.ROLL_BACK);
  }

  @Test
  void slowProcessorIsLeftOutOfTheFirstLoadThoughNobodyWaitsYet() {
    List<Member> members = workers(12);
    JobHealth job = cluster.newJob(false);
    for (int tick = 0; tick < 6 * Ticks.PER_SECOND; tick++) {
      for (Member member : members) {
        long nanos = FakeCluster.SAMPLE_NANOS;
        Health.Usage processor =
            new Health.Usage(nanos, member.equals(members.getFirst()) ? nanos / 4 : nanos);
        cluster.report(
            member,
            new Health(
                1 + tick / FakeCluster.SAMPLE_TICKS, nanos, processor, Health.Usage.NONE, 0, 0, 0),
            false,
            0);
      }
      cluster.tick();
      job.charge(members, new JobHealth.Activity(true, true, _ -> false));
    }

    assertThat(job.decide(members, CHEAP)).isEqualTo(Action.MOVE);
  }

  /** The costs are those of a worker that ran a seventh of the time, among four on four cores. */
  @Test
  void processorThatStaysJustUnderTheMarginIsLeftOut() {
    assertThat(isLeftOutAtCost(5, 1.6, 8)).isTrue();
    assertThat(isLeftOutAtCost(4, 1.6, 30)).isTrue();
    assertThat(isLeftOutAtCost(2.5, 1, 30)).isTrue();
  }

  @Test
  void processorThatLagsBrieflyOrLittleIsKept() {
    assertThat(isLeftOutAtCost(4, 1.6, 8)).isFalse();
    assertThat(isLeftOutAtCost(2, 1, 600)).isFalse();
    assertThat(isLeftOutAtCost(4, 2, 600)).isFalse();
  }

  @Test
  void slowWorkerIsLeftOutThoughItHasMostOfTheThreads() {
    List<Member> members = new ArrayList<>(workers(4));
    members.set(0, new Member("w0", 1, "w0:1", "", 64, FakeCluster.HEAP_BYTES));

    assertThat(isLeftOutAtCost(members, 4, 1, 600)).isTrue();
  }

  @Test
  void stalledDiskIsNamedOnlyIfItStaysSlowWhileOthersWork() {
    Member stalled = workers(1).getFirst();
    Health.Usage working = new Health.Usage(5_000_000, 4 << 20);
    JobHealth job = cluster.newJob(false);

    stallFirstDisk(job, 16, Health.Usage.NONE);
    // When a stall of all disks ends, the others' samples may arrive first.
    stallFirstDisk(job, 1, working);
    assertThat(cluster.ledger.findingOn(stalled)).isEmpty();
    assertThat(cluster.ledger.shouldStorageAvoid(stalled)).isTrue();

    stallFirstDisk(job, 4, working);
    assertThat(cluster.ledger.findingOn(stalled)).isPresent();

    // Nobody waits for it, so it stays.
    stallFirstDisk(job, 60, working);
    assertThat(job.decide(workers(12), CHEAP)).isEqualTo(Action.STAY);
  }

  @Test
  void stalledDiskThatAStepWaitsForIsLeftOutThoughTheOthersAreIdle() {
    JobHealth job = cluster.newJob(false);
    awaited = workers(1).getFirst()::equals;

    stallFirstDisk(job, 16, Health.Usage.NONE);

    assertThat(job.decide(workers(12), CHEAP)).isEqualTo(Action.MOVE);
  }

  private void stallFirstDisk(JobHealth job, int samples, Health.Usage otherDisks) {
    List<Member> members = workers(12);
    long nanos = FakeCluster.SAMPLE_NANOS;
    for (int tick = 0; tick < samples * FakeCluster.SAMPLE_TICKS; tick++) {
      long number = 1 + cluster.clock.now() / FakeCluster.SAMPLE_TICKS;
      for (Member member : members) {
        Health.Usage disk =
            member.equals(members.getFirst()) ? new Health.Usage(nanos, 0) : otherDisks;
        cluster.report(
            member, new Health(number, nanos, Health.Usage.NONE, disk, 0, 0, 0), false, 0);
      }
      cluster.tick();
      job.charge(members, new JobHealth.Activity(false, true, awaited));
      job.decide(members, CHEAP);
    }
  }

  /** For ten minutes, three workers do the same work as a slower fourth, and wait for it. */
  private static boolean isLeftOutAtCost(double slowCost, double usualCost, int seconds) {
    return isLeftOutAtCost(workers(4), slowCost, usualCost, seconds);
  }

  private static boolean isLeftOutAtCost(
      List<Member> members, double slowCost, double usualCost, int seconds) {
    FakeCluster cluster = new FakeCluster();
    JobHealth job = cluster.newJob(false);
    long nanos = FakeCluster.SAMPLE_NANOS;
    long work = (long) (nanos / slowCost);
    for (int tick = 0; tick < seconds * Ticks.PER_SECOND; tick++) {
      long number = 1 + cluster.clock.now() / FakeCluster.SAMPLE_TICKS;
      for (Member member : members) {
        long busy = member.equals(members.getFirst()) ? nanos : (long) (work * usualCost);
        Health.Usage processor = new Health.Usage(busy * member.threads(), work * member.threads());
        cluster.report(
            member, new Health(number, nanos, processor, Health.Usage.NONE, 0, 0, 0), false, 0);
      }
      cluster.tick();
      job.charge(members, new JobHealth.Activity(false, true, _ -> false));
      if (job.decide(members, CHEAP) != Action.STAY) {
        return true;
      }
    }
    return false;
  }

  private static Judge.Suspect suspect(Resource resource, double waitedSeconds) {
    return new Judge.Suspect(
        new Finding(FakeCluster.worker("w"), resource, ""), waitedSeconds, waitedSeconds);
  }

  /** The first of twelve workers has a slow link in the given seconds. */
  private int secondsUntilLeftOut(double busy, LongPredicate slowIn, Judge.Costs costs) {
    List<Member> members = workers(12);
    for (int tick = 0; tick < 5 * Ticks.PER_SECOND; tick++) {
      cluster.tick();
    }
    JobHealth job = cluster.newJob(false);
    for (int tick = 0; tick < 200 * Ticks.PER_SECOND; tick++) {
      boolean slow = slowIn.test(tick / Ticks.PER_SECOND);
      long number = 1 + cluster.clock.now() / FakeCluster.SAMPLE_TICKS;
      for (Member member : members) {
        long millis = slow && member.equals(members.getFirst()) ? 400 : 5;
        cluster.report(member, FakeCluster.sample(number, busy, millis), false, 0);
      }
      cluster.tick();
      job.charge(members, new JobHealth.Activity(false, true, _ -> false));
      if (job.decide(members, costs) != Action.STAY) {
        return (tick + 1) / Ticks.PER_SECOND;
      }
    }
    return NEVER;
  }

  /** Whom a job chooses when the first workers are named slow. */
  private static List<Member> chosen(int slow, List<Member> all, boolean serves, long tableBytes) {
    FakeCluster cluster = new FakeCluster();
    JobHealth job = cluster.newJob(serves);
    cluster.report(all.getFirst(), Health.UNKNOWN, false, tableBytes);
    cluster.tick();
    all.subList(0, slow)
        .forEach(each -> cluster.ledger.nameSlow(new Finding(each, Resource.LINK, "")));
    return job.choose(all, 1);
  }
}
