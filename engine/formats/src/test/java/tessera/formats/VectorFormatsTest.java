package tessera.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.parquet.example.data.Group;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.BadInputException;
import tessera.api.Points;

/** Each file holds the same three vectors, unless it is refused. */
class VectorFormatsTest {
  private static final List<List<Float>> VECTORS =
      List.of(List.of(1f, 200f), List.of(0f, 4f), List.of(5f, 0f));
  private static final String NUMBERS =
      "optional group %s (LIST) { repeated group list { required %s element; } }";

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "a.ivecs, 4i, 2 1 200 2 0 4 2 5 0",
    "a.ibin, 4i, 3 2 1 200 0 4 5 0",
    "a.bvecs, 1i, 2 0 0 0 1 200 2 0 0 0 0 4 2 0 0 0 5 0",
    "a.u8bin, 1i, 3 0 0 0 2 0 0 0 1 200 0 4 5 0",
    "a.fbin, 4f, 4.2e-45 2.8e-45 1 200 0 4 5 0"
  })
  void packedElementsHaveTheTypeThatTheNameSays(String name, String type, String elements)
      throws IOException {
    Files.write(directory.resolve(name), pack(type, elements));
    assertThat(read()).isEqualTo(VECTORS);
  }

  @ParameterizedTest
  @CsvSource({
    "|u1, False, 1i, 1 200 0 4 5 0",
    "<i2, False, 2i, 1 200 0 4 5 0",
    "<i8, True, 8i, 1 0 5 200 4 0",
    "<f4, True, 4f, 1 0 5 200 4 0"
  })
  void numpyArraysMayHoldIntegersInEitherOrder(
      String descr, String fortran, String type, String elements) throws IOException {
    String header =
        "{'descr': '%s', 'fortran_order': %s, 'shape': (3, 2), }\n".formatted(descr, fortran);
    Path file =
        Files.write(
            directory.resolve("a.npy"),
            ("\u0093NUMPY\1\0" + (char) header.length() + "\0" + header).getBytes(ISO_8859_1));
    Files.write(file, pack(type, elements), StandardOpenOption.APPEND);
    assertThat(read()).isEqualTo(VECTORS);
  }

  @Test
  void integersWithoutASuffixAreNotTakenForFloats() throws IOException {
    Files.write(directory.resolve("a"), pack("4i", "2 1 200"));
    assertThatThrownBy(this::read).hasMessageContaining("*.ivecs");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "a.csv   | | 1,2e2~0,4.0~5,0",
        "a.txt   | | # numpy~1 200~0 4~5 0",
        "glove   | | the 1 200~of 0 4~and 5 0",
        "glove   | | the 1 200~# a comment~, 0 4~# 5 0",
        "glove   | | the 1 200~\" 0 4~#1 5 0",
        "glove   | --comment=# | the 1 200~#old 9 9~of 0 4~and 5 0",
        "a.emb   | | 3 2~7 1 200~8 0 4~9 5 0",
        "a.emb   | --header --columns=0,1..2 | 3 2~7 1 200~8 0 4~9 5 0",
        "a.vec   | | 3000000 2~</s> 1 200 ~\"\" 0 4 ~# 5 0 ",
        "a.csv   | --no-header | 1,200~0,4~5,0",
        "a.csv   | --header | 1,2~1,200~0,4~5,0",
        "a.csv   | --header | word,x,y~a,1,200~b,0,4~c,5,0",
        "a.csv   | --header | ,0,1~0,1,200~1,0,4~2,5,0",
        "a.csv   | --header --columns=product,x..y | product,x,y~7,1,200~8,0,4~9,5,0",
        "a.csv   | --header --columns=width..height | width,height,kind~1,200,7~0,4,8~5,0,9",
        "a.csv   | --header | id,embedding~a,\"[1, 200]\"~b,[0. 4.]~c,\"{5,0}\"",
        "a.csv | --header | x,y,id,~1,200,7.0,~0,4,8.0,~5,0,9.0,",
        "a.jsonl | | {\"v\":[1,200],\"id\":1}~{\"id\":2,\"v\":[0,4.0]}~{\"id\":3,\"v\":[5,0]}"
      })
  void vectorsMayBeText(String name, @Nullable String options, String text) throws IOException {
    Files.writeString(directory.resolve(name), text.replace('~', '\n'));
    assertThat(read(options == null ? new String[0] : options.split(" "))).isEqualTo(VECTORS);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "--header | x,y,label~1,2,3 | --columns",
        "--header --columns=x,y | x,y~1,2 | FIRST..LAST",
        "--csv | x,y~1,2 | --header",
        "--header | age,x,y~7,1,2 | '--columns age,x..y or --columns age..y'",
        "--header | x,y,z~NA,1,2 | '--columns x,y..z or --columns x..z'",
        "--csv | NA,2,1~3,2,1 | '--columns 0,1..2'",
        "--csv | 7,0.5,2.5~3,1.5,2.5 | '--columns 0,1..2'",
        "--csv | 0,1~1,0~1,1 | --no-header",
        "--no-header | 1,2~3,4,5 | a.csv:2: expected 2 fields",
        "--no-header | 1,2~3,nan | a.csv:2: expected numbers",
        "--ids=text --no-header | 1,2 | have no ids"
      })
  void textThatMayBeMeantOtherwiseIsRefused(String options, String text, String cause)
      throws IOException {
    Files.writeString(directory.resolve("a.csv"), text.replace('~', '\n'));
    assertThatThrownBy(() -> read(options.split(" ")))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining(cause);
  }

  @ParameterizedTest
  @ValueSource(strings = {"--header", "--csv", "--columns=0", "--separator=;", "--comment=%"})
  void anOptionForRecordsIsRefusedForPackedVectors(String option) throws IOException {
    Files.write(directory.resolve("a.ivecs"), pack("4i", "1 1"));
    assertThatThrownBy(() -> read(option)).hasMessageContaining("does not apply");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "--columns=id,features", "--columns=features.values"})
  void sparksVectorsAreReadWithTheirIndices(String option) throws IOException {
    String fields =
        "required int32 id; optional group features { required int32 type; optional int32 size; %s %s }"
            .formatted(
                NUMBERS.formatted("indices", "int32"), NUMBERS.formatted("values", "double"));
    Consumer<Group> dense =
        row -> {
          Group values =
              row.append("id", 0).addGroup("features").append("type", 1).addGroup("values");
          values.addGroup(0).append("element", 1.0);
          values.addGroup(0).append("element", 200.0);
        };
    ParquetTableTest.write(
        directory.resolve("a.parquet"), fields, List.of(dense, sparse(1, 4), sparse(0, 5)));
    assertThat(read(option.isEmpty() ? new String[0] : new String[] {option})).isEqualTo(VECTORS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "--columns=id,features", "--columns=features.values"})
  void sparksJsonMayBeginWithAnyNumberOfDenseVectors(String option) throws IOException {
    String[] options = option.isEmpty() ? new String[0] : new String[] {option};
    String line = "{\"id\":1,\"features\":{%s}}\n";
    String dense = line.formatted("\"type\":1,\"values\":[1.0,200.0]").repeat(150);
    String sparse = line.formatted("\"type\":0,\"size\":2,\"indices\":[1],\"values\":[4.0]");
    Path file = Files.writeString(directory.resolve("a.json"), dense);
    assertThat(read(options)).hasSize(150).containsOnly(VECTORS.get(0));

    Files.writeString(file, dense + sparse + dense);
    assertThat(read(options)).hasSize(301).containsOnlyOnce(VECTORS.get(1));

    Files.writeString(file, dense + line.formatted("\"type\":0,\"size\":9,\"values\":[1,2]"));
    assertThatThrownBy(() -> read(options)).hasMessageContainingAll(":151:", "indices");
  }

  @ParameterizedTest
  @CsvSource({"csv, --header", "jsonl, --ids=numbers", "parquet, '--columns=id,d8..d10'"})
  void dimensionsGoByTheirNamesInEveryFile(String format, String option) throws IOException {
    writeWide("a." + format, "id", "d8", "d9", "d10");
    writeWide("b." + format, "d10", "d8", "d9", "id");

    assertThat(read(option)).hasSize(2).containsOnly(List.of(8f, 9f, 10f));
  }

  @Test
  void filesThatShareOnlySomeDimensionsAreRefused() throws IOException {
    writeWide("a.parquet", "d8", "d9");
    writeWide("b.parquet", "d9", "d10");

    assertThatThrownBy(this::read).hasMessageContainingAll("b.parquet", "columns", "d10");
  }

  @Test
  void secondInputOfAJobGetsTheOrderOfTheFirst() throws IOException {
    Points first = new Points(0, "vectors", Read.input(writeWide("a.parquet", "d8", "d9")), false);
    Points second =
        new Points(1, "centroids", Read.input(writeWide("b.parquet", "d9", "d8")), false);
    PointWorkers workers = new PointWorkers(second, List.of(first, second), 1);

    workers.load(Optional.empty(), 0);

    assertThat(workers.points()).containsExactly(List.of(8f, 9f));
  }

  private Path writeWide(String file, String... columns) throws IOException {
    return TableWriter.write(
        directory.resolve(file),
        Stream.of(columns).map(name -> TableWriter.Type.LONG.named(name)).toList(),
        List.of(Map.of("id", 1L, "d8", 8L, "d9", 9L, "d10", 10L)));
  }

  private static Consumer<Group> sparse(int index, double value) {
    return row -> {
      Group vector =
          row.append("id", index).addGroup("features").append("type", 0).append("size", 2);
      vector.addGroup("indices").addGroup(0).append("element", index);
      vector.addGroup("values").addGroup(0).append("element", value);
    };
  }

  private List<List<Float>> read(String... options) throws IOException {
    boolean textIds = List.of(options).contains("--ids=text");
    PointWorkers workers =
        new PointWorkers(new Points(0, "vectors", Read.input(directory, options), textIds), 2);
    workers.load(Optional.empty(), 1, 0);
    return workers.points();
  }

  /** The type is the width in bytes, and then i or f. */
  private static byte[] pack(String type, String elements) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    for (String element : elements.split(" ", -1)) {
      long bits =
          type.endsWith("f")
              ? Float.floatToRawIntBits(Float.parseFloat(element))
              : Long.parseLong(element);
      out.write(
          ByteBuffer.allocate(Long.BYTES).order(ByteOrder.LITTLE_ENDIAN).putLong(bits).array(),
          0,
          type.charAt(0) - '0');
    }
    return out.toByteArray();
  }
}
