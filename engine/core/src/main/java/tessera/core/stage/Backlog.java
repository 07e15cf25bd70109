package tessera.core.stage;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tessera.core.step.TaskThread;
import tessera.protocol.Placement;
import tessera.protocol.Wire;

/**
 * One worker's tasks in one step, and the protocol by which workers share them. It has no
 * coordinator: a worker talks to a few neighbours, whatever the size of the cluster.
 *
 * <pre>
 * unclaimed --its worker claims it, or a thief steals it--&gt; running --&gt; finished
 * running --it is overdue, and an idle neighbour backs it up--&gt; running twice
 * running twice --one run finishes, and cancels the other--&gt; finished
 * </pre>
 *
 * <p>A thief asks its victims how many tasks each has left, and takes one from the victim with the
 * most. A worker runs its tasks from the middle outwards, and a thief takes from the end nearest to
 * its own, so each worker's tasks stay adjacent. Only the victim removes a task from its backlog.
 *
 * <p>Near the end of a stage of long tasks, a worker steals <em>early</em>, before its own, from a
 * victim that would end later than it even then. A slow worker thus sends the input of stolen tasks
 * while others still have work, and begins none at the last moment. See
 * journal/decisions/from-the-merge-to-the-rounds.md.
 *
 * <p>A task is claimed, stolen or backed up only by a worker that knows where all its inputs are.
 * The earliest stage goes first, since later ones may wait for it.
 *
 * <p>Only a run that has finished cancels another, so every task has a result when the step ends.
 * If both runs finish, the driver takes one. If a worker dies, the epoch ends, and the next finds
 * out what is missing.
 */
final class Backlog {
  /** Of a float, that leaves the exponent and four bits. */
  private static final int IGNORED_COST_BITS = 19;

  /** Each steal costs a request to every victim. With 16 files each, a worker has about 30. */
  private static final int MAX_VICTIMS = 32;

  /**
   * A slow worker leaves most of its tasks, and they must not all wait for a few thieves. The far
   * ones help where adjacent workers are slow together.
   */
  private static final int[] NEIGHBOURS = {
    -55, -34, -21, -13, -8, -5, -3, -2, -1, 1, 2, 3, 5, 8, 13, 21, 34, 55
  };

  /** An idle worker keeps asking these whether they need help. */
  private static final int[] WATCHED = {-2, -1, 1, 2};

  /**
   * A task is overdue when it has run this many times as long as its helper would take, or when it
   * has that long to go at its own worker's pace (LATE: Zaharia et al., OSDI 2008).
   */
  private static final double OVERDUE_FACTOR = 1.5;

  /** A shorter delay shows mostly how soon a JVM was warm. */
  private static final long MIN_OVERDUE_NANOS = 1_000_000_000;

  /** Before each thread has so few tasks left, their pace says little about the end. */
  private static final int EARLY_WAVES = 3;

  // A step ends a pause later, so the pause is a fraction of the time that the worker has watched.
  private static final int PAUSES_PER_WAIT = 8;
  private static final long MIN_PAUSE_NANOS = 1_000_000;
  private static final long MAX_PAUSE_NANOS = 100_000_000;

  /** How a task's result comes about. */
  sealed interface Origin {}

  record Computed() implements Origin {}

  record Copied(int holder) implements Origin {}

  /** It is read from the job's store, where the names of the table's files have a prefix. */
  record Stored(String prefix, StoreCommand.Name name) implements Origin {}

  /**
   * A task to run.
   *
   * @param part its stage, among those of the step
   * @param inputs for each input, the tasks that it reads, if not all
   * @param pinned whether only the worker that is given it may run it
   * @param begun whether the worker that is given it began it in an earlier epoch
   */
  record Entry(
      int part,
      int task,
      long cost,
      byte[] argument,
      List<Optional<int[]>> inputs,
      boolean pinned,
      boolean begun,
      Origin origin) {
    /** One that only brings its result to the worker that is given it. */
    static Entry fetching(int part, int task, Origin origin) {
      return new Entry(part, task, 1, new byte[0], List.of(), true, false, origin);
    }
  }

