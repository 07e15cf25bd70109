package tessera.graph.layout;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tessera.core.input.LocalFile;

/**
 * The arrays into which one thread reads blocks that are not on the heap. What a method returns
 * begins with the block's elements, must not be changed, and is valid until its next call.
 */
public final class ReadBuffers {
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

  public double[] doubles(LocalFile.@Nullable Block<double[]> block) {
    double[] read = Objects.requireNonNull(block, "the edges have no weights").read(doubles);
    doubles = block.isOnHeap() ? doubles : read;
    return read;
  }
}
