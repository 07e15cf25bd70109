package tessera.engine.vectors;

import tessera.api.Points;
import tessera.engine.step.Lane;

/** One partition's points, packed end to end in a few large arrays. */
final class PointPartition {
  /**
   * Just under 32 MiB with its header: the collector gives such an array whole regions, of whatever
   * size, and never copies it.
   */
  private static final int BLOCK_FLOATS = (8 << 20) - 16;

  private static final int POINTS_BETWEEN_CHECKS = 256;

  private final int dimensions;
  private final long first;
  private final int size;
  private final int pointsPerBlock;
  private final float[][] blocks;

  PointPartition(int dimensions, long first, int size) {
    this.dimensions = dimensions;
    this.first = first;
    this.size = size;
    pointsPerBlock = BLOCK_FLOATS / dimensions;
    blocks = new float[Math.ceilDiv(size, pointsPerBlock)][];
    for (int block = 0; block < blocks.length; block++) {
      int points = Math.min(pointsPerBlock, size - block * pointsPerBlock);
      blocks[block] = new float[points * dimensions];
    }
  }

  long first() {
    return first;
  }

  /** The number after that of the last point. */
  long end() {
    return first + size;
  }

  float[] blockOf(long number) {
    return blocks[(int) (number - first) / pointsPerBlock];
  }

  int offsetOf(long number) {
    return (int) (number - first) % pointsPerBlock * dimensions;
  }

  long bytes() {
    return (long) size * dimensions * Float.BYTES;
  }

  Points.View view(Lane lane) {
    return new Points.View() {
      @Override
      public int dimensions() {
        return dimensions;
      }

      @Override
      public long first() {
        return first;
      }

      @Override
      public int size() {
        return size;
      }

      @Override
      public void forEach(Points.Visitor visitor) {
        long number = first;
        for (float[] block : blocks) {
          for (int offset = 0; offset < block.length; offset += dimensions) {
            if (number % POINTS_BETWEEN_CHECKS == 0) {
              lane.checkAborted();
            }
            visitor.visit(number++, block, offset);
          }
        }
      }
    };
  }
}
