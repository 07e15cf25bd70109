package tessera.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.api.FileInput;
import tessera.core.input.Split;
import tessera.formats.edges.EdgeOptions;
import tessera.formats.edges.EdgeReader;
import tessera.formats.edges.EdgeReader.Columns;
import tessera.formats.generate.GraphRecipe;
import tessera.formats.generate.GraphWriter;

/** Records that hold a page with its list of targets. */
class RowsTest {
  private static final EdgeOptions ROWS = EdgeOptions.NONE.withRows(true);

  @TempDir Path directory;

  @Test
  void eachLineIsAPageAndItsTargetsWhereverTheSplitsFall() throws IOException {
    String text = "# a b\na b\tc  d \r\n\n  e\n \nf #g\r\na h";
    Path file = Files.writeString(directory.resolve("rows"), text);
    for (int splitBytes = 1; splitBytes <= text.length(); splitBytes++) {
      assertThat(read(Read.input(file.toString(), "--no-header"), ROWS, splitBytes))
          .containsExactly("a b", "a c", "a d", "e", "f #g", "a h");
    }
  }

  @Test
  void aLineMayBeLongerThanAnyBuffer() throws IOException {
    String target = "t".repeat(9_999);
    Path file =
        Files.writeString(
            directory.resolve("rows"), "a b\nhub" + (" " + target).repeat(1_800) + "\nc\n");
    List<String> links = read(Read.input(file.toString(), "--no-header"), ROWS, 5 << 20);
    assertThat(links).hasSize(1_802).containsOnly("a b", "hub " + target, "c");
  }

  @Test
  void aBadTargetCostsItsLinkAndABadSourceItsRow() throws IOException {
    Path file = Files.writeString(directory.resolve("rows"), "1 2 x 3 # 4\ny 5 6\n7 z\n8\n");
    EdgeReader reader = Storage.links(Storage.files(), ROWS);
    List<String> found = new ArrayList<>();
    EdgeReader.Sink sink =
        new EdgeReader.Sink() {
          @Override
          public void accept(long[] sources, long[] targets, double[] weights, int count) {
            for (int i = 0; i < count; i++) {
              found.add(sources[i] + " " + targets[i]);
            }
          }

          @Override
          public void acceptVertices(long[] ids, int count) {
            for (int i = 0; i < count; i++) {
              found.add(Long.toString(ids[i]));
            }
          }
        };
    Split split = reader.split(Read.input(file, "--max-bad-records", "9"), 100).getFirst();
    assertThat(reader.read(split, Columns.LINKS, sink).badRecords().count()).isEqualTo(3);
    assertThat(found).containsExactlyInAnyOrder("1 2", "1 3", "7", "8");
  }

  @Test
  void generatedRowsHoldTheSameLinksAsPairs() throws IOException {
    String name = "generated:crawl?links=140K&ids=urls";
    GraphWriter graph = new GraphWriter(Storage.files(), GraphRecipe.parse(name), /* rows= */ true);
    graph.write(directory + "/text", GraphWriter.Layout.WHOLE, false);
    graph.writeParquet(
        directory + "/parquet", GraphWriter.Layout.WHOLE, false, Storage.output().parquet());
    List<String> pairs = read(Read.input(name), ROWS, 1 << 20);
    for (String format : List.of("text", "parquet")) {
      assertThat(read(Read.input(directory.resolve(format)), ROWS, 1 << 20).equals(pairs)).isTrue();
      EdgeReader reader = Storage.links(Storage.files(), ROWS);
      assertThat(reader.estimateLinks(reader.split(directory + "/" + format, 1 << 20)))
          .isBetween(126_000L, 154_000L);
    }
  }

  /** The layouts of Spark and Arrow, Hive, Avro, Thrift and Protocol Buffers. */
  @ParameterizedTest
  @CsvSource({
    "optional group to (LIST) { repeated group list { optional binary element; } }, to",
    "required group to (LIST) { repeated group list { required binary item; } }, to",
    "optional group to (LIST) { repeated group bag { optional binary array_element; } }, to",
    "optional group to (LIST) { repeated binary array; }, to",
    "optional group to (LIST) { repeated group array { required binary url; } }, to.url",
    "optional group to (LIST) { repeated group to_tuple { optional binary url; } }, to.url",
    "optional group to (LIST) { repeated group list { optional group element { optional binary url; } } }, to.url",
    "optional group page { repeated binary to; }, page.to",
    "repeated binary to;, to",
    "repeated group to { optional binary url; }, to.url"
  })
  void everyLayoutOfAListIsReadAcrossPagesAndRowGroups(String list, String column)
      throws IOException {
    List<String> expected = new ArrayList<>();
    Path file =
        write(
            "required int64 id; " + list,
            400,
            (row, id) -> {
              row.add(0, id.longValue());
              Group parent =
                  row.getType().getType(1).getRepetition().name().equals("REPEATED")
                      ? row
                      : row.addGroup(1);
              int links = id == 200 ? 2_500 : id % 4;
              expected.addAll(links == 0 ? List.of(id.toString()) : List.of());
              for (int link = 0; link < links; link++) {
                addLeaf(parent, parent.getType().getFieldCount() - 1, "t" + link);
                expected.add(id + " t" + link);
              }
            });
    assertThat(read(Read.input(file, "--columns", "id," + column), EdgeOptions.NONE, 2_000))
        .isEqualTo(expected);
  }

