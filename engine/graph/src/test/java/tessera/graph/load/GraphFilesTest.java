package tessera.graph.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.api.BadInputException;
import tessera.api.FileInput;
import tessera.core.input.Split;
import tessera.core.spi.FileStore;
import tessera.core.step.Steps;
import tessera.formats.Storage;
import tessera.graph.GraphInput;
import tessera.graph.input.NameForm;
import tessera.protocol.Placement;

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

  @Test
  void optionsOfALargeInputAreCheckedBesideItsScan() throws IOException {
    Path links = Files.writeString(directory.resolve("links"), "1 2\n".repeat(1 << 20));
    try (var file = new RandomAccessFile(links.toFile(), "rw")) {
      file.setLength(1L << 30);
    }
    List<Steps.Check> checks = new ArrayList<>();
    Steps steps =
        new Steps() {
          @Override
          public void beside(Check work) {
            checks.add(work);
          }

          @Override
          public Placement placement() {
            throw new UnsupportedOperationException();
          }

          @Override
          public byte[] run(byte[] common, Map<Integer, byte[]> own) {
            throw new UnsupportedOperationException();
          }
        };
    var input =
        new GraphInput(links.toString(), Optional.empty(), false, false, GraphInput.Use.SEND_ALONG);
    List<String> notes = new ArrayList<>();
    GraphFiles.of(input, Storage.links(Storage.files()), Storage.files())
        .checkedAgainst(input, _ -> NameForm.AS_WRITTEN, notes::add, steps.tagged((byte) 0))
        .split(1 << 20);

    assertThat(notes).isEmpty();
    checks.getFirst().run();
    assertThat(notes).singleElement().asString().contains("source column 0");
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
