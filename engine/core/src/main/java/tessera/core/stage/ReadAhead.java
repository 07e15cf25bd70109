package tessera.core.stage;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tessera.core.input.LocalFile;
import tessera.core.step.TaskThread;

/**
 * Keeps a worker's link and its processors busy together, in a step whose tasks first fetch a range
 * of keys from all workers and then compute. Safe for any thread.
 *
 * <ul>
 *   <li>Only half of the tasks fetch at once. Otherwise all would share the link, get their input
 *       at the same time, and then leave it idle together.
 *   <li>Where each holder has little for a task, the messages would cost more than their bytes. The
 *       first of some adjacent tasks then fetches for all of them: a <em>span</em>.
 * </ul>
 */
final class ReadAhead {
  private static final long ANSWER_BYTES = 128 << 10;
  private static final long PIECE_BYTES = 16 << 10;

  /** The keys that some adjacent tasks read of the results of some sources. */
  record Span(int part, Work.Keys keys, BitSet sources, int tasks) {
    private boolean covers(int input, Request.Keys wanted, BitSet wantedSources) {
      return part == wanted.part()
          && keys.input() == input
          && keys.section() == wanted.section()
          && Long.compareUnsigned(keys.first(), wanted.first()) <= 0
          && Long.compareUnsigned(wanted.last(), keys.last()) <= 0
          && wantedSources.stream().allMatch(sources::get);
    }
  }

  /** Fetches the blocks of a span that other workers hold. */
  @FunctionalInterface
  interface Fetcher {
    List<Block> fetch(Span span, LocalFile into, TaskThread thread);
  }

  /** {@code byTask} is completed empty if the task that claimed the span gives up. */
  private record Shared(
      Span span, AtomicBoolean claimed, CompletableFuture<Optional<Map<Integer, Result>>> byTask) {}

  private final LocalFile file;
  private final Fetcher fetcher;
  private volatile List<Shared> shared = List.of();
  private final Queue<CompletableFuture<Boolean>> waiting = new ArrayDeque<>();
  private int freeTurns;

  /** The step, and the tasks that are running, which may outlive it. */
  private int users = 1;

  /** It closes the file once it is {@linkplain #release released} by all. */
  ReadAhead(LocalFile file, Fetcher fetcher) {
    this.file = file;
    this.fetcher = fetcher;
  }

  /** What a span should have, so that each holder's answer and each read of a result are large. */
  static long spanBytes(long holders, long results) {
    return Math.max(ANSWER_BYTES * holders, PIECE_BYTES * results);
  }

  /** Joins those of single tasks, up to so many, and returns the spans that then have several. */
  static List<Span> join(Stream<Span> singles, long mostTasks) {
    List<Span> spans = new ArrayList<>();
    for (Span next :
        singles.sorted(Comparator.comparingInt(each -> each.keys.position())).toList()) {
      Work.Keys keys = next.keys;
      if (!spans.isEmpty()
          && spans.getLast().tasks < mostTasks
          && spans.getLast().keys.position() + 1 == keys.position()) {
        Span last = spans.removeLast();
        last.sources.or(next.sources);
        var both =
            new Work.Keys(
                keys.input(), keys.section(), last.keys.first(), keys.last(), keys.position());
        spans.add(new Span(next.part, both, last.sources, last.tasks + 1));
      } else {
        spans.add(next);
      }
    }
    return spans.stream().filter(span -> span.tasks > 1).toList();
  }

  /** Before any task runs, of which so many will at once. */
  synchronized void begin(List<Span> spans, int width) {
    freeTurns = Math.ceilDiv(width, 2);
    shared =
        spans.stream()
            .map(span -> new Shared(span, new AtomicBoolean(), new CompletableFuture<>()))
            .toList();
  }

  /**
   * The blocks of other workers that a task wants.
   *
   * @param alone fetches them for this task only
   */
  List<Block> read(
      int input,
      Request.Keys wanted,
      BitSet sources,
      TaskThread thread,
      Supplier<List<Block>> alone) {
    return shared.stream()
        .filter(each -> each.span.covers(input, wanted, sources))
        .findFirst()
        .flatMap(each -> resultsOf(each, thread))
        .map(
            byTask ->
                byTask.values().stream()
                    .flatMap(
                        result ->
                            result.blocks(wanted.section(), wanted.first(), wanted.last()).stream())
                    .filter(block -> sources.get(block.task()))
                    .toList())
        .orElseGet(() -> inTurn(alone, thread));
  }

  synchronized void acquire() {
    users++;
  }

  synchronized void release() {
    if (--users == 0) {
      shared = List.of();
      file.close();
    }
  }

  private Optional<Map<Integer, Result>> resultsOf(Shared wanted, TaskThread thread) {
    if (wanted.claimed.compareAndSet(false, true)) {
      try {
        List<Block> blocks = inTurn(() -> fetcher.fetch(wanted.span, file, thread), thread);
        wanted.byTask.complete(Optional.of(byTask(blocks)));
      } finally {
        wanted.byTask.complete(Optional.empty());
      }
    }
    return wanted.byTask.isDone() ? wanted.byTask.join() : thread.await(wanted.byTask);
  }

  private static Map<Integer, Result> byTask(List<Block> blocks) {
    return blocks.stream()
        .collect(
            Collectors.groupingBy(
                Block::task,
                TreeMap::new,
                Collectors.collectingAndThen(Collectors.toList(), Result.Writer::copy)));
  }

  /** Only the end of the step breaks off the wait, so a turn that is then lost is not missed. */
  private List<Block> inTurn(Supplier<List<Block>> fetch, TaskThread thread) {
    queueForTurn().ifPresent(thread::await);
    try {
      return fetch.get();
    } finally {
      passTurn().ifPresent(next -> next.complete(true));
    }
  }

  private synchronized Optional<CompletableFuture<Boolean>> queueForTurn() {
    if (freeTurns > 0) {
      freeTurns--;
      return Optional.empty();
    }
    CompletableFuture<Boolean> turn = new CompletableFuture<>();
    waiting.add(turn);
    return Optional.of(turn);
  }

  private synchronized Optional<CompletableFuture<Boolean>> passTurn() {
    freeTurns += waiting.isEmpty() ? 1 : 0;
    return Optional.ofNullable(waiting.poll());
  }
}
