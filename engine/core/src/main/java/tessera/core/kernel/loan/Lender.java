package tessera.core.kernel.loan;

import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import tessera.core.kernel.output.CommitMarkers;
import tessera.core.kernel.view.KernelRun;
import tessera.core.step.TaskThread;
import tessera.protocol.Wire;

/**
 * The protocol by which an owner lends its partitions in one pass, and decides which run of each
 * counts. Safe for any thread.
 *
 * <pre>
 * waiting --the owner begins it--&gt; running
 * waiting --the owner is far behind, and a borrower asks--&gt; lent
 * running --it is overdue, and a borrower asks--&gt; running twice
 * lent --it is overdue, and the owner is idle--&gt; running twice
 * lent, running twice --the borrower hands it back--&gt; waiting, running
 * running, running twice --the owner's run has written all, or needs the owner--&gt; the owner's
 * lent, running twice --the borrower's files are durable--&gt; the borrower's
 * </pre>
 *
 * <p>The last two states are final, and only the owner's report names the files and carries the
 * aggregates. So exactly one run counts. A run changes no table before it is the owner's, and a
 * borrower's files have other names, so the other run leaves only files that nobody names. It ends
 * at its next write. A partition is lent at most once, and a death ends the epoch.
 */
public final class Lender {
  /** A shorter delay shows mostly how soon a JVM was warm. */
  private static final long LEAST_NANOS = 1_000_000_000;

  /** A loan costs its owner about as many bytes as the files would, so it must gain much. */
  private static final double GAIN = 2;

  private enum Winner {
    NOBODY,
    OWNER,
    BORROWER
  }

  /** The owner's side of a partition, and of its run here. */
  public final class Task implements KernelRun.Rival {
    public final int partition;
    private volatile Winner winner = Winner.NOBODY;
    private boolean begun;
    private long begunNanos;
    private boolean lent;
    private long lentNanos;
    private LongSupplier writtenBytes = () -> 0;
    private CommitMarkers.@Nullable CommitMarker borrowed;

    private Task(int partition) {
      this.partition = partition;
    }

    /** Says how to see the progress of the run, from any thread. */
    public void watch(LongSupplier bytes) {
      synchronized (Lender.this) {
        writtenBytes = bytes;
      }
    }

    @Override
    public boolean isWanted() {
      return winner != Winner.BORROWER;
    }

    @Override
    public boolean tieToOwner() {
      synchronized (Lender.this) {
        needsOwners = true;
        return winFor(Winner.OWNER);
      }
    }

    /** The run here has written all, or was not needed. Returns whether it counts. */
    public boolean finish(boolean hasFiles) {
      synchronized (Lender.this) {
        long bytes = writtenBytes.getAsLong();
        pace = bytes > 0 ? pace.with(clock.getAsLong() - begunNanos, bytes) : pace;
        sawFiles |= hasFiles;
        writtenBytes = () -> 0;
        return winFor(Winner.OWNER);
      }
    }

    private boolean winFor(Winner side) {
      winner = winner == Winner.NOBODY ? side : winner;
      return winner == side;
    }

    private boolean isOpen() {
      return winner == Winner.NOBODY;
    }

    private Task begin(TaskThread thread) {
      clock = thread::nowNanos;
      started = true;
      begun = true;
      begunNanos = thread.nowNanos();
      return this;
    }
  }

  private final String pass;
  private final LentData data;
  private final int threads;
  private final NavigableMap<Integer, Task> tasks = new TreeMap<>();
  private LongSupplier clock = () -> 0;
  private Pace pace = Pace.UNKNOWN;
  private boolean started;
  private boolean sawFiles;
  private boolean hasLent;

  /** Whether a run of this kernel has needed its owner, or was handed back. Others would too. */
  private boolean needsOwners;

  public Lender(String pass, int[] partitions, LentData data, int threads) {
    this.pass = pass;
    this.data = data;
    this.threads = threads;
    for (int partition : partitions) {
      tasks.put(partition, new Task(partition));
    }
  }

  /** Begins the run here, unless the partition has been lent. */
  public synchronized Optional<Task> claim(int partition, TaskThread thread) {
    return Optional.ofNullable(tasks.get(partition))
        .filter(task -> !task.lent)
        .map(task -> task.begin(thread));
  }

