package tessera.core.stage;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.core.input.LocalFile;
import tessera.core.step.TaskThread;

/**
 * Keeps a worker's link and its processors busy together, for a stage whose tasks first fetch a
 * range of keys from all workers and then compute. Safe for any thread.
 *
 * <ul>
 *   <li>The input of the next tasks is fetched in the background while the present ones compute.
 *   <li>Fetches take <em>turns</em>, in the order of their tasks. Otherwise all would share the
 *       link and end together. A turn ends with the last request, so a slow holder idles no link.
 *   <li>Where each holder has little for a task, the messages would cost more than their bytes. So
 *       one fetch is for a <em>span</em> of adjacent tasks, which may be just one.
 *   <li>While tasks wait for lost results to be made again, their spans are fetched <em>early</em>,
 *       from the results that exist. That is one at a time, since the repair needs the link too.
 * </ul>
 *
 * <pre>
 * a span:  planned --one of its tasks, or one shortly before, begins--&gt; fetching --&gt; fetched
 *          planned --its tasks wait, and a thread is idle--&gt; fetching
 *          fetched --its tasks have ended, or the step and those that read it have--&gt; deleted
 * </pre>
 */
final class ReadAhead {
  private static final long ANSWER_BYTES = 128 << 10;
  private static final long PIECE_BYTES = 16 << 10;

  /** The keys that some adjacent tasks of a part read of the results of some sources. */
  record Span(int part, Work.Keys keys, BitSet sources, List<Integer> tasks) {
    private boolean covers(int input, Request.Keys wanted, BitSet wantedSources) {
      return keys.input() == input
          && keys.cover(wanted.section(), wanted.first(), wanted.last())
          && wantedSources.stream().allMatch(sources::get);
    }
  }

  /** Fetches the blocks of a span that other workers hold, in the background. */
  @FunctionalInterface
  interface Fetcher {
    List<Block> fetch(Span span, LocalFile into, Runnable allAsked, TaskThread thread);
  }

  private record Key(int part, int task) {}

  private static final class Planned {
    final Span span;
    final Set<Integer> unfinished;
    final Set<Integer> reading = new HashSet<>();

    /** Empty if the fetch was broken off. */
    final CompletableFuture<Optional<Map<Integer, Result>>> bySource = new CompletableFuture<>();

    /** Those that are fetched as soon as this one is needed, and itself. */
    List<Planned> window = List.of();

    /** The sources that did not exist when it was fetched early. */
    BitSet leftOut = new BitSet();

    boolean begun;
    @Nullable LocalFile file;

    Planned(Span span) {
      this.span = span;
      unfinished = new HashSet<>(span.tasks);
    }
  }

  private final class Turn {
    final CompletableFuture<Boolean> come = new CompletableFuture<>();
    private final AtomicBoolean passed = new AtomicBoolean();

    /** Only the end of the step breaks off a wait, and nobody misses the turns then. */
    void pass() {
      if (passed.compareAndSet(false, true)) {
        nextTurn().ifPresent(next -> next.come.complete(true));
      }
    }
  }

  private final Supplier<LocalFile> files;
  private final Fetcher fetcher;
  private final Map<Key, Planned> byTask = new HashMap<>();
  private final List<Planned> all = new ArrayList<>();
  private final Queue<Turn> waiting = new ArrayDeque<>();
  private int freeTurns;
  private boolean closed;
  private final AtomicBoolean fetchingEarly = new AtomicBoolean();

  ReadAhead(Supplier<LocalFile> files, Fetcher fetcher) {
    this.files = files;
    this.fetcher = fetcher;
  }

  /** What a span should have, so that each holder's answer and each read of a result are large. */
  static long spanBytes(long holders, long results) {
    return Math.max(ANSWER_BYTES * holders, PIECE_BYTES * results);
  }

