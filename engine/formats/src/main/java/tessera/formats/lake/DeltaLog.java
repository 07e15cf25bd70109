package tessera.formats.lake;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import io.delta.kernel.ScanBuilder;
import io.delta.kernel.Snapshot;
import io.delta.kernel.TableManager;
import io.delta.kernel.data.Row;
import io.delta.kernel.defaults.engine.DefaultEngine;
import io.delta.kernel.defaults.engine.fileio.FileIO;
import io.delta.kernel.defaults.engine.fileio.InputFile;
import io.delta.kernel.defaults.engine.fileio.OutputFile;
import io.delta.kernel.defaults.engine.fileio.SeekableInputStream;
import io.delta.kernel.engine.Engine;
import io.delta.kernel.expressions.And;
import io.delta.kernel.expressions.Column;
import io.delta.kernel.expressions.Literal;
import io.delta.kernel.expressions.Or;
import io.delta.kernel.expressions.Predicate;
import io.delta.kernel.internal.InternalScanFileUtils;
import io.delta.kernel.internal.SnapshotImpl;
import io.delta.kernel.internal.actions.DeletionVectorDescriptor;
import io.delta.kernel.internal.deletionvectors.DeletionVectorUtils;
import io.delta.kernel.internal.fs.Path;
import io.delta.kernel.internal.util.Utils;
import io.delta.kernel.types.ArrayType;
import io.delta.kernel.types.BooleanType;
import io.delta.kernel.types.ByteType;
import io.delta.kernel.types.DataType;
import io.delta.kernel.types.DateType;
import io.delta.kernel.types.DecimalType;
import io.delta.kernel.types.DoubleType;
import io.delta.kernel.types.FloatType;
import io.delta.kernel.types.IntegerType;
import io.delta.kernel.types.LongType;
import io.delta.kernel.types.MapType;
import io.delta.kernel.types.ShortType;
import io.delta.kernel.types.StringType;
import io.delta.kernel.types.StructField;
import io.delta.kernel.types.StructType;
import io.delta.kernel.types.TimestampNTZType;
import io.delta.kernel.types.TimestampType;
import io.delta.kernel.utils.CloseableIterator;
import io.delta.kernel.utils.FileStatus;
import java.io.DataInputStream;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import tessera.api.BadInputException;
import tessera.core.input.TablePart;
import tessera.core.spi.FileStore;
import tessera.formats.expressions.Operator;
import tessera.formats.records.TableColumns;
import tessera.formats.records.TableLog;
import tessera.formats.records.ValueType;

/** Plans the scan of a Delta table, with Delta Kernel. */
public final class DeltaLog implements TableLog {
  private static final String FORMAT = "a Delta Lake table";

  /**
   * What the library takes every table's location to be, since it would parse the true one as a
   * URI.
   */
  private static final String ROOT = "table:/root";

  private static final ObjectReader JSON = new ObjectMapper().readerFor(JsonNode.class);
  private static final Pattern COMMIT = Pattern.compile("(0\\d{19})\\.json");

  @Override
  public String pin(FileStore store, String table) throws IOException {
    return store.list(rootOf(table) + "/_delta_log").stream()
        .map(file -> COMMIT.matcher(file.name()))
        .filter(Matcher::matches)
        .map(name -> name.group(1))
        .max(Comparator.naturalOrder())
        .orElseThrow(
            () ->
                new BadInputException(
                    "%s is %s that cannot be read: its log has no commit"
                        .formatted(table, FORMAT)));
  }

  @Override
  public List<File> plan(FileStore store, String table, String pin, Query query)
      throws IOException {
    Access access = new Access(store, new LogFiles(store, rootOf(table)));
    return access.files.run(
        FORMAT,
        () -> {
          Version version = new Version(access, rootOf(table), pin);
          return query.since().isPresent()
              ? version.addedSince(query.since().get())
              : version.scan(query);
        });
  }

  @Override
  public List<String> locations(FileStore store, String table, String pin) throws IOException {
    return plan(store, table, pin, Query.ALL).stream().map(File::location).toList();
  }

