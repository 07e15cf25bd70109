package tessera.formats.codecs;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import tessera.formats.compression.BlockCodec;

/**
 * Keeps zstd's contexts from block to block: making them costs a third as much as 16 KiB of text.
 */
final class ZstdBlocks implements BlockCodec {
  private final ZstdCompressCtx encoder = new ZstdCompressCtx().setLevel(1);
  private final ZstdDecompressCtx decoder = new ZstdDecompressCtx();

  @Override
  public int bound(int length) {
    return (int) Zstd.compressBound(length);
  }

  @Override
  public int compress(byte[] bytes, int length, byte[] target, int offset) {
    return encoder.compressByteArray(target, offset, target.length - offset, bytes, 0, length);
  }

  @Override
  public void decompress(byte[] block, int offset, int length, byte[] target) {
    decoder.decompressByteArray(target, 0, target.length, block, offset, length);
  }

  @Override
  public void close() {
    encoder.close();
    decoder.close();
  }
}