  /** Joins those of single tasks, up to so many. Both lists are in the order of running. */
  static List<Span> join(List<Span> singles, long mostTasks) {
    Map<Integer, Integer> order = new HashMap<>();
    singles.forEach(each -> order.put(each.tasks.getFirst(), order.size()));
    List<Span> spans = new ArrayList<>();
    for (Span next :
        singles.stream().sorted(Comparator.comparingInt(each -> each.keys.position())).toList()) {
      Work.Keys keys = next.keys;
      if (!spans.isEmpty()
          && spans.getLast().tasks.size() < mostTasks
          && spans.getLast().keys.precede(keys)) {
        Span last = spans.removeLast();
        last.sources.or(next.sources);
        List<Integer> tasks = Stream.concat(last.tasks.stream(), next.tasks.stream()).toList();
        spans.add(new Span(next.part, last.keys.through(keys), last.sources, tasks));
      } else {
        spans.add(next);
      }
    }
    spans.sort(
        Comparator.comparingInt(span -> span.tasks.stream().mapToInt(order::get).min().orElse(0)));
    return spans;
  }

  /** Before any task runs, of which so many will at once. */
  synchronized void begin(int width) {
    freeTurns = Math.ceilDiv(width, 2);
  }

  /**
   * Before any task of a part runs.
   *
   * @param spans in the order of running
   * @param tasksAhead for how many tasks it fetches beyond the last that has begun
   */
  synchronized void plan(List<Span> spans, long tasksAhead) {
    List<Planned> added = spans.stream().map(Planned::new).toList();
    for (int first = 0; first < added.size(); first++) {
      Planned own = added.get(first);
      int end = first + 1;
      for (long tasks = 0; end < added.size() && tasks < tasksAhead; end++) {
        tasks += added.get(end).span.tasks.size();
      }
      own.window = added.subList(first, end);
      own.span.tasks.forEach(task -> byTask.put(new Key(own.span.part, task), own));
    }
    all.addAll(added);
  }

  /**
   * On one of the step's threads, which is about to run a task: begins to fetch for that, and for
   * those of the next that are due.
   *
   * @param isDue whether a span's sources exist, and this worker is still to run any of its tasks
   */
  void prefetch(int part, int task, Predicate<Span> isDue, TaskThread thread) throws IOException {
    List<Planned> window = find(part, task).map(own -> own.window).orElse(List.of());
    for (Planned each : window) {
      if (each.span.tasks.contains(task) || isDue.test(each.span)) {
        Optional<LocalFile> file = claim(each, new BitSet());
        if (file.isPresent()) {
          Turn turn = queue();
          thread.inBackground(
              () -> endFetch(each, turn), () -> fetch(each, file.get(), turn, thread));
        }
      }
    }
  }

  /**
   * On an idle thread: fetches the next span whose tasks wait, and says whether there was one.
   *
   * @param awaited for such a span, those of its sources that do not exist yet
   */
  boolean fetchEarly(Function<Span, Optional<BitSet>> awaited, TaskThread thread) {
    if (!fetchingEarly.compareAndSet(false, true)) {
      return false;
    }
    try {
      for (Planned each : unbegun()) {
        Optional<LocalFile> file =
            awaited.apply(each.span).flatMap(lacking -> claim(each, lacking));
        if (file.isPresent()) {
          Turn turn = queue();
          try {
            fetch(each, file.get(), turn, thread);
          } finally {
            endFetch(each, turn);
          }
          return true;
        }
      }
      return false;
    } finally {
      fetchingEarly.set(false);
    }
  }

  /** Those sources of a running task's input that it must fetch itself, as its span came early. */
  synchronized BitSet leftOut(int part, int task, int input) {
    return find(part, task)
        .filter(own -> own.span.keys.input() == input)
        .map(own -> (BitSet) own.leftOut.clone())
        .orElseGet(BitSet::new);
  }

