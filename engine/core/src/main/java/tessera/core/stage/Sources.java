package tessera.core.stage;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Where the results are that a step's tasks read, as one worker knows it. Some may be made in that
 * very step, which is how a repair runs beside the tasks that do not need it. Safe for any thread.
 *
 * <pre>
 * a result:  awaited --whoever makes it announces that to all--&gt; held
 * the step:  waiting --every awaited result is held--&gt; settled
 *            waiting --a worker announces that one will not come--&gt; settled
 * </pre>
 *
 * <p>A task begins only once it has its inputs, so none waits for another while it has a thread.
 * The tasks that a settled step leaves are dealt again by the driver.
 */
final class Sources {
  /** In place of a holder. */
  static final int AWAITED = -2;

  /** Ends a task whose input is not there after all. */
  static final class Unavailable extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private record Known(int[] holders, BitSet awaited) {}

  private final List<Command.Part> parts;
  private final Map<Long, Known> byStage = new HashMap<>();
  private CompletableFuture<Boolean> news = new CompletableFuture<>();
  private boolean givenUp;

  Sources(List<Command.Part> parts) {
    this.parts = parts;
    for (Command.Part part : parts) {
      for (Command.Source source : part.inputs()) {
        int[] holders = source.holders().clone();
        BitSet awaited = new BitSet();
        for (int task = 0; task < holders.length; task++) {
          if (holders[task] == AWAITED) {
            awaited.set(task);
          }
        }
        byStage.put(source.stage(), new Known(holders, awaited));
      }
    }
  }

  /** Takes an announcement, and says whether it was news. The first holder of a result counts. */
  boolean add(Request.Made made) {
    synchronized (this) {
      boolean changed = made.failed();
      givenUp |= made.failed();
      for (var each : made.tasks().entrySet()) {
        Known known = byStage.get(each.getKey());
        for (int task : each.getValue()) {
          if (known != null && known.awaited.get(task)) {
            known.holders[task] = made.holder();
            known.awaited.clear(task);
            changed = true;
          }
        }
      }
      if (!changed) {
        return false;
      }
    }
    wake();
    return true;
  }

  /** Has the threads that wait for {@link #news} look again. */
  void wake() {
    CompletableFuture<Boolean> told;
    synchronized (this) {
      told = news;
      news = new CompletableFuture<>();
    }
    told.complete(true);
  }

  synchronized boolean isSettled() {
    return givenUp || byStage.values().stream().allMatch(each -> each.awaited.isEmpty());
  }

  synchronized boolean isGivenUp() {
    return givenUp;
  }

  /** Is completed by the next change. */
  synchronized CompletableFuture<Boolean> news() {
    return news;
  }

  /** By part, whether any of its tasks could run here. */
  synchronized List<Boolean> whole() {
    return parts.stream()
        .map(part -> part.inputs().stream().allMatch(input -> known(input).awaited.isEmpty()))
        .toList();
  }

  /** Whether all results are held that a task reads. */
  boolean has(Backlog.Entry entry) {
    return has(entry, _ -> false);
  }

  /** The same, where {@code copied} may accept those that its first input lacks. */
  boolean has(Backlog.Entry entry, Predicate<BitSet> copied) {
    for (int input = 0; input < entry.inputs().size(); input++) {
      BitSet lacking = awaitedOf(parts.get(entry.part()).inputs().get(input));
      if (!lacking.isEmpty()) {
        lacking.and(readBy(entry, input));
      }
      if (!lacking.isEmpty() && (input > 0 || !copied.test(lacking))) {
        return false;
      }
    }
    return true;
  }

  /** The tasks of an input whose results an entry reads. */
  BitSet readBy(Backlog.Entry entry, int input) {
    BitSet read = new BitSet();
    entry
        .inputs()
        .get(input)
        .ifPresentOrElse(
            listed -> Arrays.stream(listed).forEach(read::set),
            () -> read.set(0, parts.get(entry.part()).inputs().get(input).holders().length));
    return read;
  }

  /** Some tasks of an input, by the workers that hold their results. */
  synchronized NavigableMap<Integer, int[]> byHolder(Command.Source source, BitSet tasks) {
    Known known = known(source);
    if (known.awaited.intersects(tasks)) {
      throw new Unavailable();
    }
    Map<Integer, IntStream.Builder> held = new HashMap<>();
    tasks.stream()
        .forEach(t -> held.computeIfAbsent(known.holders[t], _ -> IntStream.builder()).add(t));
    NavigableMap<Integer, int[]> byHolder = new TreeMap<>();
    held.forEach((holder, its) -> byHolder.put(holder, its.build().toArray()));
    return byHolder;
  }

  /** Those of an input's results that are not held yet. */
  synchronized BitSet awaitedOf(Command.Source source) {
    return (BitSet) known(source).awaited.clone();
  }

  private Known known(Command.Source source) {
    return Objects.requireNonNull(byStage.get(source.stage()));
  }
}
