package tessera.graph.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.api.BadInputException;
import tessera.api.FileInput;
import tessera.core.input.Split;
import tessera.core.spi.FileStore;
import tessera.formats.Storage;
import tessera.graph.GraphInput;

class GraphFilesTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "night/part-0, night",
    "night/_SUCCESS, night",
    "none.txt, none.txt",
    "none, /dev/null"
  })
  void changesMayBeEmpty(String file, String given) throws IOException {
    assertThat(splitsOfChanges(file, given)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"night/part-0.snappy.parquet, night", "gone.txt.gz, gone.txt.gz", "none, /dev/stdin"})
  void changesThatOnlySeemEmptyAreRefused(String file, String given) {
    assertThatThrownBy(() -> splitsOfChanges(file, given)).isInstanceOf(BadInputException.class);
  }

  private List<Split> splitsOfChanges(String emptyFile, String given) throws IOException {
    Files.createDirectories(directory.resolve(emptyFile).getParent());
    Files.createFile(directory.resolve(emptyFile));
    FileInput edges =
        FileInput.of(Files.writeString(directory.resolve("links"), "1 2\n").toString());
    var changes =
        new GraphInput.Changes(List.of(directory.resolve(given).toString()), Optional.empty());
    FileStore store = Storage.files();
    return new GraphFiles(edges, Optional.empty(), changes, Storage.links(store), store)
        .split(100)
        .getLast();
  }
}