  @Override
  public Optional<Identity> identityOf(FileStore store, String table, String pin)
      throws IOException {
    Access access = new Access(store, new LogFiles(store, rootOf(table)));
    Snapshot snapshot =
        access.files.run(FORMAT, () -> new Version(access, rootOf(table), pin).snapshot);
    return Optional.of(
        new Identity(rootOf(table), ((SnapshotImpl) snapshot).getMetadata().getId()));
  }

  private static String rootOf(String table) {
    return LogFiles.plain(table).replaceFirst("/_delta_log$", "");
  }

  @Override
  public void readVector(FileStore store, TablePart.Deletes deletes, LongConsumer rows)
      throws IOException {
    var vector = (TablePart.DeltaVector) deletes;
    Access access = new Access(store, new LogFiles(store, vector.table()));
    var described =
        new DeletionVectorDescriptor(
            vector.storage(), vector.pathOrBits(), vector.offset(), vector.bytes(), vector.rows());
    LongStream.of(
            access.files.run(
                FORMAT,
                () ->
                    DeletionVectorUtils.loadNewDvAndBitmap(
                            DefaultEngine.create(access), ROOT, described)
                        ._2
                        .toArray()))
        .forEach(rows);
  }

  private static final class Version {
    private final Access access;
    private final String table;
    private final Engine engine;
    private final Snapshot snapshot;
    private final String mapping;
    private final List<TablePart.Column> columns = new ArrayList<>();
    private final SharedParts parts;

    Version(Access access, String table, String pin) {
      this.access = access;
      this.table = table;
      engine = DefaultEngine.create(access);
      snapshot = TableManager.loadSnapshot(ROOT).atVersion(Long.parseLong(pin)).build(engine);
      mapping = snapshot.getTableProperties().getOrDefault("delta.columnMapping.mode", "none");
      snapshot.getSchema().fields().forEach(field -> describe(field, Optional.empty()));
      parts = new SharedParts(snapshot.getVersion(), table, columns);
    }

    List<File> scan(Query query) throws IOException {
      ScanBuilder all = snapshot.getScanBuilder();
      ScanBuilder scan =
          query
              .where()
              .flatMap(new Filters(snapshot.getSchema(), snapshot.getPartitionColumnNames())::of)
              .map(all::withFilter)
              .orElse(all);
      List<File> planned = new ArrayList<>();
      // A batch may have the statistics of every column, so only one is held.
      try (var batches = scan.build().getScanFiles(engine)) {
        while (batches.hasNext()) {
          for (Row row : batches.next().getRows().toInMemoryList()) {
            FileStatus file = InternalScanFileUtils.getAddFileStatus(row);
            Stream<TablePart.Deletes> deletes =
                Stream.ofNullable(InternalScanFileUtils.getDeletionVectorDescriptorFromRow(row))
                    .map(
                        vector ->
                            new TablePart.DeltaVector(
                                table,
                                vector.getStorageType(),
                                vector.getPathOrInlineDv(),
                                vector.getOffset(),
                                vector.getSizeInBytes(),
                                vector.getCardinality()));
            planned.add(
                fileOf(
                    file.getPath(),
                    file.getSize(),
                    InternalScanFileUtils.getPartitionValues(row),
                    deletes.toList()));
          }
        }
      }
      return planned;
    }

    /** A compaction's actions say that they change no data. */
    List<File> addedSince(long since) throws IOException {
      if (since > snapshot.getVersion()) {
        throw access.files.unknown(since);
      }
      List<File> planned = new ArrayList<>();
      for (long version = since + 1; version <= snapshot.getVersion(); version++) {
        for (JsonNode action : actionsOf(version).orElseThrow(() -> access.files.unknown(since))) {
          JsonNode added = action.path("add");
          boolean isNew = added.path("dataChange").asBoolean();
          if (action.path("remove").path("dataChange").asBoolean()
              || (isNew && added.hasNonNull("deletionVector"))) {
            throw access.files.notOnlyAdded(since, version);
          } else if (isNew) {
            Map<String, String> partition = new HashMap<>();
            added
                .path("partitionValues")
                .forEachEntry((column, value) -> partition.put(column, value.asText("")));
            planned.add(fileOf(pathOf(added), added.path("size").asLong(), partition, List.of()));
          }
        }
      }
      return planned;
    }

