package tessera.formats.vectors;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import tessera.api.BadInputException;
import tessera.api.Output;
import tessera.api.Points;
import tessera.core.input.Scan;
import tessera.core.input.Split;
import tessera.core.spi.FileStore;
import tessera.formats.generate.Recipes;
import tessera.formats.records.Footer;
import tessera.formats.records.FormatOption;
import tessera.formats.records.InputKind;
import tessera.formats.records.Printable;
import tessera.formats.records.RecordFiles;
import tessera.formats.records.RecordSink;
import tessera.formats.records.Schema;
import tessera.formats.records.ValueType;
import tessera.formats.records.Width;
import tessera.formats.vectors.PointFile.Encoding;

/** Finds out what an input's files hold, from their headers, footers and first records. */
final class PointSurvey {
  /** In place of the count of a file of text, which only reading it gives. */
  static final long UNCOUNTED = Long.MAX_VALUE;

  private static final int SAMPLED_VECTORS = 100;

  private final FileStore store;
  private final RecordFiles records;
  private final Points points;
  private final Consumer<String> notes;

  private final List<Points> earlierInputs;

  /** The names of the dimensions in their order, once a file has given them any. */
  private List<String> names = List.of();

  PointSurvey(FileStore store, Points points, Consumer<String> notes) {
    this(store, points, List.of(), notes);
  }

  /**
   * Dimensions get the order that they have in an earlier input of the job, if that has them all.
   */
  PointSurvey(FileStore store, Points points, List<Points> earlierInputs, Consumer<String> notes) {
    this.earlierInputs = earlierInputs;
    this.store = store;
    this.points = points;
    this.notes = notes;
    records = new RecordFiles(store);
  }

  /** Some of the files may be {@link #UNCOUNTED}. */
  PointFiles describe(List<Split> blocks) throws IOException {
    FormatOption.requireUsed(points.files(), blocks, this::kindOf);
    List<PointFile> all = new ArrayList<>();
    PointFiles first = null;
    Optional<ValueType> idType = Optional.empty();
    Width width = null;
    for (PointFile file : PointFiles.filesOf(blocks)) {
      Optional<PointFiles> found = describe(file, first == null ? 0 : first.dimensions());
      if (found.isEmpty()) {
        continue;
      }
      PointFiles one = found.get();
      idType = first == null ? one.idType() : idType;
      first = first == null ? one : first;
      Optional<ValueType> widened =
          idType.flatMap(type -> one.idType().map(other -> widen(type, other)));
      if (one.dimensions() != first.dimensions()
          || one.idType().isPresent() != idType.isPresent()) {
        throw new BadInputException(first.describeFirst() + ", but " + one.describeFirst());
      }
      idType = widened;
      width = width == null ? one.width() : width.with(one.width());
      one.files().forEach(each -> all.add(each.listedAs(file)));
    }
    if (first == null || width == null) {
      throw new BadInputException(points.location() + ": holds no vectors");
    } else if (points.textIds() && idType.isEmpty()) {
      throw new BadInputException(
          "--ids text does not apply to %s, whose vectors have no ids; leave it out"
              .formatted(points.location()));
    }
    return new PointFiles(first.dimensions(), idType, all, width);
  }

  boolean hasVectors(PointFile file, int dimensions) throws IOException {
    return describe(file, dimensions).isPresent();
  }

  private InputKind kindOf(Split split) throws IOException {
    if (Recipes.isRecipe(split.location())) {
      return InputKind.GENERATED;
    }
    FileStore.Entry file =
        store.describe(split.location()).orElseThrow(() -> Scan.missing(split.location()));
    return PackedVectors.describe(store, file, 0).isPresent()
        ? InputKind.BINARY_VECTORS
        : VectorLayout.kindOf(records, split);
  }

  /** A type that holds the ids of both. */
  private static ValueType widen(ValueType one, ValueType other) {
    if (one == other) {
      return one;
    }
    Set<ValueType> both = EnumSet.of(one, other);
    return both.contains(ValueType.TEXT) || both.contains(ValueType.UINT64)
        ? ValueType.TEXT
        : ValueType.INT64;
  }

