package tessera.core.stage;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tessera.api.Partitioner;
import tessera.protocol.Placement;
import tessera.protocol.encoding.Bytes;

/**
 * Describes some tasks of one kind. Each task's result must follow from what the stage's {@link
 * #identity} covers, and not from the worker that runs it: a consumer may be given results from
 * different workers and epochs. Immutable.
 */
public final class Stage {
  /**
   * Who is given a task first, and who may steal it.
   *
   * @param holders workers that have the task's input at hand
   * @param toNeighbours whether the worker's neighbours may steal it too
   * @param place orders a worker's tasks, which are otherwise in the order of their numbers
   */
  record Offer(int worker, int[] holders, boolean toNeighbours, int place) {
    Offer(int worker, int[] holders, boolean toNeighbours) {
      this(worker, holders, toNeighbours, 0);
    }
  }

  /** Makes an offer for each of some ascending tasks. */
  @FunctionalInterface
  interface Dealer {
    List<Offer> deal(int[] tasks, Placement placement);
  }

  /** A stage whose results are read: by each task, those listed or else all. */
  record Input(Stage stage, Optional<IntFunction<int[]>> listed) {}

  /** Whether results are copied to the job's store, if it has one. */
  enum Storing {
    NEVER,
    IF_SLOW,
    ALWAYS
  }

  final String kind;
  final byte[] command;
  private final int tasks;
  private long identity;

  /** A hash of the digests that it expects. */
  private long digested;

  // Set only on a copy that is about to be returned.
  List<Input> inputs = List.of();
  IntFunction<byte[]> arguments = _ -> new byte[0];
  byte[] shared = {};
  IntToLongFunction costs = _ -> 1;
  Optional<Dealer> dealer = Optional.empty();
  Optional<IntToLongFunction> digests = Optional.empty();
  int cells;
  Optional<IntUnaryOperator> cellOfTask = Optional.empty();
  boolean canBeCopied = true;
  boolean readsOnlyResults;
  Storing storing = Storing.NEVER;

  /** The stage whose tasks make these results beside their own. */
  Optional<Stage> sideOf = Optional.empty();

  private Stage(String kind, byte[] command, int tasks, long identity) {
    this.kind = kind;
    this.command = command;
    this.tasks = tasks;
    this.identity = identity;
  }

  /**
   * A stage that reads no other.
   *
   * @param kind as workers {@linkplain StageRunner#define define} it; users see it as what a worker
   *     is doing
   * @param command what every task is told
   */
  public static Stage of(String kind, byte[] command, int tasks) {
    return new Stage(kind, command, tasks, hash(hash(tasks, kind), command));
  }

  /** A hash of the kind, the command, the number of tasks, and the inputs' versions. */
  public long identity() {
    return identity;
  }

  /** As the identity, but it also covers what was read of outside files, once that is settled. */
  public long version() {
    return hash(identity, digested);
  }

  public int tasks() {
    return tasks;
  }

  /**
   * What this stage's tasks write to their {@link Task#sideOutput}, which can be read and dropped
   * apart from their results. If it is needed again, its whole task is repeated.
   */
  public Stage side() {
    return with(
        copy -> {
          copy.identity = identityOfSide(identity);
          copy.sideOf = Optional.of(this);
        });
  }

  static long identityOfSide(long stage) {
    return hash(stage, "side");
  }

  /** Adds to the identity a hash of something else that the results depend on. */
  public Stage identifiedBy(long hash) {
    return with(copy -> copy.identity = hash(identity, hash));
  }

  /** What single tasks are told. The identity does not cover it. */
  public Stage withArguments(IntFunction<byte[]> ofTask) {
    return with(copy -> copy.arguments = ofTask);
  }

  /** What would otherwise be in many tasks' arguments. The identity does not cover it either. */
  Stage sharing(byte[] common) {
    return with(copy -> copy.shared = common);
  }

  /** How long each task takes, in any unit. */
  public Stage withCosts(IntToLongFunction ofTask) {
    return with(copy -> copy.costs = ofTask);
  }

  /** Adds an input, all of whose results every task reads. */
  public Stage reading(Stage input) {
    return reading(new Input(input, Optional.empty()));
  }

