package tessera.formats.vectors;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.FloatBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tessera.api.Output;
import tessera.api.Points;
import tessera.core.input.LocalFile;
import tessera.core.input.Split;
import tessera.core.step.TaskThread;
import tessera.formats.records.RecordBatch;

/** One partition's points, packed end to end in blocks of a local file. Filled in order. */
final class PointPartition {
  /**
   * For blocks on the heap. Just under 32 MiB with its header: the collector gives such an array
   * whole regions, of whatever size, and never copies it.
   */
  private static final int LARGE_BLOCK_FLOATS = (8 << 20) - 16;

  /** For blocks that may be read from the disk: each should fit in the processor's cache. */
  private static final int SMALL_BLOCK_FLOATS = 32 << 10;

  private static final int POINTS_BETWEEN_CHECKS = 256;
  private static final float[] NO_POINTS = {};

  private final int dimensions;
  final long first;
  final int size;
  final long bytes;
  private final int pointsPerBlock;
  private final LocalFile file;
  private final List<LocalFile.Block<float[]>> blocks = new ArrayList<>();
  private final Optional<PointIds> ids;

  /** The block that is being filled. */
  private float[] open = NO_POINTS;

  private int openFloats;

  PointPartition(PointFiles input, Split run, LocalFile file, boolean fitsOnHeap) {
    this.file = file;
    dimensions = input.dimensions();
    ids = input.idType().map(type -> new PointIds(type, file));
    bytes = run.bytes();
    first = run.start();
    size = Math.toIntExact(run.end() - first);
    pointsPerBlock =
        Math.max(1, (fitsOnHeap ? LARGE_BLOCK_FLOATS : SMALL_BLOCK_FLOATS) / dimensions);
  }

  /** Adds the next point. If its file has no ids and the table has, it gets its number. */
  void add(float[] vector, long number, @Nullable RecordBatch batch, int record) {
    int offset = addPoint();
    System.arraycopy(vector, 0, open, offset, dimensions);
    if (ids.isPresent() && batch != null) {
      ids.get().add(batch, record);
    } else if (ids.isPresent()) {
      ids.get().add(number);
    }
  }

  /** Makes room for the next point in the {@link #open} block, and returns its offset there. */
  private int addPoint() {
    if (openFloats == open.length) {
      closeBlock();
      open =
          new float[Math.min(pointsPerBlock, size - blocks.size() * pointsPerBlock) * dimensions];
    }
    openFloats += dimensions;
    return openFloats - dimensions;
  }

  /** Called after the last point. */
  void finish() {
    closeBlock();
    ids.ifPresent(PointIds::closeBlock);
  }

  private void closeBlock() {
    if (openFloats > 0) {
      blocks.add(file.adopt(open));
    }
    open = NO_POINTS;
    openFloats = 0;
  }

  /** Writes all the points as little-endian floats, and then their ids. */
  void writeTo(DataOutput out, TaskThread thread) throws IOException {
    ByteBuffer piece = ByteBuffer.allocate(SMALL_BLOCK_FLOATS * Float.BYTES).order(LITTLE_ENDIAN);
    for (LocalFile.Block<float[]> stored : blocks) {
      float[] block = stored.read(NO_POINTS);
      for (int at = 0; at < block.length; at += SMALL_BLOCK_FLOATS) {
        thread.checkAborted();
        int floats = Math.min(SMALL_BLOCK_FLOATS, block.length - at);
        piece.asFloatBuffer().put(block, at, floats);
        out.write(piece.array(), 0, floats * Float.BYTES);
      }
    }
    if (ids.isPresent()) {
      ids.get().writeTo(out);
    }
  }

  /** Fills an empty partition from what {@link #writeTo} wrote. */
  void readFrom(DataInput in, TaskThread thread) throws IOException {
    ByteBuffer point = ByteBuffer.allocate(dimensions * Float.BYTES).order(LITTLE_ENDIAN);
    FloatBuffer floats = point.asFloatBuffer();
    for (int place = 0; place < size; place++) {
      if (place % POINTS_BETWEEN_CHECKS == 0) {
        thread.checkAborted();
      }
      in.readFully(point.array());
      int offset = addPoint();
      floats.get(0, open, offset, dimensions);
    }
    for (int place = 0; place < size && ids.isPresent(); place++) {
      ids.get().readNext(in);
    }
    finish();
  }

  Points.View view(TaskThread thread) {
    Optional<PointIds.Cursor> cursor = ids.map(all -> all.new Cursor());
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
        return cursor.isPresent() ? cursor.get().write(lines, place) : lines.add(number);
      }

      @Override
      public void forEach(Points.Visitor visitor) {
        long number = first;
        for (LocalFile.Block<float[]> stored : blocks) {
          // No buffer is reused, since the visitor may keep the array.
          float[] block = stored.read(NO_POINTS);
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
