package tessera.graph.estimate;

import java.util.LinkedHashMap;
import java.util.Map;
import tessera.core.coordinator.assignment.Assignment;
import tessera.core.kernel.InputEstimate;
import tessera.graph.GraphInput;
import tessera.graph.layout.BlockSizes;
import tessera.graph.layout.MemoryBudget;

/**
 * The memory that a graph will take. The bytes for each edge, key and vertex mirror the {@code
 * layout} and {@code exchange} packages, and a test holds them together.
 */
public record GraphEstimate(GraphInput input, GraphSample sample) implements InputEstimate {
  /** A slot, and a share of the row's number in each piece of a long row. */
  private static final double GROUPED_EDGE_BYTES = 2.15;

  /** A row's number, and the index of its target. */
  private static final int ROW_BYTES = 6;

  /** A vertex has a row in each source block that points at it; this is a crawl's average. */
  private static final double ROWS_PER_VERTEX = 1.6;

  /** A slot and a target's number. */
  private static final int BINNED_EDGE_BYTES = 4;

  /** An entry in a routing table; the packed id is extra. */
  private static final int KEY_BYTES = 4;

  /** A loader in passes holds packed edges beside what it has built. */
  private static final double LOADING_FACTOR = 1.4;

  @Override
  public Map<String, Long> counts() {
    Map<String, Long> counts = new LinkedHashMap<>();
    counts.put("pages", sample.vertices());
    counts.put("links", (long) edges());
    return counts;
  }

  @Override
  public long keys() {
    return sample.vertices();
  }

  @Override
  public long heldBytes(int workers) {
    return (long) (layoutBytes(workers) + (sendsAlong() ? bufferBytes(workers) : 0));
  }

  @Override
  public long loadingBytes(int workers) {
    return (long) (LOADING_FACTOR * layoutBytes(workers));
  }

  private double layoutBytes(int workers) {
    double vertices = sample.vertices();
    double keys = keys(workers, workers);
    double bytes = vertices * (Character.BYTES + weightBytes() + gapBytes());
    bytes += keys * packedKeyBytes(keys / workers);
    if (input.use() != GraphInput.Use.SEND_ALONG) {
      int idBytes = idBits() > Integer.SIZE ? Long.BYTES : Integer.BYTES;
      bytes += Integer.BYTES * vertices + edges() * (idBytes + weightBytes());
    }
    if (sendsAlong()) {
      double internal = edges() - external(workers);
      double fromHubs = external(workers) - binned(workers);
      double rows = Math.min(internal, ROWS_PER_VERTEX * vertices) + Math.min(fromHubs, keys);
      bytes += (internal + fromHubs) * GROUPED_EDGE_BYTES + rows * ROW_BYTES;
      bytes += binned(workers) * BINNED_EDGE_BYTES + edges() * weightBytes() + keys * KEY_BYTES;
    }
    return bytes;
  }

  /** What a round's values pass through. */
  private double bufferBytes(int workers) {
    double blocks = Math.min(BlockSizes.DEFAULT.blockVertices() + 1, sample.vertices());
    double entries = Math.min(binned(workers), Math.max(2 * sources(), 4e6 * workers));
    // Besides the hubs' values, a thread has a block of values and one of totals.
    double values = sources() + workers * (BlockSizes.DEFAULT.hubBlocks() + 2) * blocks;
    return values * Long.BYTES + entries * MemoryBudget.BIN_ENTRY_BYTES;
  }

  private double external(int workers) {
    return edges() * sample.externalFraction(workers * Assignment.partitionsPerWorker(workers));
  }

  /** The external edges that do not come from hubs. */
  private double binned(int workers) {
    long hubs =
        (long) workers * BlockSizes.DEFAULT.hubBlocks() * BlockSizes.DEFAULT.blockVertices();
    return external(workers) * (1 - sample.fractionFrom(hubs));
  }

  /** The distinct targets of the workers' external edges, if so many shared them. */
  private double keys(int workers, int sharers) {
    return sample.keys(external(workers), sharers);
  }

  private double edges() {
    return sample.edges() * (input.undirected() ? 2.0 : 1.0);
  }

  private double sources() {
    return input.undirected() ? sample.vertices() : sample.sources();
  }

  /** What {@code Vertices} keeps of an id: the gaps within its frame of 64. */
  private double gapBytes() {
    return Math.ceil((idBits() - log2(sample.vertices()) + 6) / Byte.SIZE);
  }

  /** Ascending ids are packed by their differences, seven bits to a byte, or as a bitmap. */
  private double packedKeyBytes(double keysEach) {
    double gapBits = idBits() - log2(keysEach);
    return Math.min(Math.pow(2, gapBits) / Byte.SIZE, Math.max(1, gapBits / 7 + 0.3));
  }

  /** The dictionary numbers text ids densely. */
  private double idBits() {
    return input.ids() == GraphInput.Ids.TEXT ? log2(sample.vertices()) : sample.idBits();
  }

  private boolean sendsAlong() {
    return input.use() != GraphInput.Use.FOLLOW;
  }

  private int weightBytes() {
    return sample.hasWeights() ? Double.BYTES : 0;
  }

  private static double log2(double count) {
    return Math.log(Math.max(1, count)) / Math.log(2);
  }
}
