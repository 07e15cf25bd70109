package tessera.formats.records;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.core.spi.FileStore;
import tessera.formats.local.LocalFileStore;

class DistinctFilesTest {
  /** Spark writes such files into its partitions. Only another store makes them suspect. */
  @Test
  void filesOfOneStoreMayShareTheirNameLengthAndTime(@TempDir Path top) throws IOException {
    FileStore store = new LocalFileStore();
    DistinctFiles files = new DistinctFiles(store);
    for (String day : new String[] {"1", "2"}) {
      Path file = Files.writeString(Files.createDirectory(top.resolve(day)).resolve("part"), day);
      Files.setLastModifiedTime(file, FileTime.fromMillis(1_000_000));
      FileStore.Entry entry = store.describe(file.toString()).orElseThrow();

      assertThatCode(() -> files.add(entry, entry.location())).doesNotThrowAnyException();
      assertThatThrownBy(() -> files.add(entry, entry.location())).hasMessageContaining("twice");
    }
  }
}