  /**
   * The blocks of other workers that a task wants. They are valid until it has {@link #ended}.
   *
   * @param alone fetches them for this task only, and says when it has asked for all
   */
  List<Block> read(
      int task,
      int input,
      Request.Keys wanted,
      BitSet sources,
      TaskThread thread,
      Function<Runnable, List<Block>> alone) {
    Optional<Map<Integer, Result>> fetched =
        find(wanted.part(), task)
            .filter(own -> own.span.covers(input, wanted, sources) && borrow(own, task))
            .flatMap(
                own -> own.bySource.isDone() ? own.bySource.join() : thread.await(own.bySource));
    if (fetched.isPresent()) {
      return fetched.get().values().stream()
          .flatMap(
              result -> result.blocks(wanted.section(), wanted.first(), wanted.last()).stream())
          .filter(block -> sources.get(block.task()))
          .toList();
    }
    Turn turn = queue();
    if (!turn.come.isDone()) {
      thread.await(turn.come);
    }
    try {
      return alone.apply(turn::pass);
    } finally {
      turn.pass();
    }
  }

  /** A task has finished here, or given up. That may be after the step. */
  synchronized void ended(int part, int task) {
    Planned own = byTask.remove(new Key(part, task));
    if (own != null) {
      own.unfinished.remove(task);
      own.reading.remove(task);
      deleteIfUnused(own);
    }
  }

  /** The step has no more tasks to begin. */
  synchronized void close() {
    closed = true;
    all.forEach(this::deleteIfUnused);
  }

  private void fetch(Planned planned, LocalFile file, Turn turn, TaskThread thread) {
    Span span = planned.span;
    BitSet sources = (BitSet) span.sources.clone();
    sources.andNot(planned.leftOut);
    thread.awaitDetached(turn.come);
    List<Block> blocks =
        fetcher.fetch(
            new Span(span.part, span.keys, sources, span.tasks), file, turn::pass, thread);
    planned.bySource.complete(Optional.of(bySource(blocks)));
  }

  /** Also if it was broken off, or never began. */
  private void endFetch(Planned planned, Turn turn) {
    turn.pass();
    planned.bySource.complete(Optional.empty());
    deleteIfUnused(planned);
  }

  private synchronized List<Planned> unbegun() {
    return all.stream().filter(each -> !each.begun).toList();
  }

  private static Map<Integer, Result> bySource(List<Block> blocks) {
    return blocks.stream()
        .collect(
            Collectors.groupingBy(
                Block::task,
                TreeMap::new,
                Collectors.collectingAndThen(Collectors.toList(), Result.Writer::copy)));
  }

  private synchronized Optional<Planned> find(int part, int task) {
    return Optional.ofNullable(byTask.get(new Key(part, task)));
  }

  /** Returns the file to fetch into, if the caller is the first. */
  private synchronized Optional<LocalFile> claim(Planned planned, BitSet leftOut) {
    if (planned.begun || planned.unfinished.isEmpty()) {
      return Optional.empty();
    }
    planned.begun = true;
    planned.leftOut = leftOut;
    planned.file = files.get();
    return Optional.of(planned.file);
  }

  private synchronized boolean borrow(Planned planned, int task) {
    if (planned.file != null) {
      planned.reading.add(task);
    }
    return planned.file != null;
  }

  private synchronized void deleteIfUnused(Planned planned) {
    if (planned.file != null
        && planned.bySource.isDone()
        && planned.reading.isEmpty()
        && (closed || planned.unfinished.isEmpty())) {
      planned.file.close();
      planned.file = null;
      planned.bySource.obtrudeValue(Optional.empty());
    }
  }

  private synchronized Turn queue() {
    Turn turn = new Turn();
    if (freeTurns > 0) {
      freeTurns--;
      turn.come.complete(true);
    } else {
      waiting.add(turn);
    }
    return turn;
  }

  private synchronized Optional<Turn> nextTurn() {
    freeTurns += waiting.isEmpty() ? 1 : 0;
    return Optional.ofNullable(waiting.poll());
  }
}
