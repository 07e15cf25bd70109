package tessera.jobs.leiden;

import java.util.List;
import java.util.Locale;
import tessera.api.Codec;
import tessera.api.Column;
import tessera.api.Job;
import tessera.api.Kernel;
import tessera.api.Options;
import tessera.api.Output;
import tessera.api.Program;
import tessera.api.Tables;
import tessera.graph.Graph;
import tessera.graph.GraphInput;
import tessera.graph.leiden.Communities;
import tessera.jobs.output.VertexOutput;

/** Labels every vertex with the smallest id in its {@linkplain Communities community}. */
public final class Leiden implements Job {
  @Override
  public Program declare(Tables tables, Options options) {
    Output output = tables.output(List.of(Column.id("id"), Column.id("community")));
    GraphInput input = GraphInput.from(options, GraphInput.Use.FOLLOW).writtenTo(output).bothWays();
    options.describe("--weighted", "Edges count in proportion to their weights.");
    Communities.Settings settings = Communities.Settings.from(options);
    Graph links =
        Graph.declare(
            tables,
            "links",
            options.flag("--weighted") ? input.withWeights() : input,
            settings.memory());
    Communities communities = Communities.declare(tables, links, settings);
    Kernel<Codec.Nothing> write =
        tables.kernel(
            "write",
            partition -> {
              long[] labels = partition.of(communities.labels()).ownValues();
              VertexOutput.writeLabels(
                  partition.of(links), partition.of(output), index -> labels[index]);
            });
    return controller -> {
      Communities.Result result = communities.run(controller);
      controller.note(
          String.format(
              Locale.ROOT,
              "Found %d communities, with a modularity of %.6f",
              result.count(),
              result.modularity()));
      controller.pass(write);
    };
  }
}
