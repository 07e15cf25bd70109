package tessera.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import tessera.api.Column;

/**
 * The columns that a published table's job declared, which an export needs. They are kept among the
 * table's files, and so in its backups, under a name that no program can give to a file.
 */
public final class TableColumns {
  private static final String FILE = "_columns";

  private TableColumns() {}

  public static Map<String, byte[]> addTo(Map<String, byte[]> files, List<Column> columns) {
    Map<String, byte[]> all = new TreeMap<>(files);
    if (!columns.isEmpty()) {
      String text =
          columns.stream()
              .map(column -> column.name() + " " + column.type() + " " + column.list())
              .collect(Collectors.joining("\n"));
      all.put(FILE, text.getBytes(UTF_8));
    }
    return all;
  }

  /** Empty if the job declared none, or an earlier release published the table. */
  public static List<Column> among(Map<String, byte[]> files) {
    return new String(files.getOrDefault(FILE, new byte[0]), UTF_8)
        .lines()
        .map(line -> line.split(" ", -1))
        .map(
            words ->
                new Column(words[0], Column.Type.valueOf(words[1]), Boolean.parseBoolean(words[2])))
        .toList();
  }

  /** The files that the program wrote. */
  public static Map<String, byte[]> removeFrom(Map<String, byte[]> files) {
    Map<String, byte[]> others = new TreeMap<>(files);
    others.remove(FILE);
    return others;
  }
}
