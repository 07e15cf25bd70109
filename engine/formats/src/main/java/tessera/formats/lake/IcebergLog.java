package tessera.formats.lake;

import com.google.common.util.concurrent.MoreExecutors;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.deletes.PositionDeleteIndex;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.SeekableInputStream;
import org.apache.iceberg.mapping.MappedField;
import org.apache.iceberg.mapping.NameMapping;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.DateTimeUtil;
import org.apache.iceberg.util.PartitionUtil;
import org.apache.iceberg.util.SnapshotUtil;
import org.jspecify.annotations.Nullable;
import tessera.api.BadInputException;
import tessera.core.input.Scan;
import tessera.core.input.TablePart;
import tessera.core.spi.FileStore;
import tessera.formats.expressions.Operator;
import tessera.formats.expressions.Values;
import tessera.formats.records.TableLog;
import tessera.formats.records.ValueType;

/** Plans the scan of an Iceberg table, given its directory or one of its files of metadata. */
public final class IcebergLog implements TableLog {
  private static final String FORMAT = "an Iceberg table";
  private static final Pattern METADATA =
      Pattern.compile("v?(\\d{1,18})\\b.*\\.metadata\\.json(\\.gz)?");

  @Override
  public List<File> plan(FileStore store, String table, Query query) throws IOException {
    String root =
        LogFiles.plain(table).replaceFirst("/metadata/[^/]*\\.metadata\\.json(\\.gz)?$", "");
    boolean isDirectory = root.equals(LogFiles.plain(table));
    String current = isDirectory ? latestIn(store, root) : table;
    LogFiles files = new LogFiles(store, root);
    return files.run(
        FORMAT,
        () -> {
          TableMetadata metadata = TableMetadataParser.read(new Access(files, root), current);
          // Nessie keeps the commits of all its branches in the one directory.
          if (isDirectory && metadata.properties().containsKey("nessie.commit.id")) {
            throw noCurrentVersion(root);
          }
          Access access = new Access(files, metadata.location());
          return plan(
              new BaseTable(new StaticTableOperations(metadata, access), root), access, query);
        });
  }

  /**
   * Only a catalog knows which of two commits with one number has won, or which of two tables is
   * live.
   */
  private static String latestIn(FileStore store, String table) throws IOException {
    TreeMap<Long, List<String>> byNumber = new TreeMap<>();
    for (FileStore.Entry file : store.list(table + "/metadata")) {
      Matcher name = METADATA.matcher(file.name());
      // A commit without a catalog is first written under a bare UUID.
      if (name.matches() && !file.name().matches("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-.*")) {
        byNumber
            .computeIfAbsent(Long.valueOf(name.group(1)), _ -> new ArrayList<>())
            .add(file.location());
      }
    }
    if (byNumber.isEmpty()
        || byNumber.lastEntry().getValue().size() > 1
        || byNumber.getOrDefault(0L, List.of()).size() > 1) {
      throw noCurrentVersion(table);
    }
    return byNumber.lastEntry().getValue().getFirst();
  }

  private static BadInputException noCurrentVersion(String table) {
    return new BadInputException(
        "%s is %s whose files do not show which version is current; give the *.metadata.json that its catalog names"
            .formatted(table, FORMAT));
  }

