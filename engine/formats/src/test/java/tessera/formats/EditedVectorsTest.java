package tessera.formats;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.BadInputException;
import tessera.api.FileInput;
import tessera.api.Points;
import tessera.formats.vectors.PointTable;
import tessera.internal.volume.Mounts;

/** A file of vectors is rewritten at each point of its load, and keeps its size and time. */
class EditedVectorsTest {
  private static final String ONES = "1.5 1.5\n1.5 1.5\n";

  @ParameterizedTest
  @ValueSource(strings = {ONES, "2.5 2.5\n2.5 2.5\n"})
  void allVectorsAreOfOneVersion(String edited, @TempDir Path directory) throws IOException {
    for (int opens = 1; ; opens++) {
      Path file = Files.writeString(directory.resolve("vectors.txt"), ONES);
      EditingStore store = new EditingStore(opens, edited);
      Points points = new Points(0, "vectors", FileInput.of(file.toString()), false);
      var workers =
          new InlineWorkers<>(() -> new PointTable(points, store, InlineWorkers.localFiles()), 1);
      try {
        workers.load(Optional.empty(), 0, 0);
      } catch (BadInputException e) {
        assertThat(e).hasMessageContaining("the input changed");
        assertThat(edited).isNotEqualTo(ONES);
        continue;
      }
      List<Float> firsts = new ArrayList<>();
      for (int partition = 0; partition < 2; partition++) {
        workers
            .tables
            .getFirst()
            .view(partition, workers)
            .forEach((_, values, at) -> firsts.add(values[at]));
      }
      assertThat(firsts).hasSize(2).containsOnly(firsts.getFirst());
      if (store.opensLeft > 0) {
        return;
      }
    }
  }

  private static final class EditingStore extends ObservedStore {
    private final String edited;
    private int opensLeft;

    EditingStore(int opens, String edited) {
      opensLeft = opens;
      this.edited = edited;
    }

    @Override
    public Mounts mounts() throws IOException {
      return Storage.files().mounts();
    }

    @Override
    public Reader open(String location) throws IOException {
      if (--opensLeft == 0) {
        Path file = Path.of(location);
        FileTime time = Files.getLastModifiedTime(file);
        // The kernel's clock for files moves only every few milliseconds.
        for (long before = mounts().changeTimeOf(location);
            mounts().changeTimeOf(location) == before; ) {
          Files.setLastModifiedTime(Files.writeString(file, edited), time);
        }
      }
      return super.open(location);
    }
  }
}
