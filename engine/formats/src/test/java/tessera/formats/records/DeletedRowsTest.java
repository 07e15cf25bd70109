package tessera.formats.records;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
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
import tessera.core.spi.FileStore;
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

    assertThat(sourcesIn(data, part, new LocalFileStore()))
        .isEqualTo(
            LongStream.range(0, 1000).filter(at -> at % 7 >= 2 && at % 10 >= 3).boxed().toList());
  }

  @Test
  void positionsApplyToAPathBeyondAscii() throws IOException {
    String path = "/données/表/😀.parquet";
    String positions =
        write(
            "positions",
            "required binary file_path; required int64 pos;",
            1,
            (row, _) -> row.append("file_path", path).append("pos", 1L));
    var part = partWith(List.of(new TablePart.Positions(positions, path)));

    assertThat(sourcesIn(links(3), part, new LocalFileStore())).containsExactly(0L, 2L);
  }

  @Test
  void dataIsSearchedOnceForAllFilesOfEqualities() throws IOException {
    String data = links(11);
    List<TablePart.Deletes> deletes = new ArrayList<>();
    for (long key : LongStream.range(0, 10).toArray()) {
      String file =
          write("key" + key, "required int64 a = 1;", 1, (row, _) -> row.append("a", key));
      deletes.add(new TablePart.Equalities(file, List.of("src")));
    }
    FileStore local = new LocalFileStore();
    List<Object> opened = new ArrayList<>();
    InvocationHandler counting =
        (_, method, arguments) -> {
          if (method.getName().equals("open")) {
            opened.add(arguments[0]);
          }
          return method.invoke(local, arguments);
        };
    Class<?>[] type = {FileStore.class};
    var store = (FileStore) Proxy.newProxyInstance(getClass().getClassLoader(), type, counting);
    assertThat(sourcesIn(data, partWith(deletes.subList(0, 1)), store)).hasSize(10);
    int forOneFile = Collections.frequency(opened, data);
    opened.clear();

    assertThat(sourcesIn(data, partWith(deletes), store)).containsExactly(10L);
    assertThat(Collections.frequency(opened, data)).isEqualTo(forOneFile);
  }

  private String links(int rows) throws IOException {
    return write(
        "data",
        "required int64 a = 1; required int64 b = 2;",
        rows,
        (row, at) -> row.append("a", at).append("b", at));
  }

  private static TablePart partWith(List<TablePart.Deletes> deletes) {
    return new TablePart("snapshot 1", List.of(column("src", 1), column("dst", 2)), deletes);
  }

  private static List<Long> sourcesIn(String data, TablePart part, FileStore store)
      throws IOException {
    EdgeReader reader = Storage.links(store);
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

    return found;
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
