package tessera.interop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.BadInputException;
import tessera.storage.Storage;
import tessera.storage.links.LinkSource;

class ParquetIT {
  private static final String LINKS =
      "SELECT i // 9 AS src, hash(i) AS dst, (i % 7) / 4 AS weight FROM range(30000) t(i)";

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "COMPRESSION snappy",
        "COMPRESSION zstd",
        "COMPRESSION gzip",
        "COMPRESSION lz4_raw",
        "COMPRESSION uncompressed, PARQUET_VERSION v2"
      })
  void linksAreThoseThatDuckDbWritesAsText(String options) throws Exception {
    Path text = directory.resolve("text");
    Path parquet = directory.resolve("no-suffix");
    DuckDb.run("COPY (%s) TO '%s' (FORMAT csv, DELIMITER ' ', HEADER false)", LINKS, text);
    DuckDb.run(
        "COPY (%s) TO '%s' (FORMAT parquet, ROW_GROUP_SIZE 4096, %s)", LINKS, parquet, options);
    long[] expected = Store.links(text.toString(), 1 << 20);
    for (long splitBytes : new long[] {25_000, 1 << 30}) {
      assertThat(Arrays.mismatch(Store.links(parquet.toString(), splitBytes), expected))
          .isEqualTo(-1);
    }
    LinkSource source = Storage.links(Store.FILES);
    assertThat(source.estimateLinks(source.split(parquet.toString(), 25_000))).isEqualTo(30_000);
  }

  @Test
  void aNegativeInt64IsALargeIdAndOtherColumnsAreIgnored() throws Exception {
    assertThat(Store.links(write("SELECT 'x' AS url, 2::INT AS dst, -1::BIGINT AS src"), 1000))
        .containsExactly(-1, 2, Double.doubleToLongBits(1));
  }

  @Test
  void aValueOfMinusZeroKeepsItsSign() throws Exception {
    LinkSource source = Storage.links(Store.FILES);
    String file = write("SELECT 1 AS id, '-0.0'::DOUBLE AS value");
    long[] bits = {1};
    source.read(
        source.split(file, 1 << 20).getFirst(),
        LinkSource.Columns.VALUES,
        (_, _, values, _) -> bits[0] = Double.doubleToLongBits(values[0]));
    assertThat(bits[0]).isEqualTo(Double.doubleToLongBits(-0.0));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT 1 AS source, 2 AS dst                        | expected an int64 column "src"
          SELECT 1 AS src, 2.5 AS dst                         | expected an int64 column "dst"
          SELECT i AS src, nullif(i, 5000) AS dst FROM range(6000) t(i) | row 5001: expected an id
          SELECT 1 AS src, 2 AS dst, -1::DOUBLE AS weight     | row 1: expected a finite weight
          """)
  void badLinksAreNamed(String query, String message) throws Exception {
    String file = write(query);
    assertThatThrownBy(() -> Store.links(file, 1 << 20))
        .isInstanceOf(BadInputException.class)
        .hasMessageStartingWith(file + ": " + message);
  }

  @Test
  void aDamagedFileIsBadInputOrStillReadable() throws Exception {
    Path file = Path.of(write("SELECT i AS src, i * 3 AS dst FROM range(40) t(i)"));
    byte[] sound = Files.readAllBytes(file);
    Files.write(file, Arrays.copyOf(sound, sound.length - 1));
    assertThatThrownBy(() -> Store.links(file.toString(), 1 << 20))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("damaged");
    SplittableRandom random = new SplittableRandom(1);
    for (int position = 0; position < sound.length; position++) {
      byte[] damaged = sound.clone();
      damaged[position] ^= (byte) random.nextInt(1, 256);
      try {
        Store.links(Files.write(file, damaged).toString(), 1 << 20);
      } catch (BadInputException _) {
        // Any other exception fails the test. DuckDB writes no checksums, so not all is noticed.
      }
    }
  }

  private String write(String query) throws Exception {
    Path file = directory.resolve("links.parquet");
    DuckDb.run("COPY (%s) TO '%s' (FORMAT parquet, ROW_GROUP_SIZE 2048)", query, file);
    return file.toString();
  }
}
