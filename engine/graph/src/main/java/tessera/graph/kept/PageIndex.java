package tessera.graph.kept;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import tessera.api.Codec;
import tessera.core.kernel.kept.Keeper;
import tessera.formats.compression.Compression;
import tessera.graph.saved.GraphManifest;
import tessera.graph.saved.PageWriter.Page;
import tessera.internal.ByteSink;

/**
 * The pages of rows and of names in one part of a kept graph. It lies between the part's ids and
 * its built form, where releases up to 0.3.0 left nothing. Like the manifest, it is in {@link
 * Codec#ofRecord}'s encoding, and so cannot change.
 */
record PageIndex(List<Page> rows, List<Page> names) {
  private static final Codec<PageIndex> CODEC = Codec.ofRecord(PageIndex.class);

  /** It begins a segment, since a holder must check the whole of that to serve it. */
  void write(Keeper.Segments part) throws IOException {
    ByteSink content = new ByteSink(0);
    content.write(CODEC.encode(this));
    part.flush();
    GraphManifest.Frame.write(content, part);
  }

  static long startIn(KeptGraph.Summary part) {
    return part.files().namesEnd() + part.ids().stream().mapToLong(VertexOrder.Block::bytes).sum();
  }

  static long endIn(KeptGraph.Summary part) {
    return part.offsets().own();
  }

  static PageIndex decode(byte[] stored) throws IOException {
    return CODEC.decode(decompress(stored));
  }

  /** The content of an index or a page. */
  static byte[] decompress(byte[] stored) throws IOException {
    try (InputStream in = Compression.ZSTD.decompress(new ByteArrayInputStream(stored))) {
      return in.readAllBytes();
    }
  }
}
