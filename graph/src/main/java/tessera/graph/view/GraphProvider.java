package tessera.graph.view;

import java.util.Optional;
import tessera.api.Input;
import tessera.engine.kernel.InputProvider;
import tessera.engine.kernel.KernelInput;
import tessera.engine.port.Ports;
import tessera.graph.Graph;
import tessera.graph.VertexValues;
import tessera.graph.links.LinkTable;
import tessera.graph.values.ValueTable;
import tessera.storage.Storage;
import tessera.storage.links.LinkSource;

/** Implements {@link Graph} and {@link VertexValues}. */
public final class GraphProvider implements InputProvider {
  @Override
  public Optional<KernelInput> open(Input<?> handle, Ports ports) {
    LinkSource source = Storage.links(ports.files());
    return switch (handle) {
      case Graph graph -> Optional.of(new LinkTable(graph, source, ports.scheduler()::gauge));
      case VertexValues values -> Optional.of(new ValueTable(values, source));
      default -> Optional.empty();
    };
  }
}
