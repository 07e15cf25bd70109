package org.example;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import tessera.api.BadInputException;
import tessera.api.Codec;
import tessera.api.DoubleAggregate;
import tessera.api.Job;
import tessera.api.Lifetime;
import tessera.api.LongAggregate;
import tessera.api.LongTable;
import tessera.api.Merge;
import tessera.api.Options;
import tessera.api.Output;
import tessera.api.Program;
import tessera.api.Tables;
import tessera.api.VectorTable;
import tessera.graph.Graph;
import tessera.graph.GraphInput;
import tessera.graph.VertexValues;

/**
 * Haveliwala's topic-sensitive PageRank, written as an id and 16 ranks a line. {@code --topics} has
 * {@code id topic} lines, with topics from 0 to 15; a page may have several topics, or none. A
 * topic's ranks start evenly on its pages, and a surfer who jumps, or finds no link, goes to one of
 * them. A topic without pages has ranks of 0.
 */
public final class TopicRank implements Job {
  static final int TOPICS = 16;

  /**
   * A page's rank for a topic is {@code damping} times what it received, plus the topic's element
   * of {@code jumps} if the page has that topic.
   */
  record Ranks(double[] jumps, double damping) {
    static final Codec<Ranks> CODEC = Codec.ofRecord(Ranks.class);

    /** Turns what a page has received into its ranks. */
    void apply(long topicBits, double[] row) {
      for (int topic = 0; topic < TOPICS; topic++) {
        row[topic] = (topicBits >>> topic & 1) * jumps[topic] + damping * row[topic];
      }
    }
  }

  @Override
  public Program declare(Tables tables, Options options) {
    Graph links =
        Graph.declare(
            tables,
            "links",
            GraphInput.from(options, GraphInput.Use.SEND_ALONG),
            new Graph.Reservation(TOPICS * Double.BYTES, 0, 0));
    VertexValues file = VertexValues.declare(tables, "file", options.location("--topics"));
    long iterations = options.integer("--iterations", 0, 10_000, 30);
    double damping = options.number("--damping", 0, 1, 0.85);
    Merge.OfLongs union = Merge.ofLongs(0, (one, other) -> one | other);
    LongTable listed = tables.longs("listed", links.ranges(), union, Lifetime.ROUND);
    LongTable topics = tables.longs("topics", links.vertices(), union);
    VectorTable received =
        tables.vectors("received", links.vertices(), TOPICS, Merge.exactSum(1), Lifetime.ROUND);
    List<LongAggregate> members =
        IntStream.range(0, TOPICS)
            .mapToObj(topic -> tables.longAggregate("members-" + topic, Merge.sum()))
            .toList();
    List<DoubleAggregate> dangling =
        IntStream.range(0, TOPICS)
            .mapToObj(topic -> tables.doubleAggregate("dangling-" + topic, Merge.exactSum(1)))
            .toList();
    Output output = tables.output();

    var read =
        tables.kernel(
            "read",
            partition ->
                partition
                    .of(file)
                    .forEach(
                        partition.of(links).ids(),
                        (page, topic) -> partition.of(listed).update(page, bitOf(topic))));
    var match =
        tables.kernel(
            "match",
            partition ->
                partition
                    .of(links)
                    .forEachVertex(
                        page -> {
                          long bits = partition.of(listed).get(page.id());
                          page.update(topics, bits);
                          for (; bits != 0; bits &= bits - 1) {
                            partition.update(members.get(Long.numberOfTrailingZeros(bits)), 1);
                          }
                        }));
    var spread =
        tables.kernel(
            "spread",
            Ranks.CODEC,
            (partition, ranks) ->
                partition
                    .of(links)
                    .sendAlong(
                        received,
                        (page, row) -> {
                          page.get(received, row);
                          ranks.apply(page.get(topics), row);
                          for (int topic = 0; topic < TOPICS; topic++) {
                            if (page.outDegree() == 0) {
                              partition.update(dangling.get(topic), row[topic]);
                            }
                            row[topic] /= page.outDegree();
                          }
                        }));
    var write =
        tables.kernel(
            "write",
            Ranks.CODEC,
            (partition, ranks) -> {
              Graph.View own = partition.of(links);
              Output.Lines lines = partition.of(output);
              double[] row = new double[TOPICS];
              own.forEachVertex(
                  page -> {
                    page.get(received, row);
                    ranks.apply(page.get(topics), row);
                    own.ids().write(lines, page.id());
                    for (int topic = 0; topic < TOPICS; topic++) {
                      lines.add(row[topic]);
                    }
                    lines.endLine();
                  });
            });

    return controller -> {
      controller.pass(read);
      controller.pass(match);
      double[] shares =
          members.stream().mapToDouble(each -> 1.0 / Math.max(1, controller.get(each))).toArray();
      Ranks ranks = new Ranks(shares, damping);
      for (long done = 0; done < iterations; done++) {
        controller.round(spread, ranks);
        double[] jumps = new double[TOPICS];
        Arrays.setAll(
            jumps, t -> shares[t] * (1 - damping + damping * controller.get(dangling.get(t))));
        ranks = new Ranks(jumps, damping);
      }
      controller.pass(write, ranks);
    };
  }

  private static long bitOf(double topic) {
    if (!(topic >= 0 && topic < TOPICS && topic == Math.rint(topic))) {
      throw new BadInputException("--topics: expected topics from 0 to 15, found " + topic);
    }
    return 1L << (int) topic;
  }
}
