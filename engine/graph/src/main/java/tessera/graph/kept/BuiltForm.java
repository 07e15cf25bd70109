package tessera.graph.kept;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.HashMap;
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
import tessera.graph.Graph;
import tessera.graph.GraphInput;
import tessera.graph.files.PartitionFiles;
import tessera.graph.names.LoadResults;
import tessera.protocol.Frames;
import tessera.protocol.Placement;

/**
 * A kept graph as its import built it for {@link Graph.View#sendAlong}: the partitions' layouts and
 * the dictionary, which lie in the base after the rows. A job that would build just the same reads
 * them as they are. Any other builds from the rows, and so does another build of Tessera. So this
 * form is never converted.
 */
final class BuiltForm {
  /** Where one partition's files begin in its part, and those of some buckets. */
  record Offsets(long own, long external, Map<Integer, Long> buckets) {}

  /** What the first part says of all. */
  record Whole(int build, boolean relativeWeights, byte[] description) {}

  private final GraphInput input;
  private final LoadResults results;

  BuiltForm(GraphInput input, LoadResults results) {
    this.input = input;
    this.results = results;
  }

  /** The form that the job can start from, if the graph has one. */
  Optional<Whole> within(KeptGraph kept, int partitions) {
    return kept.summaries
        .getFirst()
        .built()
        .filter(
            whole ->
                whole.build == Frames.BUILD
                    && kept.summaries.size() == partitions
                    && (input.use() == GraphInput.Use.SEND_ALONG
                        || input.use() == GraphInput.Use.VERTICES)
                    && (input.ids() == GraphInput.Ids.NUMBERS || kept.hasNames())
                    && hasNoOtherOptionsThan(formOf(whole.relativeWeights)));
  }

  /** Only a load from the rows applies an option, or refuses it. */
  private boolean hasNoOtherOptionsThan(GraphInput form) {
    return input.equals(
        new GraphInput(
            form.files(),
            form.vertices(),
            form.vertexColumn(),
            form.undirected(),
            form.weighted(),
            input.use(),
            input.ids(),
            form.edgeOptions().withOutputFormat(input.edgeOptions().outputFormat()),
            form.changes(),
            input.kept()));
  }

  private GraphInput formOf(boolean relativeWeights) {
    GraphInput plain =
        new GraphInput(input.location(), Optional.empty(), false, false, GraphInput.Use.SEND_ALONG);
    return relativeWeights ? plain.withRelativeWeights() : plain;
  }

  /** In the driver. */
  Loaded adopt(Steps steps, Whole whole) throws IOException {
    return results.adopt(steps, whole.description);
  }

  /** On a worker, before a load from rows. */
  void prepareToBuild() {
    results
        .edges()
        .layOutAs(input.kept().target().isPresent() ? formOf(input.relativeWeights()) : input);
    results.provideBuckets(_ -> {});
  }

  /** On a worker, before the driver adopts the form in the epoch of this scope. */
  void prepareToAdopt(KeptGraph kept, Whole whole, Scope scope) {
    results.edges().layOutAs(formOf(whole.relativeWeights));
    results
        .edges()
        .adoptFrom(
            (partition, file, _) -> {
              Offsets at = kept.summaries.get(partition).offsets();
              return kept.open(partition, file == PartitionFiles.Part.OWN ? at.own : at.external);
            });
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
