import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;

/** Has Spark write small tables with eventful histories, and beside each the links that it reads there. */
public class MakeTables {
  static SparkSession spark;
  static String root;

  public static void main(String[] arguments) throws Exception {
    root = arguments[0];
    spark = SparkSession.builder().master("local[1]")
        .config("spark.ui.enabled", false)
        .config("spark.driver.host", "127.0.0.1")
        .config("spark.sql.shuffle.partitions", 1)
        .config("spark.sql.session.timeZone", "UTC")
        .config("spark.databricks.delta.snapshotPartitions", 1)
        .config("spark.sql.extensions", "io.delta.sql.DeltaSparkSessionExtension,"
            + "org.apache.iceberg.spark.extensions.IcebergSparkSessionExtensions")
        .config("spark.sql.catalog.spark_catalog", "org.apache.spark.sql.delta.catalog.DeltaCatalog")
        .config("spark.sql.catalog.lake", "org.apache.iceberg.spark.SparkCatalog")
        .config("spark.sql.catalog.lake.type", "hadoop")
        .config("spark.sql.catalog.lake.warehouse", root)
        .getOrCreate();
    for (int version : List.of(2, 3)) {
      live("iceberg" + version, "lake.iceberg" + version, "iceberg PARTITIONED BY (day) TBLPROPERTIES"
          + " ('format-version'='" + version + "', 'write.delete.mode'='merge-on-read')");
    }
    live("delta", "delta.`" + root + "/delta`", "delta PARTITIONED BY (day) TBLPROPERTIES"
        + " ('delta.columnMapping.mode'='name', 'delta.enableDeletionVectors'='true', 'delta.checkpointInterval'='4')");
    String plain = "delta.`" + root + "/delta-plain`";
    spark.sql("CREATE TABLE " + plain + " USING delta PARTITIONED BY (day) AS " + fetches(0, 80));
    spark.sql("DELETE FROM " + plain + " WHERE code = 500");
    links("delta-plain.all", plain, "url", "true");
    spark.sql(fetches(0, 1500)).coalesce(1).write().orc(root + "/orc");
    spark.sql(fetches(0, 1500)).coalesce(1).write().option("compression", "zstd").parquet(root + "/parquet");
    spark.stop();
  }

  /** A log with 40 fetches a day, of 50 pages that are spelt in two ways. */
  static String fetches(int from, int to) {
    return """
        SELECT concat(if(id %% 3 = 0, 'HTTPS://H', 'https://h'), id %% 5, '.com/', id %% 50) url,
          transform(slice(sequence(1, 5), 1, int(id %% 6)), i -> named_struct(
            'url', concat('https://h', id * i * i %% 5, '.com/', id * i * i %% 60, if(i = 2, '#top', '')),
            'nofollow', i = 3)) outlinks,
          if(id %% 7 = 0, 404, if(id %% 11 = 0, 500, 200)) code,
          timestamp_seconds(1798761600 + id * 2160) fetched, date_add(date '2027-01-01', int(id / 40)) day
        FROM range(%d, %d, 1, 1)""".formatted(from, to);
  }

  static void live(String name, String table, String using) throws Exception {
    boolean delta = name.equals("delta");
    spark.sql("CREATE TABLE " + table + " USING " + using + " AS " + fetches(0, 60));
    Object first = delta ? 0 : spark.sql("SELECT snapshot_id FROM " + table + ".snapshots").first().get(0);
    Files.writeString(Path.of(root, name + ".first"), first.toString());
    spark.sql("INSERT INTO " + table + " " + fetches(60, 120));
    spark.sql(delta ? "OPTIMIZE " + table
        : "CALL lake.system.rewrite_data_files(table => '" + table + "', options => map('min-input-files', '2'))");
    spark.sql("ALTER TABLE " + table + " RENAME COLUMN code TO status");
    spark.sql("ALTER TABLE " + table + " RENAME COLUMN outlinks.element.url TO target");
    // A new column takes the name that another had.
    spark.sql("ALTER TABLE " + table + " ADD COLUMN code int");
    spark.sql("INSERT INTO " + table + " SELECT *, 7 FROM (" + fetches(120, 160).replace("'url'", "'target'") + ")");
    Object appended = delta ? spark.sql("DESCRIBE HISTORY " + table).first().get(0)
        : spark.sql("SELECT snapshot_id FROM " + table + ".snapshots ORDER BY committed_at DESC").first().get(0);
    Files.writeString(Path.of(root, name + ".appended"), appended.toString());
    links(name + ".added", table, "target", "fetched >= '2027-01-02 12:00:00'");
    spark.sql("DELETE FROM " + table + " WHERE status = 500");
    links(name + ".all", table, "target", "true");
    links(name + ".some", table, "target", "status = 200 AND day >= '2027-01-03' AND code IS NULL");
    Files.write(Path.of(root, name + ".clean"), lines("""
        SELECT page, concat_ws(' ', array_distinct(transform(
          filter(outlinks, link -> NOT link.nofollow), link -> split_part(link.target, '#', 1))))
        FROM (SELECT lower(url) page, outlinks, rank() OVER (PARTITION BY lower(url) ORDER BY fetched DESC) age
          FROM %s WHERE status = 200) WHERE age = 1""".formatted(table)));
  }

  static void links(String file, String table, String field, String where) throws Exception {
    Files.write(Path.of(root, file), lines("SELECT url, concat_ws(' ', outlinks." + field + ") FROM " + table + " WHERE " + where));
  }

  static List<String> lines(String query) {
    return spark.sql(query).collectAsList().stream().map((Row row) -> row.mkString(" ").strip()).sorted().toList();
  }
}