  /** What the tasks of a stage that have finished on this worker took, in all epochs. */
  static final class Pace {
    private long nanos;
    private long cost;
  }

  /** A task, and the workers that may steal it, ascending. */
  record Unclaimed(Entry entry, int[] thieves) {}

  /**
   * What one worker is told.
   *
   * @param tasks in the order of running
   * @param victims whom it may steal from
   * @param backsUp whether any task of the step may be run twice
   */
  record Share(List<Unclaimed> tasks, int[] victims, boolean backsUp) {}

  /**
   * @param count how many tasks are unclaimed, or are running and might yet need a backup
   * @param nanos until the unclaimed ones would end
   * @param offers whether one can be taken now
   */
  private record Reply(int count, long nanos, boolean offers, Optional<Entry> taken) {
    static final Reply NOTHING = new Reply(0, 0, false, Optional.empty());
  }

  /** A task that this worker is running. */
  static final class Run {
    final Entry entry;
    private final long startNanos;

    /** The worker that runs it too. */
    private int twin;

    private volatile boolean cancelled;
    private boolean failed;

    private Run(Entry entry, long startNanos, int twin) {
      this.entry = entry;
      this.startNanos = startNanos;
      this.twin = twin;
    }

    boolean isCancelled() {
      return cancelled;
    }

    /** It has ended without a result. */
    void giveUp() {
      failed = true;
    }
  }

  private final int worker;
  private final int workers;
  private final Share share;
  private final List<Unclaimed> unclaimed;
  private final List<Run> running = new ArrayList<>();
  private final Set<Entry> foreseen = new HashSet<>();

  /** A cancellation may overtake the reply that hands the backup over. */
  private final Set<Request.Cancel> cancelled = new HashSet<>();

  /** By part. */
  private final List<Pace> paces;

  private final List<Boolean> warm;
  private LongSupplier clock = () -> 0;
  private int stolen;

  /** The most tasks that have run here at once. */
  private int width = 1;

  /** By victim, the latest request that only asked how far it is. */
  private final Map<Integer, CompletableFuture<byte[]>> polls = new ConcurrentSkipListMap<>();

  /** By part, the tasks of which the victims were found to have none left. */
  private volatile List<Boolean> exhausted = List.of();

  Backlog(int worker, int workers, List<Pace> paces, byte[] share) {
    this.worker = worker;
    this.workers = workers;
    this.share = Wire.decode(Share.class, share);
    unclaimed = new ArrayList<>(this.share.tasks);
    this.paces = paces;
    warm = paces.stream().map(each -> each.cost > 0).toList();
  }

  /** In the driver: what to tell each worker, given an offer for each entry. */
  static Map<Integer, byte[]> shares(
      List<Entry> entries, List<Stage.Offer> offers, Placement placement) {
    int workers = placement.workers();
    int[] counts = new int[workers];
    offers.forEach(offer -> counts[offer.worker()]++);
    List<ArrayList<Unclaimed>> own =
        Stream.generate(ArrayList<Unclaimed>::new).limit(workers).toList();
    List<TreeMap<Integer, Integer>> stealable =
        Stream.generate(TreeMap<Integer, Integer>::new).limit(workers).toList();
    Comparator<Integer> byPlace = Comparator.comparingInt(i -> offers.get(i).place());
    for (int i : IntStream.range(0, entries.size()).boxed().sorted(byPlace).toList()) {
      Stage.Offer offer = offers.get(i);
      boolean mayWait = counts[offer.worker()] > placement.machines().get(offer.worker()).threads();
      int[] thieves = mayWait ? thieves(offer, workers) : new int[0];
      own.get(offer.worker()).add(new Unclaimed(entries.get(i), thieves));
      for (int thief : thieves) {
        stealable.get(thief).merge(offer.worker(), 1, Integer::sum);
      }
    }
    boolean backsUp = !entries.stream().allMatch(Entry::pinned);
    Map<Integer, byte[]> shares = new HashMap<>();
    for (int worker = 0; worker < workers; worker++) {
      Share share = new Share(byPart(own.get(worker)), withMost(stealable.get(worker)), backsUp);
      shares.put(worker, Wire.encode(Share.class, share));
    }
    return shares;
  }

