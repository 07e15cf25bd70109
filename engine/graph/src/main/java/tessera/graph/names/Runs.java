package tessera.graph.names;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import tessera.core.stage.Block;
import tessera.core.stage.Result;
import tessera.core.stage.Stage;
import tessera.core.step.TaskThread;
import tessera.internal.ByteSink;
import tessera.protocol.Wire;

/**
 * The sorted runs of keys in a task's result, one for each {@link Chunk}.
 *
 * <pre>
 * section INDEXES    a {@link KeyIndex} for each run
 * section keysOf     its blocks of keys, each from a whole key on: see {@link RunCoder}.
 *                    A block lies in one cell, and is keyed by that and its number
 * section usesOf     what refers to its keys by their positions
 * </pre>
 */
final class Runs {
  /**
   * What a task says of its runs: the size of each, and samples of all.
   *
   * @param blocks as {@link FrontCoder} entries
   */
  record Summary(List<Integer> keys, List<Buckets.Sample> samples, List<byte[]> blocks) {}

  /**
   * How runs are written.
   *
   * @param samples how many of each run's keys go into the summary
   * @param sampledBytes about how much of its blocks does
   */
  record Shape(RunSizes sizes, Survey survey, int samples, int sampledBytes) {
    static Shape of(RunSizes sizes, Survey survey) {
      return new Shape(sizes, survey, sizes.samples(), 0);
    }
  }

  /**
   * What a pilot has found.
   *
   * @param cells every run ends a block at each of their bounds
   * @param words the list of a {@link Vocabulary}
   */
  record Survey(Buckets cells, byte[] words) {
    static final Survey NONE = new Survey(Buckets.ONE, Vocabulary.NONE.list);
  }

  private static final int INDEXES = 0;

  private Runs() {}

  static int usesOf(int run) {
    return 2 * run + 2;
  }

  /** The run that a block of keys is from. */
  static int runOf(Block keys) {
    return keys.section() / 2;
  }

  static List<KeyIndex> indexesIn(Result result) {
    return result.blocks(INDEXES).stream().map(block -> KeyIndex.in(block)).toList();
  }

  /** The blocks that may hold keys of a range. */
  static List<Block> select(Result result, List<KeyIndex> indexes, KeyRange range) {
    List<Block> found = new ArrayList<>();
    for (int run = 0; run < indexes.size(); run++) {
      KeyIndex index = indexes.get(run);
      long[] blocks = index.numbers();
      if (blocks.length > 0) {
        long last = range.hasEnd() ? blocks[index.lastBlockBelow(range.upper())] : -1;
        found.addAll(result.blocks(keysOf(run), blocks[index.blockOf(range.lower())], last));
      }
    }
    return found;
  }

  private static int keysOf(int run) {
    return 2 * run + 1;
  }

  /** Opens runs for one merge after another, in the same buffers. For one thread. */
  static final class Reader {
    private final RunCoder coder;
    private final List<ByteString> buffers = new ArrayList<>();

    Reader(Packer packer, Vocabulary vocabulary) {
      coder = new RunCoder(packer, vocabulary);
    }

    /** Some blocks of each of some runs, as the inputs of a merge. */
    List<KeyMerge.Run> open(List<List<Block>> runs) {
      while (buffers.size() < runs.size()) {
        buffers.add(new ByteString());
      }
      return IntStream.range(0, runs.size())
          .mapToObj(run -> open(runs.get(run).iterator(), buffers.get(run)))
          .toList();
    }

    private KeyMerge.Run open(Iterator<Block> unread, ByteString entries) {
      return () -> {
        if (!unread.hasNext()) {
          return ByteBuffer.allocate(0);
        }
        Block block = unread.next();
        coder.read(block, entries.resize(RunCoder.entryBytesOf(block)));
        return ByteBuffer.wrap(entries.array(), 0, entries.length());
      };
    }
  }

  /** Writes one task's runs. */
  static final class Writer {
    /** So that the index stays small even if the keys are very long. */
    private static final int MIN_BLOCK_KEYS = 16;

    /** A block has at least this fraction of the keys that it could hold. */
    private static final int MIN_BLOCK_FRACTION = 6;

    private static final int MAX_SAMPLE_BYTES = 256;

    /** Those are then about as large as a run's piece of a cell. */
    private static final int SAMPLED_BLOCK_BYTES = 32 << 10;

    private final Result.Writer output;
    private final Shape shape;
    private final Vocabulary vocabulary;
    private final boolean numbered;
    private final int task;
    private final Summary summary =
        new Summary(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());

    /**
     * @param numbered whether the chunks hold {@link SortKeys#numbered} keys, and not names
     */
    Writer(Result.Writer output, int task, Shape shape, boolean numbered) {
      this.output = output;
      this.task = task;
      this.shape = shape;
      vocabulary = new Vocabulary(shape.survey.words);
      this.numbered = numbered;
    }

    /** Sorts a chunk's names into the next run, and returns the section for its uses. */
    int write(Chunk chunk, TaskThread thread) {
      int run = summary.keys.size();
      summary.keys.add(chunk.names());
      try (Packer packer = new Packer()) {
        Keys keys = new Keys(run, chunk, packer, thread);
        chunk.writeKeys(numbered, keys);
        keys.finish();
        keys.index.addTo(output, INDEXES);
      }
      return usesOf(run);
    }

    /** The encoded {@link Summary}. */
    byte[] summary() {
      return Wire.encode(Summary.class, summary);
    }

    private final class Keys implements KeySorter.Visitor {
      private final Packer.Section section;
      private final RunCoder coder;
      private final Buckets cells = shape.survey.cells;
      private final TaskThread thread;
      private final int blockBytes;
      private final int stride;
      private final FrontCoder block = new FrontCoder();
      private final KeyIndex.Builder index = new KeyIndex.Builder();
      private final byte[] text;
      private int blocks;

