package tessera.graph.dictionary;

import java.io.IOException;
import java.nio.ByteBuffer;
import tessera.internal.Varints;

/** Reads front-coded keys in order, from blocks that may be on this disk, remote or saved. */
final class KeyCursor {
  /** A stream of blocks, each of which holds whole entries and begins with a whole key. */
  @FunctionalInterface
  interface Blocks {
    /** The next block, backed by an array and valid until the next call. Empty at the end. */
    ByteBuffer next() throws IOException;
  }

  private final Blocks blocks;
  private final boolean withIds;
  private final ByteString key = new ByteString();
  private ByteBuffer block = ByteBuffer.allocate(0);
  private long id;

  /**
   * @param withIds whether each entry comes after its id, as a varint difference within the block
   */
  KeyCursor(Blocks blocks, boolean withIds) {
    this.blocks = blocks;
    this.withIds = withIds;
  }

  boolean next() throws IOException {
    if (!block.hasRemaining()) {
      block = blocks.next();
      id = 0;
      if (!block.hasRemaining()) {
        return false;
      }
    }
    id += withIds ? Varints.read(block) : 0;
    block.position(key.readNext(block.array(), block.position()));
    return true;
  }

  ByteString key() {
    return key;
  }

  long id() {
    return id;
  }
}
