package tessera.formats.records;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.ObjLongConsumer;
import java.util.stream.LongStream;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.schema.MessageTypeParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.core.input.Split;
import tessera.core.input.TablePart;
import tessera.formats.Storage;
import tessera.formats.edges.EdgeReader;
import tessera.formats.local.LocalFileStore;

class DeletedRowsTest {
  @TempDir Path directory;

  @Test
  void positionsAndEqualitiesApplyInEveryRowGroupAndSplit() throws IOException {
    String data =
        write(
            "data",
            "required int64 a = 1; required int64 b = 2;",
            1000,
            (row, at) -> row.append("a", at).append("b", at % 10));
    String positions =
        write(
            "positions",
            "required binary file_path; required int64 pos;",
            1000,
            (row, at) -> row.append("file_path", at % 7 < 2 ? "this" : "other").append("pos", at));
    String values =
        write("values", "required int32 once = 2;", 3, (row, at) -> row.append("once", (int) at));
    var part =
        new TablePart(
            "snapshot 1",
            List.of(column("dst", 2), column("src", 1)),
            List.of(
                new TablePart.Positions(positions, "this"),
                new TablePart.Equalities(values, List.of("dst"))));
    EdgeReader reader = Storage.links(new LocalFileStore());
    List<Long> found = new ArrayList<>();

    for (Split plain : reader.split(data, 2000)) {
      Split split =
          new Split(
              data,
              plain.start(),
              plain.end(),
              plain.bytes(),
              plain.version(),
              List.of(),
              plain.settings(),
              Optional.of(part));
      reader.read(
          split,
          EdgeReader.Columns.LINKS,
          (sources, _, _, count) -> Arrays.stream(sources, 0, count).forEach(found::add));
    }

    assertThat(found)
        .isEqualTo(
            LongStream.range(0, 1000).filter(at -> at % 7 >= 2 && at % 10 >= 3).boxed().toList());
  }

  private static TablePart.Column column(String name, int id) {
    return new TablePart.Column(name, false, "INT64", "", id, List.of(name), Optional.empty());
  }

  private String write(String name, String fields, int rows, ObjLongConsumer<Group> fill)
      throws IOException {
    var type = MessageTypeParser.parseMessageType("message m {" + fields + "}");
    try (var writer =
        ExampleParquetWriter.builder(new LocalOutputFile(directory.resolve(name)))
            .withType(type)
            .withRowGroupRowCountLimit(100)
            .build()) {
      for (int at = 0; at < rows; at++) {
        Group row = new SimpleGroup(type);
        fill.accept(row, at);
        writer.write(row);
      }
    }
    return directory.resolve(name).toString();
  }
}
