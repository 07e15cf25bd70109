package tessera.graph.rows;

import java.util.List;
import java.util.Objects;
import tessera.core.input.LocalFile;
import tessera.core.stage.Block;
import tessera.core.stage.Result;
import tessera.core.stage.Task;
import tessera.core.stage.Work;

/**
 * A block of sorted rows in a local file, with what is needed to place it without reading it.
 *
 * @param first its lowest source
 * @param last its highest
 * @param precedence a source's rows replace those of a lower precedence
 */
public record StoredBlock(
    LocalFile.Block<byte[]> bytes, long first, long last, int rows, int edges, int precedence) {
  /** The precedence of rows that remove their sources' other rows, and are no rows themselves. */
  public static final int REMOVAL = Integer.MAX_VALUE;

  /** The section of a task's result that holds rows. Its keys are their sources. */
  static final int SECTION = -1;

  /** The rows in the results that a task reads of an input, if any may have a source there. */
  public static List<StoredBlock> readBy(Task task, int input, Extent sources) {
    return of(task.read(input, SECTION, sources.first(), sources.last()));
  }

  /** What {@link #readBy} reads of the first input, for one of some consecutive ranges. */
  public static Work.Keys keysOf(Extent sources, int range) {
    return new Work.Keys(0, SECTION, sources.first(), sources.last(), range);
  }

  /** Those of some blocks of results, which hold rows. */
  public static List<StoredBlock> of(List<Block> blocks) {
    return blocks.stream()
        .map(
            each ->
                new StoredBlock(
                    each.bytes(),
                    each.first(),
                    each.last(),
                    (char) (each.tag() >>> Character.SIZE),
                    (char) each.tag(),
                    (int) (each.tag() >>> Integer.SIZE)))
        .toList();
  }

  /** Adds a sorted batch, of a size below 2^16, to a result. */
  static void write(RowBatch batch, int precedence, RowBlocks codec, Result.Writer result) {
    write(batch, precedence, codec, result, SECTION);
  }

  /** The same, in another section. */
  public static void write(
      RowBatch batch, int precedence, RowBlocks codec, Result.Writer result, int section) {
    int length = codec.encode(batch, false) + RowBlocks.PADDING;
    long tag = tag(batch.rows, batch.edges(), precedence);
    Extent extent = batch.extent();
    result.add(section, extent.first(), extent.last(), tag, codec.encoded(), 0, length);
  }

  /** The same block, placed by the ids that its sources are the positions of. */
  StoredBlock withExtentIn(long[] ids) {
    return new StoredBlock(bytes, ids[(int) first], ids[(int) last], rows, edges, precedence);
  }

  /** Adds this block to a result, without reading it if it is on this worker. */
  void addTo(Result.Writer result) {
    result.add(SECTION, first, last, tag(rows, edges, precedence), bytes);
  }

  static long tag(int rows, int edges, int precedence) {
    Objects.checkIndex(rows | edges, 1 << Character.SIZE);
    return (long) precedence << Integer.SIZE | (long) rows << Character.SIZE | edges;
  }

  /** Appends a sorted batch to a file. */
  public static StoredBlock write(RowBatch batch, int precedence, RowBlocks codec, LocalFile file) {
    int length = codec.encode(batch, false);
    return new StoredBlock(
        file.append(codec.encoded(), 0, length + RowBlocks.PADDING),
        batch.sources[0],
        batch.sources[batch.rows - 1],
        batch.rows,
        batch.edges(),
        precedence);
  }

  /** Replaces the batch's rows by this block's. */
  public void read(RowBlocks codec, RowBatch into) {
    read(codec, true, into);
  }

  void read(RowBlocks codec, boolean withTargets, RowBatch into) {
    byte[] block = bytes.read(codec.buffer(bytes.length()));
    codec.decode(block, bytes.length() - RowBlocks.PADDING, withTargets, into);
  }

  /** As {@link RowBatch#size}. */
  public int size() {
    return rows + edges;
  }
}
