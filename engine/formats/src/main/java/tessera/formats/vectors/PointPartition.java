package tessera.formats.vectors;

import java.util.Objects;
import java.util.Optional;
import tessera.api.Output;
import tessera.api.Points;
import tessera.core.step.TaskThread;
import tessera.formats.records.RecordBatch;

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
  private final Optional<PointIds> ids;
  private final long bytes;

  PointPartition(PointFiles input, long first, int size) {
    dimensions = input.dimensions();
    bytes = size * input.bytesEach();
    ids = input.idType().map(type -> new PointIds(type, size));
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

  void setId(long number, RecordBatch batch, int record) {
    ids.orElseThrow().set((int) (number - first), batch, record);
  }

  /** Describes the point's first element that is not finite, if there is one. */
  Optional<String> checkFinite(long number) {
    float[] block = blockOf(number);
    int offset = offsetOf(number);
    for (int i = 0; i < dimensions; i++) {
      if (!Float.isFinite(block[offset + i])) {
        return Optional.of(
            "expected a finite number in element %d, found %s".formatted(i, block[offset + i]));
      }
    }
    return Optional.empty();
  }

  long bytes() {
    return bytes;
  }

  Points.View view(TaskThread thread) {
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
      public Output.Lines writeId(Output.Lines lines, long number) {
        int place = (int) Objects.checkIndex(number - first, size);
        return ids.isPresent() ? ids.get().write(lines, place) : lines.add(number);
      }

      @Override
      public void forEach(Points.Visitor visitor) {
        long number = first;
        for (float[] block : blocks) {
          for (int offset = 0; offset < block.length; offset += dimensions) {
            if (number % POINTS_BETWEEN_CHECKS == 0) {
              thread.checkAborted();
            }
            visitor.visit(number++, block, offset);
          }
        }
      }
    };
  }
}
