package tessera.storage.vectors;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import tessera.api.Input;
import tessera.api.Points;
import tessera.engine.kernel.InputEstimate;
import tessera.engine.kernel.InputProvider;
import tessera.engine.kernel.KernelInput;
import tessera.engine.port.FileStore;
import tessera.engine.port.Ports;

/** Implements {@link Points}. */
public final class PointsProvider implements InputProvider {
  @Override
  public Optional<KernelInput> open(Input<?> handle, Ports ports) {
    return handle instanceof Points points
        ? Optional.of(new PointTable(points, ports.files()))
        : Optional.empty();
  }

  @Override
  public Optional<InputEstimate> estimate(Input<?> handle, FileStore files) throws IOException {
    return handle instanceof Points points
        ? Optional.of(new Estimate(PointFiles.list(files, points)))
        : Optional.empty();
  }

  private record Estimate(PointFiles files) implements InputEstimate {
    @Override
    public Map<String, Long> counts() {
      Map<String, Long> counts = new LinkedHashMap<>();
      counts.put("vectors", files.count());
      counts.put("dimensions", (long) files.dimensions());
      return counts;
    }

    @Override
    public long heldBytes(int workers) {
      return files.count() * files.bytesEach();
    }
  }
}
