package tessera.protocol;

import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import tessera.api.Column;
import tessera.api.KeyHash;
import tessera.api.Row;

/**
 * One version of a published table.
 *
 * @param version counts the cluster's publications and promotions from 1, so no two versions of any
 *     tables share one
 * @param job the name of the job that published it
 * @param publishedMillis when, by the leader's clock, in Unix time; 0 if that was not recorded
 * @param columns the key's type, and then the others'; empty if there are no rows
 * @param declaredColumns as the job named them, for an export; empty if it did not
 * @param bytes of one copy
 * @param maxValueBytes the most that a row takes without its key, which bounds a lookup's reply
 * @param copies the fewest good copies that any part had when this was asked for; 0 if it cannot be
 *     read
 * @param owner the table's when this was asked for, or empty
 */
public record TableInfo(
    String name,
    long version,
    String job,
    @Since(9) long publishedMillis,
    List<Row.Type> columns,
    @Since(9) List<Column> declaredColumns,
    long bytes,
    int maxValueBytes,
    List<Shard> shards,
    int copies,
    @Since(11) String owner) {
  /** One without an owner. */
  public TableInfo(
      String name,
      long version,
      String job,
      long publishedMillis,
      List<Row.Type> columns,
      List<Column> declaredColumns,
      long bytes,
      int maxValueBytes,
      List<Shard> shards,
      int copies) {
    this(
        name,
        version,
        job,
        publishedMillis,
        columns,
        declaredColumns,
        bytes,
        maxValueBytes,
        shards,
        copies,
        "");
  }

  /**
   * The rows of one range of key hashes, which are one file.
   *
   * @param segments how many segments hold the rows
   * @param blocks how many blocks each of them has
   * @param parquetSegments how many follow the top segment. Each is a Parquet file
   * @param parquetRows how many rows those have together, which may be of any shards
   */
  public record Shard(
      long rows,
      int segments,
      int blocks,
      @Since(9) int parquetSegments,
      @Since(9) long parquetRows) {
    public Shard(long rows, int segments, int blocks) {
      this(rows, segments, blocks, 0, 0);
    }

    /** The number of the extra segment, which repeats the rows with the greatest values. */
    public int topSegment() {
      return segments;
    }
  }

  public long rows() {
    return shards.stream().mapToLong(Shard::rows).sum();
  }

  /** Whether the Parquet segments hold all the rows again. */
  public boolean hasParquetCopy() {
    return rows() > 0 && rows() == shards.stream().mapToLong(Shard::parquetRows).sum();
  }

  /** Tells apart versions that have one number, as they may after a cluster has been erased. */
  public long fingerprint() {
    byte[] text = (name + " " + job + " " + columns + " " + bytes).getBytes(StandardCharsets.UTF_8);
    return KeyHash.of(text, 0, text.length);
  }

  public Optional<Instant> published() {
    return Optional.of(publishedMillis).filter(millis -> millis != 0).map(Instant::ofEpochMilli);
  }

  public boolean hasTextKeys() {
    return !columns.isEmpty() && columns.get(0) == Row.Type.TEXT;
  }

  /** Whether the last of the {@link #columns} is the type of any number of fields. */
  public boolean endsInList() {
    return columns.size() > 1
        && declaredColumns.size() == columns.size()
        && declaredColumns.get(columns.size() - 1).list();
  }

  /** As in a Parquet file of the job's output. */
  public List<String> columnNames() {
    return declaredColumns.size() == columns.size() || columns.isEmpty()
        ? declaredColumns.stream().map(Column::name).toList()
        : IntStream.range(0, columns.size()).mapToObj(TableInfo::usualName).toList();
  }

  /** The name of a column that its job did not declare. */
  public static String usualName(int column) {
    return column == 0 ? "id" : column == 1 ? "value" : "value" + column;
  }

  public TableInfo withVersion(long number) {
    return restoredAs(name, number, job).with(declaredColumns, copies, owner);
  }

  public TableInfo restoredAs(String newName, long newVersion, String origin) {
    return new TableInfo(
        newName,
        newVersion,
        origin,
        publishedMillis,
        columns,
        declaredColumns,
        bytes,
        maxValueBytes,
        shards,
        0);
  }

  public TableInfo withCopies(int count) {
    return with(declaredColumns, count, owner);
  }

  public TableInfo withOwner(String other) {
    return with(declaredColumns, copies, other);
  }

  public TableInfo withDeclaredColumns(List<Column> declared) {
    return with(declared, copies, owner);
  }

  private TableInfo with(List<Column> declaredColumns, int copies, String owner) {
    return new TableInfo(
        name,
        version,
        job,
        publishedMillis,
        columns,
        declaredColumns,
        bytes,
        maxValueBytes,
        shards,
        copies,
        owner);
  }

  /** The error for a name that no table has. */
  public static String noSuchTable(String name) {
    return "there is no published table named " + name + "; \"table list\" lists them";
  }
}
