package tessera.graph.rows;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import tessera.core.stage.Block;
import tessera.graph.ids.Bits;

/**
 * Cuts the wanted rows out of blocks that are about to be sent. On a wide cluster that is most
 * blocks, so it keeps its buffers. Safe for any thread.
 */
public final class BlockTrimmer {
  private record Buffers(RowBlocks codec, BlockReader reader, RowBatch piece) {}

  private final Queue<Buffers> free = new ConcurrentLinkedQueue<>();

  /**
   * A block of a result with the rows of some sources and few others, if it has any. If that would
   * save little, it stays as it is.
   */
  public Optional<Block> trim(Block whole, Extent sources) {
    long first = Bits.maxUnsigned(whole.first(), sources.first());
    long last = Bits.minUnsigned(whole.last(), sources.last());
    long span = whole.last() - whole.first();
    StoredBlock block = StoredBlock.of(List.of(whole)).getFirst();
    // Sources and degrees are decoded, and short rows have little else.
    long leastSaved = span >>> (RowSorter.areShort(block.rows(), block.edges()) ? 1 : 3);
    if (Long.compareUnsigned(last - first, span - leastSaved) >= 0) {
      return Optional.of(whole);
    }
    Buffers buffers =
        Objects.requireNonNullElseGet(
            free.poll(),
            () -> new Buffers(new RowBlocks(), new BlockReader(), new RowBatch(false)));
    Optional<Block> part = cut(whole, sources, block.precedence(), buffers);
    free.add(buffers);
    return part;
  }

  private static Optional<Block> cut(Block whole, Extent sources, int precedence, Buffers buffers) {
    BlockReader reader = buffers.reader;
    reader.open(whole.bytes(), buffers.codec);
    int from = reader.outline.firstRowFrom(sources.first());
    int to = reader.outline.firstRowAbove(sources.last(), from);
    if (from == to) {
      return Optional.empty();
    }
    RowBatch piece = buffers.piece;
    reader.skipTowards(from);
    int length = reader.cut(to, buffers.codec, piece) + RowBlocks.PADDING;
    return Optional.of(
        new Block(
            whole.task(),
            StoredBlock.SECTION,
            piece.extent().first(),
            piece.extent().last(),
            StoredBlock.tag(piece.rows, piece.edges(), precedence),
            whole.bytes().file().wrap(Arrays.copyOf(buffers.codec.encoded(), length))));
  }
}
