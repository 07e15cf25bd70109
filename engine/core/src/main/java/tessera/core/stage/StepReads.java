package tessera.core.stage;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import tessera.core.input.LocalFile;
import tessera.core.input.LocalFiles;
import tessera.core.step.TaskThread;
import tessera.protocol.Placement;

/** One worker's reading of results in a step of tasks: for its own tasks, and for others'. */
final class StepReads {
  /** The temporary files of all tasks may keep this fraction of the heap. */
  private static final int TEMPORARY_HEAP_FRACTION = 6;

  /** Tasks may be reading the end of one and the start of the next, while a third is fetched. */
  private static final int SPANS_AT_ONCE = 3;

  /** The blocks for a task, in the order of their tasks, and how much of them others sent. */
  record Gathered(List<Block> blocks, long fetchedBytes) {}

  final ReadAhead ahead;
  private final List<Command.Part> parts;
  private final Works works;
  private final Sources sources;
  private final Results results;
  private final Optional<Pushed> pushed;
  private final LocalFiles files;
  private final Placement.Machine machine;
  private final int worker;
  private final int workers;
  private final StepCosts costs;

  StepReads(
      List<Command.Part> parts,
      Works works,
      Sources sources,
      StageRunner runner,
      Placement placement,
      int worker,
      StepCosts costs) {
    this.parts = parts;
    this.works = works;
    this.sources = sources;
    this.worker = worker;
    this.costs = costs;
    results = runner.results;
    pushed = runner.pushed;
    files = runner.files;
    machine = placement.machines().get(worker);
    ahead = new ReadAhead(this::createTemporary, this::fetch);
    workers = placement.workers();
  }

  /** Before any task runs, of which so many will at once. */
  void begin(Backlog backlog, int width) {
    ahead.begin(width);
    for (int part = 0; part < parts.size() && workers > 1; part++) {
      plan(part, backlog.entriesOf(part), width);
    }
  }

  /** On one of the step's threads, which is about to run this task. */
  void prefetch(Backlog.Entry entry, Backlog backlog, TaskThread thread) throws IOException {
    ahead.prefetch(
        entry.part(),
        entry.task(),
        span -> backlog.unclaimedOf(span.part(), span.tasks()).filter(sources::has).isPresent(),
        thread);
  }

  /**
   * On an idle thread: fetches some of what tasks that wait will read. False if nothing is left.
   */
  boolean fetchEarly(Backlog backlog, TaskThread thread) {
    return ahead.fetchEarly(
        span ->
            backlog
                .unclaimedOf(span.part(), span.tasks())
                .filter(entry -> !sources.has(entry))
                .map(_ -> sources.awaitedOf(sourceOf(span))),
        thread);
  }

  /** Those go with the epoch, so no task that reads them may outlive it. */
  boolean hasPushedBlocks() {
    return pushed.isPresent();
  }

  LocalFile createTemporary() {
    return createTemporary(files, machine);
  }

  static LocalFile createTemporary(LocalFiles files, Placement.Machine machine) {
    return files.createTemporary(machine.heapBytes() / TEMPORARY_HEAP_FRACTION);
  }

  Transfer transfer(TaskThread thread) {
    return new Transfer(thread, worker, machine);
  }

  /** The selected blocks of some results of a task's input. */
  Gathered gather(
      Backlog.Entry entry,
      int input,
      Request.Selection selection,
      BitSet wanted,
      Supplier<LocalFile> into,
      TaskThread thread) {
    Command.Source source = parts.get(entry.part()).inputs().get(input);
    NavigableMap<Integer, int[]> tasks = sources.byHolder(source, wanted);
    List<Block> blocks = new ArrayList<>();
    for (int task : Objects.requireNonNullElse(tasks.remove(worker), new int[0])) {
      blocks.addAll(select(source.stage(), task, selection));
    }
    costs.readHere.add(blocks);
    long fetchedBytes = 0;
    if (!tasks.isEmpty()) {
      int local = blocks.size();
      BiFunction<BitSet, Runnable, List<Block>> alone =
          (some, allAsked) ->
              fetch(
                  transfer(thread).onAllAsked(allAsked),
                  source,
                  among(tasks, some),
                  selection,
                  into.get());
      BitSet late = (BitSet) wanted.clone();
      if (selection instanceof Request.Keys keys) {
        late.and(ahead.leftOut(entry.part(), entry.task(), input));
        BitSet rest = (BitSet) wanted.clone();
        rest.andNot(late);
        blocks.addAll(
            ahead.read(entry.task(), input, keys, rest, thread, asked -> alone.apply(rest, asked)));
      }
      if (!late.isEmpty()) {
        blocks.addAll(alone.apply(late, () -> {}));
      }
      List<Block> fetched = blocks.subList(local, blocks.size());
      costs.fetched.add(fetched);
      fetchedBytes = fetched.stream().mapToLong(block -> block.bytes().length()).sum();
    }
    blocks.sort(Comparator.comparingInt(Block::task));
    return new Gathered(blocks, fetchedBytes);
  }

