package tessera.engine.vectors;

import java.util.Optional;
import tessera.api.Input;
import tessera.api.Points;
import tessera.engine.kernel.InputProvider;
import tessera.engine.kernel.KernelInput;
import tessera.engine.port.Ports;

/** Implements {@link Points}. */
public final class PointsProvider implements InputProvider {
  @Override
  public Optional<KernelInput> open(Input<?> handle, Ports ports) {
    return handle instanceof Points points
        ? Optional.of(new PointTable(points, ports.files()))
        : Optional.empty();
  }
}