  /**
   * The next of this worker's own tasks that is ready, or else one that it can steal.
   *
   * @param whole by part, whether any of its tasks could run here
   */
  Optional<Run> claim(Predicate<Entry> ready, List<Boolean> whole, TaskThread thread) {
    Optional<Run> next =
        stealEarly(whole, thread)
            .or(() -> claimOwn(entry -> whole.get(entry.part) || ready.test(entry), thread));
    if (next.isPresent()) {
      return next;
    }
    // No request may reach a worker that has gone on to the next step.
    List.copyOf(polls.values()).forEach(thread::await);
    return isSlow() ? Optional.empty() : steal(whole, thread);
  }

  /** See {@link Task#foresee}. */
  synchronized Optional<byte[]> foresee(int part) {
    for (Unclaimed next : unclaimed) {
      if (next.entry.part == part && foreseen.add(next.entry)) {
        return Optional.of(next.entry.argument);
      }
    }
    return Optional.empty();
  }

  /** Waits for a neighbour's task to become overdue. Empty once none can, or it is to stop. */
  Optional<Run> backUp(List<Boolean> whole, BooleanSupplier stop, TaskThread thread) {
    List<Double> known = paces();
    List<Double> paces =
        IntStream.range(0, known.size()).mapToObj(i -> whole.get(i) ? known.get(i) : 0).toList();
    int[] watched =
        share.backsUp && paces.stream().anyMatch(pace -> pace > 0) ? near(WATCHED) : new int[0];
    long sinceNanos = thread.nowNanos();
    while (!stop.getAsBoolean()) {
      List<Reply> replies = askAll(watched, new Request.BackUp(worker, false, paces, warm), thread);
      IntStream.Builder busy = IntStream.builder();
      for (int i = 0; i < watched.length; i++) {
        Optional<Entry> taken =
            replies.get(i).offers
                ? ask(watched[i], new Request.BackUp(worker, true, paces, warm), thread).taken
                : Optional.empty();
        if (taken.isPresent()) {
          return Optional.of(start(taken.get(), watched[i], thread));
        } else if (replies.get(i).count > 0) {
          busy.add(watched[i]);
        }
      }
      watched = busy.build().toArray();
      if (watched.length == 0) {
        return Optional.empty();
      }
      long pause = (thread.nowNanos() - sinceNanos) / PAUSES_PER_WAIT;
      thread.sleep(Duration.ofNanos(Math.clamp(pause, MIN_PAUSE_NANOS, MAX_PAUSE_NANOS)));
    }
    return Optional.empty();
  }

  /** A run has finished, or has given up because it was cancelled. */
  void ended(Run run, TaskThread thread) {
    int twin;
    synchronized (this) {
      running.remove(run);
      boolean finished = !run.cancelled && !run.failed;
      twin = finished ? run.twin : Stages.NOBODY;
      if (finished && !run.entry.begun && run.entry.origin instanceof Computed) {
        paces.get(run.entry.part).nanos += thread.nowNanos() - run.startNanos;
        paces.get(run.entry.part).cost += run.entry.cost;
      }
    }
    if (twin != Stages.NOBODY) {
      ask(twin, new Request.Cancel(run.entry.part, run.entry.task), thread);
    }
  }

