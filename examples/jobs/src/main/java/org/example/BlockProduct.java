package org.example;

import java.util.stream.LongStream;
import tessera.api.BadInputException;
import tessera.api.Job;
import tessera.api.Lifetime;
import tessera.api.Merge;
import tessera.api.Options;
import tessera.api.Output;
import tessera.api.Partition;
import tessera.api.Partitioner;
import tessera.api.PendingRead;
import tessera.api.Program;
import tessera.api.Tables;
import tessera.api.VectorTable;

/**
 * The product of two square matrices, block by block, as in the Piccolo paper (Power and Li, OSDI
 * 2010). The owner of a block of the product fetches the next pair of blocks while it multiplies
 * the present pair. The matrices are pseudo-random, and the output is a checksum for each block.
 *
 * <p>A table's key is one row of one block, and all rows of a block are in one partition.
 */
public final class BlockProduct implements Job {
  /** So many rows of a block stay in a core's own cache. */
  private static final int TILE = 64;

  private int side;
  private int blocks;

  @Override
  public Program declare(Tables tables, Options options) {
    int size = (int) options.integer("--size", 4, 1 << 20, 8192);
    side = (int) options.integer("--block", 4, 4096, 1024);
    long seed = options.integer("--seed", 0, 1L << 20, 1);
    if (size % side != 0 || side % 4 != 0) {
      throw new BadInputException("--block must be a multiple of 4 that divides --size");
    }
    blocks = size / side;
    Partitioner byBlock = (key, partitions) -> (int) (key / side % partitions);
    VectorTable a = tables.vectors("a", byBlock, side, Merge.sum(), Lifetime.ROUND);
    VectorTable b = tables.vectors("b", byBlock, side, Merge.sum(), Lifetime.ROUND);
    Output output = tables.output();

    var fill =
        tables.kernel(
            "fill",
            partition ->
                ownBlocks(partition)
                    .forEach(
                        block -> {
                          fill(partition.of(a), block, 2 * seed);
                          fill(partition.of(b), block, 2 * seed + 1);
                        }));
    var multiply =
        tables.kernel(
            "multiply",
            partition ->
                ownBlocks(partition)
                    .forEach(
                        block -> {
                          long i = block / blocks;
                          long j = block % blocks;
                          double[][] c = product(partition.of(a), partition.of(b), i, j);
                          partition.of(output).add(i).add(j).add(checksum(c)).endLine();
                        }));

    return controller -> {
      controller.pass(fill);
      controller.round(multiply);
    };
  }

  private LongStream ownBlocks(Partition partition) {
    return LongStream.iterate(
        partition.index(), block -> block < (long) blocks * blocks, n -> n + partition.count());
  }

  private void fill(VectorTable.View matrix, long block, long seed) {
    double[] values = new double[side];
    for (int row = 0; row < side; row++) {
      for (int column = 0; column < side; column++) {
        values[column] = element(seed, block / blocks * side + row, block % blocks * side + column);
      }
      matrix.put(block * side + row, values);
    }
  }

  private double[][] product(VectorTable.View a, VectorTable.View b, long i, long j) {
    double[][] c = new double[side][side];
    PendingRead<double[][]> nextA = a.fetch(rowsOf(i, 0));
    PendingRead<double[][]> nextB = b.fetch(rowsOf(0, j));
    for (int k = 1; k <= blocks; k++) {
      double[][] left = nextA.await();
      double[][] right = nextB.await();
      if (k < blocks) {
        nextA = a.fetch(rowsOf(i, k));
        nextB = b.fetch(rowsOf(k, j));
      }
      multiplyAdd(left, right, c);
    }
    return c;
  }

  private long[] rowsOf(long i, long j) {
    long first = (i * blocks + j) * side;
    return LongStream.range(first, first + side).toArray();
  }

  /** Adds the product of two blocks to a third. */
  public static void multiplyAdd(double[][] a, double[][] b, double[][] c) {
    for (int tile = 0; tile < b.length; tile += TILE) {
      for (int i = 0; i < a.length; i++) {
        for (int k = tile; k < Math.min(b.length, tile + TILE); k += 4) {
          addFourRows(a[i], b, k, c[i]);
        }
      }
    }
  }

  private static void addFourRows(double[] factors, double[][] b, int k, double[] sum) {
    double f0 = factors[k];
    double f1 = factors[k + 1];
    double f2 = factors[k + 2];
    double f3 = factors[k + 3];
    double[] b0 = b[k];
    double[] b1 = b[k + 1];
    double[] b2 = b[k + 2];
    double[] b3 = b[k + 3];
    for (int j = 0; j < sum.length; j++) {
      sum[j] += (f0 * b0[j] + f1 * b1[j]) + (f2 * b2[j] + f3 * b3[j]);
    }
  }

  /** A whole number from -8 to 7, so that every product is exact. */
  public static double element(long seed, long row, long column) {
    return (double) (Partitioner.mix(seed << 40 | row << 20 | column) >> 60);
  }

  /** Depends on each element and its place. */
  public static long checksum(double[][] block) {
    long sum = 0;
    for (double[] row : block) {
      for (double element : row) {
        sum = 31 * sum + (long) element;
      }
    }
    return sum;
  }
}
