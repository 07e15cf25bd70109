package tessera.formats.vectors;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import tessera.api.BadInputException;
import tessera.api.Points;
import tessera.core.input.Split;
import tessera.core.spi.FileStore;
import tessera.formats.records.Footer;
import tessera.formats.records.RecordFiles;
import tessera.formats.records.Schema;
import tessera.formats.records.ValueType;
import tessera.formats.vectors.PointFile.Encoding;

/**
 * The files of one input, in name order, none of them empty. Only their headers and footers are
 * read.
 *
 * <p>Vectors in {@code .fvecs} are counted from the files' sizes, as if all were as long as the
 * first. If one is not, every place up to it is still right, so the earliest flaw that any reader
 * finds is the true one.
 *
 * @param idType empty if vectors are known only by their numbers
 */
public record PointFiles(int dimensions, Optional<ValueType> idType, List<PointFile> files) {
  private static final int MAX_DIMENSIONS = 1 << 20;

  /** An array and a reference to it, for an id of about 30 bytes. */
  private static final int TEXT_ID_BYTES = 56;

  public static PointFiles list(FileStore store, Points points) throws IOException {
    if (points.files().maxBadRecords() > 0) {
      throw new BadInputException(
          "--max-bad-records is not for vectors, since skipping one would renumber the rest");
    }
    List<PointFile> all = new ArrayList<>();
    Optional<PointFiles> first = Optional.empty();
    for (FileStore.Entry entry : entries(store, points)) {
      PointFiles one = describe(store, points, entry, first.map(PointFiles::dimensions));
      if (one.count() > 0) {
        first.ifPresent(earlier -> earlier.requireAlike(one));
        first = first.or(() -> Optional.of(one));
        all.addAll(one.files);
      }
    }
    return first
        .map(one -> new PointFiles(one.dimensions, one.idType, all))
        .orElseThrow(() -> new BadInputException(points.location() + ": holds no vectors"));
  }

  private static List<FileStore.Entry> entries(FileStore store, Points points) throws IOException {
    if (points.location().startsWith("generated:")) {
      return store.describe(points.location()).stream().toList();
    }
    Map<String, FileStore.Entry> byLocation = new LinkedHashMap<>();
    // A file's last split ends where the file does.
    for (Split split : new RecordFiles(store).split(points.files(), Long.MAX_VALUE)) {
      byLocation.put(
          split.location(),
          new FileStore.Entry(split.location(), false, split.end(), split.version()));
    }
    return List.copyOf(byLocation.values());
  }

  private static PointFiles describe(
      FileStore store, Points points, FileStore.Entry file, Optional<Integer> dimensions)
      throws IOException {
    if (dimensions.isPresent() && file.name().endsWith(".fvecs")) {
      return fvecs(file, dimensions.get());
    }
    try (FileStore.Reader reader = store.open(file.location())) {
      byte[] head = new byte[NpyHeader.MAGIC.length()];
      int length = reader.read(0, head, 0, head.length);
      String magic = new String(head, StandardCharsets.ISO_8859_1);
      Optional<Footer> footer =
          magic.startsWith("PAR1")
              ? new RecordFiles(store).footer(PointFile.wholeOf(file))
              : Optional.empty();
      if (footer.isPresent()) {
        return parquet(file, footer.get(), points);
      }
      if (!points.files().columns().isEmpty()) {
        throw new BadInputException(file.location() + ": --columns is for vectors in Parquet");
      }
      if (magic.equals(NpyHeader.MAGIC)) {
        return npy(file, NpyHeader.read(reader, file.location()));
      }
      return fvecs(file, dimensions.orElseGet(() -> firstDimension(file.location(), head, length)));
    }
  }

  private static int firstDimension(String file, byte[] head, int length) {
    if (length < Integer.BYTES) {
      throw new BadInputException(file + ": vector 0 at byte 0: the file is truncated");
    }
    int dimensions = ByteBuffer.wrap(head).order(ByteOrder.LITTLE_ENDIAN).getInt();
    if (dimensions < 1 || dimensions > MAX_DIMENSIONS) {
      throw new BadInputException(
          ("%s: vector 0 at byte 0: expected a dimension from 1 to %d, found %d; is it a .fvecs file?"
                  + " The other formats for vectors are .npy and Parquet")
              .formatted(file, MAX_DIMENSIONS, dimensions));
    }
    return dimensions;
  }

