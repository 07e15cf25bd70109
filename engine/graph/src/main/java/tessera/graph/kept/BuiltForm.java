package tessera.graph.kept;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import tessera.core.kernel.kept.Keeper;
import tessera.core.step.InputTable.Loaded;
import tessera.core.step.Steps;
import tessera.core.task.Scope;
import tessera.formats.edges.EdgeOptions;
import tessera.formats.edges.LinkRules;
import tessera.graph.Graph;
import tessera.graph.GraphInput;
import tessera.graph.files.PartitionFiles;
import tessera.graph.names.LoadResults;
import tessera.protocol.Frames;
import tessera.protocol.Placement;

/**
 * A kept graph as its import built it for {@link Graph.View#sendAlong}: the partitions' layouts and
 * the dictionary, which lie in the base after the rows. A job reads as they are whichever of the
 * two it would build just the same. Another build of Tessera reads neither, so this form is never
 * converted.
 */
final class BuiltForm {
  /** Where one partition's files begin in its part, and those of some buckets. */
  record Offsets(long own, long external, Map<Integer, Long> buckets) {}

  /** What the first part says of all. */
  record Whole(int build, boolean relativeWeights, byte[] description) {}

  /** How much of it a job takes. The rest is built from the saved rows and names. */
  enum Reuse {
    NOTHING,
    NAMES,
    NAMES_AND_LAYOUT
  }

  private final GraphInput input;
  private final LoadResults results;

  BuiltForm(GraphInput input, LoadResults results) {
    this.input = input;
    this.results = results;
  }

  Reuse reuseOf(KeptGraph kept, int partitions, boolean allVertices) {
    Optional<Whole> whole = kept.built();
    if (whole.isEmpty() || !takesSavedRowsAsTheyAre(kept)) {
      return Reuse.NOTHING;
    }
    boolean relative = whole.get().relativeWeights;
    return allVertices
            && kept.summaries.size() == partitions
            && (input.use() == GraphInput.Use.SEND_ALONG || input.use() == GraphInput.Use.VERTICES)
            && !input.undirected()
            && input.weighted() == relative
            && input.relativeWeights() == relative
            && input.edgeOptions().links().shaping().equals(LinkRules.Shaping.NONE)
        ? Reuse.NAMES_AND_LAYOUT
        : Reuse.NAMES;
  }

  /** Only the whole load applies any other option, or refuses it. */
  private boolean takesSavedRowsAsTheyAre(KeptGraph kept) {
    LinkRules.Shaping shaping = input.edgeOptions().links().shaping();
    GraphInput plain = formOf(input.relativeWeights());
    EdgeOptions options =
        plain
            .edgeOptions()
            .withOutputFormat(input.edgeOptions().outputFormat())
            .withShaping(shaping);
    return input.use() != GraphInput.Use.SAVE
        && shaping.internalWeight() == 1
        && (input.ids() == GraphInput.Ids.NUMBERS || kept.hasNames())
        && input.equals(
            new GraphInput(
                plain.files(),
                plain.vertices(),
                plain.vertexColumn(),
                input.undirected(),
                input.weighted(),
                input.use(),
                input.ids(),
                options,
                plain.changes(),
                input.kept()));
  }

  private GraphInput formOf(boolean relativeWeights) {
    GraphInput plain =
        new GraphInput(input.location(), Optional.empty(), false, false, GraphInput.Use.SEND_ALONG);
    return relativeWeights ? plain.withRelativeWeights() : plain;
  }

  /** In the driver, in every epoch. */
  Loaded load(Steps steps, KeptGraph kept, Reuse reuse, Optional<Loaded> recorded)
      throws IOException {
    byte[] description = kept.built().orElseThrow().description;
    Loaded loaded;
    if (reuse == Reuse.NAMES) {
      loaded = results.build(steps, recorded);
    } else {
      Loaded ofImport = results.adopt(steps, description);
      Map<String, Long> counts = new TreeMap<>(ofImport.counts());
      counts.keySet().retainAll(List.of("vertices", "edges", "pages", "links"));
      loaded = new Loaded(counts, new byte[0], ofImport.sizes());
    }
    results.adoptNames(steps, description);
    return loaded;
  }

  /** On a worker, before any load. */
  void prepareToBuild() {
    results
        .edges()
        .layOutAs(input.kept().target().isPresent() ? formOf(input.relativeWeights()) : input);
    results.provideBuckets(_ -> {});
  }

  /** On a worker, if the layout is reused. */
  void prepareLayout(KeptGraph kept) {
    Whole whole = kept.built().orElseThrow();
    results.edges().layOutAs(formOf(whole.relativeWeights));
    results
        .edges()
        .adoptFrom(
            (partition, file, _) -> {
              Offsets at = kept.summaries.get(partition).offsets();
              return kept.open(partition, file == PartitionFiles.Part.OWN ? at.own : at.external);
            });
  }

  /** On a worker, if the names are reused in the epoch of this scope. */
  void prepareNames(KeptGraph kept, Scope scope) {
    Whole whole = kept.built().orElseThrow();
    Map<Integer, Supplier<InputStream>> buckets = new HashMap<>();
    IntStream.range(0, kept.summaries.size())
        .forEach(
            partition ->
                kept.summaries
                    .get(partition)
                    .offsets()
                    .buckets
                    .forEach((bucket, at) -> buckets.put(bucket, () -> kept.open(partition, at))));
    Map<Integer, CompletableFuture<Boolean>> reads = new ConcurrentHashMap<>();
    results.provideBuckets(
        bucket ->
            scope.await(
                reads.computeIfAbsent(
                    bucket,
                    _ -> {
                      // On a task of its own, whose failure ends the epoch whatever a kernel
                      // catches.
                      CompletableFuture<Boolean> read = new CompletableFuture<>();
                      scope.start(
                          "read-names",
                          () -> {
                            results.readBucket(
                                whole.description,
                                bucket,
                                Objects.requireNonNull(buckets.get(bucket)));
                            read.complete(true);
                          });
                      return read;
                    })));
  }

  /** Adds a partition's files to its part, with its turn of this worker's buckets. */
  Offsets write(int partition, Placement placement, Keeper.Segments part) throws IOException {
    long own = cut(part);
    results.edges().write(partition, PartitionFiles.Part.OWN, part);
    long external = cut(part);
    results.edges().write(partition, PartitionFiles.Part.EXTERNAL, part);
    int[] owned = placement.partitionsOf(placement.ownerOf(partition));
    int[] held = results.bucketsOf(placement.ownerOf(partition));
    Map<Integer, Long> buckets = new TreeMap<>();
    for (int turn = Arrays.binarySearch(owned, partition);
        turn < held.length;
        turn += owned.length) {
      buckets.put(held[turn], cut(part));
      results.writeBucket(held[turn], part);
    }
    return new Offsets(own, external, buckets);
  }

  /** Empty if some buckets are on a worker without partitions, and so go unwritten. */
  Optional<Whole> describe(Loaded loaded, Placement placement) {
    int[] counts = placement.partitionCounts();
    return IntStream.range(0, counts.length)
            .anyMatch(worker -> counts[worker] == 0 && results.bucketsOf(worker).length > 0)
        ? Optional.empty()
        : Optional.of(new Whole(Frames.BUILD, input.relativeWeights(), results.describe(loaded)));
  }

  /** Begins a segment, so that a reader of what follows reads nothing else. */
  private static long cut(Keeper.Segments part) throws IOException {
    part.flush();
    return part.length();
  }
}
