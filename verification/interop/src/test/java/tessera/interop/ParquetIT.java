package tessera.interop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.BadInputException;
import tessera.api.FileInput;
import tessera.api.Row;
import tessera.core.input.Split;
import tessera.formats.Storage;
import tessera.formats.edges.EdgeReader;
import tessera.formats.edges.ReadSummary;
import tessera.formats.edges.TextEdges;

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
    EdgeReader source = Storage.links(Store.FILES);
    assertThat(source.estimateLinks(source.split(parquet.toString(), 25_000))).isEqualTo(30_000);
  }

  @Test
  void aNegativeIdIsGivenAsItsBitsAndOtherColumnsAreIgnored() throws Exception {
    assertThat(Store.links(write("SELECT 'x' AS url, 2::INT AS dst, -1::BIGINT AS src"), 1000))
        .containsExactly(-1, 2, Double.doubleToLongBits(1));
  }

  @ParameterizedTest
  @ValueSource(strings = {"2.5::FLOAT", "2.5::DECIMAL(4,1)", "2.5::DECIMAL(30,9)", "'2.5'"})
  void aWeightIsFoundInAnyCaseAndType(String weight) throws Exception {
    assertThat(Store.links(write("SELECT " + weight + " AS Weight, 1 AS SRC, 2 AS dst"), 1000))
        .containsExactly(1, 2, Double.doubleToLongBits(2.5));
  }

  @ParameterizedTest
  @CsvSource({
    "INT, INT, 7, INT32",
    "SMALLINT, INT, 2147483648, INT64",
    "UINTEGER, UINTEGER, 4294967295, UINT32",
    "UINTEGER, INT, 7, INT64",
    "INT, BIGINT, 7, INT64",
    "UINTEGER, UBIGINT, 7, UINT64",
    "BIGINT, BIGINT, 9223372036854775808, UINT64"
  })
  void theIdTypeIsThatOfTheColumnsWidenedToHoldEveryId(
      String sourceType, String targetType, String idInText, Row.Type expected) throws Exception {
    write("SELECT 1::%s AS src, 2::%s AS dst".formatted(sourceType, targetType));
    Files.writeString(directory.resolve("text"), "1 " + idInText);
    EdgeReader source = Storage.links(Store.FILES);
    ReadSummary summary = ReadSummary.EMPTY;
    for (Split split : source.split(directory.toString(), 1 << 20)) {
      summary = summary.with(source.read(split, EdgeReader.Columns.LINKS, (_, _, _, _) -> {}));
    }
    assertThat(ReadSummary.idTypeIn(summary.counts())).isEqualTo(expected);
  }

  @Test
  void stringsAndIntegersAreReadAsTextIdsAndNullsAreBadRecords() throws Exception {
    String file =
        write(
            "SELECT [1] AS other, -i AS \"to\", nullif('é ' || i, 'é 7') AS \"from\""
                + " FROM range(5000) t(i)");
    assertThatThrownBy(() -> Store.links(file, 1 << 20)).hasMessageContaining("--ids text");
    EdgeReader source = Storage.links(Store.FILES);
    FileInput input =
        new FileInput(List.of(file), List.of("2", "to"), FileInput.Header.ABSENT, false, false, 1);
    List<String> edges = new ArrayList<>();
    ReadSummary summary =
        source.readText(
            source.split(input, 1 << 30).getFirst(),
            EdgeReader.Columns.LINKS,
            batch -> {
              for (int i = 0; i < batch.count(); i++) {
                edges.add(
                    text(batch, batch.sourceStarts[i], batch.sourceEnds[i])
                        + text(batch, batch.targetStarts[i], batch.targetEnds[i]));
              }
            });
    assertThat(edges).hasSize(4999).startsWith("é 00", "é 1-1").endsWith("é 4999-4999");
    assertThat(summary.badRecords().report().getLast())
        .endsWith("row 8: expected an id, found null");
  }

  private static String text(TextEdges batch, int start, int end) {
    return new String(batch.bytes(), start, end - start, StandardCharsets.UTF_8);
  }

  @Test
  void aValueOfMinusZeroKeepsItsSign() throws Exception {
    EdgeReader source = Storage.links(Store.FILES);
    String file = write("SELECT 1 AS id, '-0.0'::DOUBLE AS value");
    long[] bits = {1};
    source.read(
        source.split(file, 1 << 20).getFirst(),
        EdgeReader.Columns.VALUES,
        (_, _, values, _) -> bits[0] = Double.doubleToLongBits(values[0]));
    assertThat(bits[0]).isEqualTo(Double.doubleToLongBits(-0.0));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT 1 AS source, 2 AS link                       | expected the columns src and dst
          SELECT 1 AS src, 2.5 AS dst                         | row 1: expected ids that are whole numbers
          SELECT 1 AS src, 2 AS dst, 3 AS cost                | no column is called weight, but "cost"
          SELECT 1 AS src, 2 AS dst, 0.5 AS km                | no column is called weight, but "km"
          SELECT 1 AS src, 2 AS dst, '3' AS edge_length       | no column is called weight, but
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
