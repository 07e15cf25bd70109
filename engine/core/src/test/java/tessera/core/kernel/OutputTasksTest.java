package tessera.core.kernel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import tessera.api.Codec;
import tessera.api.Lifetime;
import tessera.api.LongAggregate;
import tessera.api.LongTable;
import tessera.api.Merge;
import tessera.api.Output;
import tessera.api.Partition;
import tessera.api.Partitioner;
import tessera.api.Shared;
import tessera.core.job.RoundReport;

class OutputTasksTest {
  private static final long SECOND = 1_000_000_000;

  private record Handles(Output output, LongTable table, LongAggregate lines, Shared<Long> value) {}

  private final List<Handles> declared = new ArrayList<>();
  private final FakeWorkers workers =
      new FakeWorkers(
          2,
          1 << 16,
          List.of("--output", "/out"),
          tables ->
              declared.add(
                  new Handles(
                      tables.output(),
                      tables.longs("table", Partitioner.hash(), Merge.sum(), Lifetime.ROUND),
                      tables.longAggregate("lines", Merge.sum()),
                      tables.shared("value", Codec.LONG))));
  private final Handles job = declared.getFirst();
  private final List<Integer> ran = new ArrayList<>();

  @Test
  void finishedPartitionIsReportedWithoutRunningItsKernel() {
    RoundReport first = passInNewEpoch("-a", 7, _ -> {});
    RoundReport again = passInNewEpoch("-b", 7, _ -> {});

    assertThat(ran).isEmpty();
    assertThat(again.outcome().keptParts().values())
        .hasSize(FakeWorkers.PARTITIONS)
        .containsOnly("-a");
    assertThat(again.checksums()).isEqualTo(first.checksums());
    assertThat(again.outcome().longs()[job.lines.index()]).isEqualTo(FakeWorkers.PARTITIONS);
  }

  @Test
  void onARemoteStoreOnlyLargeOrSlowTasksGetCommitMarkers() {
    workers.partPrefix = "hdfs://host/part-";
    passInNewEpoch(
        "-a",
        7,
        partition -> {
          if (partition.index() == 1) {
            partition.of(job.output).add("x".repeat(8 << 20)).endLine();
          } else if (partition.index() == 2) {
            workers.files.nanos += 5 * SECOND;
          }
        });
    passInNewEpoch("-b", 7, _ -> {});

    assertThat(ran).hasSize(FakeWorkers.PARTITIONS - 2).doesNotContain(1, 2);
  }

  @Test
  void partsOfAnotherCheckpointDoNotCount() {
    passInNewEpoch("-a", 7, _ -> {});
    RoundReport again = passInNewEpoch("-b", 8, _ -> {});

    assertThat(ran).hasSize(FakeWorkers.PARTITIONS);
    assertThat(again.outcome().keptParts()).isEmpty();
  }

  @Test
  void partsCountOnlyUnderTheSharedValuesThatTheyWereMadeWith() {
    workers.shared = Map.of(job.value.index(), Codec.LONG.encode(1L));
    passInNewEpoch("-a", 7, _ -> {});
    passInNewEpoch("-b", 7, _ -> {});
    assertThat(ran).isEmpty();

    workers.shared = Map.of(job.value.index(), Codec.LONG.encode(2L));
    passInNewEpoch("-c", 7, _ -> {});
    assertThat(ran).hasSize(FakeWorkers.PARTITIONS);
  }

  @Test
  void laterPassOfTheSameKernelRuns() {
    passInNewEpoch("-a", 7, _ -> {});
    passInNewEpoch("-b", 7, _ -> {});
    workers.round(partition -> ran.add(partition.index()));

    assertThat(ran).hasSize(FakeWorkers.PARTITIONS);
  }

  @Test
  void kernelThatChangedATableRunsAgain() {
    Consumer<Partition> changes =
        partition -> {
          switch (partition.index()) {
            case 0 -> partition.of(job.table).update(5, 1);
            case 1 -> partition.keep(job.table);
            case 2 -> partition.clear(job.table);
            default -> {}
          }
        };
    passInNewEpoch("-a", 7, changes);
    passInNewEpoch("-b", 7, changes);

    assertThat(ran).containsExactlyInAnyOrder(0, 1, 2);
  }

  @Test
  void commitMarkerThatWasCutShortOrHasLostItsPartDoesNotCount() {
    passInNewEpoch("-a", 7, _ -> {});
    workers.files.contents.remove("part-00002-a");
    workers.files.contents.replaceAll(
        (name, bytes) ->
            name.startsWith("_done-00001") ? Arrays.copyOf(bytes, bytes.length - 1) : bytes);
    passInNewEpoch("-b", 7, _ -> {});

    assertThat(ran).containsExactlyInAnyOrder(1, 2);
  }

  @Test
  void partThatTheStoreIsSlowToTakeIsWrittenAgainAndCountsOnce() {
    RoundReport report = passWithSlowWrites(() -> ran.size() == 2);

    assertThat(ran).hasSize(FakeWorkers.PARTITIONS + 1);
    assertThat(report.outcome().keptParts()).isEqualTo(Map.of(ran.get(1), "-again-a"));
    assertThat(workers.files.nanos).isEqualTo(2 * SECOND);
    assertThat(report.outcome().longs()[job.lines.index()]).isEqualTo(FakeWorkers.PARTITIONS);
    assertThat(report.checksums())
        .hasSize(FakeWorkers.PARTITIONS)
        .containsOnly(report.checksums()[0]);
  }

  @Test
  void workerGivesUpOnlyOnePartIfTheWholeStoreIsSlow() {
    RoundReport report = passWithSlowWrites(() -> ran.size() >= 2);

    assertThat(ran).hasSize(FakeWorkers.PARTITIONS + 1);
    assertThat(report.checksums())
        .hasSize(FakeWorkers.PARTITIONS)
        .containsOnly(report.checksums()[0]);
  }

  private RoundReport passWithSlowWrites(BooleanSupplier slow) {
    return passInNewEpoch(
        "-a",
        7,
        partition -> {
          workers.files.nanosPerWrite = slow.getAsBoolean() ? SECOND : 0;
          for (int line = 0; line < 200_000; line++) {
            partition.of(job.output).add(line).endLine();
          }
        });
  }

  /** No two epochs write the same lines. */
  private RoundReport passInNewEpoch(String suffix, long checkpoint, Consumer<Partition> rest) {
    workers.numbered = false;
    workers.partSuffix = suffix;
    workers.checkpoint = checkpoint;
    workers.startEpoch(2);
    ran.clear();
    return workers.round(
        partition -> {
          ran.add(partition.index());
          partition.of(job.output).add(suffix).endLine();
          partition.update(job.lines, 1);
          rest.accept(partition);
        });
  }
}
