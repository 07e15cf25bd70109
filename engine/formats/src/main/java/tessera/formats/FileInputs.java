package tessera.formats;

import java.io.IOException;
import java.util.Optional;
import java.util.function.Consumer;
import tessera.api.Input;
import tessera.api.Points;
import tessera.api.Records;
import tessera.core.input.LocalFiles;
import tessera.core.job.Declarations;
import tessera.core.kernel.InputEstimate;
import tessera.core.kernel.InputProvider;
import tessera.core.kernel.KernelInput;
import tessera.core.saved.SavedForm;
import tessera.core.spi.Environment;
import tessera.core.spi.FileStore;
import tessera.formats.parsed.RecordForm;
import tessera.formats.parsed.RecordTable;
import tessera.formats.records.RecordFiles;
import tessera.formats.vectors.PointForm;
import tessera.formats.vectors.PointTable;

/** Implements {@link Records} and {@link Points}. */
public final class FileInputs implements InputProvider, SavedForm.Provider {
  @Override
  public Optional<KernelInput> open(
      Input<?> handle, Declarations job, Environment environment, LocalFiles local) {
    return switch (handle) {
      case Records<?> records -> {
        boolean broadcast =
            job.allBroadcasts().stream().anyMatch(each -> each.input().index() == records.index());
        yield Optional.of(
            new RecordTable<>(
                records, broadcast, job.confirmsComments(), environment.files(), local));
      }
      case Points points ->
          Optional.of(new PointTable(points, job.allInputs(), environment.files(), local));
      default -> Optional.empty();
    };
  }

  @Override
  public Optional<InputEstimate> estimate(Input<?> handle, FileStore store) throws IOException {
    return switch (handle) {
      case Records<?> records -> Optional.of(RecordTable.estimate(records, new RecordFiles(store)));
      case Points points -> Optional.of(PointTable.estimate(points, store));
      default -> Optional.empty();
    };
  }

  @Override
  public <T> void read(Records.Source<T> source, FileStore store, Consumer<? super T> visitor)
      throws IOException {
    RecordTable.read(source, new RecordFiles(store), visitor);
  }

  @Override
  public Optional<SavedForm> formOf(Input<?> handle, Declarations job) {
    return switch (handle) {
      case Records<?> records -> Optional.of(new RecordForm<>(records, job.confirmsComments()));
      case Points points -> Optional.of(new PointForm(points));
      default -> Optional.empty();
    };
  }
}
