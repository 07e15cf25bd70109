package tessera.formats.vectors;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import tessera.api.Output;
import tessera.api.Points;
import tessera.core.input.LocalFile;
import tessera.core.step.TaskThread;
import tessera.formats.records.RecordBatch;
import tessera.formats.records.Width;

/**
 * Consecutive points that a partition holds, packed end to end in blocks of a local file. Filled in
 * order. They are in the width of their files, and are widened a few at a time as they are visited.
 */
final class PointPartition implements VectorSink {
  /**
   * For blocks on the heap. Just under 32 MiB with its header: the collector gives such an array
   * whole regions, of whatever size, and never copies it.
   */
  private static final int LARGE_BLOCK_BYTES = (32 << 20) - 64;

  /** For blocks that may be read from the disk: each should fit in the processor's cache. */
  private static final int SMALL_BLOCK_BYTES = 128 << 10;

  private static final int WIDENED_FLOATS = 4 << 10;
  static final int POINTS_BETWEEN_CHECKS = 256;
  private static final float[] NO_FLOATS = {};
  private static final byte[] NO_BYTES = {};

  private final int dimensions;
  final long first;
  final int size;
  final long bytes;
  private final int blockBytes;
  private final LocalFile file;
  private final Optional<PointIds> ids;

  /** The points up to the first that does not fit the width, which only a faulty writer causes. */
  private final List<LocalFile.Block<byte[]>> narrowBlocks = new ArrayList<>();

  /** The points after those. */
  private final List<LocalFile.Block<float[]>> blocks = new ArrayList<>();

  private final Width width;
  private final float[] unpacked;
  private boolean isNarrow;
  private int added;

  // The block that is being filled, and its elements so far.
  private byte[] openNarrow = NO_BYTES;
  private float[] open = NO_FLOATS;
  private int filled;

  /** For the points from the first up to the end. */
  PointPartition(PointFiles shape, long first, long end, PointCache.Room room) {
    this.first = first;
    file = room.file();
    dimensions = shape.dimensions();
    ids = shape.idType().map(type -> new PointIds(type, file));
    size = Math.toIntExact(end - first);
    bytes = size * shape.bytesEach();
    blockBytes = room.fitsOnHeap() ? LARGE_BLOCK_BYTES : SMALL_BLOCK_BYTES;
    width = shape.width();
    isNarrow = width != Width.FLOAT32;
    unpacked = new float[dimensions];
  }

  /** Adds the next point. If its file has no ids and the table has, it gets its number. */
  @Override
  public void add(float[] vector, long number, @Nullable RecordBatch batch, int record) {
    addPoint(vector);
    if (ids.isPresent()) {
      ids.get().add(number, batch, record);
    }
  }

  private void addPoint(float[] vector) {
    if (isNarrow && !addNarrow(vector)) {
      closeBlock();
      isNarrow = false;
    }
    if (!isNarrow) {
      if (filled == open.length) {
        closeBlock();
        open = new float[elementsOfNextBlock(Float.BYTES)];
      }
      System.arraycopy(vector, 0, open, filled, dimensions);
    }
    filled += dimensions;
    added++;
  }

  private boolean addNarrow(float[] vector) {
    if (filled * width.bytes == openNarrow.length) {
      closeBlock();
      openNarrow = new byte[elementsOfNextBlock(width.bytes) * width.bytes];
    }
    width.pack(vector, openNarrow, filled * width.bytes);
    width.unpack(openNarrow, filled * width.bytes, unpacked, 0, dimensions);
    return Arrays.equals(vector, unpacked);
  }

  private int elementsOfNextBlock(int elementBytes) {
    return Math.clamp(blockBytes / elementBytes / dimensions, 1, size - added) * dimensions;
  }

  /** Called after the last point. */
  void finish() {
    closeBlock();
    ids.ifPresent(PointIds::closeBlock);
  }

  private void closeBlock() {
    if (filled > 0 && !isNarrow) {
      blocks.add(file.adopt(open));
    } else if (filled > 0) {
      int length = filled * width.bytes;
      narrowBlocks.add(
          length == openNarrow.length
              ? file.adopt(openNarrow)
              : file.append(openNarrow, 0, length));
    }
    openNarrow = NO_BYTES;
    open = NO_FLOATS;
    filled = 0;
  }

  /** Writes all the points as little-endian floats, and then their ids. */
  void writeTo(DataOutput out, TaskThread thread) throws IOException {
    float[] vector = new float[dimensions];
    byte[] point = new byte[dimensions * Float.BYTES];
    for (LocalFile.Block<byte[]> stored : narrowBlocks) {
      thread.checkAborted();
      byte[] narrow = stored.read(NO_BYTES);
      for (int at = 0; at < stored.length(); at += dimensions * width.bytes) {
        width.unpack(narrow, at, vector, 0, dimensions);
        Width.FLOAT32.pack(vector, point, 0);
        out.write(point);
      }
    }
    for (LocalFile.Block<float[]> stored : blocks) {
      thread.checkAborted();
      float[] block = stored.read(NO_FLOATS);
      for (int offset = 0; offset < block.length; offset += dimensions) {
        System.arraycopy(block, offset, vector, 0, dimensions);
        Width.FLOAT32.pack(vector, point, 0);
        out.write(point);
      }
    }
    if (ids.isPresent()) {
      ids.get().writeTo(out);
    }
  }

  /** Fills an empty partition from what {@link #writeTo} wrote. */
  void readFrom(DataInput in, TaskThread thread) throws IOException {
    byte[] point = new byte[dimensions * Float.BYTES];
    float[] vector = new float[dimensions];
    for (int place = 0; place < size; place++) {
      if (place % POINTS_BETWEEN_CHECKS == 0) {
        thread.checkAborted();
      }
      in.readFully(point);
      Width.FLOAT32.unpack(point, 0, vector, 0, dimensions);
      addPoint(vector);
    }
    for (int place = 0; place < size && ids.isPresent(); place++) {
      ids.get().readNext(in);
    }
    finish();
  }

  /** No array of floats is reused, since the visitor may keep it. */
  void forEach(TaskThread thread, LongPredicate wanted, Points.Visitor visitor) {
    long number = first;
    float[] widened = NO_FLOATS;
    int used = 0;
    for (LocalFile.Block<byte[]> stored : narrowBlocks) {
      byte[] narrow = stored.read(NO_BYTES);
      for (int at = 0; at < stored.length(); at += dimensions * width.bytes, number++) {
        if (isWanted(thread, wanted, number)) {
          if (used == widened.length) {
            widened = new float[Math.ceilDiv(WIDENED_FLOATS, dimensions) * dimensions];
            used = 0;
          }
          width.unpack(narrow, at, widened, used, dimensions);
          visitor.visit(number, widened, used);
          used += dimensions;
        }
      }
    }
    for (LocalFile.Block<float[]> stored : blocks) {
      float[] block = stored.read(NO_FLOATS);
      for (int offset = 0; offset < block.length; offset += dimensions, number++) {
        if (isWanted(thread, wanted, number)) {
          visitor.visit(number, block, offset);
        }
      }
    }
  }

  private static boolean isWanted(TaskThread thread, LongPredicate wanted, long number) {
    if (number % POINTS_BETWEEN_CHECKS == 0) {
      thread.checkAborted();
    }
    return wanted.test(number);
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
        forEach(_ -> true, visitor);
      }

      @Override
      public void forEach(LongPredicate wanted, Points.Visitor visitor) {
        PointPartition.this.forEach(thread, wanted, visitor);
      }
    };
  }
}
