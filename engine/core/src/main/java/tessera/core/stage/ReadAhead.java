package tessera.core.stage;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tessera.core.input.LocalFile;
import tessera.core.step.TaskThread;
import tessera.core.step.TaskThreads;

/**
 * The inputs of a worker's adjacent tasks, fetched together before any of them runs. On a large
 * cluster each task would ask every worker for very little, and the messages would cost far more
 * than their bytes. Safe for any thread.
 */
final class ReadAhead {
  /** With fewer holders, tasks fetch for themselves, beside others that compute. */
  static final int MIN_WORKERS = 24;

  /** The keys that some adjacent tasks read of the results of some sources. */
  record Span(int part, Work.Keys keys, BitSet sources, int tasks) {}

  /** Fetches the blocks of a span that other workers hold. */
  @FunctionalInterface
  interface Fetcher {
    List<Block> fetch(Span span, LocalFile into, TaskThread thread);
  }

  private record Fetched(Span span, Map<Integer, Result> byTask) {}

  private final LocalFile file;
  private final List<Fetched> fetched = new CopyOnWriteArrayList<>();

  /** The step, and the tasks that are running, which may outlive it. */
  private int users = 1;

  /** It closes the file once it is {@linkplain #release released} by all. */
  ReadAhead(LocalFile file) {
    this.file = file;
  }

  /** Joins those of single tasks, and returns the spans that then have several. */
  static List<Span> join(Stream<Span> singles) {
    List<Span> spans = new ArrayList<>();
    for (Span next :
        singles.sorted(Comparator.comparingInt(each -> each.keys.position())).toList()) {
      Work.Keys keys = next.keys;
      if (!spans.isEmpty() && spans.getLast().keys.position() + 1 == keys.position()) {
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

  void fetch(List<Span> spans, Fetcher fetcher, TaskThreads threads) throws IOException {
    threads.forEach(
        spans.size(),
        (thread, item) ->
            fetched.add(
                new Fetched(
                    spans.get(item),
                    fetcher.fetch(spans.get(item), file, thread).stream()
                        .collect(
                            Collectors.groupingBy(
                                Block::task,
                                TreeMap::new,
                                Collectors.collectingAndThen(
                                    Collectors.toList(), Result.Writer::copy))))));
  }

  /** The blocks of other workers that a task wants, if they are here. */
  Optional<List<Block>> find(int input, Request.Keys wanted, BitSet sources) {
    for (Fetched each : fetched) {
      Work.Keys held = each.span.keys;
      if (each.span.part == wanted.part()
          && held.input() == input
          && sources.stream().allMatch(each.span.sources::get)
          && held.section() == wanted.section()
          && Long.compareUnsigned(held.first(), wanted.first()) <= 0
          && Long.compareUnsigned(wanted.last(), held.last()) <= 0) {
        return Optional.of(
            each.byTask.values().stream()
                .flatMap(
                    result ->
                        result.blocks(wanted.section(), wanted.first(), wanted.last()).stream())
                .filter(block -> sources.get(block.task()))
                .toList());
      }
    }
    return Optional.empty();
  }

  synchronized void acquire() {
    users++;
  }

  synchronized void release() {
    if (--users == 0) {
      fetched.clear();
      file.close();
    }
  }
}