  private static List<File> plan(Table table, Access access, Query query) throws IOException {
    Snapshot current = table.currentSnapshot();
    List<File> planned = new ArrayList<>();
    if (current == null || query.since().equals(Optional.of(current.snapshotId()))) {
      return planned;
    }
    query.since().ifPresent(since -> requireOnlyAppends(table, since, access.files));
    Expression filter =
        query.where().flatMap(new Filters(table.schema())::of).orElse(Expressions.alwaysTrue());
    Optional<NameMapping> mapping =
        Optional.ofNullable(table.properties().get(TableProperties.DEFAULT_NAME_MAPPING))
            .map(NameMappingParser::fromJson);
    List<TablePart.Column> columns = new ArrayList<>();
    table.schema().columns().forEach(field -> describe(field, Optional.empty(), mapping, columns));
    String snapshot = "snapshot %d of %s".formatted(current.snapshotId(), table.name());
    // Only the calling task may use the store.
    var inline = MoreExecutors.newDirectExecutorService();
    try (CloseableIterable<FileScanTask> tasks =
        query.since().isPresent()
            ? table
                .newIncrementalAppendScan()
                .fromSnapshotExclusive(query.since().get())
                .filter(filter)
                .planWith(inline)
                .planFiles()
            : table.newScan().filter(filter).planWith(inline).planFiles()) {
      for (FileScanTask task : tasks) {
        Map<Integer, ?> partition = PartitionUtil.constantsMap(task);
        List<TablePart.Column> own =
            columns.stream()
                .map(
                    column ->
                        partition.containsKey(column.id())
                            ? column.with(
                                spell(
                                    table.schema().findType(column.id()),
                                    partition.get(column.id())))
                            : column)
                .toList();
        List<TablePart.Deletes> deletes =
            task.deletes().stream().map(each -> deletesOf(each, task, table, access)).toList();
        planned.add(
            new File(
                access.locateParquet(task.file()),
                task.file().fileSizeInBytes(),
                new TablePart(snapshot, own, deletes)));
      }
    }
    return planned;
  }

  /** The library would silently pass over the other snapshots. A compaction changes no row. */
  private static void requireOnlyAppends(Table table, long since, LogFiles files) {
    long current = table.currentSnapshot().snapshotId();
    if (!SnapshotUtil.isParentAncestorOf(table, current, since)) {
      throw files.unknown(since);
    }
    for (Snapshot each : SnapshotUtil.ancestorsBetween(table, current, since)) {
      if (!DataOperations.APPEND.equals(each.operation())
          && !DataOperations.REPLACE.equals(each.operation())) {
        throw files.notOnlyAdded(since, each.snapshotId());
      }
    }
  }

  private static TablePart.Deletes deletesOf(
      DeleteFile file, FileScanTask task, Table table, Access access) {
    if (file.format() == FileFormat.PUFFIN) {
      return new TablePart.IcebergVector(
          access.locate(file.location()),
          file.contentOffset(),
          Math.toIntExact(file.contentSizeInBytes()),
          file.recordCount());
    } else if (file.content() == FileContent.POSITION_DELETES) {
      return new TablePart.Positions(access.locateParquet(file), task.file().location());
    }
    return new TablePart.Equalities(
        access.locateParquet(file),
        file.equalityFieldIds().stream()
            .map(
                id ->
                    Optional.ofNullable(table.schema().findColumnName(id))
                        .orElseThrow(
                            () ->
                                new BadInputException(
                                    table.name()
                                        + ": rows are deleted by a column that was dropped; compact the table")))
            .toList());
  }

  private static void describe(
      Types.NestedField field,
      Optional<TablePart.Column> parent,
      Optional<NameMapping> mapping,
      List<TablePart.Column> all) {
    String name = parent.map(outer -> outer.name() + ".").orElse("") + field.name();
    Type element =
        field.type().isListType() ? field.type().asListType().elementType() : field.type();
    String list =
        field.type().isListType() || field.type().isMapType()
            ? name
            : parent.map(TablePart.Column::list).orElse("");
    List<String> stored =
        mapping
            .map(names -> names.find(field.fieldId()))
            .map(MappedField::names)
            .orElse(Set.of(field.name()))
            .stream()
            .sorted()
            .flatMap(
                own ->
                    parent
                        .map(
                            outer -> outer.storedNames().stream().map(prefix -> prefix + "." + own))
                        .orElseGet(() -> Stream.of(own)))
            .toList();
    ValueType type =
        switch (element.typeId()) {
          case BOOLEAN -> ValueType.BOOLEAN;
          case INTEGER -> ValueType.INT32;
          case LONG -> ValueType.INT64;
          case FLOAT, DOUBLE, DECIMAL -> ValueType.REAL;
          case DATE, TIMESTAMP, TIMESTAMP_NANO -> ValueType.TIME;
          case STRING, UUID -> ValueType.TEXT;
          default -> element.isNestedType() ? ValueType.NESTED : ValueType.OTHER;
        };
    var column =
        new TablePart.Column(
            name,
            parent.isPresent(),
            type.name(),
            list,
            field.fieldId(),
            stored,
            spell(field.type(), field.initialDefault()));
    all.add(column);
    if (element.isStructType() || element.isMapType()) {
      element
          .asNestedType()
          .fields()
          .forEach(inner -> describe(inner, Optional.of(column), mapping, all));
    }
  }

