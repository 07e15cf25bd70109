package tessera.graph.layout;

import tessera.core.input.LocalFile;

/** The ascending indexes of some of a partition's vertices. */
public sealed interface VertexBlock {
  /** Appends the first few indexes to a file, in a byte each if they are close together. */
  static VertexBlock write(int[] indexes, int count, LocalFile file) {
    byte[] gaps = new byte[count];
    return subtract(indexes, count, gaps) >>> Byte.SIZE == 0
        ? new Gaps(indexes[0], file.adopt(gaps))
        : new Indexes(file.append(indexes, 0, count));
  }

  /** Returns all bits that any gap has. */
  private static int subtract(int[] indexes, int count, byte[] gaps) {
    int union = 0;
    for (int i = 1; i < count; i++) {
      union |= indexes[i] - indexes[i - 1];
      gaps[i] = (byte) (indexes[i] - indexes[i - 1]);
    }
    return union;
  }

  int length();

  /** As {@link ReadBuffers#ints}. */
  int[] read(ReadBuffers buffers);

  /** The indexes as they are. */
  record Indexes(LocalFile.Block<int[]> block) implements VertexBlock {
    @Override
    public int length() {
      return block.length();
    }

    @Override
    public int[] read(ReadBuffers buffers) {
      return buffers.ints(block);
    }
  }

  /** How far each is from the one before it. */
  record Gaps(int first, LocalFile.Block<byte[]> block) implements VertexBlock {
    @Override
    public int length() {
      return block.length();
    }

    @Override
    public int[] read(ReadBuffers buffers) {
      return buffers.runningSums(first, block);
    }
  }
}
