package tessera.core.kernel.loan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import tessera.core.step.TaskThread;
import tessera.protocol.Placement;
import tessera.protocol.Wire;

/** One idle thread, which asks its worker's neighbours for partitions. See {@link Lender}. */
public final class Borrower {
  /** A slow worker leaves most of its partitions, and they must not all wait for a few threads. */
  private static final int[] NEIGHBOURS = {1, -1, 2, -2, 3, -3, 5, -5, 8, -8, 13, -13};

  /** All threads' loans take at most what the caches of remote reads could, which are idle. */
  private static final int HEAP_FRACTION = 12;

  /** A neighbour may yield to a checkpoint before it begins the pass. */
  private static final long START_NANOS = 10_000_000_000L;

  private final String pass;
  private final TaskThread thread;
  private final long roomBytes;
  private final List<Integer> lenders;
  private Pace pace;

  /** {@code own} has seen its worker's last run end. */
  public Borrower(String pass, Placement placement, int worker, Lender own, TaskThread thread) {
    this.pass = pass;
    this.thread = thread;
    pace = own.pace();
    Placement.Machine machine = placement.machines().get(worker);
    roomBytes = machine.heapBytes() / HEAP_FRACTION / machine.threads();
    lenders =
        new ArrayList<>(
            Arrays.stream(NEIGHBOURS)
                .map(distance -> Math.floorMod(worker + distance, placement.workers()))
                .distinct()
                .filter(other -> other != worker && placement.partitionsOf(other).length > 0)
                .boxed()
                .toList());
  }

  /** Waits for a loan. Empty once no neighbour has anything left that it could lend. */
  public Optional<Loan> next() {
    byte[] request = new LoanRequest(pass, new LoanRequest.Borrow(pace, roomBytes)).encode();
    for (Pauses pauses = new Pauses(thread); ; pauses.pause()) {
      for (Iterator<Integer> unasked = lenders.iterator(); unasked.hasNext(); ) {
        int lender = unasked.next();
        byte[] answer = thread.await(thread.ask(lender, request));
        LoanRequest.Offer offer =
            answer.length == 0
                ? new LoanRequest.Offer(Optional.empty(), pauses.waitedNanos() < START_NANOS)
                : Wire.decode(LoanRequest.Offer.class, answer);
        if (offer.partition().isPresent()) {
          return Optional.of(new Loan(pass, lender, offer.partition().get(), thread));
        } else if (!offer.more()) {
          unasked.remove();
        }
      }
      if (lenders.isEmpty()) {
        return Optional.empty();
      }
    }
  }

  /** A loan's run has ended, whether or not it counts. */
  public void ended(Loan loan, long writtenBytes) {
    pace = pace.with(loan.ageNanos(), writtenBytes);
  }
}
