package tessera.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.testkit.world.EventQueue.SECOND;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import tessera.api.Job;
import tessera.api.Merge;
import tessera.api.Partitioner;
import tessera.protocol.Event;
import tessera.protocol.JobSpec;
import tessera.protocol.JobState;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.ClusterShape;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.Disk;
import tessera.testkit.world.Latencies;
import tessera.testkit.world.Machine;
import tessera.testkit.world.SeededRandom;
import tessera.testkit.world.World;

/** A restore only opens sorted runs, so damage to their blocks shows once rounds have begun. */
class OpenedRunsTest {
  private static final int KEYS = 40_000;
  private static final int ROUNDS = 60;

  @AutoClose private final World world = new World(new SeededRandom(1), Latencies.USUAL);

  private final Cluster cluster = new Cluster(world, ClusterShape.plain(3));

  @Test
  void blockThatIsBadOnTwoHoldersIsReadFromTheThird() {
    Submission job = restartWithDamage(2);
    assertThat(causes(job)).noneMatch(cause -> cause.contains("an opened table"));
    assertThat(kinds(job)).contains("recovery").doesNotContain("checkpoint_lost");
  }

  @Test
  void blockThatIsBadEverywhereEndsTheEpochAndTheNextRestoreFindsTheLoss() {
    Submission job = restartWithDamage(3);
    assertThat(causes(job)).filteredOn(cause -> cause.contains("an opened table")).hasSize(1);
    assertThat(kinds(job)).containsSubsequence("recovery", "bad_copy", "checkpoint_lost");
  }

  /** Returns once the job, which checks its own table, is done. */
  private Submission restartWithDamage(int holders) {
    // A worker with more memory would not open such small pieces.
    world.limitTablesAlike(8 << 10);
    cluster.offer("job", OpenedRunsTest::summing);
    Submission job =
        new Submission(
            cluster, new JobSpec("job", 1, "job", new byte[0], List.of(), "/", 3, 1, "", 1, 0));
    job.submit();
    await(() -> kinds(job).contains("checkpoint"));
    cluster.workers().forEach(Machine::kill);
    cluster.workers().subList(0, holders).forEach(worker -> damageBlocks(worker.disk()));
    cluster.workers().forEach(cluster::start);
    await(() -> job.state().stopped());
    assertThat(job.state()).isEqualTo(JobState.DONE);
    return job;
  }

  /**
   * Damages one key's record. It sorts early, and so lies in a full piece, which is only opened.
   */
  private static void damageBlocks(Disk disk) {
    byte[] record =
        ByteBuffer.allocate(18)
            .order(ByteOrder.LITTLE_ENDIAN)
            .putShort((short) 0x0808)
            .putLong(0x4E20)
            .putLong(0x4E20)
            .array();
    for (String file : disk.filesUnder(Cluster.STATE + "/checkpoint-files")) {
      byte[] bytes = disk.read(file).orElseThrow();
      int at = new String(bytes, ISO_8859_1).indexOf(new String(record, ISO_8859_1));
      if (at >= 0) {
        bytes[at + record.length - 1] ^= 1;
        disk.put(file, bytes);
      }
    }
  }

  private static Job summing() {
    return (tables, _) -> {
      var sums = tables.longs("sums", Partitioner.hash(), Merge.sum());
      var fill =
          tables.kernel(
              "fill",
              partition -> {
                for (long key = 0; key < KEYS; key++) {
                  partition.of(sums).update(key, key);
                }
              });
      var check =
          tables.kernel(
              "check",
              partition -> {
                long[] total = {0};
                partition.of(sums).forEach((_, value) -> total[0] += value);
                assertThat(total[0]).isEqualTo((long) KEYS * (KEYS - 1) / 2);
              });
      return controller -> {
        controller.round(fill);
        for (int round = 0; round < ROUNDS; round++) {
          controller.round(check);
        }
      };
    };
  }

  private void await(BooleanSupplier condition) {
    assertThat(world.eventQueue().runUntil(condition, 300 * SECOND)).isTrue();
  }

  private static List<String> kinds(Submission job) {
    return job.events().stream().map(Event::kind).toList();
  }

  private static List<String> causes(Submission job) {
    return job.events().stream()
        .filter(event -> event.kind().equals("fault"))
        .flatMap(event -> event.get("cause").stream())
        .toList();
  }
}
