package tessera.jobs.pagerank;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.api.Aggregate;
import tessera.api.BadInputException;
import tessera.api.BadRecordException;
import tessera.api.ByteSlice;
import tessera.api.Codec;
import tessera.api.Controller;
import tessera.api.Derived;
import tessera.api.ExactTotal;
import tessera.api.Fields;
import tessera.api.FileInput;
import tessera.api.Kernel;
import tessera.api.KeyHash;
import tessera.api.Lifetime;
import tessera.api.LongAggregate;
import tessera.api.LongTable;
import tessera.api.Merge;
import tessera.api.Partition;
import tessera.api.Partitioner;
import tessera.api.Records;
import tessera.api.Shared;
import tessera.api.Tables;
import tessera.api.VectorTable;
import tessera.graph.Graph;
import tessera.graph.GraphInput;

/**
 * The {@code --seeds} whose rows are a set, an id and a weight. Each set is as {@link Seeds} are.
 */
final class SeedSets {
  private static final int MAX_SETS = 1024;
  private static final int BATCH = 1 << 14;

  private static final Pattern NUMBER_AND_COMMENT = Pattern.compile("-?[0-9]+#");

  private static final Pattern SPACED_ID = Pattern.compile("[^\t ][^\t]* [^\t ]+\t[^\t]+");

  private record Named(String set, boolean hasComment) {}

  /** The names of the sets, as far as the file could be read. */
  private record Found(
      List<String> names, boolean hasComment, Optional<BadInputException> failure) {}

  private record Seed(int set, byte[] id, double weight) {}

  final List<String> names;

  /**
   * By a page's index: its weights, of which each set's greatest is 1; or null if it is no seed.
   */
  final Derived<double[] @Nullable []> own;

  private final String location;
  private final Graph links;
  private final Records<Seed> file;
  private final VectorTable weights;

  /** Of the seeds that have no number in the graph. */
  private final LongTable hashes;

  private final LongAggregate found;
  private final LongAggregate absent;
  private final Aggregate<double[]> greatest;
  private final Shared<double[]> scale;
  private final Aggregate<List<ExactTotal>> totals;
  private final Kernel<Codec.Nothing> read;
  private final Kernel<Codec.Nothing> match;
  private final Kernel<Codec.Nothing> add;

  SeedSets(Tables tables, Graph links, String location, List<String> names) {
    this.location = location;
    this.links = links;
    this.names = names;
    file =
        Records.declare(tables, "seed-file", rows(filesOf(links.input(), location), this::parse));
    weights =
        tables.vectors("seed-weights", links.ranges(), names.size(), Merge.max(), Lifetime.JOB);
    hashes = tables.longs("seed-hashes", Partitioner.hash(), Merge.max(), Lifetime.ROUND);
    found = tables.longAggregate("found-seeds", Merge.sum());
    absent = tables.longAggregate("absent-seeds", Merge.sum());
    greatest =
        tables.aggregate(
            "greatest-weights",
            Codec.DOUBLES,
            (one, other) ->
                IntStream.range(0, one.length)
                    .mapToDouble(set -> Math.max(one[set], other[set]))
                    .toArray());
    scale = tables.shared("scale-of-weights", Codec.DOUBLES);
    totals = declareTotals(tables, "weights-of-sets");
    own = tables.derived("own-seeds", this::scaledWeights);
    read = tables.kernel("read-seeds", this::read);
    match = tables.kernel("match-seeds", this::match);
    add =
        tables.kernel(
            "add-seed-weights",
            partition -> {
              List<ExactTotal> sums = newTotals();
              for (double[] row : partition.get(own)) {
                if (row != null) {
                  addTo(sums, row);
                }
              }
              partition.update(totals, sums);
            });
  }

  /** The names of the sets, or none if the file does not begin as a list of sets does. */
  static List<String> namesIn(Records.Reader reader, GraphInput graph, String location) {
    FileInput files = filesOf(graph, location);
    boolean numeric = graph.ids() == GraphInput.Ids.NUMBERS;
    if (!numeric && startsWithSpacedId(reader, files)) {
      return List.of();
    }
    Found found = find(reader, files, numeric);
    if (found.failure.isPresent()) {
      // A first line such as "#seeds of 2027" is in doubt only if sets follow it.
      FileInput commented =
          files.withSyntax(new FileInput.Syntax(files.syntax().separator(), "#", ""));
      if (!found.names.isEmpty()
          || (found.hasComment && !find(reader, commented, numeric).names.isEmpty())) {
        throw found.failure.get();
      }
    }
    return found.names;
  }

  /** Blanks would make a set and an id of {@code New York<TAB>2}. */
  private static boolean startsWithSpacedId(Records.Reader reader, FileInput files) {
    List<String> first = new ArrayList<>();
    try {
      reader.forEach(
          Records.lines(files, line -> line.getString(0)),
          line -> {
            if (!line.isBlank() && !line.startsWith("#") && first.add(line)) {
              throw new BadInputException("the first line is enough");
            }
          });
    } catch (BadInputException _) {
      // Any real fault shows again when the seeds are read.
    }
    return files.syntax().separator().isEmpty()
        && first.stream().anyMatch(SPACED_ID.asMatchPredicate());
  }

  private static Found find(Records.Reader reader, FileInput files, boolean numeric) {
    Set<String> names = new TreeSet<>();
    boolean[] hasComment = {false};
    try {
      reader.forEach(
          rows(
              files,
              row -> {
                hasComment[0] |= row.getString(0).startsWith("#");
                return named(row, numeric);
              }),
          row -> {
            if (names.isEmpty() && row.hasComment) {
              throw new BadInputException(files.name() + ": begins with a single seed");
            } else if (names.add(row.set) && names.size() > MAX_SETS) {
              throw new BadInputException(
                  "%s: expected rows of set, id and weight, with at most %d sets"
                      .formatted(files.name(), MAX_SETS));
            }
          });
      return new Found(List.copyOf(names), hasComment[0], Optional.empty());
    } catch (BadInputException e) {
      return new Found(List.copyOf(names), hasComment[0], Optional.of(e));
    }
  }