      // The keys that are in no block yet, what each shares with the one before, and about their
      // size in one.
      private int[] starts = new int[MIN_BLOCK_KEYS];
      private int[] ends = new int[MIN_BLOCK_KEYS];
      private int[] prefixes = new int[MIN_BLOCK_KEYS];
      private int count;
      private int bytes;

      // The last key that is in a block.
      private int lastStart;
      private int lastEnd;

      private int untilSample;

      /** A block is sampled if it has the key that this counts down to. */
      private long untilSampledBlock = Long.MAX_VALUE;

      private final long blockStride;

      private int cell;

      /** A key that shares more than this with the one before is in the same cell. */
      private int sharedWithBound;

      Keys(int run, Chunk chunk, Packer packer, TaskThread thread) {
        int keys = chunk.names();
        text = chunk.text();
        section = new Packer.Section(output, keysOf(run), shape.sizes.oneMachine());
        coder = new RunCoder(packer, vocabulary);
        this.thread = thread;
        int usual =
            cells.count() > 1 ? shape.sizes.blockBytesInCells() : shape.sizes.blockBytes(keys);
        blockBytes = shape.sampledBytes > 0 ? SAMPLED_BLOCK_BYTES : usual;
        stride = keys / shape.samples + 1;
        // Runs of like keys would otherwise all have their samples in the same places.
        untilSample = Math.floorMod(Stage.hash(task, run), stride);
        blockStride = 1 + (long) keys * blockBytes / 2 / (shape.sampledBytes + 1);
        if (shape.sampledBytes > 0) {
          untilSampledBlock = Math.floorMod(Stage.hash(task, run), blockStride);
        }
      }

      @Override
      public void visit(int start, int end, int shared) {
        if (untilSample-- == 0) {
          sample(start, shared);
        }
        if (shared <= sharedWithBound) {
          findCell(start, end);
        }
        if (count == starts.length) {
          grow();
        }
        starts[count] = start;
        ends[count] = end;
        prefixes[count++] = shared;
        bytes += 2 + end - start - shared;
        if (bytes >= blockBytes && count > MIN_BLOCK_KEYS) {
          writeBlock(shallowestGap(Math.max(MIN_BLOCK_KEYS, count / MIN_BLOCK_FRACTION)));
        }
      }

      void finish() {
        if (count > 0) {
          writeBlock(count);
        }
      }

      private void findCell(int start, int end) {
        for (; cell + 1 < cells.count(); cell++) {
          byte[] bound = cells.lowers().get(cell + 1);
          if (Arrays.compareUnsigned(text, start, end, bound, 0, bound.length) < 0) {
            sharedWithBound = Arrays.mismatch(text, start, end, bound, 0, bound.length);
            return;
          }
          finish();
        }
        sharedWithBound = -1;
      }

      private void sample(int start, int shared) {
        untilSample = stride - 1;
        // All names of one number must be in one bucket.
        int length = numbered ? Long.BYTES : Math.min(shared + 1, MAX_SAMPLE_BYTES);
        summary.samples.add(
            new Buckets.Sample(Arrays.copyOfRange(text, start, start + length), stride));
      }

      private void grow() {
        starts = Arrays.copyOf(starts, 2 * count);
        ends = Arrays.copyOf(ends, 2 * count);
        prefixes = Arrays.copyOf(prefixes, 2 * count);
      }

      /** Only a gap with the shortest prefix can be it, so few keys are looked at. */
      private int shallowestGap(int from) {
        int shortest = prefixes[Cuts.shallowest(prefixes, from, count)];
        int best = -1;
        for (int key = from; key < count; key++) {
          if (prefixes[key] == shortest && (best < 0 || depthBefore(key) < depthBefore(best))) {
            best = key;
          }
        }
        return best;
      }

      private int depthBefore(int key) {
        int start = key == 0 ? lastStart : starts[key - 1];
        int end = key == 0 ? lastEnd : ends[key - 1];
        int shared = prefixes[key];
        return Cuts.depth(
            shared, Cuts.byteAt(text, start + shared, end), text[starts[key] + shared] & 0xff);
      }

      private void writeBlock(int keys) {
        thread.checkAborted();
        long number = Block.keyIn(cell, blocks++);
        index.add(number, text, starts[0], depthBefore(0));
        var written = new RunCoder.Keys(text, starts, ends, prefixes, keys);
        bytes -= 2 * keys + written.restBytes();
        prefixes[0] = 0;
        store(written, number);
        lastStart = starts[keys - 1];
        lastEnd = ends[keys - 1];
        count -= keys;
        for (int[] column : List.of(starts, ends, prefixes)) {
          System.arraycopy(column, keys, column, 0, count);
        }
      }

      private void store(RunCoder.Keys keys, long number) {
        boolean packed = section.compresses();
        ByteSink stored = packed ? coder.pack(keys) : entriesOf(keys);
        long tag = packed ? coder.tag() : stored.length();
        output.add(section.number(), number, number, tag, stored.array(), 0, stored.length());
        untilSampledBlock -= keys.count();
        if (untilSampledBlock < 0) {
          untilSampledBlock += blockStride;
          // A few very long keys would swell the summary.
          if (entriesOf(keys).length() <= 2 * blockBytes) {
            summary.blocks.add(block.bytes.toArray());
          }
        }
      }

      private ByteSink entriesOf(RunCoder.Keys keys) {
        block.clear();
        keys.addTo(block);
        return block.bytes;
      }
    }
  }
}
