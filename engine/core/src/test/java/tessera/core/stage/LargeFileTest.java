package tessera.core.stage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import tessera.core.input.Split;
import tessera.protocol.Placement;

class LargeFileTest {
  @Test
  void compressedFileThatIsMuchMoreThanAThreadsShareIsNamed() {
    assertThat(advice(4, compressed("small.gz", 10), compressed("large.gz", 100)))
        .hasValueSatisfying(text -> assertThat(text).contains("100 MiB of large.gz", "4 files"));
  }

  @Test
  void nothingIsSaidIfSplittingWouldGainLittle() {
    Split large = compressed("large.gz", 100);
    assertThat(advice(1, large)).as("one thread").isEmpty();
    assertThat(advice(4, large, large, large, large)).as("a file for each").isEmpty();
    assertThat(advice(4, compressed("small.gz", 1))).as("a small file").isEmpty();
    assertThat(advice(4, new Split("plain", 0, 1 << 30, 1 << 30, "", List.of()))).isEmpty();
    assertThat(advice(4)).as("no file").isEmpty();
  }

  private static Split compressed(String name, long mebibytes) {
    return new Split(name, 0, mebibytes << 20, 3 * (mebibytes << 20), "", List.of());
  }

  private static Optional<String> advice(int workers, Split... splits) {
    var machines = Collections.nCopies(workers, new Placement.Machine("host", 1, 1 << 30));
    return LargeFile.adviceOn(List.of(splits), new Placement(new int[] {0}, machines));
  }
}