  private static NavigableMap<Integer, int[]> among(Map<Integer, int[]> byHolder, BitSet tasks) {
    NavigableMap<Integer, int[]> some = new TreeMap<>();
    byHolder.forEach(
        (holder, its) -> some.put(holder, Arrays.stream(its).filter(tasks::get).toArray()));
    some.values().removeIf(its -> its.length == 0);
    return some;
  }

  byte[] serve(Request.Fetch fetch, LongSupplier clock) {
    long startNanos = clock.getAsLong();
    byte[] answer =
        Transfer.answer(
            fetch,
            task -> select(fetch.stage(), task, fetch.selection()),
            block -> trim(block, fetch.selection()));
    costs.served(answer.length, clock.getAsLong() - startNanos);
    return answer;
  }

  /** The spans that are fetched or read at one time should fit in memory. */
  private void plan(int part, List<Backlog.Entry> entries, int width) {
    List<ReadAhead.Span> wanted = new ArrayList<>();
    for (Backlog.Entry entry : entries) {
      if (!entry.begun() && entry.origin() instanceof Backlog.Computed) {
        works
            .serving(part)
            .keysOf(entry.task(), entry.argument())
            // Its neighbours may be ready sooner, unless they read the same results.
            .filter(keys -> entry.inputs().get(keys.input()).isEmpty() || sources.has(entry))
            .map(
                keys ->
                    new ReadAhead.Span(
                        part, keys, sources.readBy(entry, keys.input()), List.of(entry.task())))
            .ifPresent(wanted::add);
      }
    }
    if (wanted.isEmpty()) {
      return;
    }
    // A worker gets about as much as it holds for others.
    Command.Source source = sourceOf(wanted.getFirst());
    long held = results.bytesOf(source.stage(), wanted.getFirst().keys().section());
    if (held == 0) {
      // It cannot tell how large they are, so it fetches ahead only in place of waiting.
      ahead.plan(sources.isSettled() ? List.of() : wanted, 0);
      return;
    }
    long fitting = wanted.size() * (machine.heapBytes() / TEMPORARY_HEAP_FRACTION / 2) / held;
    long holders = Arrays.stream(source.holders()).distinct().count();
    long bytes = ReadAhead.spanBytes(holders, wanted.getFirst().sources().cardinality());
    long joined = Math.min(Math.ceilDiv(bytes * wanted.size(), held), fitting / SPANS_AT_ONCE);
    ahead.plan(ReadAhead.join(wanted, joined), Math.clamp(fitting - width, 0, width));
  }

  private List<Block> fetch(
      ReadAhead.Span span, LocalFile into, Runnable allAsked, TaskThread thread) {
    Work.Keys keys = span.keys();
    Command.Source source = sourceOf(span);
    NavigableMap<Integer, int[]> tasks = sources.byHolder(source, span.sources());
    tasks.remove(worker);
    return fetch(
        Transfer.inBackground(thread, worker, machine).onAllAsked(allAsked),
        source,
        tasks,
        new Request.Keys(span.part(), keys.section(), keys.first(), keys.last()),
        into);
  }

  /** It asks only the holders that have not pushed what is wanted. */
  private List<Block> fetch(
      Transfer transfer,
      Command.Source source,
      NavigableMap<Integer, int[]> tasksByHolder,
      Request.Selection selection,
      LocalFile into) {
    List<Block> blocks = new ArrayList<>();
    if (selection instanceof Request.Keys keys) {
      pushed.ifPresent(each -> blocks.addAll(each.take(keys, tasksByHolder)));
    }
    blocks.addAll(transfer.fetch(source.stage(), tasksByHolder, selection, into));
    return blocks;
  }

  private Command.Source sourceOf(ReadAhead.Span span) {
    return parts.get(span.part()).inputs().get(span.keys().input());
  }

  private List<Block> select(long stage, int task, Request.Selection selection) {
    Result result = results.get(stage, task);
    return switch (selection) {
      case Request.Whole _ -> result.blocks();
      case Request.Keys(_, int section, long first, long last) ->
          result.blocks(section, first, last);
      case Request.OfCells(Inbox.Cells cells) -> result.blocksIn(cells);
      case Request.Question(int part, byte[] question) ->
          works.serving(part).select(result, question);
    };
  }

  private Optional<Block> trim(Block block, Request.Selection selection) {
    return selection instanceof Request.Keys keys
        ? works.serving(keys.part()).trim(block, keys.first(), keys.last())
        : Optional.of(block);
  }
}
