package org.example;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.api.Codec;
import tessera.api.IntRows;
import tessera.api.Job;
import tessera.api.Kernel;
import tessera.api.Keys;
import tessera.api.Lifetime;
import tessera.api.LongTable;
import tessera.api.Merge;
import tessera.api.Output;
import tessera.api.Partitioner;
import tessera.api.Tables;
import tessera.api.VectorTable;
import tessera.graph.Graph;
import tessera.graph.GraphInput;
import tessera.testkit.JobTester;
import tessera.testkit.TesseraExtension;

/** Own values and rows on the vertices of a ring, through crashes. */
@ExtendWith(TesseraExtension.class)
class VertexArraysTest {
  private static final int VERTICES = 300;

  private static void play(
      JobTester tester, BiFunction<Tables, Graph, Kernel.Body<Integer>> declare) {
    Job job =
        (tables, options) -> {
          Graph ring =
              Graph.declare(tables, "ring", GraphInput.from(options, GraphInput.Use.SEND_ALONG));
          var kernel = tables.kernel("round", Codec.INT, declare.apply(tables, ring));
          Output output = tables.output();
          var write =
              tables.kernel(
                  "write",
                  partition ->
                      partition
                          .of(ring)
                          .forEachVertex(
                              Graph.Scope.SOURCES,
                              vertex -> partition.of(output).add(vertex.id()).endLine()));
          return controller -> {
            IntStream.range(0, 8).forEach(round -> controller.round(kernel, round));
            controller.pass(write);
          };
        };
    String edges =
        IntStream.range(0, VERTICES)
            .mapToObj(i -> i + " " + (i + 1) % VERTICES + "\n")
            .collect(Collectors.joining());
    assertThat(tester.crashRuns(4).file("in", edges).run(() -> job, "--input=in").lines())
        .hasSize(VERTICES);
  }

  @ParameterizedTest
  @CsvSource({"true, JOB", "true, ROUND", "false, JOB", "false, ROUND"})
  void changedOwnValuesArePutsThatCompeteWithOthers(
      boolean dense, Lifetime lifetime, JobTester tester) {
    play(
        tester,
        (tables, ring) -> {
          Keys keys = dense ? ring.vertices() : Partitioner.hash();
          LongTable longs = tables.longs("longs", keys, Merge.sum(), lifetime);
          IntRows rows = tables.intRows("rows", keys, 3, Merge.sum(), lifetime);
          return (partition, round) -> {
            long[] own = partition.of(longs).ownKeys();
            for (int i = 0; i < own.length; i++) {
              int due = valueBefore(round, own[i]);
              assertThat(partition.of(longs).ownValues()[i]).isEqualTo(due);
              assertThat(partition.of(rows).ownValues()[3 * i + 2]).isEqualTo(due);
              if (own[i] % 3 > 0) {
                partition.of(longs).ownValues()[i] += 10;
                partition.of(rows).ownValues()[3 * i + 2] += 10;
              }
              assertThat(partition.of(longs).get(own[i])).isEqualTo(due);
            }
            if (round == 5) {
              partition.clear(longs);
              partition.clear(rows);
            }
            for (int key = partition.index(); key < VERTICES; key += partition.count()) {
              partition.of(longs).update(key, 1);
              partition.of(rows).update(key, new int[] {0, 0, 1});
              if (round == 0) {
                partition.of(longs).put(key, 10 + key);
                partition.of(rows).put(key, new int[] {0, 0, 10 + key});
              } else if (round == 2) {
                partition.of(longs).put(key, 200);
                partition.of(rows).put(key, new int[] {0, 0, 200});
              }
            }
          };
        });
  }

  private static int valueBefore(int round, long key) {
    if (round < 2) {
      return round * (11 + (int) key);
    }
    int edited = valueBefore(round - 1, key) + (key % 3 > 0 ? 10 : 0);
    return 1
        + (round == 3
            ? Math.max(200, key % 3 > 0 ? edited : 0)
            : round == 6 && key % 3 == 0 ? 0 : edited);
  }

  @Test
  void boundOfAnExactSumHoldsForEachElementApart(JobTester tester) {
    spread(tester, 1.0 / 32);
    assertThatThrownBy(() -> spread(tester, 1.0 / 8)).hasMessageContaining("went past twice that");
  }

  /** Each of ten elements is sent by 30 vertices. */
  private static void spread(JobTester tester, double share) {
    play(
        tester,
        (tables, ring) -> {
          VectorTable rows =
              tables.vectors("rows", ring.vertices(), 10, Merge.exactSum(1), Lifetime.ROUND);
          return (partition, round) ->
              partition
                  .of(ring)
                  .sendAlong(
                      rows,
                      (vertex, row) -> {
                        row[Math.floorMod(vertex.id() - round, 10)] = share;
                        double[] received = new double[10];
                        vertex.get(rows, received);
                        assertThat(received).isEqualTo(round == 0 ? new double[10] : row);
                      });
        });
  }
}
