package tessera.formats.generate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.formats.Storage;

class PartFilesTest {
  @TempDir Path directory;

  @Test
  void aPartReplacesItselfAndNoOtherPart() throws IOException {
    write(0, 2);
    write(1, 1);
    write(0, 1);
    assertThat(directory.toFile().list())
        .containsOnly("part-00000-00000.txt", "part-00001-00000.txt");
  }

  @Test
  void aPartIsRefusedBesideSparksFiles() throws IOException {
    String name = "part-00000-3f2a6c1e-9b7d-4e0a-8c55-1d2e3f4a5b6c.c000.snappy.parquet";
    Files.createFile(directory.resolve(name));
    assertThatThrownBy(() -> write(0, 1)).hasMessageContaining("not empty");
    assertThat(directory.toFile().list()).containsOnly(name);
  }

  private void write(int part, int files) throws IOException {
    new PartFiles(Storage.files(), directory.toString(), part, 2)
        .write(files, ".txt", false, (out, _) -> out.write('1'));
  }
}
