package tessera.formats;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PlainCsvTest {
  @Test
  void plainAndQuotedLinesKeepTheirOrderInAnySplits(@TempDir Path directory) throws IOException {
    Random random = new Random(3);
    StringBuilder csv = new StringBuilder();
    for (int line = 0; line < 30_000; line++) {
      String layout =
          random.nextInt(3000) == 0
              ? "%d,\"%d\"\n"
              : random.nextBoolean() ? "%d,%d\n" : "%d,%d\r\n";
      csv.append(layout.formatted(line / 3, random.nextLong() >>> random.nextInt(1, 64)));
    }
    Path file = Files.writeString(directory.resolve("a.csv"), csv);
    Path text =
        Files.writeString(
            directory.resolve("a.txt"), csv.toString().replace(',', ' ').replace("\"", ""));

    for (int splitBytes : List.of(9001, 1 << 24)) {
      assertThat(Read.links(file, splitBytes))
          .hasSize(30_000)
          .isEqualTo(Read.links(text, splitBytes));
    }
  }
}
