package tessera.formats.vectors;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tessera.api.BadInputException;
import tessera.api.Output;
import tessera.api.Points;
import tessera.core.input.Split;
import tessera.core.input.SplitRead;
import tessera.core.kernel.view.KernelRun;
import tessera.core.stage.OwnedSplits;
import tessera.formats.records.RecordBatch;
import tessera.formats.records.ValueType;
import tessera.formats.records.Width;

/**
 * One partition of a {@link Points.Streamed} table, as a kernel sees it.
 *
 * @param parts each is a split, with its share of the sample
 */
record StreamedView(
    PointFiles input,
    List<OwnedSplits.Held<PointPartition>> parts,
    Supplier<PartitionReader> readers,
    KernelRun run)
    implements Points.View {
  private static final int BATCH_POINTS = 4096;
  private static final int BATCH_FLOATS = 4 << 20;

  @Override
  public int dimensions() {
    return input.dimensions();
  }

  @Override
  public long first() {
    return parts.getFirst().contents().first;
  }

  @Override
  public int size() {
    return parts.stream().mapToInt(part -> part.contents().size).sum();
  }

  @Override
  public Output.Lines writeId(Output.Lines lines, long number) {
    throw new IllegalStateException("a sample has no ids; a batch that is streamed has");
  }

  @Override
  public Output.Lines writeId(Output.Lines lines, byte[] id) {
    return IdBlock.of(idType().rowType(), id).write(lines, 0);
  }

  @Override
  public void unpack(byte[] packed, float[] into) {
    Width width = packed.length == into.length * Float.BYTES ? Width.FLOAT32 : input.width();
    width.unpack(packed, 0, into, 0, into.length);
  }

  @Override
  public void forEach(Points.Visitor visitor) {
    forEach(_ -> true, visitor);
  }

  @Override
  public void forEach(LongPredicate wanted, Points.Visitor visitor) {
    parts.forEach(part -> part.contents().forEach(run.thread(), wanted, visitor));
  }

  /** A failure ends the round even if the kernel catches it, since it has missed some points. */
  @Override
  public void stream(int part, Consumer<Points.Batch> visitor) {
    run.checkRunning();
    OwnedSplits.Held<PointPartition> held = parts.get(part);
    Batch batch = new Batch(held.split(), visitor);
    try {
      SplitRead.Outcome read = readers.get().readRun(held.split(), batch);
      if (read.report().length > 0) {
        throw new BadInputException(new String(read.report(), UTF_8));
      }
      held.verify(read.checksum());
    } catch (IOException e) {
      throw run.failInput(new UncheckedIOException(e));
    } catch (BadInputException e) {
      throw run.failInput(e);
    }
    batch.flush();
  }

  private ValueType idType() {
    return input.idType().orElse(ValueType.INT64);
  }

  private final class Batch implements Points.Batch, VectorSink {
    private final Consumer<Points.Batch> visitor;
    private final float[] values;
    private final IdBlock.Builder ids;
    private long first;

    Batch(Split part, Consumer<Points.Batch> visitor) {
      this.visitor = visitor;
      first = part.start();
      int capacity =
          Math.clamp(Math.min(BATCH_FLOATS / dimensions(), part.end() - first), 1, BATCH_POINTS);
      values = new float[capacity * dimensions()];
      ids = new IdBlock.Builder(idType(), capacity);
    }

    @Override
    public void add(float[] vector, long number, @Nullable RecordBatch batch, int record) {
      System.arraycopy(vector, 0, values, size() * dimensions(), vector.length);
      ids.add(input.idType().isPresent() ? number : first + size(), batch, record);
      if (size() == ids.numbers.length) {
        flush();
      }
    }

    void flush() {
      if (size() > 0) {
        visitor.accept(this);
      }
      first += size();
      ids.clear();
    }

    @Override
    public int dimensions() {
      return input.dimensions();
    }

    @Override
    public long first() {
      return first;
    }

    @Override
    public int size() {
      return ids.count;
    }

    @Override
    public Output.Lines writeId(Output.Lines lines, long number) {
      return ids.block().write(lines, placeOf(number));
    }

    @Override
    public Output.Lines writeId(Output.Lines lines, byte[] id) {
      return StreamedView.this.writeId(lines, id);
    }

    @Override
    public void unpack(byte[] packed, float[] into) {
      StreamedView.this.unpack(packed, into);
    }

    @Override
    public byte[] idOf(long number) {
      return ids.block().sortable(placeOf(number));
    }

    @Override
    public byte[] pack(long number) {
      int offset = placeOf(number) * dimensions();
      float[] point = Arrays.copyOfRange(values, offset, offset + dimensions());
      byte[] packed = new byte[point.length * input.width().bytes];
      input.width().pack(point, packed, 0);
      float[] unpacked = new float[point.length];
      unpack(packed, unpacked);
      if (!Arrays.equals(point, unpacked)) {
        packed = new byte[point.length * Float.BYTES];
        Width.FLOAT32.pack(point, packed, 0);
      }
      return packed;
    }

    @Override
    public void forEach(Points.Visitor each) {
      for (int place = 0; place < size(); place++) {
        if (place % PointPartition.POINTS_BETWEEN_CHECKS == 0) {
          run.thread().checkAborted();
        }
        each.visit(first + place, values, place * dimensions());
      }
    }

    private int placeOf(long number) {
      return (int) Objects.checkIndex(number - first, size());
    }
  }
}