  /**
   * Empty if it has no vectors. The dimensions are those of the files before it, or 0 if there are
   * none.
   */
  private Optional<PointFiles> describe(PointFile listed, int dimensions) throws IOException {
    FileStore.Entry file = listed.entry();
    Optional<PointFiles> packed = PackedVectors.describe(store, file, dimensions);
    if (packed.isPresent()) {
      return packed.filter(one -> one.count() > 0);
    }
    Optional<Footer> footer = records.footer(PointFile.wholeOf(file));
    Optional<VectorLayout.Described> found =
        VectorLayout.describe(records, listed, points.files(), points.textIds());
    if (found.isEmpty()) {
      return Optional.empty();
    }
    Schema schema = found.get().schema();
    VectorColumns columns = found.get().layout().columns();
    if (dimensions == 0) {
      notes.accept("Loading %s: %s".formatted(file.location(), columns.describe(schema)));
    }
    boolean lists = footer.isPresent() && columns.shape() == VectorColumns.Shape.LIST;
    PointFile vectors =
        new PointFile(
            file,
            lists ? Encoding.PARQUET : Encoding.RECORDS,
            footer.map(Footer::rows).orElse(UNCOUNTED),
            0,
            lists ? columns.all() : reordered(columns.dimensionsIn(schema), file.location()));
    if (!lists) {
      VectorLayout layout = found.get().layout();
      vectors = vectors.bound(layout.dialectOf(records, listed.wholeIn(points.files())), layout);
    }
    Optional<ValueType> idType =
        columns.id().stream()
            .mapToObj(
                id -> points.textIds() || footer.isEmpty() ? ValueType.TEXT : schema.typeOf(id))
            .map(type -> type == ValueType.REAL ? ValueType.INT64 : type)
            .findFirst();

    // A footer tells the mean length of the lists. That is their length, unless some are bad.
    double mean =
        lists ? footer.orElseThrow().valuesPerRow().get(columns.elements().getFirst()) : 0;
    long length;
    if (columns.shape() == VectorColumns.Shape.WIDE) {
      length = columns.elements().size();
    } else if (lists && mean == Math.rint(mean) && points.files().maxBadRecords() == 0) {
      length = (long) mean;
    } else {
      length = dimensions > 0 ? dimensions : commonestLength(listed, found.get().layout());
    }
    Width width =
        footer.stream()
            .flatMap(typed -> columns.elements().stream().map(typed.widths()::get))
            .reduce(Width::with)
            .orElse(Width.FLOAT32);
    return Optional.of(PointFiles.of(vectors, length, idType).withWidth(width));
  }

  /** A file's columns in the order of the input's dimensions, or none if they have that order. */
  private List<Integer> reordered(Map<String, Integer> own, String location) throws IOException {
    List<String> ownNames = List.copyOf(own.keySet());
    if (names.isEmpty() && !own.isEmpty()) {
      names = orderOf(ownNames);
    }
    if (names.equals(ownNames)
        || names.size() != own.size()
        || Collections.disjoint(names, own.keySet())) {
      return List.of();
    }
    if (!own.keySet().containsAll(names)) {
      Set<String> others = new TreeSet<>(ownNames);
      names.forEach(others::remove);
      throw new BadInputException(
          "%s: its dimensions have some of the names that those of the first file have, but also the columns %s; choose the same in all with --columns"
              .formatted(location, Printable.of(String.join(", ", others))));
    }
    return names.stream().map(name -> Objects.requireNonNull(own.get(name))).toList();
  }

  private List<String> orderOf(List<String> own) throws IOException {
    for (Points other : earlierInputs) {
      for (PointFile file : PointFiles.filesOf(PointFiles.blocks(store, other))) {
        if (PackedVectors.describe(store, file.entry(), 0).isPresent()) {
          break;
        }
        Optional<Set<String>> theirs =
            VectorLayout.describe(records, file, other.files(), other.textIds())
                .map(found -> found.layout().columns().dimensionsIn(found.schema()).keySet());
        if (theirs.equals(Optional.of(Set.copyOf(own)))) {
          return List.copyOf(theirs.get());
        } else if (theirs.isPresent()) {
          break;
        }
      }
    }
    return own;
  }

  private int commonestLength(PointFile file, VectorLayout layout) throws IOException {
    Map<Integer, Integer> counts = new LinkedHashMap<>();
    VectorSink count =
        (vector, number, _, _) -> {
          counts.merge(vector.length, 1, Integer::sum);
          if (number >= SAMPLED_VECTORS) {
            throw new RecordSink.EndOfSample();
          }
        };
    RecordSink.RowRange all = new RecordSink.RowRange(0, Long.MAX_VALUE);
    records.sample(
        List.of(layout.applyTo(file.splitIn(points.files()))),
        new RecordVectors(Output.Format.BINARY, layout, 0, true, all, () -> {}, count));
    return counts.entrySet().stream()
        .max(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey)
        .orElse(0);
  }
}