  private static Optional<String> spell(Type type, @Nullable Object stored) {
    return Optional.ofNullable(stored)
        .map(
            value ->
                switch (type.typeId()) {
                  case DATE -> DateTimeUtil.daysToIsoDate((Integer) value);
                  case TIMESTAMP -> DateTimeUtil.microsToIsoTimestamp((Long) value);
                  case TIMESTAMP_NANO -> DateTimeUtil.nanosToIsoTimestamp((Long) value);
                  default -> value.toString();
                });
  }

  @Override
  public void readVector(FileStore store, TablePart.Deletes deletes, LongConsumer rows)
      throws IOException {
    var vector = (TablePart.IcebergVector) deletes;
    long fileBytes =
        store
            .describe(vector.location())
            .orElseThrow(() -> Scan.missing(vector.location()))
            .bytes();
    byte[] bits = store.read(vector.location(), vector.offset(), vector.bytes());
    DeleteFile file =
        FileMetadata.deleteFileBuilder(PartitionSpec.unpartitioned())
            .ofPositionDeletes()
            .withFormat(FileFormat.PUFFIN)
            .withPath(vector.location())
            .withFileSizeInBytes(fileBytes)
            .withReferencedDataFile(vector.location())
            .withContentOffset(vector.offset())
            .withContentSizeInBytes(vector.bytes())
            .withRecordCount(vector.rows())
            .build();
    new LogFiles(store, vector.location())
        .run("a deletion vector", () -> PositionDeleteIndex.deserialize(bits, file))
        .forEach(rows);
  }

  private static final class Filters extends Pruning<Expression> {
    private final Schema schema;

    Filters(Schema schema) {
      this.schema = schema;
    }

    @Override
    Expression join(Operator andOr, Expression left, Expression right) {
      return andOr == Operator.AND ? Expressions.and(left, right) : Expressions.or(left, right);
    }

    @Override
    Optional<Expression> compare(String column, Operator operator, Object value) {
      return Optional.ofNullable(schema.asStruct().field(column))
          .<Object>map(
              field ->
                  switch (field.type().typeId()) {
                    case INTEGER, LONG -> whole(value);
                    case STRING -> text(value);
                    case BOOLEAN -> Values.truth(value);
                    case DATE -> days(value);
                    case TIMESTAMP -> micros(value);
                    default -> null;
                  })
          .map(
              literal ->
                  Expressions.predicate(
                      switch (operator) {
                        case LESS_THAN -> Expression.Operation.LT;
                        case LESS_THAN_OR_EQUAL -> Expression.Operation.LT_EQ;
                        case GREATER_THAN -> Expression.Operation.GT;
                        case GREATER_THAN_OR_EQUAL -> Expression.Operation.GT_EQ;
                        default -> Expression.Operation.EQ;
                      },
                      column,
                      literal));
    }
  }

  /** The library's view of the store. */
  private record Access(LogFiles files, String recordedRoot) implements FileIO {
    String locate(String path) {
      return files.locate(path, recordedRoot);
    }

    String locateParquet(ContentFile<?> file) {
      if (file.format() != FileFormat.PARQUET) {
        throw new BadInputException(
            "%s is %s, and only Parquet is read as a part of an Iceberg table"
                .formatted(locate(file.location()), file.format()));
      }
      return locate(file.location());
    }

    @Override
    public InputFile newInputFile(String path) {
      return new StoredFile(files, path, locate(path));
    }

    @Override
    public OutputFile newOutputFile(String path) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void deleteFile(String path) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Map<String, String> properties() {
      return Map.of();
    }
  }

  private record StoredFile(LogFiles files, String location, String stored) implements InputFile {
    @Override
    public long getLength() {
      try {
        return files.sizeOf(stored).orElse(0L);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public boolean exists() {
      return getLength() > 0;
    }

    @Override
    public SeekableInputStream newStream() {
      LogFiles.Content content;
      try {
        content = files.read(stored);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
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
      };
    }
  }
}
