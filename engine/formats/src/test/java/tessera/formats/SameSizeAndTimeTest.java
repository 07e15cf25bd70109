package tessera.formats;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.core.input.Split;
import tessera.formats.edges.EdgeReader;
import tessera.formats.edges.EdgeReader.Columns;

class SameSizeAndTimeTest {
  /** Kernels read the splits of --start in this way, and no load has noted their checksums. */
  @Test
  @Tag("known-bug")
  void editBetweenTwoSplitsThatKernelsReadIsNoticed(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("ranks"), "1 1\n2 1\n");
    FileTime time = Files.getLastModifiedTime(file);
    EdgeReader reader = Storage.links(Storage.files());
    List<Split> splits = reader.split(file.toString(), 4);
    reader.read(splits.getFirst(), Columns.VALUES, (_, _, _, _) -> {});
    Files.setLastModifiedTime(Files.writeString(file, "1 2\n2 2\n"), time);

    assertThrows(
        AssertionError.class,
        () ->
            assertThatThrownBy(
                    () -> reader.read(splits.getLast(), Columns.VALUES, (_, _, _, _) -> {}))
                .hasMessageContaining("the input changed"));
  }
}