    /** Empty if the commit has been cleaned up. */
    private Optional<List<JsonNode>> actionsOf(long version) throws IOException {
      String commit = String.format(Locale.ROOT, "%s/_delta_log/%020d.json", table, version);
      return access.files.sizeOf(commit).isEmpty()
          ? Optional.empty()
          : Optional.of(JSON.<JsonNode>readValues(access.files.read(commit)).readAll());
    }

    private static String pathOf(JsonNode file) {
      return new Path(new Path(ROOT), new Path(URI.create(file.path("path").asText()))).toString();
    }

    private File fileOf(
        String path, long bytes, Map<String, String> partition, List<TablePart.Deletes> deletes) {
      Map<String, Optional<String>> values = new TreeMap<>();
      for (TablePart.Column column : columns) {
        String value = partition.get(column.storedNames().getFirst());
        if (value != null && !value.isEmpty()) {
          boolean isReal = TableColumns.typeOf(column) == ValueType.REAL;
          // That is how delta-rs spells it.
          values.put(
              column.name(), Optional.of(isReal ? value.replaceFirst("inf$", "Infinity") : value));
        }
      }
      return new File(access.locate(path), bytes, parts.of(values, deletes));
    }

    private void describe(StructField field, Optional<TablePart.Column> parent) {
      String name = parent.map(outer -> outer.name() + ".").orElse("") + field.getName();
      Object physical =
          mapping.equalsIgnoreCase("none")
              ? null
              : field.getMetadata().get("delta.columnMapping.physicalName");
      String stored =
          parent.map(outer -> outer.storedNames().getFirst() + ".").orElse("")
              + Objects.requireNonNullElse(physical, field.getName());
      int id =
          mapping.equalsIgnoreCase("id")
                  && field.getMetadata().get("delta.columnMapping.id") instanceof Long given
              ? given.intValue()
              : -1;
      DataType element =
          field.getDataType() instanceof ArrayType array
              ? array.getElementType()
              : field.getDataType();
      String list =
          field.getDataType() instanceof ArrayType || element instanceof MapType
              ? name
              : parent.map(TablePart.Column::list).orElse("");
      ValueType type =
          switch (element) {
            case BooleanType _ -> ValueType.BOOLEAN;
            case ByteType _, ShortType _, IntegerType _ -> ValueType.INT32;
            case LongType _ -> ValueType.INT64;
            case FloatType _, DoubleType _, DecimalType _ -> ValueType.REAL;
            case DateType _, TimestampType _, TimestampNTZType _ -> ValueType.TIME;
            case StringType _ -> ValueType.TEXT;
            default -> element.isNested() ? ValueType.NESTED : ValueType.OTHER;
          };
      var column =
          new TablePart.Column(
              name,
              parent.isPresent(),
              switch (element) {
                case DecimalType _ -> TablePart.Column.DECIMAL;
                case FloatType _ -> TablePart.Column.FLOAT;
                default -> type.name();
              },
              element instanceof DecimalType decimal ? decimal.getScale() : 0,
              list,
              id,
              List.of(stored),
              Optional.empty());
      columns.add(column);
      List<StructField> inner =
          switch (element) {
            case StructType struct -> struct.fields();
            case MapType map -> List.of(map.getKeyField(), map.getValueField());
            default -> List.of();
          };
      inner.forEach(each -> describe(each, Optional.of(column)));
    }
  }

  private static final class Filters extends Pruning<Predicate> {
    private final StructType schema;
    private final List<String> partitions;

    Filters(StructType schema, List<String> partitions) {
      this.schema = schema;
      this.partitions = partitions;
    }

