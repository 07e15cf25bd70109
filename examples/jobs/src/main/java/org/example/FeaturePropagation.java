package org.example;

import tessera.api.Codec;
import tessera.api.FloatRows;
import tessera.api.Job;
import tessera.api.Lifetime;
import tessera.api.Merge;
import tessera.api.Options;
import tessera.api.Output;
import tessera.api.Partitioner;
import tessera.api.Program;
import tessera.api.Tables;
import tessera.graph.Graph;
import tessera.graph.GraphInput;

/**
 * Feature propagation, as in SGC (Wu et al., ICML 2019). In each hop a vertex divides its row of 64
 * features among its edges. The first features are made up from the ids. The output is {@code
 * vertex score}, where the score is the mean of the last features.
 */
public final class FeaturePropagation implements Job {
  static final int FEATURES = 64;

  static void makeUp(long vertex, float[] row) {
    int random = (int) Partitioner.mix(vertex + 1);
    for (int i = 0; i < row.length; i++) {
      row[i] = ((random * (2 * i + 1)) >>> 8) * 0x1p-24f;
    }
  }

  static double score(float[] row) {
    double sum = 0;
    for (float feature : row) {
      sum += feature;
    }
    return sum / row.length;
  }

  @Override
  public Program declare(Tables tables, Options options) {
    long hops = options.integer("--hops", 1, 1000, 10);
    Graph links =
        Graph.declare(tables, "links", GraphInput.from(options, GraphInput.Use.SEND_ALONG));
    FloatRows features =
        tables.floatRows("features", links.vertices(), FEATURES, Merge.sum(), Lifetime.ROUND);
    Output output = tables.output();

    var hop =
        tables.kernel(
            "hop",
            Codec.BOOLEAN,
            (partition, first) ->
                partition
                    .of(links)
                    .sendAlong(
                        features,
                        (vertex, row) -> {
                          if (vertex.outDegree() == 0) {
                            return;
                          } else if (first) {
                            makeUp(vertex.id(), row);
                          } else {
                            vertex.get(features, row);
                          }
                          FloatArrays.scale(row, 1f / vertex.outDegree());
                        }));
    var write =
        tables.kernel(
            "write",
            partition -> {
              float[] row = new float[FEATURES];
              Output.Lines lines = partition.of(output);
              Graph.View own = partition.of(links);
              own.forEachVertex(
                  vertex -> {
                    vertex.get(features, row);
                    own.ids().write(lines, vertex.id()).add(score(row)).endLine();
                  });
            });

    return controller -> {
      controller.expectRounds(hops);
      for (long done = 0; done < hops; done++) {
        controller.round(hop, done == 0);
      }
      controller.pass(write);
    };
  }
}