  @Test
  void fieldsOfTheSameStructsFilterAndWeighTheLinks() throws IOException {
    Path file =
        write(
            "optional binary url; optional group out (LIST) { repeated group list { optional group element { optional binary url; optional float weight; optional boolean skip; } } }",
            5,
            (row, id) -> {
              row.add("url", "p" + id);
              if (id > 0) {
                Group list = row.addGroup("out");
                Group link = list.addGroup(0).addGroup(0).append("weight", 2f);
                switch (id) {
                  case 1 -> link.append("url", "null-is-false");
                  case 2 -> link.append("url", "skipped").append("skip", true);
                  case 3 -> list.addGroup(0).addGroup(0).append("url", "no-weight");
                  default -> link.append("url", "kept").append("skip", false);
                }
              }
            });
    EdgeOptions options =
        EdgeOptions.NONE
            .withRelativeWeights()
            .withFilter(
                new EdgeOptions.Filter(
                    List.of("out.skip"), link -> link.isNull(2) || !link.getBoolean(2)));
    FileInput input =
        Read.input(file, "--columns", "url,out.url,out.weight", "--max-bad-records", "2");
    assertThat(read(input, options, 1 << 20))
        .containsExactly("p0", "p1 null-is-false 2.0", "p2", "p3", "p4 kept 2.0");
    assertThatThrownBy(() -> read(Read.input(file, "--columns", "url,out.url"), options, 1 << 20))
        .hasMessageContaining("row 4: expected an id, found null");
    assertThatThrownBy(() -> read(Read.input(file, "--columns", "url,out"), options, 1 << 20))
        .hasMessageContaining("out.url (list)");
    assertThatThrownBy(() -> read(Read.input(file, "--columns", "out.url,url"), options, 1 << 20))
        .hasMessageContaining("only the targets may be");
  }

  /** The file was written by pyarrow, with a small page size. */
  @Test
  void pagesWithoutValuesAreSkipped() throws Exception {
    Path file = Path.of(RowsTest.class.getResource("empty-pages.parquet").toURI());
    assertThat(read(Read.input(file, "--columns", "url,out.u"), EdgeOptions.NONE, 1 << 20))
        .hasSize(657);
  }

  private static void addLeaf(Group group, int field, String value) {
    if (group.getType().getType(field).isPrimitive()) {
      group.add(field, value);
    } else {
      addLeaf(group.addGroup(field), 0, value);
    }
  }

  private Path write(String fields, int rows, BiConsumer<Group, Integer> filler)
      throws IOException {
    MessageType schema = MessageTypeParser.parseMessageType("message m { " + fields + " }");
    Path file = directory.resolve("rows.parquet");
    try (ParquetWriter<Group> writer =
        ExampleParquetWriter.builder(new LocalOutputFile(file))
            .withConf(new PlainParquetConfiguration())
            .withType(schema)
            .withRowGroupRowCountLimit(150)
            .withPageRowCountLimit(40)
            .build()) {
      for (int id = 0; id < rows; id++) {
        Group row = new SimpleGroup(schema);
        filler.accept(row, id);
        writer.write(row);
      }
    }
    return file;
  }

  private static List<String> read(FileInput input, EdgeOptions options, long splitBytes)
      throws IOException {
    EdgeReader reader = Storage.links(Storage.files(), options);
    List<String> found = new ArrayList<>();
    for (Split split : reader.split(input, splitBytes)) {
      reader.readText(
          split,
          Columns.WEIGHTED_LINKS,
          edges -> {
            for (int i = 0; i < edges.count(); i++) {
              String line = text(edges.bytes(), edges.sourceStarts[i], edges.sourceEnds[i]);
              if (edges.hasTarget(i)) {
                line += " " + text(edges.bytes(), edges.targetStarts[i], edges.targetEnds[i]);
                line += edges.weights[i] == 1 ? "" : " " + edges.weights[i];
              }
              found.add(line);
            }
          });
    }
    return found;
  }

  private static String text(byte[] bytes, int start, int end) {
    return new String(bytes, start, end - start, UTF_8);
  }
}
