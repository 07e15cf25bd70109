package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.testkit.world.EventQueue.MILLISECOND;
import static tessera.testkit.world.EventQueue.SECOND;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Codec;
import tessera.api.Job;
import tessera.api.LongTable;
import tessera.api.Merge;
import tessera.api.Partitioner;
import tessera.protocol.ProcessExit;
import tessera.protocol.Request;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.Machine;
import tessera.testkit.world.Observer;
import tessera.testkit.world.World;

/** When a job may give its checkpoint up, and what follows. */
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

  @ParameterizedTest
  @CsvSource({"0, 40, false", "0, 90, true", "300, 200, false", "300, 400, true"})
  void lastCopyInAStoreIsAwaitedForAMinuteOrAsLongAsItTookToMake(
      int pausedSeconds, int outageSeconds, boolean givenUp) {
    Submission job = submit(counting(2).withStore(World.SHARED + "/store"));
    awaitRound(job, 1);
    cluster.workers().forEach(Machine::kill);
    world.eventQueue().runFor(pausedSeconds * SECOND);
    cluster.workers().forEach(cluster::start);
    awaitRound(job, 9);
    world.eventQueue().after(outageSeconds * SECOND, world.shared().health().failReads());

    cluster.workers().forEach(CountingCluster::takeAway);
    cluster.workers().forEach(cluster::start);
    world.eventQueue().runFor(outageSeconds * SECOND);

    requireExact(job);
    assertThat(kinds(job).contains("checkpoint_lost")).isEqualTo(givenUp);
  }

  @Test
  void repeatedRoundsAreProgress() {
    Submission job = submit(counting(17));
    awaitRound(job, 18);
    cluster.workers().forEach(CountingCluster::takeAway);
    cluster.workers().forEach(cluster::start);
    await(() -> kinds(job).contains("checkpoint_lost"));

    for (int crash = 0; crash < 4; crash++) {
      int before = numbers(job, "round", "round").size();
      await(() -> numbers(job, "round", "round").size() > before + 2 || job.state().stopped());
      cluster.controllers().getFirst().process().orElseThrow().children().stream()
          .filter(child -> child.job().equals("count"))
          .findFirst()
          .ifPresent(driver -> driver.end(new ProcessExit(ProcessExit.Cause.CRASHED, "crashed")));
    }

    requireExact(job);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoredJobThatNoLongerServesIsNotRecomputed(boolean upgrade) {
    Set<Long> seen = new HashSet<>();
    cluster.offer("job", () -> readingKeyOne(true, seen));
    Submission serving = submit(spec(List.of()));
    ask(new Request.Call("job", "add", List.of(Codec.LONG.encode(1L))));
    awaitRound(serving, 50);
    terminal.backUp();
    serving.cancel();
    await(() -> serving.state().stopped());
    world.eventQueue().runFor(SECOND);
    seen.clear();
    cluster.offer("job", () -> readingKeyOne(false, seen));
    terminal.restore(Optional.empty());
    await(() -> !seen.isEmpty());

    cluster.machines().forEach(Machine::kill);
    if (upgrade) {
      world.eventQueue().runFor(SECOND);
      OldStore.setFormat(cluster, 9);
      cluster.ensemble().metadata().keySet().removeIf(key -> key.startsWith("from-backup-"));
    }
    seen.clear();
    cluster.controllers().forEach(cluster::start);
    cluster.addWorker();
    world.eventQueue().runUntil(() -> !seen.isEmpty(), 60 * SECOND);
    cluster.workers().subList(0, WORKERS).forEach(cluster::start);
    await(() -> !seen.isEmpty());

    assertThat(seen).containsExactly(100L);
  }

  /** Its first round takes a call, and all others read what that has left. */
  private static Job readingKeyOne(boolean serves, Set<Long> seen) {
    return (tables, _) -> {
      LongTable counts = tables.longs("counts", Partitioner.hash(), Merge.sum());
      var read = tables.kernel("read", partition -> seen.add(partition.of(counts).get(1)));
      if (serves) {
        tables.service(
            "add",
            Codec.LONG,
            Codec.LONG,
            key -> key,
            Partitioner.hash(),
            (partition, keys) -> {
              keys.forEach(key -> partition.of(counts).update(key, 100));
              return keys;
            });
      }
      return controller ->
          controller.loop(
              Codec.BOOLEAN,
              serves,
              _ -> true,
              takesCalls -> {
                if (takesCalls) {
                  controller.serve();
                } else {
                  controller.round(read);
                }
                return false;
              });
    };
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
