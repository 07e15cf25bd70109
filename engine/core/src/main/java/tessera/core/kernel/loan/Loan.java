package tessera.core.kernel.loan;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tessera.core.kernel.output.CommitMarkers;
import tessera.core.kernel.view.KernelRun;
import tessera.core.step.TaskThread;
import tessera.core.table.NumberTable;
import tessera.core.table.dense.PackedValues;
import tessera.protocol.Wire;

/** A borrower's side of one partition, on the thread that runs its kernel. */
public final class Loan implements KernelRun.Borrowed {
  private static final int SLICES_IN_FLIGHT = 8;
  private static final long POLL_NANOS = 200_000_000;

  public final int partition;
  public final int lender;

  private final String pass;
  private final TaskThread thread;
  private final long startNanos;
  private final Map<Integer, long[]> valuesByTable = new HashMap<>();
  private long polledNanos;
  private @Nullable CompletableFuture<byte[]> poll;
  private boolean wanted = true;

  Loan(String pass, int lender, int partition, TaskThread thread) {
    this.pass = pass;
    this.lender = lender;
    this.partition = partition;
    this.thread = thread;
    startNanos = thread.nowNanos();
    polledNanos = startNanos;
  }

  @Override
  public boolean tieToOwner() {
    return false;
  }

  /** It never waits for the lender, which is slow. */
  @Override
  public boolean isWanted() {
    if (poll != null && poll.isDone()) {
      wanted &= Wire.decode(Boolean.class, thread.await(poll));
      poll = null;
    } else if (poll == null && wanted && thread.nowNanos() - polledNanos >= POLL_NANOS) {
      poll = ask(new LoanRequest.IsWanted(partition));
      polledNanos = thread.nowNanos();
    }
    return wanted;
  }

  @Override
  public long[] values(NumberTable table) {
    return valuesByTable.computeIfAbsent(table.index(), index -> fetch(Optional.empty(), index));
  }

  @Override
  public long[] column(int input, int column) {
    return fetch(Optional.of(input), column);
  }

  /** Once the files are durable. Returns whether this run counts. */
  public boolean finish(CommitMarkers.CommitMarker result) {
    return end(new LoanRequest.Finish(partition, result));
  }

  /** In place of {@link #finish}. Says whether the owner's run had won anyway. */
  public boolean handBack() {
    var _ = end(new LoanRequest.HandBack(partition));
    return !wanted;
  }

  long ageNanos() {
    return thread.nowNanos() - startNanos;
  }

  private boolean end(LoanRequest.Question last) {
    CompletableFuture<byte[]> answer = ask(last);
    if (poll != null) {
      thread.await(poll);
    }
    return Wire.decode(Boolean.class, thread.await(answer));
  }

  private long[] fetch(Optional<Integer> input, int column) {
    LoanRequest.Slice first = await(ask(new LoanRequest.Fetch(partition, input, column, 0)));
    long[] values = new long[first.length()];
    int slices = Math.ceilDiv(values.length, LoanRequest.Slice.VALUES);
    Queue<CompletableFuture<byte[]>> asked = new ArrayDeque<>();
    for (int slice = 0, next = 1; slice < slices; slice++) {
      for (; next < Math.min(slices, slice + SLICES_IN_FLIGHT); next++) {
        int start = next * LoanRequest.Slice.VALUES;
        asked.add(ask(new LoanRequest.Fetch(partition, input, column, start)));
      }
      int from = slice * LoanRequest.Slice.VALUES;
      int to = from + Math.min(LoanRequest.Slice.VALUES, values.length - from);
      PackedValues.unpack((slice == 0 ? first : await(asked.remove())).packed(), values, from, to);
    }
    return values;
  }

  private LoanRequest.Slice await(CompletableFuture<byte[]> answer) {
    return Wire.decode(LoanRequest.Slice.class, thread.await(answer));
  }

  private CompletableFuture<byte[]> ask(LoanRequest.Question question) {
    return thread.ask(lender, new LoanRequest(pass, question).encode());
  }
}
