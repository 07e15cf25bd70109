package tessera.core.kernel.view;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tessera.core.step.TaskThread;
import tessera.core.table.NumberTable;
import tessera.core.table.OwnedTables;
import tessera.core.table.access.ThreadContext;
import tessera.core.table.dense.DensePartition;
import tessera.core.table.dense.DenseValues;
import tessera.protocol.Placement;

/** One run of a kernel on one partition: what its views work with, and whether they still may. */
public final class KernelRun {
  /** What decides whether a run counts, in a pass whose partitions may be run twice. */
  public interface Rival {
    /** False once the other run has won. */
    boolean isWanted();

    /** Makes this the run that counts, if it is the owner's and has not lost. */
    boolean tieToOwner();
  }

  /** The same for a run on another worker than the owner, with what it has been lent. */
  public interface Borrowed extends Rival {
    /** The partition's frozen values in a dense table. */
    long[] values(NumberTable table);

    long[] column(int input, int column);
  }

  /** Unwinds a run that will not count. */
  private static final class Dropped extends RuntimeException {
    private static final long serialVersionUID = 1;

    Dropped() {
      super("another run of this partition counts in place of this one");
    }
  }

  private final int partition;
  private final TaskThread thread;
  private final OwnedTables tables;
  final ThreadContext threadContext;
  private final IllegalCall illegalCall;
  private final List<Runnable> endActions = new ArrayList<>();
  private final List<Runnable> atReturn = new ArrayList<>(0);

  /** Null once this is known to be the run that counts. */
  private @Nullable Rival rival;

  private boolean dropped;
  private int unfinishedFlushes;
  private boolean otherEffects;
  private boolean changesTables;
  private @Nullable RuntimeException inputFailure;
  private @Nullable RuntimeException failure;

  /**
   * The kernel's thread, until the kernel returns. It need not be volatile: any other thread is
   * refused whichever value it sees.
   */
  private @Nullable Thread owner = Thread.currentThread();

  /** Made on the kernel's thread. The context is that thread's own. */
  public KernelRun(
      int partition,
      TaskThread thread,
      OwnedTables tables,
      ThreadContext threadContext,
      IllegalCall illegalCall) {
    this.partition = partition;
    this.thread = thread;
    this.tables = tables;
    this.threadContext = threadContext;
    this.illegalCall = illegalCall;
    threadContext.attach(thread);
  }

  /** For code of the engine that uses an input's view during a load, when there are no tables. */
  public static KernelRun withoutTables(
      int partition, TaskThread thread, Placement placement, int worker) {
    OwnedTables none =
        new OwnedTables(
            List.of(),
            placement,
            worker,
            _ -> {
              throw new IllegalStateException("no table asks for keys");
            });
    var context = new ThreadContext(none, placement, worker, thread.index());
    return new KernelRun(partition, thread, none, context, new IllegalCall());
  }

  /** Before the kernel begins. */
  public void competeWith(Rival other) {
    rival = other;
  }

  public Optional<Borrowed> borrowed() {
    return rival instanceof Borrowed loan ? Optional.of(loan) : Optional.empty();
  }

  /**
   * Comes before any use of more than a borrower has, and before any effect but on files and
   * aggregates. It throws unless this is the owner's run, which then counts.
   */
  public void requireOwner() {
    if (rival != null) {
      dropUnless(!dropped && rival.tieToOwner());
      rival = null;
    }
  }

  /** Throws if another run has won. */
  public void checkWanted() {
    if (rival != null) {
      dropUnless(!dropped && rival.isWanted());
    }
  }

  /**
   * Whether one of those has thrown. Nothing of the run counts then, even if the kernel went on.
   */
  public boolean isDropped() {
    return dropped;
  }

  private void dropUnless(boolean goesOn) {
    if (!goesOn) {
      dropped = true;
      throw new Dropped();
    }
  }

