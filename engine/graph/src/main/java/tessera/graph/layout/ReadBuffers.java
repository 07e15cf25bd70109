package tessera.graph.layout;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tessera.core.input.LocalFile;

/**
 * The arrays into which one thread reads blocks that are not on the heap. What a method returns
 * begins with the block's elements, must not be changed, and is valid until its next call.
 */
public final class ReadBuffers {
  private byte[] bytes = new byte[0];
  private char[] chars = new char[0];
  private int[] ints = new int[0];
  private double[] doubles = new double[0];

  public char[] chars(LocalFile.Block<char[]> block) {
    char[] read = block.read(chars);
    chars = block.isOnHeap() ? chars : read;
    return read;
  }

  public int[] ints(LocalFile.Block<int[]> block) {
    int[] read = block.read(ints);
    ints = block.isOnHeap() ? ints : read;
    return read;
  }

  /** The running sums of unsigned bytes, in the buffer of {@link #ints}. */
  int[] runningSums(int start, LocalFile.Block<byte[]> block) {
    byte[] read = block.read(bytes);
    bytes = block.isOnHeap() ? bytes : read;
    int count = block.length();
    ints = ints.length < count ? new int[count] : ints;
    int[] sums = ints;
    for (int i = 0, sum = start; i < count; i++) {
      sum += Byte.toUnsignedInt(read[i]);
      sums[i] = sum;
    }
    return sums;
  }

  public double[] doubles(LocalFile.@Nullable Block<double[]> block) {
    double[] read = Objects.requireNonNull(block, "the edges have no weights").read(doubles);
    doubles = block.isOnHeap() ? doubles : read;
    return read;
  }
}
