package tessera.graph.dictionary;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import tessera.api.BadInputException;
import tessera.core.input.LocalFile;
import tessera.core.step.TaskThread;
import tessera.graph.dictionary.DictionaryLoader.Run;
import tessera.protocol.Wire;

/**
 * Merges the keys that all chunks of the cluster have in one range, as a reducer does in MapReduce,
 * and notes the position that each key gets. It reads the chunks where they lie, a piece at a time.
 */
final class ShardMerge {
  /** A lookup by key or by position reads one block. */
  private static final int SHARD_BLOCK_BYTES = 4 << 10;

  private static final int MAX_PIECE_BYTES = 256 << 10;
  private static final int KEYS_PER_ABORT_CHECK = 1 << 14;

  private final KeyRange range;
  private final TaskThread thread;
  private final int pieceBytes;
  private final List<KeyCursor> inputs = new ArrayList<>();

  /** By input; null where nobody wants to know. */
  private final List<@Nullable DeltaList> positions = new ArrayList<>();

  private final Map<Integer, DeltaList> positionsByRun = new TreeMap<>();

  /**
   * @param all whether to read all runs, or only those that are not resolved
   * @param scratch takes the positions
   * @param budgetBytes for two pieces of each run
   */
  ShardMerge(
      KeyRange range,
      List<Run> runs,
      boolean all,
      LocalFile scratch,
      long budgetBytes,
      TaskThread thread) {
    this.range = range;
    this.thread = thread;
    pieceBytes = Math.clamp(budgetBytes / (2L * runs.size() + 1), Long.BYTES, MAX_PIECE_BYTES);
    for (int index = 0; index < runs.size(); index++) {
      Run run = runs.get(index);
      if (!run.resolved()) {
        positionsByRun.put(index, new DeltaList(scratch));
      }
      if (all || !run.resolved()) {
        inputs.add(new KeyCursor(new Pieces(from -> ask(run, from)), false));
        positions.add(positionsByRun.get(index));
      }
    }
  }

  /**
   * Builds the shard.
   *
   * @param saved the keys of a saved graph, with their numbers there
   * @param numberedList if the keys are those of {@link SortKeys#numbered}, where they are from
   */
  Shard build(KeyCursor saved, @Nullable String numberedList, LocalFile file) throws IOException {
    Shard shard =
        new Shard(range, new KeyRun(file, SHARD_BLOCK_BYTES), new StepFunction.Part(file), file);
    long[] lastNumber = {0};
    merge(
        saved,
        (key, position, isNew, isSaved) -> {
          if (isSaved && numberedList == null) {
            shard.shifts().add(saved.id(), position - saved.id());
          }
          if (isNew && numberedList != null) {
            long number = SortKeys.numberOf(key);
            if (position > 0 && number == lastNumber[0]) {
              throw new BadInputException(
                  "%s: names the vertex %s twice"
                      .formatted(numberedList, Long.toUnsignedString(number)));
            }
            lastNumber[0] = number;
          }
          if (isNew) {
            shard.keys().add(key.array(), 0, key.length());
          }
        });
    shard.keys().finish();
    shard.shifts().finish();
    return shard;
  }

  /** Only finds the positions in a shard that exists, and returns its size with their keys. */
  long lookUp(Shard shard) throws IOException {
    if (inputs.isEmpty()) {
      return shard.keys().size();
    }
    Pieces own =
        new Pieces(
            from ->
                CompletableFuture.completedFuture(shard.keys().read(range, from, MAX_PIECE_BYTES)));
    return merge(new KeyCursor(own, false), (_, _, _, _) -> {});
  }

  /** After merging: for each run that is not resolved, the positions of its keys. */
  Map<Integer, DeltaList> positions() {
    return positionsByRun;
  }

  private interface Visitor {
    void visit(ByteString key, long position, boolean isNew, boolean isBase);
  }

  /** Merges the runs with a base, and returns how many distinct keys there are. */
  private long merge(KeyCursor base, Visitor visitor) throws IOException {
    inputs.add(base);
    positions.add(null);
    long size = 0;
    KeyMerge merge = new KeyMerge(inputs, ByteString.of(range.lower()));
    for (long visited = 0; merge.hasKey(); merge.advance()) {
      ByteString key = merge.key();
      boolean isNew = !merge.isRepeat();
      if (isNew && !range.endsAbove(key.array(), key.length())) {
        break;
      }
      size += isNew ? 1 : 0;
      visitor.visit(key, size - 1, isNew, merge.input() == inputs.size() - 1);
      DeltaList list = positions.get(merge.input());
      if (list != null) {
        list.add(size - 1);
      }
      if (++visited % KEYS_PER_ABORT_CHECK == 0) {
        thread.checkAborted();
      }
    }
    positionsByRun.values().forEach(DeltaList::finish);
    return size;
  }

  private CompletableFuture<byte[]> ask(Run run, int fromBlock) {
    Request request = new Request.Keys(run.chunk(), range, fromBlock, pieceBytes);
    return thread.ask(run.worker(), Wire.encode(Request.class, request));
  }

  /** Answers of {@link KeyRun#read}. The next one is on its way while one is being merged. */
  private final class Pieces implements KeyCursor.Blocks {
    private final IntFunction<CompletableFuture<byte[]>> read;
    private @Nullable CompletableFuture<byte[]> next;

    Pieces(IntFunction<CompletableFuture<byte[]>> read) {
      this.read = read;
      next = read.apply(0);
    }

    @Override
    public ByteBuffer next() {
      if (next == null) {
        return ByteBuffer.allocate(0);
      }
      ByteBuffer piece = ByteBuffer.wrap(thread.await(next));
      int fromBlock = piece.getInt();
      next = fromBlock < 0 ? null : read.apply(fromBlock);
      return piece;
    }
  }
}
