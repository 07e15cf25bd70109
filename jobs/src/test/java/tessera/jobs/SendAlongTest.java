package tessera.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Codec;
import tessera.api.DoubleTable;
import tessera.api.Job;
import tessera.api.Kernel;
import tessera.api.LongTable;
import tessera.api.Merge;
import tessera.api.Options;
import tessera.api.Output;
import tessera.api.Partition;
import tessera.api.Program;
import tessera.api.Tables;
import tessera.graph.Graph;
import tessera.graph.GraphInput;
import tessera.testkit.JobTester;
import tessera.testkit.TesseraExtension;

/** Sending along links does what a loop of updates would, for every merge. */
@ExtendWith(TesseraExtension.class)
class SendAlongTest {
  @ParameterizedTest
  @ValueSource(strings = {"", "--weighted"})
  void everyMergeEndsAsALoopOfUpdatesLeavesIt(String weighted, JobTester tester) {
    Random random = new Random(1);
    // Weights and values are small multiples of a quarter, so that plain sums are exact too.
    tester.file(
        "links",
        Stream.generate(
                () ->
                    random.nextInt(150) + " " + random.nextInt(200) + " " + random.nextInt(9) / 4.0)
            .limit(1500)
            .collect(Collectors.joining("\n")));
    List<String> looped =
        tester
            .crashRuns(0)
            .run(EveryMerge::new, ("--input links --loop " + weighted).split(" "))
            .lines();
    assertThat(
            tester
                .crashRuns(3)
                .run(EveryMerge::new, ("--input links " + weighted).split(" "))
                .lines())
        .hasSizeGreaterThan(190)
        .isEqualTo(looped);
  }

  @ParameterizedTest
  @ValueSource(doubles = {-0.5, Double.NaN, Double.POSITIVE_INFINITY})
  void everyEdgeCountsTowardsTheBoundOfAnExactSum(double value, JobTester tester) {
    tester.file("links", "1 2\n".repeat(5)).crashRuns(0);
    Job job =
        (tables, options) -> {
          Graph links =
              Graph.declare(tables, "links", GraphInput.from(options, GraphInput.Use.SEND_ALONG));
          DoubleTable sums = tables.doubles("sums", links.vertices(), Merge.exactSum(1));
          Kernel<Codec.Nothing> send =
              tables.kernel("send", partition -> partition.of(links).sendAlong(sums, _ -> value));
          tables.output();
          return controller -> controller.round(send);
        };
    assertThatThrownBy(() -> tester.run(() -> job, "--input", "links"))
        .hasMessageContaining("exact sum with the bound 1.0");
  }

  /** The pages that were not reached would send what they sent in the round before. */
  @Test
  void aKernelCannotHideThatItStoppedHalfWay(JobTester tester) {
    tester.file("links", "1 2\n").crashRuns(0);
    Job job =
        (tables, options) -> {
          Graph links =
              Graph.declare(tables, "links", GraphInput.from(options, GraphInput.Use.SEND_ALONG));
          LongTable sums = tables.longs("sums", links.vertices(), Merge.sum());
          Kernel<Long> send =
              tables.kernel(
                  "send",
                  Codec.LONG,
                  (partition, divisor) ->
                      catchThrowable(() -> partition.of(links).sendAlong(sums, _ -> 6 / divisor)));
          tables.output();
          return controller -> {
            controller.round(send, 2L);
            controller.round(send, 0L);
          };
        };

    assertThatThrownBy(() -> tester.run(() -> job, "--input", "links"))
        .hasMessageContainingAll("round 2", "went on");
  }

