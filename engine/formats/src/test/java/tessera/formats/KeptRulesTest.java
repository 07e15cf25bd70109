package tessera.formats;

import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.api.BadInputException;
import tessera.api.FileInput;
import tessera.core.spi.FileStore;
import tessera.core.spi.InputRules;
import tessera.formats.edges.EdgeReader.Columns;
import tessera.formats.edges.NamedVertexFiles;

/** Input is read by an earlier release's rules only where the store says so. */
class KeptRulesTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"a.parquet, PAR1, false", "a.tbz2, words, false", "a.txt, \ufeff\u041f, true"})
  void onlyFormat5ReadsAsText(String name, String text, boolean wide) throws IOException {
    Files.write(directory.resolve(name), text.getBytes(wide ? UTF_16LE : UTF_8));
    FileInput input = Read.input(directory, "--max-bad-records", "1");

    assertThat(Read.numbers(by(InputRules.FIRST), input, 100, Columns.LINKS).lines()).isEmpty();
    assertThatThrownBy(() -> Read.numbers(by(InputRules.SECOND), input, 100, Columns.LINKS))
        .isInstanceOf(BadInputException.class);
  }

  @Test
  void onlyFormat5TakesAHiddenFileForItsVertices() throws IOException {
    Files.writeString(directory.resolve("cc-edges.txt"), "0 1\n");
    Read.addHadoopsChecksums(
        Files.writeString(directory.resolve("cc-vertices.txt"), "0 com.a\n1 com.b\n"), 512);
    FileInput input = Read.input(directory);

    assertThat(new NamedVertexFiles(by(InputRules.FIRST)).detect(input, Optional.empty()))
        .isEmpty();
    assertThat(new NamedVertexFiles(by(InputRules.SECOND)).detect(input, Optional.empty()))
        .isPresent();
  }

  private static FileStore by(InputRules rules) {
    return Read.withRules(Storage.files(), rules);
  }
}
