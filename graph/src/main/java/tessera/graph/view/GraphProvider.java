package tessera.graph.view;

import java.io.IOException;
import java.util.Optional;
import java.util.function.Function;
import tessera.api.Input;
import tessera.engine.kernel.InputEstimate;
import tessera.engine.kernel.InputProvider;
import tessera.engine.kernel.KernelInput;
import tessera.engine.port.FileStore;
import tessera.engine.port.Ports;
import tessera.graph.Graph;
import tessera.graph.GraphInput;
import tessera.graph.VertexValues;
import tessera.graph.dictionary.NameSample;
import tessera.graph.dictionary.TextGraphTable;
import tessera.graph.forecast.GraphEstimate;
import tessera.graph.forecast.GraphSample;
import tessera.graph.layout.BlockSizes;
import tessera.graph.names.NamedGraphTable;
import tessera.graph.source.EdgeSource;
import tessera.graph.source.FileEdges;
import tessera.graph.values.ValueTable;
import tessera.storage.Storage;
import tessera.storage.links.LinkSource;

/** Implements {@link Graph} and {@link VertexValues}. */
public final class GraphProvider implements InputProvider {
  @Override
  public Optional<KernelInput> open(Input<?> handle, Ports ports) {
    LinkSource source = Storage.links(ports.files());
    return switch (handle) {
      case Graph graph -> {
        Function<EdgeSource, GraphTable> numeric =
            edges ->
                new GraphTable(graph, edges, BlockSizes.DEFAULT, ports.scheduler()::releaseMemory);
        KernelInput unnamed =
            graph.input().ids() == GraphInput.Ids.TEXT
                ? new TextGraphTable(graph, source, numeric)
                : numeric.apply(new FileEdges(graph.input(), source));
        yield Optional.of(new NamedGraphTable(graph, ports.files(), unnamed, numeric));
      }
      case VertexValues values -> Optional.of(new ValueTable(values, source));
      default -> Optional.empty();
    };
  }

  @Override
  public Optional<InputEstimate> estimate(Input<?> handle, FileStore files) throws IOException {
    if (!(handle instanceof Graph graph)) {
      return Optional.empty();
    }
    GraphInput input = NamedGraphTable.edgesOf(graph.input(), files);
    if (input.ids() == GraphInput.Ids.NUMBERS) {
      return Optional.of(new GraphEstimate(input, GraphSample.take(Storage.links(files), input)));
    }
    NameSample names = new NameSample(Storage.links(files));
    GraphSample sample = GraphSample.take(names, input);
    return Optional.of(
        names.addTo(new GraphEstimate(input, sample), sample.edges(), input.weighted()));
  }
}
