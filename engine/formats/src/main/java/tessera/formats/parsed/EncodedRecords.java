package tessera.formats.parsed;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import tessera.api.Codec;
import tessera.core.input.LocalFile;
import tessera.internal.ByteSink;
import tessera.internal.ByteSource;

/**
 * Records encoded end to end in blocks of a local file. Filled on one thread, and then only read.
 */
final class EncodedRecords<T> {
  private static final int BLOCK_BYTES = 64 << 10;

  private record Block(LocalFile.Block<byte[]> bytes, int records) {}

  private final Codec<T> codec;
  private final LocalFile file;
  private final List<Block> blocks = new ArrayList<>();
  private final ByteSink open = new ByteSink(0);
  private int openRecords;

  EncodedRecords(Codec<T> codec, LocalFile file) {
    this.file = file;
    this.codec = codec;
  }

  void add(T record) {
    try {
      codec.write(record, open);
    } catch (IOException e) {
      throw new IllegalStateException("the codec could not encode a record", e);
    }
    if (++openRecords == BLOCK_BYTES || open.length() >= BLOCK_BYTES) {
      closeBlock();
    }
  }

  /** Called after the last record. */
  void finish() {
    closeBlock();
    open.reallocate(0);
  }

  private void closeBlock() {
    blocks.add(new Block(file.append(open.array(), 0, open.length()), openRecords));
    open.truncate(0);
    openRecords = 0;
  }

  long bytes() {
    return blocks.stream().mapToLong(block -> block.bytes.length()).sum();
  }

  void forEach(Runnable beforeBlock, Consumer<? super T> visitor) {
    byte[] buffer = new byte[blocks.size() > 1 ? 2 * BLOCK_BYTES : 0];
    for (Block block : blocks) {
      beforeBlock.run();
      ByteSource in = new ByteSource(block.bytes.read(buffer), 0, block.bytes.length());
      try {
        for (int i = 0; i < block.records; i++) {
          visitor.accept(codec.read(in));
        }
        if (in.available() > 0) {
          throw new IOException("bytes were left over");
        }
      } catch (IOException e) {
        throw new IllegalStateException("the codec does not read what it wrote", e);
      }
    }
  }
}
