package tessera.core.kernel;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.ServiceLoader;
import java.util.function.Consumer;
import tessera.api.Input;
import tessera.api.Records;
import tessera.core.input.LocalFiles;
import tessera.core.job.Declarations;
import tessera.core.spi.Environment;
import tessera.core.spi.FileStore;

/** Implements some kinds of {@link Input}. A library lists its provider as a service. */
public interface InputProvider {
  /** An empty table for the handle, if it is of a kind that this provider implements. */
  Optional<KernelInput> open(
      Input<?> handle, Declarations job, Environment environment, LocalFiles localFiles);

  /**
   * Samples the handle's files, if it is of a kind that this provider implements and workers hold.
   */
  default Optional<InputEstimate> estimate(Input<?> handle, FileStore files) throws IOException {
    return Optional.empty();
  }

  /** Reads records in this process, if this provider implements them. */
  default <T> void read(Records.Source<T> source, FileStore files, Consumer<? super T> visitor)
      throws IOException {}

  /** For files in that store. It throws {@link UncheckedIOException} if the store fails. */
  static Records.Reader reader(FileStore files) {
    return new Records.Reader() {
      @Override
      public <T> void forEach(Records.Source<T> source, Consumer<? super T> visitor) {
        try {
          for (InputProvider provider : installed()) {
            provider.read(source, files, visitor);
          }
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
    };
  }

  /** Those of all installed libraries. */
  static Iterable<InputProvider> installed() {
    return ServiceLoader.load(InputProvider.class, InputProvider.class.getClassLoader());
  }

  /** One of a job's input tables, as yet empty. */
  static KernelInput openTable(
      Input<?> handle, Declarations job, Environment environment, LocalFiles localFiles) {
    for (InputProvider provider : installed()) {
      Optional<KernelInput> table = provider.open(handle, job, environment, localFiles);
      if (table.isPresent()) {
        return table.get();
      }
    }
    throw new IllegalArgumentException(
        "no installed library implements the input table \"%s\", a %s"
            .formatted(handle.name(), handle.getClass().getName()));
  }
}
