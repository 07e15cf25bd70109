package tessera.formats.vectors;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tessera.api.BadInputException;
import tessera.api.Points;
import tessera.core.input.Scan;
import tessera.core.input.Split;
import tessera.core.spi.FileStore;
import tessera.formats.generate.Recipes;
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

  /** A host that stores this much of what the best one does is as good a place for a run. */
  private static final double NEARLY_ALL = 0.8;

  /** An id of about 30 bytes, and where it ends. */
  private static final int TEXT_ID_BYTES = 40;

  static PointFiles describe(FileStore store, Points points, List<Split> blocks)
      throws IOException {
    if (points.files().maxBadRecords() > 0) {
      throw new BadInputException(
          "--max-bad-records is not for vectors, since skipping one would renumber the rest");
    }
    List<PointFile> all = new ArrayList<>();
    PointFiles first = null;
    for (FileStore.Entry entry : filesOf(blocks)) {
      PointFiles one = describe(store, points, entry, first == null ? 0 : first.dimensions);
      if (one.count() > 0) {
        first = first == null ? one : first;
        if (one.dimensions != first.dimensions || !one.idType.equals(first.idType)) {
          throw new BadInputException(first.describeFirst() + ", but " + one.describeFirst());
        }
        all.addAll(one.files);
      }
    }
    if (first == null) {
      throw new BadInputException(points.location() + ": holds no vectors");
    }
    return new PointFiles(first.dimensions, first.idType, all);
  }

  /** The input's files in name order, each cut where the store's blocks end. */
  static List<Split> blocks(FileStore store, Points points) throws IOException {
    return Recipes.isRecipe(points.location())
        ? store.describe(points.location()).stream().map(PointFile::wholeOf).toList()
        : new RecordFiles(store).split(points.files(), Long.MAX_VALUE);
  }

  /** Throws if a file with vectors has changed, come or gone. Opens only those that it lacks. */
  void requireSameFiles(FileStore store, Points points) throws IOException {
    Map<String, String> versions = new TreeMap<>();
    files.forEach(file -> versions.put(file.location(), file.entry().version()));
    for (FileStore.Entry now : filesOf(blocks(store, points))) {
      String version = versions.remove(now.location());
      if (version == null
          ? describe(store, points, now, dimensions).count() > 0
          : !version.equals(now.version())) {
        throw Scan.changed(now.location());
      }
    }
    if (!versions.isEmpty()) {
      throw Scan.changed(versions.keySet().iterator().next());
    }
  }

  private static Collection<FileStore.Entry> filesOf(List<Split> blocks) {
    Map<String, FileStore.Entry> byLocation = new LinkedHashMap<>();
    // A file's last block ends where the file does.
    for (Split block : blocks) {
      byLocation.put(
          block.location(),
          new FileStore.Entry(block.location(), false, block.end(), block.version()));
    }
    return byLocation.values();
  }

  /** The dimensions are those of the files before it, or 0 if there are none. */
  private static PointFiles describe(
      FileStore store, Points points, FileStore.Entry file, int dimensions) throws IOException {
    if (dimensions > 0 && file.name().endsWith(".fvecs")) {
      return fvecs(file, dimensions);
    }
    byte[] head = store.read(file.location(), 0, NpyHeader.MAGIC.length());
    String magic = new String(head, StandardCharsets.ISO_8859_1);
    if (magic.startsWith("PAR1")) {
      Optional<Footer> footer = new RecordFiles(store).footer(PointFile.wholeOf(file));
      if (footer.isPresent()) {
        return parquet(file, footer.get(), points);
      }
    }
    if (!points.files().columns().isEmpty()) {
      throw new BadInputException(file.location() + ": --columns is for vectors in Parquet");
    }
    return magic.equals(NpyHeader.MAGIC)
        ? npy(file, NpyHeader.read(store, file.location()))
        : fvecs(file, dimensions > 0 ? dimensions : firstDimension(file.location(), head));
  }

  private static int firstDimension(String file, byte[] head) {
    if (head.length < Integer.BYTES) {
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
    PointFile vectors = new PointFile(file, Encoding.FVECS, count, 0, List.of());
    return of(vectors, dimensions, Optional.empty());
  }

  private static PointFiles npy(FileStore.Entry file, NpyHeader header) {
    var matrix = new PointFile(file, header.encoding(), header.rows(), header.bytes(), List.of());
    PointFiles one = of(matrix, header.columns(), Optional.empty());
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

  /** The sizes that a load reports. */
  Map<String, Long> counts() {
    Map<String, Long> counts = new LinkedHashMap<>(Map.of("vectors", count()));
    counts.put("dimensions", (long) dimensions);
    return counts;
  }

  /**
   * Cuts the vectors into equal runs, as splits whose bounds are the numbers of vectors. A run's
   * hosts are those that store the most of it.
   */
  public List<Split> runs(String location, int runs, List<Split> blocks) {
    NavigableMap<Long, List<String>> hostsFrom = hostsByFirstVector(blocks);
    long count = count();
    List<Split> splits = new ArrayList<>();
    for (long run = 0, start = 0; run < runs; run++, start = splits.getLast().end()) {
      long end = start + count / runs + (run < count % runs ? 1 : 0);
      Map<String, Long> stored = new TreeMap<>();
      for (long at = start, next; at < end; at = next) {
        next = Math.min(end, Objects.requireNonNullElse(hostsFrom.higherKey(at), end));
        for (String host : Objects.requireNonNull(hostsFrom.floorEntry(at)).getValue()) {
          stored.merge(host, next - at, Long::sum);
        }
      }
      long most = stored.values().stream().max(Long::compare).orElse(0L);
      stored.values().removeIf(vectors -> vectors < NEARLY_ALL * most);
      splits.add(
          new Split(
              location, start, end, (end - start) * bytesEach(), "", List.copyOf(stored.keySet())));
    }
    return splits;
  }

  /** Takes a file's vectors to be spread evenly over its bytes. */
  private NavigableMap<Long, List<String>> hostsByFirstVector(List<Split> blocks) {
    Map<String, List<Split>> byFile =
        blocks.stream().collect(Collectors.groupingBy(Split::location));
    NavigableMap<Long, List<String>> hosts = new TreeMap<>(Map.of(0L, List.of()));
    long first = 0;
    for (PointFile file : files) {
      for (Split block : byFile.getOrDefault(file.location(), List.of())) {
        double part = (double) block.start() / file.entry().bytes();
        hosts.put(first + (long) (part * file.count()), block.hosts());
      }
      first += file.count();
    }
    return hosts;
  }
}
