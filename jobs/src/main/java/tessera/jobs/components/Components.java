package tessera.jobs.components;

import tessera.api.Codec;
import tessera.api.Job;
import tessera.api.Kernel;
import tessera.api.Options;
import tessera.api.Output;
import tessera.api.Program;
import tessera.api.Tables;
import tessera.graph.Graph;
import tessera.graph.GraphInput;
import tessera.graph.components.Multistep;
import tessera.graph.components.WeakComponents;
import tessera.jobs.output.VertexOutput;

/** Labels every vertex with the smallest id in its weak component. */
public final class Components implements Job {
  @Override
  public Program declare(Tables tables, Options options) {
    GraphInput input = GraphInput.from(options, GraphInput.Use.FOLLOW);
    Output output = tables.output();
    Graph links =
        Graph.declare(tables, "links", input.writtenTo(output).bothWays(), WeakComponents.MEMORY);
    Multistep components = new Multistep(tables, "", links);
    Kernel<Multistep.Relabelling> write =
        tables.kernel(
            "write",
            Codec.ofRecord(Multistep.Relabelling.class),
            (partition, pivot) ->
                VertexOutput.writeLabels(
                    partition.of(links),
                    partition.of(output),
                    components.labels(partition, pivot)));
    return controller -> controller.pass(write, components.run(controller));
  }
}
