package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.testkit.world.EventQueue.SECOND;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Controller;
import tessera.api.TableRequest;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.Machine;
import tessera.testkit.world.World;

/** A job gives its checkpoint up for the store's copy only once that has been read. */
class StoreFallbackTest extends CountingCluster {
  private static final String STORE = World.SHARED + "/store";

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void operatorWhoChoosesABadCopyCostsTheDisksNothing(boolean gone) {
    serveOneKey();
    cluster.workers().forEach(Machine::refuseSharedWrites);
    client.ask(
        callOf("job", new TableRequest.Update(1, 1, new TableRequest.NamedId("2"))), _ -> {});
    world.eventQueue().runFor(SECOND);
    assertThat(get("job")).isEqualTo(101);
    List<Runnable> disks = cluster.workers().stream().map(each -> each.disk().backUp()).toList();
    restartOnEmptyDisks();
    assertThat(failureOf("job")).contains("--from-store");
    spoilStore(gone);

    Reply reply = ask(new Request.Resume("job", Optional.empty(), true));
    world.eventQueue().runFor(5 * SECOND);
    cluster.workers().forEach(Machine::kill);
    disks.forEach(Runnable::run);
    cluster.workers().forEach(Machine::allowSharedWrites);
    cluster.workers().forEach(cluster::start);
    world.eventQueue().runFor(20 * SECOND);
    ask(new Request.Resume("job"));

    assertThat(get("job")).isEqualTo(101);
    assertThat(reply).isInstanceOf(Reply.Refused.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void batchJobWithABadCopyWaitsForItsHolders(boolean gone) {
    Submission job = submit(counting(5).withStore(STORE));
    awaitRound(job, 8);
    spoilStore(gone);
    List<Machine> away = cluster.workers().subList(1, WORKERS);
    away.forEach(Machine::kill);
    world.eventQueue().runFor(8 * SECOND);
    away.forEach(cluster::start);

    requireExact(job);
    assertThat(numbers(job, "recovery", "from_round")).containsOnly(5);
  }

  @Test
  void batchJobRepeatsNoRoundWhenAllItsWorkersLeaveWithNotice() {
    Submission job = submit(counting(100).withStore(STORE));
    awaitRound(job, 3);
    for (Machine worker : cluster.workers()) {
      cluster.giveNotice(worker, Duration.ofSeconds(10), _ -> takeAway(worker));
    }
    world.eventQueue().runFor(30 * SECOND);
    cluster.addWorker();

    requireExact(job);
    assertThat(numbers(job, "round", "round")).hasSize(ROUNDS);
  }

  @Test
  void servingJobWaitsForASlowStoreWhenItsWorkersReturnEmpty() {
    Submission job = serveOneKey();
    world.shared().health().stallUnder(STORE, 15 * SECOND);
    restartOnEmptyDisks();

    assertThat(get("job")).isEqualTo(100);
    assertThat(job.failure()).isEmpty();
  }

  @Test
  void servingJobFailsIfTheStoreIsDamagedToo() {
    serveOneKey();
    spoilStore(false);
    restartOnEmptyDisks();

    assertThat(failureOf("job")).contains("put a copy back").doesNotContain("has all of it");
  }

  private Submission serveOneKey() {
    cluster.offer(
        "job",
        () ->
            (tables, _) -> {
              serveCounts(tables);
              return Controller::serveForever;
            });
    Submission job = submit(spec(List.of()).withStore(STORE));
    call("job", new TableRequest.Update(1, 100, new TableRequest.NamedId("1")));
    world.eventQueue().runFor(25 * SECOND);
    return job;
  }

  private void restartOnEmptyDisks() {
    cluster.workers().forEach(CountingCluster::takeAway);
    cluster.workers().forEach(cluster::start);
  }

  private void spoilStore(boolean gone) {
    world.shared().filesUnder(STORE).forEach(gone ? world.shared()::lose : world.shared()::corrupt);
  }
}
