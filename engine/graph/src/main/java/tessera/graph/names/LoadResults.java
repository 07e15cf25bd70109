package tessera.graph.names;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import tessera.core.step.InputTable.Loaded;
import tessera.core.step.Steps;
import tessera.graph.load.GraphTable;
import tessera.protocol.Wire;

/**
 * What a load has left in an {@link AnyIdGraphTable}, for another job to start from: the
 * partitions' layouts, and the dictionary's buckets if there are names. Only the same build can
 * read it.
 */
public record LoadResults(AnyIdGraphTable table) {
  private record Description(Loaded edges, Optional<Dictionary.Layout> dictionary) {}

  public GraphTable edges() {
    return table.edges;
  }

  /** On a worker: all that {@link #adopt} needs besides the files, given what the load returned. */
  public byte[] describe(Loaded loaded) {
    return Wire.encode(
        Description.class, new Description(AnyIdGraphTable.edgesIn(loaded), table.names.layout()));
  }

  /** The buckets that a worker answers for. */
  public int[] bucketsOf(int worker) {
    int[] holders = table.names.layout().map(Dictionary.Layout::holders).orElse(new int[0]);
    return IntStream.range(0, holders.length).filter(bucket -> holders[bucket] == worker).toArray();
  }

  public void writeBucket(int bucket, OutputStream to) throws IOException {
    edges().runner().write(table.names.layout().orElseThrow().stage(), bucket, to);
  }

  /**
   * On a worker: {@code provider} is told of a bucket before each use, and may {@link #readBucket}
   * then.
   */
  public void provideBuckets(IntConsumer provider) {
    table.names.provideBuckets(provider);
  }

  /** Does nothing if this worker has the bucket. */
  public void readBucket(byte[] description, int bucket, Supplier<InputStream> from)
      throws IOException {
    long stage = Wire.decode(Description.class, description).dictionary.orElseThrow().stage();
    if (edges().runner().result(stage, bucket).isEmpty()) {
      edges().runner().read(stage, bucket, from.get());
    }
  }

  /** In the driver, in every epoch in place of a load of the edges. */
  public Loaded adopt(Steps steps, byte[] description) throws IOException {
    Description built = Wire.decode(Description.class, description);
    Steps ofEdges = steps.tagged(AnyIdGraphTable.EDGES_STEP);
    return edges().adopt(ofEdges, GraphTable.stagesOf(ofEdges), built.edges);
  }

  /**
   * Instead of that: builds the edges from the saved rows, whose ids stay as the dictionary has
   * them.
   */
  public Loaded build(Steps steps, Optional<Loaded> recorded) throws IOException {
    return edges().load(steps.tagged(AnyIdGraphTable.EDGES_STEP), recorded);
  }

  /**
   * After either: tells the workers of the dictionary. Its buckets are not read until names are
   * wanted.
   */
  public void adoptNames(Steps steps, byte[] description) {
    Wire.decode(Description.class, description)
        .dictionary
        .ifPresent(
            old -> {
              // In order, as the ranges are, so that most names are spelt where they are read.
              int[] holders = new int[old.holders().length];
              Arrays.setAll(
                  holders,
                  bucket -> (int) ((long) bucket * steps.placement().workers() / holders.length));
              var layout =
                  new Dictionary.Layout(
                      old.stage(),
                      old.buckets(),
                      old.firstIds(),
                      holders,
                      old.numbered(),
                      old.form());
              WorkerNames.announce(
                  steps.tagged(AnyIdGraphTable.NAMES_STEP), layout, Optional.empty());
            });
  }
}
