package tessera.graph.rows;

import tessera.core.input.LocalFile;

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
