package tessera.core.stage;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import tessera.core.input.LocalFile;
import tessera.core.input.LocalFiles;
import tessera.core.step.TaskThread;
import tessera.protocol.Placement;

/** One worker's reading of results in a step of tasks: for its own tasks, and for others'. */
final class StepReads {
  /** The temporary files of all tasks may keep this fraction of the heap. */
  private static final int TEMPORARY_HEAP_FRACTION = 6;

  /** The blocks for a task, in the order of their tasks, and how much of them others sent. */
  record Gathered(List<Block> blocks, long fetchedBytes) {}

  final ReadAhead ahead;
  private final List<Command.Part> parts;
  private final Works works;
  private final Sources sources;
  private final Results results;
  private final LocalFiles files;
  private final Placement.Machine machine;
  private final int worker;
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
    files = runner.files;
    machine = placement.machines().get(worker);
    ahead = new ReadAhead(createTemporary(), this::fetch);
  }

  /** Before any task runs, of which so many will at once. */
  void begin(Backlog backlog, int width) {
    List<ReadAhead.Span> spans =
        IntStream.range(0, parts.size())
            .mapToObj(part -> spansOf(part, backlog.entriesOf(part)))
            .flatMap(List::stream)
            .toList();
    ahead.begin(spans, width);
  }

  LocalFile createTemporary() {
    return files.createTemporary(machine.heapBytes() / TEMPORARY_HEAP_FRACTION);
  }

  Transfer transfer(TaskThread thread) {
    return new Transfer(thread, worker, machine);
  }

  /** The selected blocks of some results of a part's input. */
  Gathered gather(
      int part,
      int input,
      Request.Selection selection,
      BitSet wanted,
      Supplier<LocalFile> into,
      TaskThread thread) {
    Command.Source source = parts.get(part).inputs().get(input);
    NavigableMap<Integer, int[]> tasks = sources.byHolder(source, wanted);
    List<Block> blocks = new ArrayList<>();
    for (int task : Objects.requireNonNullElse(tasks.remove(worker), new int[0])) {
      blocks.addAll(select(source.stage(), task, selection));
    }
    costs.readHere.add(blocks);
    long fetchedBytes = 0;
    if (!tasks.isEmpty()) {
      int local = blocks.size();
      Supplier<List<Block>> alone =
          () -> transfer(thread).fetch(source.stage(), tasks, selection, into.get());
      blocks.addAll(
          selection instanceof Request.Keys keys
              ? ahead.read(input, keys, wanted, thread, alone)
              : alone.get());
      List<Block> fetched = blocks.subList(local, blocks.size());
      costs.fetched.add(fetched);
      fetchedBytes = fetched.stream().mapToLong(block -> block.bytes().length()).sum();
    }
    blocks.sort(Comparator.comparingInt(Block::task));
    return new Gathered(blocks, fetchedBytes);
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

  /**
   * Of as many tasks as should fit in memory: a worker gets about as much as it holds for others.
   */
  private List<ReadAhead.Span> spansOf(int part, List<Backlog.Entry> entries) {
    List<ReadAhead.Span> wanted = new ArrayList<>();
    for (Backlog.Entry entry : entries) {
      if (!entry.begun() && entry.origin() instanceof Backlog.Computed) {
        works
            .serving(part)
            .keysOf(entry.task(), entry.argument())
            // Its neighbours may be ready sooner, unless they read the same results.
            .filter(keys -> entry.inputs().get(keys.input()).isEmpty() || sources.has(entry))
            .map(keys -> new ReadAhead.Span(part, keys, sources.readBy(entry, keys.input()), 1))
            .ifPresent(wanted::add);
      }
    }
    if (wanted.isEmpty()) {
      return List.of();
    }
    Command.Source source = parts.get(part).inputs().get(wanted.getFirst().keys().input());
    long held = results.bytesOf(source.stage(), wanted.getFirst().keys().section());
    long room = machine.heapBytes() / TEMPORARY_HEAP_FRACTION / 2;
    if (held == 0) {
      return List.of();
    }
    long holders = Arrays.stream(source.holders()).distinct().count();
    long bytes = ReadAhead.spanBytes(holders, wanted.getFirst().sources().cardinality());
    return ReadAhead.join(
        wanted.stream().limit(wanted.size() * room / held),
        Math.ceilDiv(bytes * wanted.size(), held));
  }

  private List<Block> fetch(ReadAhead.Span span, LocalFile into, TaskThread thread) {
    Work.Keys keys = span.keys();
    Command.Source source = parts.get(span.part()).inputs().get(keys.input());
    NavigableMap<Integer, int[]> tasks = sources.byHolder(source, span.sources());
    tasks.remove(worker);
    return transfer(thread)
        .fetch(
            source.stage(),
            tasks,
            new Request.Keys(span.part(), keys.section(), keys.first(), keys.last()),
            into);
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
