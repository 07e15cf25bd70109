package tessera.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.FileInput;
import tessera.api.Row;
import tessera.formats.edges.EdgeReader.Columns;
import tessera.formats.records.RecordBatch;
import tessera.formats.records.RecordFiles;
import tessera.formats.records.RecordSink;
import tessera.formats.records.Schema;
import tessera.formats.records.Selection;
import tessera.formats.records.TableCheck;

/** A directory of Parquet is one table, however its parts differ. */
class ParquetTableTest {
  @TempDir Path directory;

  @Test
  void anIdIsTheSameInAnyTypeThatHoldsItExactly() throws IOException {
    write(
        "0",
        "required int32 src; required double dst;",
        row -> row.append("src", 1).append("dst", -2.0));
    write(
        "1",
        "required binary dst (DECIMAL(38,0)); required float src;",
        row ->
            row.append("src", 3f)
                .append(
                    "dst",
                    Binary.fromConstantByteArray(
                        BigInteger.TEN.pow(18).add(BigInteger.ONE).toByteArray())));
    write(
        "2",
        "required int64 SRC (DECIMAL(18,2)); required int64 DST;",
        row -> row.append("SRC", 400L).append("DST", 5L));
    write("3", "optional binary other (STRING);", null);

    Read.Result numbers =
        Read.numbers(Storage.files(), Read.input(directory), 1 << 20, Columns.LINKS);
    assertThat(numbers.lines())
        .containsExactly("1 18446744073709551614", "3 1000000000000000001", "4 5");
    assertThat(numbers.summary().idType()).isEqualTo(Row.Type.INT64);
    assertThat(Read.texts(Storage.files(), Read.input(directory), 1 << 20).lines())
        .containsExactly("1|-2|1.0", "3|1000000000000000001|1.0", "4|5|1.0");
  }

  @ParameterizedTest
  @ValueSource(floats = {1.5f, 0x1p24f, Float.NaN})
  void aFloatThatMayHaveLostDigitsIsNoId(float id) throws IOException {
    write(
        "0",
        "required float src; required int32 dst;",
        row -> row.append("src", id).append("dst", 1));
    assertThatThrownBy(() -> Read.links(directory, 1 << 20)).hasMessageContaining("below 16777216");
    assertThatThrownBy(() -> Read.texts(Storage.files(), Read.input(directory), 1 << 20))
        .hasMessageContaining("below 16777216");
  }

  @Test
  void aUuidIsItsText() throws IOException {
    byte[] bytes = HexFormat.of().parseHex("f81d4fae7dec11d0a76500a0c91e6bf6");
    write(
        "0",
        "required fixed_len_byte_array(16) src (UUID); required int32 dst;",
        row -> row.append("src", Binary.fromConstantByteArray(bytes)).append("dst", 1));
    assertThat(Read.texts(Storage.files(), Read.input(directory), 1 << 20).lines())
        .containsExactly("f81d4fae-7dec-11d0-a765-00a0c91e6bf6|1|1.0");
  }

  @Test
  void directoriesSupplyColumnsAndAColumnThatAPartLacksIsNull() throws IOException {
    write("page=a%2Fb/p", "required binary to (STRING);", row -> row.append("to", "c"));
    write(
        "page=7/p",
        "required binary to (STRING); required double w;",
        row -> row.append("to", "d").append("w", 3.0));
    write(
        "page=__HIVE_DEFAULT_PARTITION__/p",
        "required binary to (STRING);",
        row -> row.append("to", "e"));
    FileInput input = Read.input(directory, "--columns=page,to,w", "--max-bad-records=1");
    Read.Result read = Read.texts(Storage.files(), input, 1 << 20);
    assertThat(read.lines()).containsExactly("7|d|3.0", "a/b|c|1.0");
    assertThat(read.summary().badRecords().count()).isEqualTo(1);

    RecordSink reader =
        new RecordSink() {
          @Override
          public Selection select(Schema schema) {
            throw new AssertionError();
          }

          @Override
          public void accept(RecordBatch batch) {
            throw new AssertionError();
          }
        };
    RecordFiles files = new RecordFiles(Storage.files());
    TableCheck.requireColumns(
        files, files.split(input, 1 << 20), List.of("page", "to", "w"), reader);
    assertThatThrownBy(
            () ->
                TableCheck.requireColumns(
                    files, files.split(input, 1 << 20), List.of("to", "wieght"), reader))
        .hasMessageContaining("no file of the input has the column \"wieght\"");
  }

  @Test
  void theKeysAndValuesOfAMapAreTargetsAndWeights() throws IOException {
    write(
        "0",
        "required int32 url; optional group links (MAP) { repeated group key_value { required binary key (STRING); optional int32 value; } }",
        row -> {
          Group links = row.append("url", 1).addGroup("links");
          links.addGroup(0).append("key", "a").append("value", 2);
          links.addGroup(0).append("key", "b").append("value", 3);
        });
    assertThat(
            Read.texts(
                    Storage.files(),
                    Read.input(directory, "--columns=url,links.key,links.value"),
                    1 << 20)
                .lines())
        .containsExactly("1|a|2.0", "1|b|3.0");
  }

  private void write(String name, String fields, @Nullable Consumer<Group> row) throws IOException {
    write(directory.resolve(name + ".parquet"), fields, Stream.ofNullable(row).toList());
  }

  static void write(Path file, String fields, List<Consumer<Group>> rows) throws IOException {
    Files.createDirectories(file.getParent());
    MessageType schema = MessageTypeParser.parseMessageType("message m { " + fields + " }");
    try (var writer =
        ExampleParquetWriter.builder(new LocalOutputFile(file))
            .withConf(new PlainParquetConfiguration())
            .withType(schema)
            .build()) {
      for (Consumer<Group> fill : rows) {
        Group row = new SimpleGroup(schema);
        fill.accept(row);
        writer.write(row);
      }
    }
  }
}
