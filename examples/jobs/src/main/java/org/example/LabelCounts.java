package org.example;

import java.util.Map;
import java.util.TreeMap;
import tessera.api.Codec;
import tessera.api.Job;
import tessera.api.Lifetime;
import tessera.api.Merge;
import tessera.api.ObjectTable;
import tessera.api.Options;
import tessera.api.Output;
import tessera.api.Program;
import tessera.api.Tables;
import tessera.graph.Graph;
import tessera.graph.GraphInput;

/**
 * Label propagation as it is written for Giraph or GraphX: a message is a map from labels to
 * counts, and the merge adds two maps. With {@code --undirected} a vertex takes the label that most
 * of its neighbours have, and the least of those that tie. The output is {@code vertex label}.
 * {@code --own-merge} replaces the built-in merge by a slower one that is written out here.
 */
public final class LabelCounts implements Job {
  @Override
  public Program declare(Tables tables, Options options) {
    long rounds = options.integer("--rounds", 1, 1000, 10);
    Graph links = Graph.declare(tables, "links", GraphInput.from(options, GraphInput.Use.FOLLOW));
    ObjectTable<Long, Map<Long, Long>> inbox =
        tables.objects(
            "inbox",
            links.vertices(),
            Codec.mapOf(Codec.LONG, Codec.LONG),
            // --own-merge gains nothing: it took 54.6 s against 31.4 s, and so is off. Turn it on
            // to see what a merge of your own costs. See journal/decisions/merging-objects.md.
            options.flag("--own-merge") ? LabelCounts::add : Merge.sumByKey(),
            Lifetime.ROUND);
    Output output = tables.output();

    var send =
        tables.kernel(
            "send",
            partition -> {
              var view = partition.of(inbox);
              partition
                  .of(links)
                  .forEachVertex(
                      vertex -> {
                        long label = labelOf(view, vertex.id());
                        vertex.forEachEdge((to, _) -> view.update(to, Map.of(label, 1L)));
                      });
            });
    var write =
        tables.kernel(
            "write",
            partition -> {
              var view = partition.of(inbox);
              Output.Lines lines = partition.of(output);
              partition
                  .of(links)
                  .forEachVertex(
                      vertex -> lines.add(vertex.id()).add(labelOf(view, vertex.id())).endLine());
            });

    return controller -> {
      for (long round = 0; round < rounds; round++) {
        controller.round(send);
      }
      controller.pass(write);
    };
  }

  /** A vertex that has received nothing has its own id as its label. */
  private static long labelOf(ObjectTable.View<Long, Map<Long, Long>> inbox, long vertex) {
    long label = vertex;
    long most = 0;
    for (Map.Entry<Long, Long> entry : inbox.get(vertex).orElse(Map.of()).entrySet()) {
      if (entry.getValue() > most || (entry.getValue() == most && entry.getKey() < label)) {
        label = entry.getKey();
        most = entry.getValue();
      }
    }
    return label;
  }

  private static Map<Long, Long> add(Map<Long, Long> one, Map<Long, Long> other) {
    Map<Long, Long> both = new TreeMap<>(one);
    other.forEach((key, count) -> both.merge(key, count, Long::sum));
    return both;
  }
}