  private static PointFiles fvecs(FileStore.Entry file, int dimensions) {
    long count = Math.ceilDiv(file.bytes(), Encoding.FVECS.recordBytes(dimensions));
    return of(
        new PointFile(file, Encoding.FVECS, count, 0, List.of()), dimensions, Optional.empty());
  }

  private static PointFiles npy(FileStore.Entry file, NpyHeader header) {
    PointFiles one =
        of(
            new PointFile(file, header.encoding(), header.rows(), header.bytes(), List.of()),
            header.columns(),
            Optional.empty());
    long expected = header.bytes() + header.rows() * header.encoding().recordBytes(one.dimensions);
    if (file.bytes() != expected) {
      throw new BadInputException(
          "%s: damaged .npy file: its header implies %d bytes, and it has %d"
              .formatted(file.location(), expected, file.bytes()));
    }
    return one;
  }

  private static PointFiles parquet(FileStore.Entry file, Footer footer, Points points) {
    Schema schema = footer.schema();
    List<String> chosen = points.files().columns();
    List<Integer> columns = chosen.isEmpty() ? usualColumns(schema) : schema.resolve(chosen);
    Optional<ValueType> idType =
        columns.size() == 2 ? Optional.of(schema.typeOf(columns.getFirst())) : Optional.empty();
    if (columns.isEmpty()
        || columns.size() > 2
        || schema.typeOf(columns.getLast()) != ValueType.NUMBER_LIST
        || idType.filter(type -> !type.isInteger() && type != ValueType.TEXT).isPresent()) {
      throw new BadInputException(
          ("%s has %s; give --columns ID,VECTOR, where ID is an integer or a string and VECTOR a list"
                  + " of numbers, or --columns VECTOR")
              .formatted(file.location(), schema));
    }
    return of(
        new PointFile(file, Encoding.PARQUET, footer.rows(), 0, columns),
        Math.round(footer.valuesPerRow().get(columns.getLast())),
        idType.map(type -> points.textIds() ? ValueType.TEXT : type));
  }

  /** The other columns and then the lists, which is right if there is at most one of each. */
  private static List<Integer> usualColumns(Schema schema) {
    Predicate<Integer> isList = column -> schema.typeOf(column) == ValueType.NUMBER_LIST;
    return IntStream.range(0, schema.fields().size())
        // pandas adds its row numbers under such a name.
        .filter(column -> !schema.nameOf(column).startsWith("__index_level_"))
        .boxed()
        .sorted(Comparator.comparing(isList::test))
        .toList();
  }

  private static PointFiles of(PointFile file, long dimensions, Optional<ValueType> idType) {
    if (file.count() > 0 && (dimensions < 1 || dimensions > MAX_DIMENSIONS)) {
      throw new BadInputException(
          "%s: expected from 1 to %d dimensions, found %d"
              .formatted(file.location(), MAX_DIMENSIONS, dimensions));
    }
    return new PointFiles((int) dimensions, idType, List.of(file));
  }

  private void requireAlike(PointFiles other) {
    if (dimensions != other.dimensions || !idType.equals(other.idType)) {
      throw new BadInputException("%s, but %s".formatted(describeFirst(), other.describeFirst()));
    }
  }

  private String describeFirst() {
    return "%s has vectors of %d dimensions with %s ids"
        .formatted(
            files.getFirst().location(), dimensions, idType.map(ValueType::toString).orElse("no"));
  }

  public long count() {
    return files.stream().mapToLong(PointFile::count).sum();
  }

  /** The memory that a vector and its id take, roughly. */
  long bytesEach() {
    return (long) dimensions * Float.BYTES
        + idType.map(type -> type == ValueType.TEXT ? TEXT_ID_BYTES : Long.BYTES).orElse(0);
  }

  /** The number of a partition's first vector; for one past the last partition, the count. */
  long firstOf(int partition, int partitions) {
    long count = count();
    return count / partitions * partition + Math.min(partition, count % partitions);
  }
}
