package tessera.graph.names;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import tessera.api.BadInputException;
import tessera.core.spi.FileStore;
import tessera.core.stage.Block;
import tessera.core.stage.Result;
import tessera.core.stage.Task;
import tessera.core.stage.Work;
import tessera.protocol.Wire;

/**
 * The stage that numbers names. Each task merges the keys that all {@link Runs}, and perhaps a
 * saved graph, have in one of the {@link Buckets}. A key's <em>number</em> is its position there,
 * and its id is that plus the sizes of the buckets before. In a list of numbered names it is the
 * list's.
 *
 * <pre>
 * section KEYS       the bucket's part of the dictionary, in {@link NameBlock}s, by a {@link Packer}
 * section INDEX      their {@link KeyIndex}
 * section NUMBERS    under each run's {@link Run#key}, its keys' numbers: see {@link NumberLists}
 * section SHIFTS     a {@link StepFunction.Part}: each key's number less that in the saved graph
 * </pre>
 */
final class MergeBuckets implements Work {
  static final String KIND = "numbering the text ids";

  static final int KEYS = 0;
  static final int INDEX = 1;
  static final int SHIFTS = 3;
  private static final int NUMBERS = 2;

  private static final int KEYS_PER_ABORT_CHECK = 1 << 14;

  /**
   * @param location the input's, which is where a saved graph's names are
   * @param numbered whether the keys are {@link SortKeys#numbered}
   */
  record Command(String location, boolean numbered) {}

  /** See {@link RunSizes#oneMachine}. */
  record Argument(KeyRange range, List<SavedNames.Block> saved, boolean oneMachine) {}

  /** One of the runs of a task, and how many keys it has. */
  record Run(int task, int index, int keys) {
    long key() {
      return key(task, index);
    }

    static long key(int task, int index) {
      return (long) task << Integer.SIZE | index;
    }
  }

  private final Command command;
  private final FileStore store;
  private final int blockBytes;
  private final Map<Result, List<KeyIndex>> indexes = new ConcurrentHashMap<>();

  MergeBuckets(Command command, FileStore store, int blockBytes) {
    this.blockBytes = blockBytes;
    this.command = command;
    this.store = store;
  }

  /** The argument of a task of {@link Numbering#forEachRun}: some adjacent runs. */
  record Batch(List<Run> runs) {
    long keys() {
      return runs.stream().mapToLong(Run::keys).sum();
    }

    int[] tasks() {
      return runs.stream().mapToInt(Run::task).distinct().toArray();
    }
  }

  /**
   * For a task of {@link Numbering#forEachRun}: visits each of its runs' uses, with the ids of the
   * run's keys by their positions, in an array that the visitor may keep.
   *
   * @param firstIds those of the buckets
   */
  static void forEachRun(Task task, long[] firstIds, BiConsumer<List<Block>, long[]> visitor) {
    List<Run> runs = Wire.decode(Batch.class, task.argument()).runs;
    Map<Long, List<Block>> numbers =
        task.read(1, NUMBERS, runs.getFirst().key(), runs.getLast().key()).stream()
            .collect(Collectors.groupingBy(Block::first));
    Map<Integer, List<Block>> uses = new HashMap<>();
    for (Run run : runs) {
      long[] ids = new long[run.keys];
      int count = NumberLists.read(numbers.getOrDefault(run.key(), List.of()), firstIds, ids);
      if (count != run.keys) {
        throw new IllegalStateException(
            "the buckets numbered %d of a run's %d names".formatted(count, run.keys));
      }
      List<Block> ofAllTasks =
          uses.computeIfAbsent(Runs.usesOf(run.index), section -> task.read(0, section));
      visitor.accept(ofAllTasks.stream().filter(block -> block.task() == run.task).toList(), ids);
    }
  }

  /** What {@link #forEachRun} reads of the buckets. */
  static Work.Keys numbersOf(int task, byte[] argument) {
    List<Run> runs = Wire.decode(Batch.class, argument).runs;
    return new Work.Keys(1, NUMBERS, runs.getFirst().key(), runs.getLast().key(), task);
  }

  @Override
  public List<Block> select(Result result, byte[] question) {
    KeyRange range = Wire.decode(KeyRange.class, question);
    return Runs.select(result, indexes.computeIfAbsent(result, Runs::indexesIn), range);
  }

  /** Returns how many distinct keys the bucket has. */
  @Override
  public byte[] run(Task task) throws IOException {
    Argument argument = Wire.decode(Argument.class, task.argument());
    Map<Long, List<Block>> byRun = new LinkedHashMap<>();
    for (Block block : task.select(0, Wire.encode(KeyRange.class, argument.range))) {
      byRun
          .computeIfAbsent(Run.key(block.task(), Runs.runOf(block)), _ -> new ArrayList<>())
          .add(block);
    }
    try (Packer packer = new Packer()) {
      List<KeyMerge.Run> runs = new ArrayList<>();
      byRun.values().forEach(blocks -> runs.add(Runs.open(blocks, packer)));
      SavedNames.Reader saved =
          new SavedNames.Reader(store, command.location, argument.saved, argument.range);
      runs.add(saved);
      NumberLists lists =
          new NumberLists(
              byRun.keySet().stream().mapToLong(Long::longValue).toArray(), task.output(), NUMBERS);
      var keys =
          new NameBlock.Writer(
              packer,
              new Packer.Section(task.output(), KEYS, argument.oneMachine),
              command.numbered,
              blockBytes);
      return Wire.encode(
          Long.class, merge(new KeyMerge(runs, argument.range), lists, saved, keys, task));
    }
  }

  private long merge(
      KeyMerge merge, NumberLists lists, SavedNames.Reader saved, NameBlock.Writer keys, Task task)
      throws IOException {
    StepFunction.Part shifts = new StepFunction.Part(task.output(), SHIFTS);
    long count = 0;
    for (int visited = 1; merge.next(); visited++) {
      if (!merge.isRepeat()) {
        keys.add(command.numbered ? listedNumber(merge) : count, merge.key(), merge.shared());
        count++;
      }
      if (command.numbered) {
        // The rows have their numbers already.
      } else if (merge.run() < lists.count()) {
        lists.add(merge.run(), count - 1);
      } else {
        long before = saved.nextNumber();
        shifts.add(before, count - 1 - before);
      }
      if (visited % KEYS_PER_ABORT_CHECK == 0) {
        task.thread().checkAborted();
      }
    }
    keys.flush();
    keys.index.addTo(task.output(), INDEX);
    shifts.flush();
    lists.flush();
    return count;
  }

  private long listedNumber(KeyMerge merge) {
    long number = SortKeys.numberOf(merge.key());
    if (merge.shared() >= Long.BYTES) {
      throw new BadInputException(
          "%s: names the vertex %s twice"
              .formatted(command.location, Long.toUnsignedString(number)));
    }
    return number;
  }
}
