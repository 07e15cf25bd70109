package tessera.graph.view;

import java.io.IOException;
import java.util.Optional;
import tessera.api.Input;
import tessera.engine.kernel.InputEstimate;
import tessera.engine.kernel.InputProvider;
import tessera.engine.kernel.KernelInput;
import tessera.engine.port.FileStore;
import tessera.engine.port.Ports;
import tessera.graph.Graph;
import tessera.graph.VertexValues;
import tessera.graph.forecast.Census;
import tessera.graph.forecast.GraphEstimate;
import tessera.graph.layout.BlockSizes;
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
      case Graph graph ->
          Optional.of(
              new GraphTable(
                  graph,
                  new FileEdges(graph.input(), source),
                  BlockSizes.DEFAULT,
                  ports.scheduler()::releaseMemory));
      case VertexValues values -> Optional.of(new ValueTable(values, source));
      default -> Optional.empty();
    };
  }

  @Override
  public Optional<InputEstimate> estimate(Input<?> handle, FileStore files) throws IOException {
    return handle instanceof Graph graph
        ? Optional.of(
            new GraphEstimate(graph.input(), Census.take(Storage.links(files), graph.input())))
        : Optional.empty();
  }
}
