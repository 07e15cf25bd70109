package tessera.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Codec;
import tessera.api.FloatRows;
import tessera.api.IntRows;
import tessera.api.Job;
import tessera.api.Kernel;
import tessera.api.Lifetime;
import tessera.api.Merge;
import tessera.api.Output;
import tessera.api.Partitioner;
import tessera.api.State;
import tessera.api.Tables;

/** Rows, own values and saved state on a simulated cluster that crashes. */
@Tag("slow")
class RowsAndStateTest {
  private static final int KEYS = 30;
  private static final int PARTITIONS = 6;
  private static final int ROUNDS = 9;

  /** With a repeat, and one that has no row. */
  private static final long[] WANTED = LongStream.rangeClosed(-1, KEYS).map(Math::abs).toArray();

  private final JobTester tester =
      new JobTester().partitions(PARTITIONS).crashRuns(Integer.getInteger("crashRuns", 8));

  private void play(Function<Tables, Kernel.Body<Integer>> declare) {
    Job job =
        (tables, _) -> {
          var kernel = tables.kernel("round", Codec.INT, declare.apply(tables));
          Output output = tables.output();
          var write = tables.kernel("write", partition -> partition.of(output).add(1).endLine());
          return controller -> {
            IntStream.range(0, ROUNDS).forEach(round -> controller.round(kernel, round));
            controller.pass(write);
          };
        };
    assertThat(tester.run(() -> job).lines()).hasSize(PARTITIONS);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 37})
  void pullsSeeEveryPushOfEarlierRoundsOnce(int length) {
    play(
        tables -> {
          FloatRows floats =
              tables.floatRows("floats", Partitioner.hash(), length, Merge.sum(), Lifetime.JOB);
          FloatRows exact =
              tables.floatRows(
                  "exact", Partitioner.hash(), length, Merge.exactSum(1e6), Lifetime.JOB);
          IntRows ints =
              tables.intRows("ints", Partitioner.hash(), length, Merge.sum(), Lifetime.ROUND);
          return (partition, round) -> {
            float[] into = new float[WANTED.length * length];
            long[] keys = LongStream.range(0, KEYS).toArray();
            partition.of(ints).push(keys, rows(keys, length, 1));
            assertThat(partition.of(ints).pull(WANTED, new int[into.length]).await())
                .isEqualTo(rows(WANTED, length, Math.min(1, round) * PARTITIONS));
            for (FloatRows table : List.of(floats, exact)) {
              partition.of(table).push(keys, quarters(rows(keys, length, 1)));
              assertThat(partition.of(table).pull(WANTED, into).await())
                  .isEqualTo(quarters(rows(WANTED, length, round * PARTITIONS)));
            }
          };
        });
  }

  private static int[] rows(long[] keys, int length, int times) {
    return IntStream.range(0, keys.length * length)
        .map(i -> keys[i / length] == KEYS ? 0 : times * ((int) keys[i / length] - i % length - 3))
        .toArray();
  }

  private static float[] quarters(int[] numbers) {
    float[] floats = new float[numbers.length];
    IntStream.range(0, floats.length).forEach(i -> floats[i] = numbers[i] / 4f);
    return floats;
  }

  @Test
  void greatestPutWinsByItsFirstDifferingElement() {
    tester.crashRuns(0);
    play(
        tables -> {
          FloatRows floats =
              tables.floatRows("floats", Partitioner.hash(), 3, Merge.min(), Lifetime.JOB);
          IntRows ints = tables.intRows("ints", Partitioner.hash(), 3, Merge.max(), Lifetime.JOB);
          return (partition, round) -> {
            int p = partition.index();
            int[][] puts = {{-1 - p, p, p}, {-4, 2 - p, p}};
            for (int key = 0; key < 2; key++) {
              partition.of(ints).put(key, puts[key]);
              partition.of(floats).put(key, quarters(puts[key]));
            }
            partition.of(ints).update(0, new int[] {-8, -8, 3});
            partition.of(floats).update(0, new float[] {8, -8, 8});
            if (round > 0) {
              long[] keys = {0, 1};
              assertThat(partition.of(ints).pull(keys, new int[6]).await())
                  .containsExactly(-1, 0, 3, -4, 2, 0);
              assertThat(partition.of(floats).pull(keys, new float[6]).await())
                  .containsExactly(-0.25f, -8, 0, -1, 0.5f, 0);
            }
          };
        });
  }

  @Test
  void stateGoesBackWithTheTablesAndStartsAgainWhenCleared() {
    tester.crashRuns(Integer.getInteger("crashRuns", 30));
    play(
        tables -> {
          State<List<Integer>> seen =
              tables.state(
                  "seen",
                  Codec.listOf(Codec.INT),
                  partition -> new ArrayList<>(List.of(-partition.index())));
          return (partition, round) -> {
            int step = 1 + partition.index() % 3;
            boolean clears = partition.index() == 3;
            if (round % step == 0) {
              IntStream earlier =
                  IntStream.range(clears && round > 4 ? 5 : 0, round)
                      .filter(each -> each % step == 0);
              assertThat(partition.get(seen))
                  .isEqualTo(
                      IntStream.concat(IntStream.of(-partition.index()), earlier).boxed().toList());
              partition.get(seen).add(round);
            }
            if (clears && round == 4) {
              partition.clear(seen);
            }
          };
        });
  }

  @Test
  void changesAfterAClearAreKept() {
    play(
        tables -> {
          State<List<Integer>> seen =
              tables.state("seen", Codec.listOf(Codec.INT), _ -> new ArrayList<>());
          return (partition, round) -> {
            assertThat(partition.get(seen)).isEqualTo(round == 0 ? List.of() : List.of(round - 1));
            partition.clear(seen);
            partition.get(seen).add(round);
          };
        });
  }

  @Test
  void stateThatCannotBeEncodedFailsTheJob() {
    Codec<Long> broken =
        Codec.of(
            (_, _) -> {
              throw new IOException("no bytes");
            },
            _ -> 0L);
    assertThatThrownBy(
            () ->
                play(
                    tables -> {
                      State<Long> state = tables.state("mine", broken, _ -> 0L);
                      return (partition, _) -> partition.get(state);
                    }))
        .hasMessageContainingAll("\"mine\" could not encode", "no bytes");
  }

  @Test
  void shortArrayIsRefused() {
    assertThatThrownBy(
            () ->
                play(
                    tables -> {
                      IntRows ints =
                          tables.intRows("ints", Partitioner.hash(), 3, Merge.sum(), Lifetime.JOB);
                      return (partition, _) -> partition.of(ints).push(new long[2], new int[5]);
                    }))
        .hasMessageContaining("2 rows of table \"ints\" have 6 elements, but the array has only 5");
  }
}