  /** Looks closely at what may be a comment, so that not any three words pass for a seed. */
  private static Named named(Fields row, boolean numeric) {
    String set = row.getString(0);
    if (set.contains("://")) {
      throw new BadRecordException("the name of a set, and not a URL");
    } else if (set.startsWith("#")) {
      var _ = weightOf(row);
      if (numeric) {
        var _ = row.getDouble(1);
      }
    }
    return new Named(set, numeric && hasComment(row));
  }

  /** After a numeric id, a comment may begin anywhere in the line. A set may be called c#. */
  private static boolean hasComment(Fields row) {
    return NUMBER_AND_COMMENT.matcher(row.getString(0)).lookingAt()
        || IntStream.range(1, row.size())
            .anyMatch(at -> !row.isNull(at) && row.getString(at).contains("#"));
  }

  private static FileInput filesOf(GraphInput graph, String location) {
    FileInput files =
        new FileInput(List.of(location), List.of(), FileInput.Header.DETECTED, false, false, 0);
    return graph.ids() == GraphInput.Ids.TEXT ? files.withSyntaxOf(graph.files()) : files;
  }

  private static <T> Records.Source<T> rows(FileInput files, Function<Fields, T> parser) {
    return Records.columns(files, List.of("set", "id", "weight"), parser).withOptionalLastColumn();
  }

  /** An aggregate with an exact sum for each set. */
  static Aggregate<List<ExactTotal>> declareTotals(Tables tables, String name) {
    return tables.aggregate(
        name,
        Codec.listOf(ExactTotal.CODEC),
        (one, other) ->
            IntStream.range(0, one.size())
                .mapToObj(set -> one.get(set).merge(other.get(set)))
                .toList());
  }

  List<ExactTotal> newTotals() {
    return Stream.generate(ExactTotal::new).limit(names.size()).toList();
  }

  static void addTo(List<ExactTotal> totals, double[] row) {
    for (int set = 0; set < row.length; set++) {
      totals.get(set).add(row[set]);
    }
  }

  static double[] valuesOf(Controller controller, Aggregate<List<ExactTotal>> totals) {
    return controller.get(totals).orElseThrow().stream().mapToDouble(ExactTotal::value).toArray();
  }

  /** Returns the total weight of each set. */
  double[] load(Controller controller) {
    controller.pass(read);
    controller.pass(match);
    double[] most = controller.get(greatest).orElseThrow();
    for (int set = 0; set < most.length; set++) {
      if (most[set] == 0) {
        throw new BadInputException(
            "%s: the set %s has no seed in the graph with a weight above 0"
                .formatted(location, names.get(set)));
      }
    }
    Seeds.noteAbsent(controller, controller.get(absent), controller.get(found));
    controller.set(scale, most);
    controller.pass(add);
    return valuesOf(controller, totals);
  }

  private Seed parse(Fields row) {
    int set = names.indexOf(row.getString(0));
    if (set < 0) {
      throw new BadRecordException("one of the sets " + String.join(", ", names));
    }
    ByteSlice id = row.getId(1);
    byte[] copy = Arrays.copyOfRange(id.array(), id.offset(), id.offset() + id.length());
    return new Seed(set, copy, weightOf(row));
  }

  private static double weightOf(Fields row) {
    double weight = row.size() > 2 ? row.getDouble(2) : 1;
    if (!(weight >= 0 && Double.isFinite(weight))) {
      throw new BadRecordException("a weight that is finite and not negative");
    }
    return weight;
  }

  private void read(Partition partition) {
    List<Seed> batch = new ArrayList<>();
    partition
        .of(file)
        .forEach(
            seed -> {
              batch.add(seed);
              if (batch.size() == BATCH) {
                send(partition, batch);
              }
            });
    send(partition, batch);
  }

  private void send(Partition partition, List<Seed> batch) {
    List<OptionalLong> numbers =
        partition.of(links).ids().parseAll(batch.stream().map(Seed::id).toList());
    for (int at = 0; at < batch.size(); at++) {
      Seed seed = batch.get(at);
      numbers
          .get(at)
          .ifPresentOrElse(
              page -> partition.of(weights).update(page, seed.set, seed.weight),
              () -> partition.of(hashes).update(KeyHash.of(seed.id, 0, seed.id.length), 1));
    }
    batch.clear();
  }

  private void match(Partition partition) {
    Graph.View pages = partition.of(links);
    double[] most = new double[names.size()];
    partition
        .of(weights)
        .forEach(
            (id, row) -> {
              boolean isPage = pages.hasVertex(id);
              partition.update(isPage ? found : absent, 1);
              if (isPage) {
                Arrays.setAll(most, set -> Math.max(most[set], row[set]));
              }
            });
    partition.of(hashes).forEach((_, _) -> partition.update(absent, 1));
    partition.update(greatest, most);
  }

  private double[] @Nullable [] scaledWeights(Partition partition) {
    Graph.View pages = partition.of(links);
    double[] most = partition.get(scale);
    double[][] byIndex = new double[pages.size()][];
    partition
        .of(weights)
        .forEach(
            (id, row) -> {
              if (pages.hasVertex(id)) {
                double[] scaled = new double[row.length];
                Arrays.setAll(scaled, set -> Math.max(0, row[set]) / most[set]);
                byIndex[pages.indexOf(id)] = scaled;
              }
            });
    return byIndex;
  }
}