  /** The values of the run's partition in a dense table, by key index. Read only. */
  public long[] frozen(NumberTable table) {
    return rival instanceof Borrowed loan ? loan.values(table) : table.dense(partition).frozen();
  }

  /** The same, as {@link DensePartition#frozenValues}. */
  public DenseValues frozenValues(NumberTable table, boolean inSubset) {
    return rival instanceof Borrowed loan
        ? DenseValues.wide(loan.values(table))
        : table.dense(partition).frozenValues(inSubset);
  }

  public int partition() {
    return partition;
  }

  public TaskThread thread() {
    return thread;
  }

  public OwnedTables tables() {
    return tables;
  }

  /**
   * Begins to pass on values in a way that may throw into the kernel half done. A kernel that
   * caught that would lose some in silence, or send those of the round before.
   */
  public void beginFlush() {
    requireOwner();
    unfinishedFlushes++;
    changesTables = true;
  }

  public void endFlush() {
    unfinishedFlushes--;
  }

  /**
   * Remembers that the kernel was given only part of an input, and returns the failure to throw.
   * The round then ends with it, whatever the kernel does about it.
   */
  public RuntimeException failInput(RuntimeException failure) {
    if (inputFailure == null) {
      inputFailure = failure;
    }
    return failure;
  }

  public Optional<Throwable> inputFailure() {
    return Optional.ofNullable(inputFailure);
  }

  /**
   * Remembers that a call left an output or an aggregate without part of what it was given, and
   * returns the cause to throw. It fails the job, whatever the kernel does about it.
   */
  public RuntimeException fail(RuntimeException cause) {
    if (failure == null) {
      failure = cause;
    }
    return cause;
  }

  /**
   * As {@link #checkRunning}, for a call through which the kernel may change more than its files.
   */
  public void beginEffect() {
    beginRepeatableEffect();
    requireOwner();
    changesTables = true;
  }

  /**
   * The same for a call that by itself leaves nothing on any worker, such as updating an aggregate.
   */
  public void beginRepeatableEffect() {
    checkRunning();
    otherEffects = true;
  }

  /**
   * Whether the kernel may have left anything on a worker, so that it must run once in each epoch.
   */
  public boolean changesTables() {
    return changesTables;
  }

  /** Whether the kernel may have changed anything but its files. */
  public boolean hasOtherEffects() {
    return otherEffects;
  }

  /** Leaves some of a view's work until the kernel has returned. */
  void atReturn(Runnable work) {
    atReturn.add(work);
  }

  /** Called once the kernel has returned. */
  public void checkHandedOver() {
    dropUnless(!dropped);
    atReturn.forEach(Runnable::run);
    illegalCall.check();
    if (inputFailure != null) {
      throw inputFailure;
    }
    if (failure != null) {
      throw failure;
    }
    if (unfinishedFlushes > 0) {
      throw new IllegalStateException(
          "a kernel caught an exception that left its updates half sent, and went on");
    }
  }

  /** Has something freed once the kernel has returned. */
  void atEnd(Runnable action) {
    endActions.add(action);
  }

  public void end() {
    owner = null;
    endActions.forEach(Runnable::run);
  }

  /** The views buffer without locks, in memory that the thread's next kernel uses too. */
  @SuppressWarnings("ReferenceEquality")
  public void checkRunning() {
    if (owner != Thread.currentThread()) {
      throw refusal();
    }
  }

  /** Returns an error to throw, which fails the job even if the kernel catches it. */
  public IllegalStateException misuse(String message) {
    return illegalCall.record(message);
  }

  private IllegalStateException refusal() {
    if (owner == null) {
      return misuse(
          "partition %d was used after its kernel had returned; a partition and its views last only while their kernel runs"
              .formatted(partition));
    }
    return misuse(
        ("partition %d was used from the thread \"%s\", but only its kernel's own thread may use it; let a parallel stream"
                + " or other threads compute, and read, update and write on the kernel's thread")
            .formatted(partition, Thread.currentThread().getName()));
  }
}