  @Test
  void kernelCannotHideThatTheMergeOfAVertexsUpdatesThrew(JobTester tester) {
    tester.file("links", "1 2\n").crashRuns(0);
    Job job =
        (tables, options) -> {
          Graph links =
              Graph.declare(tables, "links", GraphInput.from(options, GraphInput.Use.SEND_ALONG));
          LongTable sums = tables.longs("sums", links.vertices(), Merge.ofLongs(0, Math::addExact));
          Consumer<Graph.Vertex> overflow =
              page -> {
                page.update(sums, Long.MAX_VALUE);
                page.update(sums, 1);
              };
          Kernel<Codec.Nothing> update =
              tables.kernel(
                  "update",
                  partition -> catchThrowable(() -> partition.of(links).forEachVertex(overflow)));
          tables.output();
          return controller -> controller.round(update);
        };

    assertThatThrownBy(() -> tester.run(() -> job, "--input", "links"))
        .hasMessageContaining("went on");
  }

  /** Over three rounds each partition sends never, once and twice, but not in the same order. */
  private static final class EveryMerge implements Job {
    @Override
    public Program declare(Tables tables, Options options) {
      GraphInput input = GraphInput.from(options, GraphInput.Use.BOTH);
      Graph links =
          Graph.declare(tables, "links", options.flag("--weighted") ? input.withWeights() : input);
      boolean loop = options.flag("--loop");
      List<Merge.OfLongs> ofLongs =
          List.of(Merge.sum(), Merge.min(), Merge.max(), Merge.ofLongs(-1, (a, b) -> a & b));
      List<Merge.OfDoubles> ofDoubles =
          List.of(
              Merge.sum(),
              Merge.min(),
              Merge.max(),
              Merge.exactSum(1e7),
              Merge.ofDoubles(1e9, Math::min));
      List<LongTable> longs =
          ofLongs.stream()
              .map(merge -> tables.longs("long" + ofLongs.indexOf(merge), links.vertices(), merge))
              .toList();
      List<DoubleTable> doubles =
          ofDoubles.stream()
              .map(
                  merge ->
                      tables.doubles("double" + ofDoubles.indexOf(merge), links.vertices(), merge))
              .toList();
      Output output = tables.output();

      Kernel<Long> send =
          tables.kernel(
              "send",
              Codec.LONG,
              (partition, round) -> {
                for (long times = (partition.index() + round) % 3; times > 0; times--) {
                  long salt = times + 2;
                  Sending sending =
                      new Sending(
                          longs,
                          page -> ~(page.id() << 3 * salt),
                          doubles,
                          page -> (page.id() - 9 * salt) / 4.0);
                  if (loop) {
                    sending.byUpdates(partition, links);
                  } else {
                    sending.along(partition.of(links));
                  }
                }
              });
      Kernel<Codec.Nothing> write =
          tables.kernel(
              "write",
              partition ->
                  partition
                      .of(links)
                      .forEachVertex(
                          page -> {
                            Output.Lines line = partition.of(output).add(page.id());
                            longs.forEach(table -> line.add(page.get(table)));
                            doubles.forEach(table -> line.add(page.get(table)));
                            line.endLine();
                          }));
      return controller -> {
        controller.round(send, 0L);
        controller.round(send, 1L);
        controller.round(send, 2L);
        controller.pass(write);
      };
    }
  }

  /** Each page's value for the tables of longs, and for those of doubles. */
  private record Sending(
      List<LongTable> longs,
      ToLongFunction<Graph.Vertex> whole,
      List<DoubleTable> doubles,
      ToDoubleFunction<Graph.Vertex> fraction) {
    void along(Graph.View pages) {
      longs.forEach(table -> pages.sendAlong(table, whole));
      doubles.forEach(table -> pages.sendAlong(table, fraction));
    }

    void byUpdates(Partition partition, Graph links) {
      partition.of(links).forEachVertex(page -> byUpdates(partition, page));
    }

    private void byUpdates(Partition partition, Graph.Vertex page) {
      page.forEachEdge(
          (target, weight) -> {
            for (LongTable table : longs) {
              partition.of(table).update(target, whole.applyAsLong(page));
            }
            for (DoubleTable table : doubles) {
              partition.of(table).update(target, fraction.applyAsDouble(page) * weight);
            }
          });
    }
  }
}
