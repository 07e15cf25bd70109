package tessera.formats.lake;

import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.MoreExecutors;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotChanges;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.deletes.PositionDeleteIndex;
import org.apache.iceberg.expressions.Evaluator;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.expressions.InclusiveMetricsEvaluator;
import org.apache.iceberg.expressions.Projections;
import org.apache.iceberg.mapping.MappedField;
import org.apache.iceberg.mapping.NameMapping;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.DateTimeUtil;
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

  /** A commit without a catalog is first written under a bare UUID. */
  private static final Pattern METADATA =
      Pattern.compile(
          "(?:v(?<version>\\d{1,18})|(?<temporary>\\p{XDigit}{8}(?:-\\p{XDigit}{4}){3}-\\p{XDigit}{12})|[^.].*?)(?:\\.gz)?\\.metadata\\.json(?:\\.gz)?");

  /** The pin is the metadata itself, since later commits may delete its file. */
  @Override
  public String pin(FileStore store, String table) throws IOException {
    String root = rootOf(table);
    LogFiles files = new LogFiles(store, root);
    return files.run(
        FORMAT,
        () ->
            TableMetadataParser.toJson(
                TableMetadataParser.read(
                    new IcebergFiles(files, root),
                    root.equals(LogFiles.plain(table))
                        ? currentAmong(root, files.ask(() -> store.list(root + "/metadata")))
                        : table)));
  }

  @Override
  public List<File> plan(FileStore store, String table, String pin, Query query)
      throws IOException {
    LogFiles files = new LogFiles(store, rootOf(table));
    return files.run(FORMAT, () -> new Version(files, rootOf(table), pin).plan(query));
  }

  @Override
  public List<String> locations(FileStore store, String table, String pin) throws IOException {
    LogFiles files = new LogFiles(store, rootOf(table));
    return files.run(FORMAT, () -> new Version(files, rootOf(table), pin).locations());
  }

  /**
   * Without a catalog, the rename to {@code vN.metadata.json} is the commit. Any other name is
   * written before a catalog is told, which may never happen, so only the catalog knows if it
   * counts.
   */
  private static String currentAmong(String root, List<FileStore.Entry> metadata) {
    TreeMap<Long, String> versions = new TreeMap<>();
    boolean hasCatalog = false;
    for (FileStore.Entry file : metadata) {
      Matcher name = METADATA.matcher(file.name());
      if (name.matches() && name.group("version") != null) {
        hasCatalog |= versions.put(Long.valueOf(name.group("version")), file.location()) != null;
      } else {
        hasCatalog |= name.matches() && name.group("temporary") == null;
      }
    }
    if (hasCatalog || versions.isEmpty()) {
      throw new BadInputException(
          "%s is an Iceberg table whose commits go through a catalog, so its files do not show which version is current; in its place give the %s/metadata/*.metadata.json that its catalog names as metadata_location"
              .formatted(root, root));
    }
    return versions.lastEntry().getValue();
  }

  private static String rootOf(String table) {
    return LogFiles.plain(table).replaceFirst("/metadata/[^/]*\\.metadata\\.json(\\.gz)?$", "");
  }

  private static final class Version {
    /** Only the calling task may use the store. */
    private final ExecutorService inline = MoreExecutors.newDirectExecutorService();

    private final IcebergFiles access;
    private final Table table;
    private final List<TablePart.Column> columns = new ArrayList<>();

    Version(LogFiles files, String root, String pin) {
      TableMetadata metadata = TableMetadataParser.fromJson(root, pin);
      access = new IcebergFiles(files, metadata.location());
      table = new BaseTable(new StaticTableOperations(metadata, access), root);
      Optional<NameMapping> mapping =
          Optional.ofNullable(table.properties().get(TableProperties.DEFAULT_NAME_MAPPING))
              .map(NameMappingParser::fromJson);
      table
          .schema()
          .columns()
          .forEach(field -> describe(field, Optional.empty(), mapping, columns));
    }

    List<File> plan(Query query) throws IOException {
      Snapshot current = table.currentSnapshot();
      if (current == null) {
        if (query.since().isPresent()) {
          throw access.files().unknown(query.since().get());
        }
        return List.of();
      }
      Expression filter =
          query.where().flatMap(new Filters(table.schema())::of).orElse(Expressions.alwaysTrue());
      SharedParts parts = new SharedParts(current.snapshotId(), table.name(), columns);
      List<File> planned = new ArrayList<>();
      if (query.since().isPresent()) {
        forEachAddedSince(
            query.since().get(),
            file -> {
              if (mayMatch(file, filter)) {
                planned.add(fileOf(file, List.of(), parts));
              }
            });
        return planned;
      }
      try (var tasks = table.newScan().filter(filter).planWith(inline).planFiles()) {
        tasks.forEach(task -> planned.add(fileOf(task.file(), task.deletes(), parts)));
      }
      return planned;
    }

    /**
     * The library's incremental scan goes by the names of operations: it would pass over deletes
     * without a word, and over the rows of an overwrite that only adds.
     */
    private void forEachAddedSince(long since, Consumer<DataFile> added) {
      long current = table.currentSnapshot().snapshotId();
      if (since != current && !SnapshotUtil.isParentAncestorOf(table, current, since)) {
        throw access.files().unknown(since);
      }
      for (Snapshot each : SnapshotUtil.ancestorsBetween(table, current, since)) {
        // A compaction changes no row.
        if (DataOperations.REPLACE.equals(each.operation())) {
          continue;
        }
        var changes = SnapshotChanges.builderFor(table).snapshot(each).build();
        if (!DataOperations.APPEND.equals(each.operation())
            && !(Iterables.isEmpty(changes.removedDataFiles())
                && Iterables.isEmpty(changes.addedDeleteFiles())
                && Iterables.isEmpty(changes.removedDeleteFiles()))) {
          throw access.files().notOnlyAdded(since, each.snapshotId());
        }
        changes.addedDataFiles().forEach(added);
      }
    }

    private boolean mayMatch(DataFile file, Expression filter) {
      PartitionSpec spec = specOf(file);
      return new Evaluator(spec.partitionType(), Projections.inclusive(spec).project(filter))
              .eval(file.partition())
          && new InclusiveMetricsEvaluator(table.schema(), filter).eval(file);
    }

    List<String> locations() throws IOException {
      Set<String> all = new LinkedHashSet<>();
      try (var tasks = table.newScan().planWith(inline).planFiles()) {
        for (var task : tasks) {
          all.add(access.locate(task.file().location()));
          task.deletes().forEach(each -> all.add(access.locate(each.location())));
        }
      }
      return List.copyOf(all);
    }

    private File fileOf(DataFile file, List<DeleteFile> deletes, SharedParts parts) {
      Map<String, Optional<String>> partition = new TreeMap<>();
      List<PartitionField> fields = specOf(file).fields();
      for (int at = 0; at < fields.size(); at++) {
        int id = fields.get(at).sourceId();
        Type type = table.schema().findType(id);
        if (type != null && fields.get(at).transform().isIdentity()) {
          partition.put(
              table.schema().findColumnName(id),
              spell(type, file.partition().get(at, Object.class)));
        }
      }
      return new File(
          access.locateParquet(file),
          file.fileSizeInBytes(),
          parts.of(
              partition,
              deletes.stream().map(each -> deletesOf(each, file, table, access)).toList()));
    }

    private PartitionSpec specOf(DataFile file) {
      return Objects.requireNonNull(table.specs().get(file.specId()));
    }
  }

  private static TablePart.Deletes deletesOf(
      DeleteFile file, DataFile data, Table table, IcebergFiles access) {
    if (file.format() == FileFormat.PUFFIN) {
      return new TablePart.IcebergVector(
          access.locate(file.location()),
          file.contentOffset(),
          Math.toIntExact(file.contentSizeInBytes()),
          file.recordCount());
    } else if (file.content() == FileContent.POSITION_DELETES) {
      return new TablePart.Positions(access.locateParquet(file), data.location());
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
            switch (element.typeId()) {
              case DECIMAL -> TablePart.Column.DECIMAL;
              case FLOAT -> TablePart.Column.FLOAT;
              default -> type.name();
            },
            element instanceof Types.DecimalType decimal ? decimal.scale() : 0,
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
    boolean isPlain(String column) {
      return Optional.ofNullable(schema.asStruct().field(column))
          .filter(field -> field.type().isPrimitiveType())
          .isPresent();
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
}
