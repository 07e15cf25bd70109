package tessera.formats.vectors;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import tessera.api.BadInputException;
import tessera.api.Points;
import tessera.core.input.Scan;
import tessera.core.input.Split;
import tessera.core.spi.FileStore;
import tessera.formats.generate.Recipes;
import tessera.formats.records.RecordFiles;
import tessera.formats.records.ValueType;
import tessera.formats.records.Width;
import tessera.protocol.Since;

/**
 * The files of one input, in name order, none of them empty. Only their headers and footers are
 * read, unless they must be {@linkplain PointCounter counted}.
 *
 * <p>Vectors in {@code .fvecs} are counted from the files' sizes, as if all were as long as the
 * first. If one is not, every place up to it is still right, so the earliest flaw that any reader
 * finds is the true one.
 *
 * @param idType empty if vectors are known only by their numbers
 * @param width what the files' types of elements fit
 */
public record PointFiles(
    int dimensions, Optional<ValueType> idType, List<PointFile> files, @Since(11) Width width) {
  static final int MAX_DIMENSIONS = 1 << 20;

  /** A host that stores this much of what the best one does is as good a place for a run. */
  private static final double NEARLY_ALL = 0.8;

  /** An id of about 30 bytes, and where it ends. */
  private static final int TEXT_ID_BYTES = 40;

  /** The input's files in name order, each cut where the store's blocks end. */
  static List<Split> blocks(FileStore store, Points points) throws IOException {
    List<Split> blocks =
        Recipes.isRecipe(points.location())
            ? store.describe(points.location()).stream().map(PointFile::wholeOf).toList()
            : new RecordFiles(store).split(points.files(), Long.MAX_VALUE);
    if (blocks.stream().anyMatch(block -> block.part().isPresent())) {
      throw new BadInputException(
          points.location()
              + ": vectors are not read from Iceberg or Delta tables; export them to plain Parquet");
    }
    return blocks;
  }

  /** Throws if a file with vectors has changed, come or gone. Opens only those that it lacks. */
  void requireSameFiles(FileStore store, Points points) throws IOException {
    Map<String, String> versions = new TreeMap<>();
    files.forEach(file -> versions.put(file.location(), file.entry().version()));
    for (PointFile now : filesOf(blocks(store, points))) {
      String version = versions.remove(now.location());
      if (version == null
          ? new PointSurvey(store, points, _ -> {}).hasVectors(now, dimensions)
          : !version.equals(now.entry().version())) {
        throw Scan.changed(now.location());
      }
    }
    if (!versions.isEmpty()) {
      throw Scan.changed(versions.keySet().iterator().next());
    }
  }

  static Collection<PointFile> filesOf(List<Split> blocks) {
    Map<String, PointFile> byLocation = new LinkedHashMap<>();
    blocks.forEach(block -> byLocation.put(block.location(), PointFile.endingIn(block)));
    return byLocation.values();
  }

  static PointFiles of(PointFile file, long dimensions, Optional<ValueType> idType) {
    if (file.count() > 0 && (dimensions < 1 || dimensions > MAX_DIMENSIONS)) {
      throw new BadInputException(
          "%s: expected from 1 to %d dimensions, found %d"
              .formatted(file.location(), MAX_DIMENSIONS, dimensions));
    }
    return new PointFiles((int) dimensions, idType, List.of(file), file.encoding().width());
  }

  /** The same vectors, in other files or pieces. */
  public PointFiles in(List<PointFile> others) {
    return new PointFiles(dimensions, idType, others, width);
  }

  PointFiles withWidth(Width elements) {
    return new PointFiles(dimensions, idType, files, elements);
  }

  /** The form in which a table holds vectors. A sample has no ids. */
  PointFiles heldBy(Points points) {
    return new PointFiles(
        dimensions, idType.filter(_ -> points.use().streamed().isEmpty()), files, width);
  }

  String describeFirst() {
    return "%s has vectors of %d dimensions with %s ids"
        .formatted(
            files.getFirst().location(), dimensions, idType.map(ValueType::toString).orElse("no"));
  }

  public long count() {
    return files.stream().mapToLong(PointFile::count).sum();
  }

  /** The memory that a vector and its id take, roughly. */
  long bytesEach() {
    return (long) dimensions * width.bytes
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
      long unit =
          file.piece().isPresent() && file.encoding().isPacked()
              ? file.encoding().recordBytes(dimensions)
              : 1;
      long start = unit * file.piece().map(PointFile.Piece::start).orElse(0L);
      long end = unit * file.piece().map(PointFile.Piece::end).orElse(file.entry().bytes());
      for (Split block : byFile.getOrDefault(file.location(), List.of())) {
        if (block.end() > start && block.start() < end) {
          double part = (double) Math.max(0, block.start() - start) / (double) (end - start);
          hosts.put(first + (long) (part * (double) file.count()), block.hosts());
        }
      }
      first += file.count();
    }
    return hosts;
  }
}
