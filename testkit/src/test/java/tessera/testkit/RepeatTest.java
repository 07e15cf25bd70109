package tessera.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import java.util.function.Function;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.api.Codec;
import tessera.api.DoubleTable;
import tessera.api.Job;
import tessera.api.Lifetime;
import tessera.api.LongAggregate;
import tessera.api.LongTable;
import tessera.api.Merge;
import tessera.api.Output;
import tessera.api.Partition;
import tessera.api.Partitioner;
import tessera.api.Tables;

/** Rounds that the workers repeat by themselves. */
@Tag("slow")
class RepeatTest {
  /**
   * A token moves on by one key in each round. All read where it is, and only its holder is active.
   */
  @ParameterizedTest
  @CsvSource({"1, 1000, 300", "5, 1000, 300", "3, 120, 120", "3, 1, 1"})
  void roundsEndWithTheAggregateOrTheLimit(int workers, long limit, long expected) {
    Job job =
        (tables, _) -> {
          LongTable token = tables.longs("token", Partitioner.hash(), Merge.sum(), Lifetime.ROUND);
          LongAggregate left = tables.longAggregate("left", Merge.max());
          Output output = tables.output();
          var start = tables.kernel("start", partition -> partition.of(token).put(1, 1));
          var move =
              tables.kernel(
                  "move",
                  partition -> {
                    assertThat(partition.of(token).get(partition.round())).isOne();
                    partition
                        .of(token)
                        .forEach(
                            (key, value) -> {
                              partition.of(token).update(key + 1, value);
                              partition.update(left, 300 - key);
                            });
                  });
          var write =
              tables.kernel(
                  "write",
                  Codec.STRING,
                  (partition, seen) ->
                      partition
                          .of(token)
                          .forEach((key, _) -> partition.of(output).add(key).add(seen).endLine()));
          return controller -> {
            controller.pass(start);
            controller.pass(
                write, controller.repeat(move, left, limit) + "/" + controller.get(left));
          };
        };
    assertThat(new JobTester().workers(workers).crashRuns(4).run(() -> job).byKey())
        .isEqualTo(Map.of(Long.toString(expected + 1), expected + "/" + (300 - expected)));
  }

  private static void repeatFiveTimes(Function<Tables, Consumer<Partition>> declare) {
    Job job =
        (tables, _) -> {
          tables.output();
          LongAggregate active = tables.longAggregate("active", Merge.sum());
          var kernel =
              tables.kernel(
                  "again", declare.apply(tables).andThen(partition -> partition.update(active, 1)));
          return controller -> controller.repeat(kernel, active, 5);
        };
    new JobTester().crashRuns(0).run(() -> job);
  }

  @Test
  void boundOfAnExactSumHoldsForEachRoundOverAllWorkers() {
    DoubleConsumer sendInSecondRound =
        share ->
            repeatFiveTimes(
                tables -> {
                  DoubleTable sums =
                      tables.doubles("sums", Partitioner.hash(), Merge.exactSum(1), Lifetime.ROUND);
                  return partition ->
                      partition
                          .of(sums)
                          .update(partition.index(), partition.round() == 2 ? share : 0.3);
                });
    sendInSecondRound.accept(0.3);
    assertThatThrownBy(() -> sendInSecondRound.accept(0.4))
        .hasMessageContaining("went past twice that");
  }

  @Test
  void outputIsRefused() {
    assertThatThrownBy(
            () ->
                repeatFiveTimes(
                    tables -> {
                      Output output = tables.output();
                      return partition -> partition.of(output).add(1).endLine();
                    }))
        .hasMessageContaining("cannot write output");
  }
}
