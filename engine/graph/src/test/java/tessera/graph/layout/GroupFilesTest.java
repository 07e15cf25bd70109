package tessera.graph.layout;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import tessera.core.input.LocalFile;
import tessera.core.input.LocalFiles;
import tessera.formats.Storage;

class GroupFilesTest {
  @AutoClose
  private final LocalFiles files =
      new LocalFiles(Storage.localDisk(Path.of(System.getProperty("java.io.tmpdir"))));

  @Test
  void aLayoutThatIsLargerThanExpectedKeepsToItsPartOfTheHeap() {
    GroupFiles group = GroupFiles.create(files, 900, 1000);

    for (LocalFile file : group.all()) {
      for (int block = 0; block < 8; block++) {
        file.append(new byte[100], 0, 100);
      }
    }

    assertThat(files.heapBytes()).isEqualTo(1000);
  }
}