  /**
   * Before any is claimed. A task that must wait for its inputs goes as soon as it has them, or it
   * would end last.
   */
  synchronized void hurry(Predicate<Entry> ready) {
    unclaimed.sort(
        Comparator.comparingInt((Unclaimed each) -> each.entry.part)
            .thenComparing(each -> !each.entry.begun)
            .thenComparing(each -> ready.test(each.entry)));
  }

  /** This worker's own tasks of a stage, in the order of running. */
  List<Entry> entriesOf(int part) {
    return share.tasks.stream().map(Unclaimed::entry).filter(each -> each.part == part).toList();
  }

  /** Any of these tasks of a stage that this worker has yet to begin, and that was not stolen. */
  synchronized Optional<Entry> unclaimedOf(int part, List<Integer> tasks) {
    return unclaimed.stream()
        .map(Unclaimed::entry)
        .filter(each -> each.part == part && tasks.contains(each.task))
        .findFirst();
  }

  /** Whether one of this worker's own tasks could be claimed. */
  synchronized boolean hasAny(Predicate<Entry> ready) {
    return unclaimed.stream().map(Unclaimed::entry).anyMatch(ready);
  }

  /** The stage of a task that is running here. */
  synchronized Optional<Integer> runningPart() {
    return running.stream().findFirst().map(run -> run.entry.part);
  }

  /** How many of this worker's own tasks have been begun or stolen, in percent. */
  synchronized int percentClaimed() {
    return 100 - 100 * unclaimed.size() / Math.max(1, share.tasks.size());
  }

  synchronized byte[] answer(Request.Steal request) {
    long nanos = unclaimedNanos();
    Optional<Unclaimed> nearest =
        unclaimed.stream()
            .filter(each -> Arrays.binarySearch(each.thieves, request.thief()) >= 0)
            .filter(each -> request.ready().get(each.entry.part) && nanos >= request.leastNanos())
            .min(
                Comparator.comparingInt((Unclaimed each) -> each.entry.part)
                    .thenComparingInt(each -> Math.abs(each.entry.task - request.nearTask())));
    // Whoever has the most left is the furthest behind, even if few of those can be stolen.
    int count = unclaimed.size();
    Optional<Unclaimed> taken = nearest.filter(_ -> request.take());
    stolen += taken.filter(unclaimed::remove).isPresent() ? 1 : 0;
    return encode(new Reply(count, nanos, nearest.isPresent(), taken.map(Unclaimed::entry)));
  }

  synchronized byte[] answer(Request.BackUp request) {
    List<Run> alone =
        running.stream()
            .filter(run -> run.twin == Stages.NOBODY && !run.entry.pinned)
            .filter(run -> request.paces().get(run.entry.part) > 0)
            .toList();
    Optional<Run> overdue = alone.stream().filter(run -> isOverdue(run, request)).findFirst();
    Optional<Run> taken = overdue.filter(_ -> request.take());
    taken.ifPresent(run -> run.twin = request.helper());
    return encode(new Reply(alone.size(), 0, overdue.isPresent(), taken.map(run -> run.entry)));
  }

  synchronized byte[] answer(Request.Cancel request) {
    cancelled.add(request);
    running.forEach(run -> run.cancelled = isCancelled(run.entry));
    return encode(Reply.NOTHING);
  }

  /** In a recovery, a newcomer's first task takes several times as long as a survivor would. */
  private boolean isOverdue(Run run, Request.BackUp request) {
    double pace = request.paces().get(run.entry.part);
    boolean cold = paces.get(run.entry.part).cost == 0 && !run.entry.begun;
    double elapsed = (double) (clock.getAsLong() - run.startNanos);
    double left = paces().get(run.entry.part) * run.entry.cost - elapsed;
    return (cold && request.warm().get(run.entry.part))
        || Math.max(elapsed, left) > MIN_OVERDUE_NANOS + OVERDUE_FACTOR * pace * run.entry.cost;
  }

  private boolean isCancelled(Entry entry) {
    return cancelled.contains(new Request.Cancel(entry.part, entry.task));
  }

