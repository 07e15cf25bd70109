package tessera.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import tessera.api.Codec;
import tessera.api.Job;
import tessera.api.Output;

/** Tables that every worker reads whole, and the limits that they lift. */
@ExtendWith(TesseraExtension.class)
@Tag("slow")
class ReplicaTest {
  private static final int ROUNDS = 4;
  private static final int OVER_THE_LIMIT = (48 << 20) + 1;

  @Test
  void everyRoundSeesExactlyTheRowsOfTheLastBarrierThroughCrashes(JobTester tester) {
    // Several pages from each worker.
    JobResult result = tester.crashRuns(4).run(() -> changing(600, 1500, ReplicaTest::describe));

    assertThat(result.lines())
        .hasSize(6 * ROUNDS)
        .containsOnly("1 0 0", "2 599 898500", "3 598 1794000", "4 597 2686500");
  }

  @Test
  void eachWorkerBuildsOneReplicaInARound(JobTester tester) {
    AtomicInteger built = new AtomicInteger();
    tester.workers(2).partitions(8).crashRuns(0);
    tester.run(() -> changing(9, 1, _ -> built.incrementAndGet() > 0 ? "built" : ""));

    assertThat(built).hasValue(2 * ROUNDS);
  }

  @Test
  void aLargeSharedValueIsRefusedWithTheAlternative(JobTester tester) {
    Job job =
        (tables, _) -> {
          var model = tables.shared("model", Codec.BYTES);
          return controller -> controller.set(model, new byte[OVER_THE_LIMIT]);
        };
    assertThatThrownBy(() -> tester.run(() -> job))
        .hasMessageContainingAll("shared value model", "48 MiB", "Tables.replicated");
  }

  @Test
  void aLargeAggregateIsRefusedWithTheAlternative(JobTester tester) {
    Job job =
        (tables, _) -> {
          var sums = tables.aggregate("sums", Codec.BYTES, (one, _) -> one);
          var send = tables.kernel("send", each -> each.update(sums, new byte[OVER_THE_LIMIT]));
          return controller -> controller.round(send);
        };
    assertThatThrownBy(() -> tester.workers(1).partitions(1).run(() -> job))
        .hasMessageContainingAll("aggregates [sums]", "48 MiB", "Tables.replicated");
  }

  @Test
  void oneKernelWritesAFileUnderItsOwnName(JobTester tester) {
    assertThat(tester.run(() -> writingAFile(1)).file("model.bin")).isEqualTo("ab".getBytes(UTF_8));
    assertThatThrownBy(() -> tester.run(() -> writingAFile(2)))
        .hasMessageContaining("model.bin was written by more than one");
  }

  private static Job writingAFile(int writers) {
    return (tables, _) -> {
      Output file = tables.file("model.bin");
      var write =
          tables.kernel(
              "write",
              partition -> {
                if (partition.index() < writers) {
                  partition.of(file).add("a").add("b");
                }
              });
      return controller -> controller.pass(write);
    };
  }

  /** Round r removes the first r rows, and fills the others with r. */
  private static Job changing(int rows, int length, Function<Map<Long, float[]>, String> build) {
    return (tables, _) -> {
      var table = tables.objects("rows", Codec.LONG, Codec.FLOATS, (one, _) -> one);
      var replica = tables.replicated("all", table, build);
      Output output = tables.output();
      var step =
          tables.kernel(
              "step",
              partition -> {
                float[] row = new float[length];
                Arrays.fill(row, (float) partition.round());
                for (long key = partition.index(); key < rows; key += partition.count()) {
                  if (key < partition.round()) {
                    partition.of(table).remove(key);
                  } else {
                    partition.of(table).put(key, row);
                  }
                }
                partition.of(output).add(partition.round()).add(partition.get(replica)).endLine();
              });
      return controller -> {
        for (int round = 0; round < ROUNDS; round++) {
          controller.round(step);
        }
      };
    };
  }

  private static String describe(Map<Long, float[]> rows) {
    long total = 0;
    for (float[] row : rows.values()) {
      for (float value : row) {
        total += (long) value;
      }
    }
    return rows.size() + " " + total;
  }
}
