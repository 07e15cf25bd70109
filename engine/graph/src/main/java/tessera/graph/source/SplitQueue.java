package tessera.graph.source;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import tessera.core.step.Step;
import tessera.core.step.TaskThread;
import tessera.protocol.Wire;

/**
 * The splits that one worker has yet to read, with work stealing: a worker that has read its own
 * takes unread splits from others, so that the slowest machine does not set the pace.
 *
 * <p>A thief asks its victims how many splits each has left that the thief can read from its own
 * disk, and takes the last such split of the victim with the most. Only the victim removes a split
 * from its queue, so each is read exactly once. If a thief dies, the epoch ends and the step with
 * it.
 */
public final class SplitQueue {
  /** Each steal costs a request to every victim. */
  private static final int MAX_VICTIMS = 12;

  /** A split that is as near to one worker as to another may go to these neighbours. */
  private static final int[] NEIGHBOURS = {-2, -1, 1, 2};

  /** A split, and the workers that may steal it. */
  record Entry(EdgeSource.Split split, int[] thieves) {}

  /** What one worker is told: its splits in the order of reading, and whom it may steal from. */
  record Share(List<Entry> entries, int[] victims) {}

  /** Asks how many splits the thief could have, or if {@code take} is set, for one of them. */
  private record Request(int thief, boolean take) {}

  private record Reply(int backlog, Optional<EdgeSource.Split> taken) {}

  private final int worker;
  private final List<Deque<Entry>> runs = new ArrayList<>();
  private final int[] victims;
  private final int assigned;

  /**
   * Takes this worker's share from {@link #shares}, or an empty array.
   *
   * @param runCount into how many runs of consecutive splits to cut it, for threads to start on
   */
  public SplitQueue(int worker, byte[] share, int runCount) {

    this.worker = worker;
    Share own =
        share.length == 0 ? new Share(List.of(), new int[0]) : Wire.decode(Share.class, share);
    victims = own.victims;
    assigned = own.entries.size();
    for (int run = 0; run < runCount; run++) {
      int from = Math.ceilDiv(assigned * run, runCount);
      runs.add(
          new ArrayDeque<>(
              own.entries.subList(from, Math.ceilDiv(assigned * (run + 1), runCount))));
    }
  }

  /**
   * What to tell each worker.
   *
   * @param holders as from {@link EdgeSource#holders}
   */
  public static Map<Integer, byte[]> shares(
      Map<Integer, List<EdgeSource.Split>> readers, int[][] holders, int workers) {
    List<List<Entry>> entries = new ArrayList<>();
    List<Map<Integer, Integer>> stealable =
        IntStream.range(0, workers).<Map<Integer, Integer>>mapToObj(_ -> new TreeMap<>()).toList();
    for (int reader = 0; reader < workers; reader++) {
      entries.add(new ArrayList<>());
      for (EdgeSource.Split split : readers.getOrDefault(reader, List.of())) {
        int[] thieves = thieves(reader, holders[split.index()], workers);
        entries.getLast().add(new Entry(split, thieves));
        for (int thief : thieves) {
          stealable.get(thief).merge(reader, 1, Integer::sum);
        }
      }
    }
    Map<Integer, byte[]> shares = new HashMap<>();
    for (int worker = 0; worker < workers; worker++) {
      Share share = new Share(entries.get(worker), withMostSplits(stealable.get(worker)));
      shares.put(worker, Wire.encode(Share.class, share));
    }
    return shares;
  }

  /** The splits that have not been begun or stolen, in the order of reading. */
  public synchronized List<EdgeSource.Split> unread() {
    return runs.stream().flatMap(Deque::stream).map(Entry::split).toList();
  }

  /** How many of this worker's own splits have been begun or stolen, in percent. */
  public synchronized int percentTaken() {
    return assigned == 0 ? 100 : 100 * (assigned - backlog()) / assigned;
  }

  /** The next split of a run, or else the last of the longest run. */
  public synchronized Optional<EdgeSource.Split> next(int run) {
    Deque<Entry> longest = Collections.max(runs, Comparator.comparingInt(Deque::size));
    return Optional.ofNullable(runs.get(run).isEmpty() ? longest.pollLast() : runs.get(run).poll())
        .map(Entry::split);
  }

  /** Takes a split from another worker, unless none has any left that this one may read. */
  public Optional<EdgeSource.Split> steal(TaskThread thread) {
    while (true) {
      List<CompletableFuture<byte[]>> replies =
          Arrays.stream(victims).mapToObj(victim -> ask(victim, false, thread)).toList();
      int[] backlogs = replies.stream().mapToInt(reply -> await(reply, thread).backlog).toArray();
      int most = Arrays.stream(backlogs).max().orElse(0);
      if (most == 0) {
        return Optional.empty();
      }
      int best = 0;
      while (backlogs[best] < most) {
        best++;
      }
      // Another thief may have been quicker.
      Optional<EdgeSource.Split> taken = await(ask(victims[best], true, thread), thread).taken;
      if (taken.isPresent()) {
        return taken;
      }
    }
  }

  /** The victim's side of {@link #steal}, for {@link Step#answer}. */
  public synchronized byte[] answer(byte[] bytes) {
    Request request = Wire.decode(Request.class, bytes);
    List<Entry> allowed =
        runs.stream()
            .flatMap(Deque::stream)
            .filter(each -> Arrays.binarySearch(each.thieves, request.thief) >= 0)
            .toList();
    Optional<EdgeSource.Split> taken = Optional.empty();
    if (request.take && !allowed.isEmpty()) {
      runs.forEach(run -> run.removeLastOccurrence(allowed.getLast()));
      taken = Optional.of(allowed.getLast().split);
    }
    // Whoever has the most left is the furthest behind, even if few of those splits can be stolen.
    return Wire.encode(Reply.class, new Reply(allowed.isEmpty() ? 0 : backlog(), taken));
  }

  private int backlog() {
    return runs.stream().mapToInt(Deque::size).sum();
  }

  private CompletableFuture<byte[]> ask(int victim, boolean take, TaskThread thread) {
    return thread.ask(victim, Wire.encode(Request.class, new Request(worker, take)));
  }

  /** A victim that has not yet begun the step gives an empty answer. */
  private static Reply await(CompletableFuture<byte[]> answer, TaskThread thread) {
    byte[] bytes = thread.await(answer);
    return bytes.length == 0 ? new Reply(0, Optional.empty()) : Wire.decode(Reply.class, bytes);
  }

  private static int[] thieves(int reader, int[] holders, int workers) {
    IntStream near =
        holders.length > 0
            ? Arrays.stream(holders)
            : Arrays.stream(NEIGHBOURS).map(step -> Math.floorMod(reader + step, workers));
    return near.filter(other -> other != reader).distinct().sorted().toArray();
  }

  private static int[] withMostSplits(Map<Integer, Integer> splitsByVictim) {
    return splitsByVictim.entrySet().stream()
        .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
        .limit(MAX_VICTIMS)
        .mapToInt(Map.Entry::getKey)
        .toArray();
  }
}
