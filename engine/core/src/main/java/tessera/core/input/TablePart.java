package tessera.core.input;

import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * What the log of an Iceberg or Delta table says about one of its files.
 *
 * @param table the directory that has the log
 * @param snapshot names the table and its version, for users
 * @param schema the table's columns in that version. All its files share this one list
 * @param partition by the names of columns, the values that all rows of this file have
 */
public record TablePart(
    String table,
    String snapshot,
    List<Column> schema,
    Map<String, Optional<String>> partition,
    List<Deletes> deletes) {
  /** For reading one file, which takes neither the table's directory nor its partitions. */
  public TablePart(String snapshot, List<Column> schema, List<Deletes> deletes) {
    this("", snapshot, schema, Map.of(), deletes);
  }

  /** The table's columns, with this file's constants. */
  public List<Column> columns() {
    return schema.stream()
        .map(column -> column.with(partition.getOrDefault(column.name, column.constant)))
        .toList();
  }

  public TablePart withSchema(List<Column> other) {
    return new TablePart(table, snapshot, other, partition, deletes);
  }

  /**
   * A column, or a field of one.
   *
   * @param id what a file calls it, if its columns have ids; -1 if those do not count
   * @param storedNames what a file may call it otherwise
   * @param scale of decimals, how many digits follow the point
   * @param list the list that it is or lies in; empty if there is none
   * @param constant its value, unless that is null, if the file does not store it
   */
  public record Column(
      String name,
      boolean nested,
      String type,
      int scale,
      String list,
      int id,
      List<String> storedNames,
      Optional<String> constant) {
    /** The type of reals whose constants are exact. */
    public static final String DECIMAL = "DECIMAL";

    /** The type of reals of 32 bits. */
    public static final String FLOAT = "FLOAT";

    /** Of any type but decimals. */
    public Column(
        String name,
        boolean nested,
        String type,
        String list,
        int id,
        List<String> storedNames,
        Optional<String> constant) {
      this(name, nested, type, 0, list, id, storedNames, constant);
    }

    public Column with(Optional<String> value) {
      return new Column(name, nested, type, scale, list, id, storedNames, value);
    }
  }

  /** Some rows of the file that are no longer the table's. */
  public sealed interface Deletes {}

  /** A Parquet file of positions, in which this file has the given name. */
  public record Positions(String location, String ofFile) implements Deletes {}

  /** A Parquet file of values. A row that equals one of its rows in these columns is deleted. */
  public record Equalities(String location, List<String> columns) implements Deletes {}

  /** A bitmap in one of Iceberg's Puffin files. */
  public record IcebergVector(String location, long offset, int bytes, long rows)
      implements Deletes {}

  /** A bitmap, as Delta's log describes it. */
  public record DeltaVector(
      String table,
      String storage,
      String pathOrBits,
      Optional<Integer> offset,
      int bytes,
      long rows)
      implements Deletes {}
}
