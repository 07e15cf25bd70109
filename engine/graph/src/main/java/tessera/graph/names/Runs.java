package tessera.graph.names;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import tessera.core.stage.Block;
import tessera.core.stage.Result;
import tessera.core.stage.Stage;
import tessera.core.step.TaskThread;
import tessera.protocol.Wire;

/**
 * The sorted runs of keys in a task's result, one for each {@link Chunk}.
 *
 * <pre>
 * section INDEXES    a {@link KeyIndex} for each run
 * section keysOf     its {@link Packer} blocks of {@link FrontCoder} entries, each from a whole key on
 * section usesOf     what refers to its keys by their positions
 * </pre>
 */
final class Runs {
  /** What a task says of its runs: the size of each, and a sample of all. */
  record Summary(List<Integer> keys, List<Buckets.Sample> samples) {}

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
      long last = range.hasEnd() ? index.blockOf(range.upper()) : -1;
      found.addAll(result.blocks(keysOf(run), index.blockOf(range.lower()), last));
    }
    return found;
  }

  private static int keysOf(int run) {
    return 2 * run + 1;
  }

  /** Some blocks of one run, as an input of a merge. */
  static KeyMerge.Run open(List<Block> blocks, Packer packer) {
    Iterator<Block> unread = blocks.iterator();
    int longest = (int) blocks.stream().mapToLong(Block::tag).max().orElse(0);
    byte[] entries = new byte[longest + ByteString.PADDING];
    return () -> {
      if (!unread.hasNext()) {
        return ByteBuffer.allocate(0);
      }
      Block block = unread.next();
      return ByteBuffer.wrap(packer.read(block, entries), 0, (int) block.tag());
    };
  }

  /** Writes one task's runs. */
  static final class Writer {
    /** So that the index stays small even if the keys are very long. */
    private static final int MIN_BLOCK_KEYS = 16;

    private static final int MAX_SAMPLE_BYTES = 256;

    private final Result.Writer output;
    private final RunSizes sizes;
    private final boolean numbered;
    private final int task;
    private final Summary summary = new Summary(new ArrayList<>(), new ArrayList<>());

    /**
     * @param numbered whether the chunks hold {@link SortKeys#numbered} keys, and not names
     */
    Writer(Result.Writer output, int task, RunSizes sizes, boolean numbered) {
      this.output = output;
      this.task = task;
      this.sizes = sizes;
      this.numbered = numbered;
    }

    /** Sorts a chunk's names into the next run, and returns the section for its uses. */
    int write(Chunk chunk, TaskThread thread) {
      int run = summary.keys.size();
      summary.keys.add(chunk.names());
      try (Packer packer = new Packer()) {
        Keys keys = new Keys(run, chunk.names(), packer, thread);
        chunk.writeKeys(numbered, keys);
        keys.flush();
        keys.index.addTo(output, INDEXES);
      }
      return usesOf(run);
    }

    /** The encoded {@link Summary}. */
    byte[] summary() {
      return Wire.encode(Summary.class, summary);
    }

    private final class Keys implements Chunk.KeySink {
      private final Packer.Section section;
      private final Packer packer;
      private final TaskThread thread;
      private final int blockBytes;
      private final int stride;
      private final FrontCoder pending = new FrontCoder();
      private final KeyIndex.Builder index = new KeyIndex.Builder();
      private int blocks;
      private int untilSample;

      Keys(int run, int keys, Packer packer, TaskThread thread) {
        section = new Packer.Section(output, keysOf(run), sizes.oneMachine());
        this.packer = packer;
        this.thread = thread;
        blockBytes = sizes.blockBytes(keys);
        stride = keys / sizes.samples() + 1;
        // Runs of like keys would otherwise all have their samples in the same places.
        untilSample = Math.floorMod(Stage.hash(task, run), stride);
      }

      @Override
      public void add(byte[] text, int start, int end, int shared) {
        if (untilSample-- == 0) {
          untilSample = stride - 1;
          // All names of one number must be in one bucket.
          int length = numbered ? Long.BYTES : Math.min(shared + 1, MAX_SAMPLE_BYTES);
          summary.samples.add(
              new Buckets.Sample(Arrays.copyOfRange(text, start, start + length), stride));
        }
        if (pending.count() == 0) {
          index.add(blocks, text, start, shared);
        }
        pending.add(text, start, end, pending.count() == 0 ? 0 : shared);
        if (pending.bytes.length() >= blockBytes && pending.count() >= MIN_BLOCK_KEYS) {
          flush();
        }
      }

      void flush() {
        thread.checkAborted();
        if (pending.count() > 0) {
          packer.write(pending.bytes, blocks, blocks, section);
          blocks++;
          pending.clear();
        }
      }
    }
  }
}
