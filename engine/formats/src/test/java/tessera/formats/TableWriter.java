package tessera.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Timestamp;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.apache.hadoop.hive.ql.exec.vector.BytesColumnVector;
import org.apache.hadoop.hive.ql.exec.vector.ColumnVector;
import org.apache.hadoop.hive.ql.exec.vector.DoubleColumnVector;
import org.apache.hadoop.hive.ql.exec.vector.ListColumnVector;
import org.apache.hadoop.hive.ql.exec.vector.LongColumnVector;
import org.apache.hadoop.hive.ql.exec.vector.StructColumnVector;
import org.apache.hadoop.hive.ql.exec.vector.TimestampColumnVector;
import org.apache.hadoop.hive.ql.exec.vector.VectorizedRowBatch;
import org.apache.orc.CompressionKind;
import org.apache.orc.OrcFile;
import org.apache.orc.TypeDescription;
import org.apache.orc.Writer;
import org.apache.orc.impl.PhysicalFsWriter;
import org.apache.orc.impl.writer.WriterEncryptionVariant;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;

/** Writes the same rows in any format. A row is a map, from which nulls are left out. */
final class TableWriter {
  enum Type {
    LONG("int64 %s", "bigint"),
    FLOAT("float %s", "float"),
    DOUBLE("double %s", "double"),
    STRING("binary %s (STRING)", "string"),
    BOOLEAN("boolean %s", "boolean"),
    TIME("int64 %s (TIMESTAMP(MILLIS,true))", "timestamp with local time zone"),
    STRUCTS("", "");

    private final String parquet;
    private final String orc;

    Type(String parquet, String orc) {
      this.parquet = parquet;
      this.orc = orc;
    }

    Column named(String name, Column... members) {
      return new Column(name, this, List.of(members));
    }
  }

  /** Only a list of structs has members. */
  record Column(String name, Type type, List<Column> members) {}

  private TableWriter() {}

  /** The file's suffix gives the format. */
  static Path write(Path file, List<Column> columns, List<? extends Map<?, ?>> rows)
      throws IOException {
    Files.createDirectories(file.getParent());
    switch (file.toString().replaceFirst(".*\\.", "")) {
      case "parquet" -> writeParquet(file, columns, rows);
      case "orc" -> writeOrc(file, columns, rows);
      case "jsonl" -> Files.write(file, rows.stream().map(row -> json(columns, row)).toList());
      case "csv" -> writeText(file, ",", columns, rows);
      default -> writeText(file, "\t", columns, rows);
    }
    return file;
  }

  private static void writeText(
      Path file, String separator, List<Column> columns, List<? extends Map<?, ?>> rows)
      throws IOException {
    List<String> names = columns.stream().map(Column::name).toList();
    Stream<String> lines =
        rows.stream()
            .map(
                row ->
                    names.stream()
                        .map(name -> Objects.toString(row.get(name), ""))
                        .collect(joining(separator)));
    Files.write(file, Stream.concat(Stream.of(String.join(separator, names)), lines).toList());
  }

  private static String json(List<Column> columns, Object value) {
    return switch (value) {
      case Map<?, ?> row ->
          columns.stream()
              .flatMap(
                  column ->
                      Stream.ofNullable(row.get(column.name))
                          .map(member -> '"' + column.name + "\":" + json(column.members, member)))
              .collect(joining(",", "{", "}"));
      case List<?> list ->
          list.stream().map(each -> json(columns, each)).collect(joining(",", "[", "]"));
      case String _, Instant _ -> "\"" + value + '"';
      default -> value.toString();
    };
  }

  private static void writeParquet(Path file, List<Column> columns, List<? extends Map<?, ?>> rows)
      throws IOException {
    MessageType schema = MessageTypeParser.parseMessageType("message m " + parquetType(columns));
    try (var writer =
        ExampleParquetWriter.builder(new LocalOutputFile(file))
            .withConf(new PlainParquetConfiguration())
            .withType(schema)
            .build()) {
      for (Map<?, ?> row : rows) {
        Group group = new SimpleGroup(schema);
        fillGroup(group, columns, row);
        writer.write(group);
      }
    }
  }