    @Override
    Predicate join(Operator andOr, Predicate left, Predicate right) {
      return andOr == Operator.AND ? new And(left, right) : new Or(left, right);
    }

    @Override
    boolean isPlain(String column) {
      return schema.fieldNames().contains(column) && !schema.get(column).getDataType().isNested();
    }

    @Override
    Optional<Predicate> compare(String column, Operator operator, Object value) {
      return Optional.of(column)
          .filter(schema.fieldNames()::contains)
          .map(
              name ->
                  switch (schema.get(name).getDataType()) {
                    case ByteType _, ShortType _, IntegerType _ ->
                        Literal.ofInt(Math.toIntExact(whole(value)));
                    case LongType _ -> Literal.ofLong(whole(value));
                    case StringType _ -> Literal.ofString(text(value));
                    case DateType _ -> Literal.ofDate(days(value));
                    // A partition's time may name no zone.
                    case TimestampType _ when !partitions.contains(name) ->
                        Literal.ofTimestamp(micros(value));
                    default -> null;
                  })
          .map(
              literal ->
                  new Predicate(
                      switch (operator) {
                        case LESS_THAN -> "<";
                        case LESS_THAN_OR_EQUAL -> "<=";
                        case GREATER_THAN -> ">";
                        case GREATER_THAN_OR_EQUAL -> ">=";
                        default -> "=";
                      },
                      new Column(column),
                      literal));
    }
  }

  /** The library's view of the store. */
  private record Access(FileStore store, LogFiles files) implements FileIO {
    String locate(String path) {
      return files.locate(path, ROOT);
    }

    @Override
    public CloseableIterator<FileStatus> listFrom(String first) throws IOException {
      String directory = first.substring(0, first.lastIndexOf('/'));
      // A listing is not atomic, and may show the optional checksum of a commit without the commit.
      return Utils.toCloseableIterator(
          files.ask(() -> store.list(locate(directory))).stream()
              .filter(entry -> !entry.directory() && !entry.name().endsWith(".crc"))
              .map(entry -> FileStatus.of(directory + "/" + entry.name(), entry.bytes(), 0))
              .filter(file -> file.getPath().compareTo(first) >= 0)
              .sorted(Comparator.comparing(FileStatus::getPath))
              .iterator());
    }

    @Override
    public FileStatus getFileStatus(String path) throws IOException {
      return FileStatus.of(
          path, files.sizeOf(locate(path)).orElseThrow(() -> new FileNotFoundException(path)), 0);
    }

    @Override
    public String resolvePath(String path) {
      return path;
    }

    @Override
    public InputFile newInputFile(String path, long bytes) {
      return new StoredFile(this, path);
    }

    @Override
    public Optional<String> getConf(String key) {
      return Optional.empty();
    }

    @Override
    public boolean mkdirs(String path) {
      throw new UnsupportedOperationException();
    }

    @Override
    public OutputFile newOutputFile(String path) {
      throw new UnsupportedOperationException();
    }

    @Override
    public boolean delete(String path) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void copyFileAtomically(String from, String to, boolean overwrite) {
      throw new UnsupportedOperationException();
    }
  }

  private record StoredFile(Access access, String path) implements InputFile {
    @Override
    public long length() throws IOException {
      return access.getFileStatus(path).getSize();
    }

    @Override
    public SeekableInputStream newStream() throws IOException {
      // This hint is overwritten, and may name a checkpoint that came after the job's listing.
      if (path.endsWith("/_last_checkpoint")) {
        throw new FileNotFoundException(path);
      }
      LogFiles.Content content = access.files.read(access.locate(path));
      return new SeekableInputStream() {
        @Override
        public long getPos() {
          return content.position();
        }

        @Override
        public void seek(long position) {
          content.seek(position);
        }

        @Override
        public int read() {
          return content.read();
        }

        @Override
        public int read(byte[] into, int offset, int length) {
          return content.read(into, offset, length);
        }

        @Override
        public void readFully(byte[] into, int offset, int length) throws IOException {
          new DataInputStream(content).readFully(into, offset, length);
        }
      };
    }
  }
}
