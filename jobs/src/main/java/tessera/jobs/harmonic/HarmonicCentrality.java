package tessera.jobs.harmonic;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import tessera.api.BadInputException;
import tessera.api.Codec;
import tessera.api.DoubleTable;
import tessera.api.Job;
import tessera.api.Kernel;
import tessera.api.LongAggregate;
import tessera.api.LongTable;
import tessera.api.Merge;
import tessera.api.Options;
import tessera.api.Program;
import tessera.api.Tables;
import tessera.graph.Graph;
import tessera.graph.GraphInput;
import tessera.jobs.output.VertexOutput;

/**
 * Harmonic centrality: for each vertex, the sum of 1 / distance over all other vertices that have a
 * path to it. It is estimated by HyperBall (Boldi and Vigna, 2013). Each vertex has a {@link
 * HyperLogLog} counter of its <em>ball</em>, the vertices within some radius of it. Sending the
 * counters along the edges adds one to the radius, and what a ball gains is at just that distance.
 * The job ends when no counter changes.
 */
public final class HarmonicCentrality implements Job {
  /** An update costs about as much as sending along this many edges. */
  private static final int UPDATE_COST = 8;

  /**
   * What a round does.
   *
   * @param radius of the balls that the round starts with
   * @param allSend whether every vertex sends, or only those whose counters changed. The result is
   *     the same
   */
  record Step(long radius, boolean allSend, boolean settled) {
    static final Codec<Step> CODEC = Codec.ofRecord(Step.class);
  }

  @Override
  public Program declare(Tables tables, Options options) {
    Graph graph =
        Graph.declare(
            tables,
            "links",
            GraphInput.from(options, GraphInput.Use.BOTH).writtenTo(tables.output()));
    options.describe("--registers", "For each vertex; a power of two. More are more exact.");
    int registers = (int) options.integer("--registers", 16, 1024, 64);
    if (Integer.bitCount(registers) != 1) {
      throw new BadInputException("--registers: expected a power of two, found " + registers);
    }
    HyperLogLog counters = new HyperLogLog(registers);
    Merge.OfLongs union = Merge.ofLongs(0, HyperLogLog::union);
    List<LongTable> words =
        IntStream.range(0, counters.words())
            .mapToObj(word -> tables.longs("counters-" + word, graph.vertices(), union))
            .toList();
    DoubleTable sizes = tables.doubles("sizes", graph.vertices(), Merge.max());
    DoubleTable centrality = tables.doubles("centrality", graph.vertices(), Merge.sum());
    LongAggregate changed = tables.longAggregate("changed-words", Merge.sum());

    Kernel<Codec.Nothing> seed =
        tables.kernel(
            "seed",
            partition -> {
              Graph.View own = partition.of(graph);
              own.forEachVertex(
                  vertex -> {
                    long hash = own.ids().hash(vertex.id());
                    for (int word = 0; word < words.size(); word++) {
                      vertex.update(words.get(word), counters.wordOf(hash, word));
                    }
                  });
            });
    Kernel<Step> grow =
        tables.kernel(
            "grow",
            Step.CODEC,
            (partition, step) -> {
              Graph.View own = partition.of(graph);
              BitSet grown = new BitSet(own.size());
              for (LongTable word : words) {
                partition.update(changed, send(own, word, partition.of(word), step, grown));
              }
              long[] counter = new long[words.size()];
              int[] index = {0};
              own.forEachVertex(
                  vertex -> {
                    if (grown.get(index[0]++)) {
                      Arrays.setAll(counter, word -> vertex.get(words.get(word)));
                      double size = counters.estimate(counter);
                      vertex.update(sizes, size);
                      // The estimate can fall slightly where its formula changes.
                      if (step.radius > 0 && size > vertex.get(sizes)) {
                        vertex.update(centrality, (size - vertex.get(sizes)) / step.radius);
                      }
                    }
                  });
            });
    Kernel<Codec.Nothing> write =
        VertexOutput.declare(tables, graph, (line, vertex) -> line.add(vertex.get(centrality)));

    return controller -> {
      long allWords = graph.vertexCount(controller) * words.size();
      controller.pass(seed);
      controller.loop(
          Step.CODEC,
          new Step(0, true, false),
          step -> !step.settled,
          step -> {
            controller.round(grow, step);
            long count = controller.get(changed);
            return new Step(step.radius + 1, count * UPDATE_COST >= allWords, count == 0);
          });
      controller.pass(write);
    };
  }

  /**
   * Sends one word of the counters along the edges. Marks the indexes of the vertices at which the
   * last round changed it, and returns how many they are.
   */
  private static long send(
      Graph.View own, LongTable word, LongTable.View table, Step step, BitSet grown) {
    long[] count = {0};
    table.forEachChanged(
        (vertex, value) -> {
          count[0]++;
          grown.set(own.indexOf(vertex));
          if (!step.allSend) {
            own.forEachEdge(vertex, (target, _) -> table.update(target, value));
          }
        });
    if (step.allSend) {
      own.sendAlong(word, vertex -> vertex.get(word));
    }
    return count[0];
  }
}
