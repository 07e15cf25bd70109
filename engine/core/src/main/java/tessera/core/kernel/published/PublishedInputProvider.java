package tessera.core.kernel.published;

import java.util.Optional;
import tessera.api.Input;
import tessera.api.PublishedInput;
import tessera.core.input.LocalFiles;
import tessera.core.job.Declarations;
import tessera.core.kernel.InputProvider;
import tessera.core.kernel.KernelInput;
import tessera.core.spi.Environment;

/** Implements {@link PublishedInput}. */
public final class PublishedInputProvider implements InputProvider {
  @Override
  public Optional<KernelInput> open(
      Input<?> handle, Declarations job, Environment environment, LocalFiles localFiles) {
    return handle instanceof PublishedInput input
        ? Optional.of(new PublishedInputTable(input))
        : Optional.empty();
  }
}