  private synchronized List<Double> paces() {
    return paces.stream()
        .map(each -> each.cost == 0 ? 0 : (double) Math.max(1, each.nanos) / each.cost)
        .toList();
  }

  /** If so, it would take longer over a task than its victim. */
  private synchronized boolean isSlow() {
    return stolen > share.tasks.size() / 4;
  }

  private synchronized Optional<Run> claimOwn(Predicate<Entry> ready, TaskThread thread) {
    for (Iterator<Unclaimed> all = unclaimed.iterator(); all.hasNext(); ) {
      Entry next = all.next().entry;
      if (ready.test(next)) {
        all.remove();
        return Optional.of(start(next, Stages.NOBODY, thread));
      }
    }
    return Optional.empty();
  }

  private synchronized Run start(Entry entry, int twin, TaskThread thread) {
    clock = thread::nowNanos;
    Run run = new Run(entry, thread.nowNanos(), twin);
    run.cancelled = isCancelled(entry);
    running.add(run);
    width = Math.max(width, running.size());
    return run;
  }

  private Request stealRequest(boolean take, List<Boolean> whole, long leastNanos) {
    int near = share.tasks.isEmpty() ? 0 : share.tasks.getFirst().entry.task;
    return new Request.Steal(worker, take, near, whole, leastNanos);
  }

  /** It goes by the answers to earlier polls, since a slow victim is also slow to answer. */
  private Optional<Run> stealEarly(List<Boolean> whole, TaskThread thread) {
    OptionalLong leastNanos = nanosWithOneMore();
    if (leastNanos.isEmpty() || isSlow()) {
      return Optional.empty();
    }
    int best = Stages.NOBODY;
    long latest = leastNanos.getAsLong();
    byte[] poll = stealRequest(false, whole, 0).encode();
    for (int victim : share.victims) {
      CompletableFuture<byte[]> last = polls.get(victim);
      CompletableFuture<byte[]> next = new CompletableFuture<>();
      if (last == null
          ? polls.putIfAbsent(victim, next) == null
          : last.isDone() && polls.replace(victim, last, next)) {
        var _ = thread.ask(victim, poll).thenAccept(next::complete);
        Reply reply = last == null ? Reply.NOTHING : decode(last.join());
        if (reply.offers && reply.nanos > latest) {
          best = victim;
          latest = reply.nanos;
        }
      }
    }
    return best == Stages.NOBODY
        ? Optional.empty()
        : ask(best, stealRequest(true, whole, leastNanos.getAsLong()), thread)
            .taken
            .map(entry -> start(entry, Stages.NOBODY, thread));
  }

  /** Until its tasks would end if it stole one more. Empty unless it is time to steal early. */
  private synchronized OptionalLong nanosWithOneMore() {
    if (paces.size() > 1
        || unclaimed.isEmpty()
        || unclaimed.size() > EARLY_WAVES * width
        || paces.getFirst().cost == 0) {
      return OptionalLong.empty();
    }
    long taskNanos = nanosOfNextTask();
    return taskNanos < MIN_OVERDUE_NANOS
        ? OptionalLong.empty()
        : OptionalLong.of(unclaimedNanos() + taskNanos);
  }

  /** Until the last of the unclaimed tasks would end. */
  private long unclaimedNanos() {
    if (unclaimed.isEmpty()) {
      return 0;
    }
    long taskNanos = nanosOfNextTask();
    long ofRunning =
        running.stream()
            .mapToLong(run -> Math.max(0, run.startNanos + taskNanos - clock.getAsLong()))
            .sum();
    return (ofRunning + taskNanos * unclaimed.size()) / width + taskNanos;
  }

