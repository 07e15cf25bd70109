package tessera.graph.layout;

import tessera.core.input.LocalFile;
import tessera.graph.ids.PackedIds;

/** {@link PackedIds} in a file. */
public record IdBlock(int count, LocalFile.Block<byte[]> bytes) {
  public static IdBlock write(PackedIds ids, LocalFile file) {
    return new IdBlock(ids.count(), file.append(ids.bytes(), 0, ids.bytes().length));
  }

  public PackedIds read() {
    return new PackedIds(count, bytes.read(new byte[0]));
  }
}