  /** Adds an input, of which each task reads the results of some ascending tasks. */
  public Stage reading(Stage input, IntFunction<int[]> ofTask) {
    return reading(new Input(input, Optional.of(ofTask)));
  }

  /**
   * Says who is given each task first. Otherwise that is whoever holds the first result that the
   * task lists, and tasks that list none are dealt in even intervals.
   */
  public Stage preferring(IntUnaryOperator workerOfTask) {
    return dealtBy(
        (wanted, _) ->
            Arrays.stream(wanted)
                .mapToObj(task -> new Offer(workerOfTask.applyAsInt(task), new int[0], true))
                .toList());
  }

  /**
   * Has its results travel towards their readers while its tasks run. Each block in a section above
   * 0 must have its {@linkplain Block#keyIn keys in} one of so many <em>cells</em>. Every worker
   * collects some adjacent cells, for the next stage that reads this one.
   */
  Stage forwarding(int cellCount) {
    return with(copy -> copy.cells = cellCount);
  }

  /**
   * Gives each task first to the worker that has collected a cell of its first input, if any has.
   */
  public Stage preferringCells(IntUnaryOperator ofTask) {
    return with(copy -> copy.cellOfTask = Optional.of(ofTask));
  }

  /**
   * Has its results copied to the job's store. That pays if each draws on all of an earlier stage,
   * so that making one again would need all that was lost of that stage too. Once it is whole, its
   * inputs get no spare copies, and a worker that leaves does not hand them over.
   */
  public Stage stored() {
    return with(copy -> copy.storing = Storing.ALWAYS);
  }

  /**
   * Says that its tasks use nothing of their epoch but other stages' results. So even one that is
   * {@linkplain Stages#place placed} goes on when the epoch ends.
   */
  public Stage readingOnlyResults() {
    return with(copy -> copy.readsOnlyResults = true);
  }

  /** As {@link #stored}, for results whose own task took far longer than copying them will. */
  Stage storedIfSlow() {
    return with(copy -> copy.storing = Storing.IF_SLOW);
  }

  Stage dealtBy(Dealer chosen) {
    return with(copy -> copy.dealer = Optional.of(chosen));
  }

  /** Its tasks leave something beside their results, so a worker that needs one must run it. */
  Stage withoutCopies() {
    return with(copy -> copy.canBeCopied = false);
  }

  /** Results with another {@linkplain Result.Writer#digest digest} do not count. */
  Stage expecting(IntToLongFunction digestOfTask) {
    return with(
        copy -> {
          copy.digests = Optional.of(digestOfTask);
          copy.digested = IntStream.range(0, tasks).mapToLong(digestOfTask).reduce(0, Stage::hash);
        });
  }

  /** Adds a number to a hash. */
  public static long hash(long hash, long value) {
    return Partitioner.mix(Partitioner.mix(hash + 1) ^ value);
  }

  /** Adds bytes to a hash. */
  public static long hash(long hash, byte[] bytes) {
    long all = hash(hash, bytes.length);
    byte[] padded = Arrays.copyOf(bytes, bytes.length + Long.BYTES);
    for (int at = 0; at < bytes.length; at += Long.BYTES) {
      all = hash(all, Bytes.getLong(padded, at));
    }
    return all;
  }

  static long hash(long hash, String text) {
    return hash(hash, text.getBytes(StandardCharsets.UTF_8));
  }

  private Stage reading(Input input) {
    return identifiedBy(input.stage.version())
        .with(copy -> copy.inputs = Stream.concat(inputs.stream(), Stream.of(input)).toList());
  }

  private Stage with(Consumer<Stage> change) {
    Stage copy = new Stage(kind, command, tasks, identity);
    copy.inputs = inputs;
    copy.arguments = arguments;
    copy.shared = shared;
    copy.costs = costs;
    copy.dealer = dealer;
    copy.digests = digests;
    copy.cells = cells;
    copy.cellOfTask = cellOfTask;
    copy.canBeCopied = canBeCopied;
    copy.readsOnlyResults = readsOnlyResults;
    copy.storing = storing;
    copy.digested = digested;
    copy.sideOf = sideOf;
    change.accept(copy);
    return copy;
  }
}