  /** Tasks that have yet to end show a worker that is slow from the start, or has become so. */
  private long nanosOfNextTask() {
    Entry next = unclaimed.getFirst().entry;
    Pace pace = paces.get(next.part);
    double nanos = (double) pace.nanos;
    double cost = (double) pace.cost;
    for (Run run : running) {
      nanos += (double) (clock.getAsLong() - run.startNanos);
      cost += (double) run.entry.cost;
    }
    return (long)
        (Math.max(paces().get(next.part), nanos / Math.max(1, cost)) * (double) next.cost);
  }

  private Optional<Run> steal(List<Boolean> whole, TaskThread thread) {

    while (!exhausted.equals(whole)) {
      List<Reply> replies = askAll(share.victims, stealRequest(false, whole, 0), thread);
      Optional<Integer> best =
          IntStream.range(0, replies.size())
              .filter(i -> replies.get(i).offers)
              .boxed()
              .max(Comparator.comparingInt(i -> replies.get(i).count));
      if (best.isEmpty()) {
        exhausted = whole;
        break;
      }
      // Another thief may have been quicker.
      Optional<Entry> taken =
          ask(share.victims[best.get()], stealRequest(true, whole, 0), thread).taken;
      if (taken.isPresent()) {
        return Optional.of(start(taken.get(), Stages.NOBODY, thread));
      }
    }
    return Optional.empty();
  }

  private int[] near(int[] distances) {
    return near(worker, workers, distances).distinct().filter(other -> other != worker).toArray();
  }

  private static IntStream near(int worker, int workers, int[] distances) {
    return Arrays.stream(distances).map(distance -> Math.floorMod(worker + distance, workers));
  }

  private static Reply ask(int other, Request request, TaskThread thread) {
    return askAll(new int[] {other}, request, thread).getFirst();
  }

  private static List<Reply> askAll(int[] others, Request request, TaskThread thread) {
    byte[] encoded = request.encode();
    return Arrays.stream(others).mapToObj(other -> thread.ask(other, encoded)).toList().stream()
        .map(thread::await)
        .map(Backlog::decode)
        .toList();
  }

  /** An empty answer offers nothing. */
  private static Reply decode(byte[] bytes) {
    return bytes.length == 0 ? Reply.NOTHING : Wire.decode(Reply.class, bytes);
  }

  private static byte[] encode(Reply reply) {
    return Wire.encode(Reply.class, reply);
  }

  private static List<Unclaimed> byPart(List<Unclaimed> tasks) {
    return tasks.stream()
        .collect(Collectors.groupingBy(each -> each.entry.part, TreeMap::new, Collectors.toList()))
        .values()
        .stream()
        .flatMap(part -> inRunningOrder(part).stream())
        .toList();
  }

  /** Tasks that are a few percent larger go first, so that a worker's threads end together. */
  private static List<Unclaimed> inRunningOrder(List<Unclaimed> tasks) {
    int first = tasks.stream().anyMatch(each -> each.thieves.length > 0) ? tasks.size() / 2 : 0;
    return IntStream.range(0, tasks.size())
        .boxed()
        .sorted(Comparator.comparingInt(i -> Math.abs(i - first)))
        .map(tasks::get)
        .sorted(
            Comparator.comparingInt(
                each -> -(Float.floatToIntBits((float) each.entry.cost) >> IGNORED_COST_BITS)))
        .sorted(Comparator.comparing(each -> !each.entry.begun))
        .toList();
  }

  private static int[] thieves(Stage.Offer offer, int workers) {
    IntStream neighbours =
        offer.toNeighbours() ? near(offer.worker(), workers, NEIGHBOURS) : IntStream.empty();
    return IntStream.concat(Arrays.stream(offer.holders()), neighbours)
        .filter(other -> other != offer.worker())
        .distinct()
        .sorted()
        .toArray();
  }

  private static int[] withMost(Map<Integer, Integer> tasksByVictim) {
    return tasksByVictim.entrySet().stream()
        .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
        .limit(MAX_VICTIMS)
        .mapToInt(Map.Entry::getKey)
        .toArray();
  }
}
