package tessera.engine.catalog;

import java.util.Optional;
import tessera.api.Input;
import tessera.api.PublishedInput;
import tessera.engine.kernel.InputEstimate;
import tessera.engine.kernel.InputProvider;
import tessera.engine.kernel.KernelInput;
import tessera.engine.port.FileStore;
import tessera.engine.port.Ports;

/** Implements {@link PublishedInput}. */
public final class PublishedInputProvider implements InputProvider {
  @Override
  public Optional<KernelInput> open(Input<?> handle, Ports ports) {
    return handle instanceof PublishedInput input
        ? Optional.of(new PublishedInputTable(input, ports.scheduler()))
        : Optional.empty();
  }

  /** Executors hold none of it. */
  @Override
  public Optional<InputEstimate> estimate(Input<?> handle, FileStore files) {
    return Optional.empty();
  }
}
