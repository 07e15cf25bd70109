package tessera.graph.names;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.function.LongToIntFunction;
import java.util.stream.Stream;
import tessera.core.input.LocalFile;
import tessera.graph.rows.RowBatch;
import tessera.graph.rows.RowBlocks;
import tessera.graph.rows.RowSink;
import tessera.graph.rows.VertexFunction;

/**
 * Joins one task's rows with a {@link StepFunction} that is partly on a disk, and reads that part
 * at most once. It is a partitioned join that keeps the order of the rows, like Jive join (Li and
 * Ross, 1999), so the result does not depend on the heap.
 *
 * <pre>
 * deal     the rows are stored, and each number that the heap cannot answer is queued for its slice
 * answer   one slice after another is read, and its numbers are replaced by their values
 * replay   the rows are read again, and each such number takes the next value of its slice
 * </pre>
 */
final class DiskJoin implements RowSink {
  private static final int MIN_BLOCK_NUMBERS = 1 << 9;
  private static final int MAX_BLOCK_NUMBERS = 1 << 15;

  private final StepFunction function;
  private final LocalFile file;
  private final Runnable checkAborted;
  private final VertexFunction.Joined output;
  private final int blockNumbers;
  private final List<Slice> slices;
  private final RowBlocks codec = new RowBlocks();
  private final Queue<LocalFile.Block<byte[]>> batches = new ArrayDeque<>();
  private boolean weighted;

  DiskJoin(
      StepFunction function, LocalFile file, Runnable checkAborted, VertexFunction.Joined output) {
    this.function = function;
    this.file = file;
    this.checkAborted = checkAborted;
    this.output = output;
    slices = Stream.generate(Slice::new).limit(function.slices()).toList();
    blockNumbers =
        Math.clamp(
            function.sliceBytes() / slices.size() / Long.BYTES,
            MIN_BLOCK_NUMBERS,
            MAX_BLOCK_NUMBERS);
  }

  @Override
  public void add(RowBatch rows) {
    checkAborted.run();
    weighted = rows.weighted;
    int length = codec.encode(rows, /* gaps= */ false) + RowBlocks.PADDING;
    batches.add(file.append(codec.encoded(), 0, length));
    deal(rows.sources, rows.rows);
    deal(rows.targets, rows.edges());
  }

  private void deal(long[] numbers, int count) {
    for (int i = 0; i < count; i++) {
      int slice = function.sliceOf(numbers[i]);
      if (slice != StepFunction.ON_HEAP) {
        slices.get(slice).ask(numbers[i]);
      }
    }
  }

  @Override
  public void finish() {
    slices.forEach(Slice::flush);
    slices.forEach(Slice::answer);
    RowSink replay = StepFunction.lookingUp(this::nextValue, output);
    RowBatch rows = new RowBatch(weighted);
    while (!batches.isEmpty()) {
      int length = batches.element().length();
      codec.decode(take(batches, codec.buffer(length)), length - RowBlocks.PADDING, true, rows);
      replay.add(rows);
    }
  }

  private int nextValue(long number) {
    int slice = function.sliceOf(number);
    return slice == StepFunction.ON_HEAP ? function.at(number) : slices.get(slice).nextValue();
  }

  private <A> A take(Queue<LocalFile.Block<A>> blocks, A buffer) {
    checkAborted.run();
    LocalFile.Block<A> block = blocks.remove();
    A elements = block.read(buffer);
    block.free();
    return elements;
  }

  /** The numbers that one slice is asked for, and then their values, in the same order. */
  private final class Slice {
    private final Queue<LocalFile.Block<long[]>> questions = new ArrayDeque<>();
    private final Queue<LocalFile.Block<int[]>> answers = new ArrayDeque<>();
    private long[] numbers = {};
    private int asked;
    private int[] values = {};
    private int taken;

    void ask(long number) {
      if (asked == numbers.length) {
        flush();
        numbers = new long[blockNumbers];
      }
      numbers[asked++] = number;
    }

    void flush() {
      if (asked > 0) {
        questions.add(file.append(numbers, 0, asked));
      }
      numbers = new long[0];
      asked = 0;
    }

    void answer() {
      LongToIntFunction slice = function.openSlice();
      while (!questions.isEmpty()) {
        answers.add(
            file.adopt(Arrays.stream(take(questions, new long[0])).mapToInt(slice).toArray()));
      }
    }

    int nextValue() {
      if (taken == values.length) {
        values = take(answers, new int[0]);
        taken = 0;
      }
      return values[taken++];
    }
  }
}