  private static String parquetType(List<Column> columns) {
    return columns.stream()
        .map(
            column ->
                column.type == Type.STRUCTS
                    ? "optional group %s (LIST) { repeated group list { optional group element %s } }"
                        .formatted(column.name, parquetType(column.members))
                    : "optional " + column.type.parquet.formatted(column.name) + ";")
        .collect(joining(" ", "{ ", " }"));
  }

  private static void fillGroup(Group group, List<Column> columns, Map<?, ?> row) {
    for (Column column : columns) {
      switch (row.get(column.name)) {
        case null -> {}
        case Long value -> group.add(column.name, value);
        case Float value -> group.add(column.name, value);
        case Double value -> group.add(column.name, value);
        case Boolean value -> group.add(column.name, value);
        case Instant value -> group.add(column.name, value.toEpochMilli());
        case List<?> elements -> {
          Group list = group.addGroup(column.name);
          for (Object element : elements) {
            fillGroup(list.addGroup(0).addGroup(0), column.members, (Map<?, ?>) element);
          }
        }
        case Object value -> group.add(column.name, value.toString());
      }
    }
  }

  private static void writeOrc(Path file, List<Column> columns, List<? extends Map<?, ?>> rows)
      throws IOException {
    TypeDescription schema = TypeDescription.fromString(orcType(columns));
    OrcFile.WriterOptions options =
        OrcFile.writerOptions(new Configuration(false))
            .setSchema(schema)
            .compress(CompressionKind.NONE)
            .fileSystem(new RawLocalFileSystem());
    options.physicalWriter(
        new PhysicalFsWriter(
            new FSDataOutputStream(Files.newOutputStream(file), null),
            options,
            new WriterEncryptionVariant[0]));
    try (Writer writer = OrcFile.createWriter(new org.apache.hadoop.fs.Path("/file"), options)) {
      VectorizedRowBatch batch = schema.createRowBatch(rows.size() + 1);
      for (Map<?, ?> row : rows) {
        fillVectors(batch.cols, batch.size++, columns, row);
      }
      writer.addRowBatch(batch);
    }
  }

  private static String orcType(List<Column> columns) {
    return columns.stream()
        .map(
            column ->
                column.name
                    + ":"
                    + (column.type == Type.STRUCTS
                        ? "array<" + orcType(column.members) + ">"
                        : column.type.orc))
        .collect(joining(",", "struct<", ">"));
  }

  private static void fillVectors(
      ColumnVector[] vectors, int at, List<Column> columns, Map<?, ?> row) {
    for (int column = 0; column < vectors.length; column++) {
      ColumnVector vector = vectors[column];
      switch (row.get(columns.get(column).name)) {
        case null -> {
          vector.noNulls = false;
          vector.isNull[at] = true;
        }
        case Long value -> ((LongColumnVector) vector).vector[at] = value;
        case Number value -> ((DoubleColumnVector) vector).vector[at] = value.doubleValue();
        case Boolean value -> ((LongColumnVector) vector).vector[at] = value ? 1 : 0;
        case Instant value -> ((TimestampColumnVector) vector).set(at, Timestamp.from(value));
        case List<?> elements -> {
          ListColumnVector list = (ListColumnVector) vector;
          list.offsets[at] = list.childCount;
          list.lengths[at] = elements.size();
          list.child.ensureSize(list.childCount + elements.size(), true);
          for (Object element : elements) {
            fillVectors(
                ((StructColumnVector) list.child).fields,
                list.childCount++,
                columns.get(column).members,
                (Map<?, ?>) element);
          }
        }
        case Object value -> {
          byte[] text = value.toString().getBytes(UTF_8);
          ((BytesColumnVector) vector).setRef(at, text, 0, text.length);
        }
      }
    }
  }
}