  /**
   * Once all have been claimed or lent: waits for one that is handed back or overdue, and begins
   * it. Empty once no loan is left that could be.
   */
  public Optional<Task> reclaim(TaskThread thread) {
    for (Pauses pauses = new Pauses(thread); ; pauses.pause()) {
      synchronized (this) {
        List<Task> away = tasks.values().stream().filter(it -> it.isOpen() && !it.begun).toList();
        long now = thread.nowNanos();
        Optional<Task> due =
            away.stream()
                .filter(it -> !it.lent || now - it.lentNanos > patienceOf(pace))
                .findFirst();
        if (away.isEmpty() || due.isPresent()) {
          return due.map(task -> task.begin(thread));
        }
      }
    }
  }

  /** Whether {@link #reclaim} may have anything to wait for. */
  public synchronized boolean hasLent() {
    return hasLent;
  }

  /** Once its own runs have ended: whether this worker is likely to be of use to others. */
  public synchronized boolean mayBorrow() {
    return !needsOwners && (sawFiles || tasks.isEmpty());
  }

  synchronized Pace pace() {
    return pace;
  }

  /** What the borrowers' runs that count have made. */
  public synchronized List<CommitMarkers.CommitMarker> borrowed() {
    return tasks.values().stream()
        .flatMap(task -> Optional.ofNullable(task.borrowed).stream())
        .toList();
  }

  public byte[] answer(LoanRequest request) {
    if (!request.pass().equals(pass)) {
      return new byte[0];
    }
    return switch (request.question()) {
      case LoanRequest.Fetch fetch -> Wire.encode(LoanRequest.Slice.class, data.slice(fetch));
      case LoanRequest.Borrow borrow -> offer(borrow);
      case LoanRequest.IsWanted(int partition) -> encode(taskOf(partition).isOpen());
      case LoanRequest.Finish finish -> encode(accept(finish));
      case LoanRequest.HandBack(int partition) -> encode(takeBack(partition));
    };
  }

  private synchronized byte[] offer(LoanRequest.Borrow borrow) {
    if (!started && !tasks.isEmpty()) {
      return new byte[0];
    }
    List<Task> lendable =
        tasks.descendingMap().values().stream()
            .filter(task -> !needsOwners && task.isOpen() && !task.lent)
            .filter(task -> !task.begun || borrow.pace().runs() > 0)
            .filter(task -> data.bytesOf(task.partition) <= borrow.roomBytes())
            .toList();
    Optional<Task> chosen =
        lendable.stream()
            .filter(task -> !task.begun && waitingNanos() > patienceOf(borrow.pace()))
            .findFirst()
            .or(() -> lendable.stream().filter(task -> isOverdue(task, borrow.pace())).findFirst());
    chosen.ifPresent(
        task -> {
          task.lent = true;
          task.lentNanos = clock.getAsLong();
          hasLent = true;
        });
    var offer = new LoanRequest.Offer(chosen.map(task -> task.partition), !lendable.isEmpty());
    return Wire.encode(LoanRequest.Offer.class, offer);
  }

  /** How long this worker would take to finish those that are waiting. */
  private double waitingNanos() {
    double each = pace.nanosEach();
    int waiting = 0;
    for (Task task : tasks.values()) {
      if (task.isOpen() && task.begun) {
        each = Math.max(each, (double) (clock.getAsLong() - task.begunNanos));
      } else if (task.isOpen() && !task.lent) {
        waiting++;
      }
    }
    // The running ones are half done.
    return each * (Math.ceilDiv(waiting, threads) + 0.5);
  }

  /** As in LATE (Zaharia and others, 2008): by the time that its rest would take. */
  private boolean isOverdue(Task task, Pace other) {
    double nanos = (double) (clock.getAsLong() - task.begunNanos);
    double bytes = (double) task.writtenBytes.getAsLong();
    return task.begun
        && nanos > patienceOf(other)
        && (other.bytesEach() - bytes) * nanos > GAIN * other.nanosEach() * bytes;
  }

  private static double patienceOf(Pace pace) {
    return LEAST_NANOS + GAIN * pace.nanosEach();
  }

  private synchronized boolean accept(LoanRequest.Finish finish) {
    Task task = taskOf(finish.partition());
    if (!task.winFor(Winner.BORROWER)) {
      return false;
    }
    task.borrowed = finish.result();
    return true;
  }

  private synchronized boolean takeBack(int partition) {
    taskOf(partition).lent = false;
    needsOwners = true;
    return true;
  }

  private Task taskOf(int partition) {
    return Optional.ofNullable(tasks.get(partition)).orElseThrow();
  }

  private static byte[] encode(boolean answer) {
    return Wire.encode(Boolean.class, answer);
  }
}
