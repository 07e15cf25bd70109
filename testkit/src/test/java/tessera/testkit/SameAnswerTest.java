package tessera.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import tessera.api.Codec;
import tessera.api.Job;
import tessera.api.LongTable;
import tessera.api.Merge;
import tessera.api.Output;
import tessera.api.Partitioner;
import tessera.graph.Graph;
import tessera.graph.GraphInput;

/** A job's answer depends neither on its cluster nor on its faults. */
class SameAnswerTest {
  @Test
  void eachPartitionGetsItsOwnArgument() {
    Job job =
        (tables, _) -> {
          Output output = tables.output();
          var step =
              tables.kernel(
                  "step",
                  Codec.LONGS,
                  (partition, model) -> partition.of(output).add(++model[0]).endLine());
          return controller -> controller.round(step, new long[] {100});
        };

    assertThat(new JobTester().crashRuns(0).run(() -> job).lines()).hasSize(6).containsOnly("101");
  }

  @Test
  void loopStateIsTheSameWithAndWithoutARecovery() {
    Job job =
        (tables, _) -> {
          Output output = tables.output();
          var idle = tables.kernel("idle", _ -> {});
          var write =
              tables.kernel(
                  "write",
                  Codec.STRING,
                  (partition, text) -> partition.of(output).add(text).endLine());
          return controller -> {
            Map<Long, Long> last =
                controller.loop(
                    Codec.mapOf(Codec.LONG, Codec.LONG),
                    new LinkedHashMap<>(),
                    state -> state.size() < 5,
                    state -> {
                      controller.round(idle);
                      state.put(9L - state.size(), 0L);
                      return state;
                    });
            controller.pass(write, last.keySet().toString());
          };
        };

    assertThat(new JobTester().run(() -> job).lines()).containsOnly("[5, 6, 7, 8, 9]");
  }

  @Test
  void aggregateTakesImmutableMaps() {
    Job job =
        (tables, _) -> {
          var kinds =
              tables.aggregate("kinds", Codec.mapOf(Codec.STRING, Codec.LONG), Merge.sumByKey());
          var count =
              tables.kernel("count", partition -> partition.update(kinds, Map.of("page", 1L)));
          return controller -> {
            controller.round(count);
            controller.note(controller.get(kinds).orElseThrow().toString());
          };
        };

    assertThat(new JobTester().workers(1).crashRuns(0).run(() -> job).notes()).contains("{page=6}");
  }

  @Test
  void partitionWithoutVerticesCanUpdateVertexZero() {
    Job job =
        (tables, options) -> {
          Graph links =
              Graph.declare(tables, "links", GraphInput.from(options, GraphInput.Use.SEND_ALONG));
          LongTable visits = tables.longs("visits", links.vertices(), Merge.sum());
          Output output = tables.output();
          var visit = tables.kernel("visit", partition -> partition.of(visits).update(0, 1));
          var write =
              tables.kernel(
                  "write",
                  partition ->
                      partition
                          .of(visits)
                          .forEach((key, sum) -> partition.of(output).add(key).add(sum).endLine()));
          return controller -> {
            controller.round(visit);
            controller.pass(write);
          };
        };
    JobTester tester = new JobTester().crashRuns(0).file("links", "0 1\n");

    assertThat(tester.run(() -> job, "--input", "links").lines()).containsExactly("0 6", "1 0");
  }

  @Test
  void halfOfASurrogatePairDoesNotNameTheVertexCalledQuestionMark() {
    Job job =
        (tables, options) -> {
          Graph links =
              Graph.declare(tables, "links", GraphInput.from(options, GraphInput.Use.SEND_ALONG));
          var parse =
              tables.kernel(
                  "parse",
                  partition -> {
                    assertThat(partition.of(links).ids().parse("?")).isPresent();
                    assertThat(partition.of(links).ids().parse(String.valueOf((char) 0xd83d)))
                        .isEmpty();
                  });
          return controller -> controller.round(parse);
        };
    JobTester tester = new JobTester().crashRuns(0).file("links", "a ?\n");

    assertThat(tester.run(() -> job, "--input", "links", "--ids", "text", "--no-header").rounds())
        .isOne();
  }

  @Test
  void tablesThatOneWorkerDeclaresInAnotherOrderFailTheJob() {
    AtomicInteger declared = new AtomicInteger();
    Job job =
        (tables, _) -> {
          // The driver declares twice before any worker does.
          List<String> names = List.of("a", "b");
          for (String name : declared.incrementAndGet() == 4 ? names.reversed() : names) {
            tables.longs(name, Partitioner.hash(), Merge.sum());
          }
          return _ -> {};
        };

    assertThatThrownBy(() -> new JobTester().crashRuns(0).run(() -> job))
        .hasMessageContainingAll("declarations differ", "table 1 is a (longs", "and b (longs");
  }
}
