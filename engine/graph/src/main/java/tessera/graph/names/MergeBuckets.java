package tessera.graph.names;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import tessera.api.BadInputException;
import tessera.core.input.LocalFile;
import tessera.core.input.LocalFiles;
import tessera.core.input.PagePool;
import tessera.core.spi.FileStore;
import tessera.core.stage.Block;
import tessera.core.stage.Result;
import tessera.core.stage.Task;
import tessera.core.stage.Work;
import tessera.protocol.Placement;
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
 * section NUMBERS    the numbers of each run's keys: see {@link NumberLists}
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

  /** Beyond this, cache misses cost more than {@link PartialMerge}s do. */
  static final int MAX_RUNS_AT_ONCE = 1024;

  /**
   * @param location the input's, which is where a saved graph's names are
   * @param numbered whether the keys are {@link SortKeys#numbered}
   */
  record Command(String location, boolean numbered) {}

  /** What every task is told. See {@link RunSizes#oneMachine} and {@link Runs.Survey#words}. */
  record Plan(Command command, List<Batch> batches, boolean oneMachine, byte[] words) {}

  /**
   * @param cell the cell of the runs that is just this range, if there is one
   */
  record Argument(KeyRange range, Optional<Integer> cell, List<SavedNames.Block> saved) {}

  /** One of the runs of a task, and how many keys it has. */
  record Run(int task, int index, int keys) {
    long key() {
      return key(task, index);
    }

    static long key(int task, int index) {
      return (long) task << Integer.SIZE | index;
    }
  }

  /** Takes the number of each key of each run. */
  private interface Numbers {
    void add(int run, long number);
  }

  private final Command command;
  private final boolean oneMachine;
  private final Vocabulary vocabulary;
  private final FileStore store;
  private final int blockBytes;
  private final LocalFiles files;

  // The partial merges take the memory that the scan's chunks had.
  private final PagePool partialPages = new PagePool();
  private final long partialBytes;

  private final Map<Result, List<KeyIndex>> indexes = new ConcurrentHashMap<>();

  /** By a run's key, its {@link NumberLists#slot}. */
  private final Map<Long, Long> slots = new HashMap<>();

  MergeBuckets(
      Plan plan, FileStore store, int blockBytes, LocalFiles files, Placement.Machine machine) {
    this.files = files;
    partialBytes = RunSizes.memoryOf(machine);
    this.blockBytes = blockBytes;
    command = plan.command;
    oneMachine = plan.oneMachine;
    vocabulary = new Vocabulary(plan.words);
    this.store = store;
    for (int batch = 0; batch < plan.batches.size(); batch++) {
      List<Run> runs = plan.batches.get(batch).runs;
      for (int position = 0; position < runs.size(); position++) {
        slots.put(runs.get(position).key(), NumberLists.slot(batch, position));
      }
    }
  }

  /** The argument of a task of {@link Numbering#forEachRun}: some ascending runs. */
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
    Work.Keys keys = numbersOf(task.index());
    Map<Long, List<Block>> numbers =
        task.read(keys.input(), keys.section(), keys.first(), keys.last()).stream()
            .collect(Collectors.groupingBy(Block::first));
    Map<Integer, List<Block>> uses = new HashMap<>();
    NumberLists.Reader pack = new NumberLists.Reader(List.of(), firstIds);
    for (int position = 0; position < runs.size(); position++) {
      Run run = runs.get(position);
      long slot = NumberLists.slot(task.index(), position);
      if (slot == NumberLists.packOf(slot)) {
        pack = new NumberLists.Reader(numbers.getOrDefault(slot, List.of()), firstIds);
      }
      long[] ids = new long[run.keys];
      int count = pack.read(slot, ids);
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
  static Work.Keys numbersOf(int task) {
    return new Work.Keys(
        1, NUMBERS, NumberLists.slot(task, 0), NumberLists.slot(task + 1, 0) - 1, task);
  }

  @Override
  public Optional<Integer> cellOf(byte[] argument) {
    return Wire.decode(Argument.class, argument).cell;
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
    for (Block block :
        argument
            .cell
            .map(cell -> task.readCell(0, cell))
            .orElseGet(() -> task.select(0, Wire.encode(KeyRange.class, argument.range)))) {
      byRun
          .computeIfAbsent(Run.key(block.task(), Runs.runOf(block)), _ -> new ArrayList<>())
          .add(block);
    }
    long[] ofRuns =
        byRun.keySet().stream().mapToLong(run -> Objects.requireNonNull(slots.get(run))).toArray();
    NumberLists lists = new NumberLists(ofRuns, task.output(), NUMBERS);
    List<List<Block>> runs = List.copyOf(byRun.values());
    try (Packer packer = new Packer()) {
      long count =
          runs.size() <= MAX_RUNS_AT_ONCE
              ? merge(
                  new Runs.Reader(packer, vocabulary).open(runs),
                  lists::add,
                  argument,
                  packer,
                  task)
              : mergeInTwoLevels(runs, lists, argument, packer, task);
      lists.flush();
      return Wire.encode(Long.class, count);
    }
  }

  private long mergeInTwoLevels(
      List<List<Block>> runs, NumberLists lists, Argument argument, Packer packer, Task task)
      throws IOException {
    try (LocalFile file = files.createIn(partialPages, partialBytes)) {
      Runs.Reader reader = new Runs.Reader(packer, vocabulary);
      List<PartialMerge> partials = new ArrayList<>();
      for (int first = 0; first < runs.size(); first += PartialMerge.MAX_RUNS) {
        var some = runs.subList(first, Math.min(runs.size(), first + PartialMerge.MAX_RUNS));
        partials.add(new PartialMerge(reader.open(some), argument.range, file, task.thread()));
      }
      long count =
          merge(
              partials, (run, number) -> partials.get(run).number(number), argument, packer, task);
      for (int each = 0; each < partials.size() && !command.numbered; each++) {
        partials.get(each).distribute(lists, each * PartialMerge.MAX_RUNS);
      }
      return count;
    }
  }

  /** Writes the dictionary of these runs and the saved names, and returns its size. */
  private long merge(
      List<? extends KeyMerge.Run> runs,
      Numbers numbers,
      Argument argument,
      Packer packer,
      Task task)
      throws IOException {
    var saved = new SavedNames.Reader(store, command.location, argument.saved, argument.range);
    List<KeyMerge.Run> all = new ArrayList<>(runs);
    all.add(saved);
    KeyMerge merge = new KeyMerge(all, argument.range);
    var section = new Packer.Section(task.output(), KEYS, oneMachine);
    var keys = new NameBlock.Writer(packer, section, command.numbered, blockBytes);
    StepFunction.Part shifts = new StepFunction.Part(task.output(), SHIFTS);
    int ofSaved = runs.size();
    long count = 0;
    for (int visited = 1; merge.next(); visited++) {
      if (!merge.isRepeat()) {
        keys.add(command.numbered ? listedNumber(merge) : count, merge.key(), merge.shared());
        count++;
      }
      if (command.numbered) {
        // The rows have their numbers already.
      } else if (merge.run() < ofSaved) {
        numbers.add(merge.run(), count - 1);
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
