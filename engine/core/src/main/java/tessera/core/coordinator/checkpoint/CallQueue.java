package tessera.core.coordinator.checkpoint;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.core.rpc.Permissions;
import tessera.protocol.Reply;
import tessera.protocol.Request;

/**
 * A job's outside requests, from their arrival until a checkpoint covers them. Runs on the event
 * loop.
 *
 * <pre>
 * waiting --take--> in a round --barrier--> handled --cut--> covered --settle--> answered once recorded
 *    ^-------------------------- rewind, when the epoch ends ----'
 * </pre>
 *
 * <p>Reads go this way too. The write that records the checkpoint proves that the leader still led,
 * and so that the answer was current. While a checkpoint would wait for disks, queries of tables
 * that equal the recorded one are answered without it.
 *
 * <p>When the program returns, the calls that were handled since the last checkpoint are in its
 * output. They are answered once that is committed, and are never refused.
 */
public final class CallQueue {
  private static final long MAX_OPEN_BYTES = 96 << 20;
  private static final long MAX_ROUND_BYTES = 8 << 20;

  /** No round begins while this much is held back, or a slow checkpoint could fill the heap. */
  private static final long MAX_HELD_REPLY_BYTES = 64 << 20;

  /** One client's call. It gets its reply when its round reaches the barrier. */
  private static final class Call {
    private final Request.Call request;
    private final Consumer<Reply> client;
    private final long bytes;
    private final boolean isQuery;
    private Reply reply = new Reply.Busy();

    Call(Request.Call request, Consumer<Reply> client) {
      this.request = request;
      this.client = client;
      bytes = request.bytes();
      isQuery = Permissions.isQuery(request);
    }
  }

  private final List<Call> open = new ArrayList<>();
  private long openBytes;
  private long heldReplyBytes;
  private long roundBytes = MAX_ROUND_BYTES;

  // How many of the open calls, from the first, have come at least so far.
  private int taken;
  private int handled;
  private int covered;
  private int inOutput;

  // Whether tables may have changed in rounds that the checkpoint in flight has, and in later ones.
  private boolean changedBeforeCut;
  private boolean changedSinceCut;

  // The same, by the program's own kernels.
  private boolean ranKernelBeforeCut;
  private boolean ranKernelSinceCut;

  private @Nullable Consumer<List<Request.Call>> nextRound;

  private final BooleanSupplier takesUpdates;

  /**
   * While it takes no updates, they are answered as busy, and reads have the rounds to themselves.
   */
  public CallQueue(BooleanSupplier takesUpdates) {
    this.takesUpdates = takesUpdates;
  }

  public void add(Request.Call request, Consumer<Reply> client) {
    Call call = new Call(request, client);
    if (call.bytes > Request.Call.MOST_BYTES) {
      client.accept(
          Reply.badInput(
              "a call may hold at most " + Request.Call.MOST_BYTES + " bytes; split it"));
    } else if (openBytes + call.bytes > MAX_OPEN_BYTES) {
      client.accept(new Reply.Busy());
    } else {
      open.add(call);
      openBytes += call.bytes;
      offer();
    }
  }

  /** From now on a round takes no further call once it has this much. */
  public void limitRounds(long bytes) {
    roundBytes = Math.min(bytes, MAX_ROUND_BYTES);
  }

  /** Hands over the next round's calls, as soon as there are any. */
  public void take(Consumer<List<Request.Call>> next) {
    nextRound = next;
    offer();
  }

  /** The round that took the last calls has reached its barrier, with these replies. */
  public void handled(List<Reply> replies) {
    // A round without calls has run the program's own kernel.
    changedSinceCut |= replies.isEmpty();
    ranKernelSinceCut |= replies.isEmpty();
    for (Reply reply : replies) {
      changedSinceCut |= !open.get(handled).isQuery;
      open.get(handled++).reply = reply;
      heldReplyBytes += bytesOf(reply);
    }
  }

  /** Whether replies are waiting for a checkpoint to begin. */
  public boolean needsCheckpoint() {
    return handled > covered;
  }

  /** Whether calls have been handled, and nothing but queries has run since what is recorded. */
  public boolean showsOnlySavedValues() {
    return handled > 0 && !changedSinceCut && !changedBeforeCut;
  }

  /** Returns what answers those queries, which then need no checkpoint. */
  public Runnable takeRepliesToQueries() {
    covered = handled;
    return takeReplies();
  }

  /** Whether a query is open, and cannot be answered until an update has been saved or undone. */
  public boolean hasQueryBehindUpdate() {
    return open.stream().anyMatch(call -> call.isQuery)
        && open.subList(0, taken).stream().anyMatch(call -> !call.isQuery);
  }

  /** A checkpoint begins, which covers all that has been handled. */
  public void cut() {
    changedBeforeCut |= changedSinceCut;
    changedSinceCut = false;
    ranKernelBeforeCut |= ranKernelSinceCut;
    ranKernelSinceCut = false;
    covered = handled;
  }

  /** The calls by which that checkpoint may differ from the last, unless a kernel has run too. */
  Optional<List<Request.Call>> coveredUpdates() {
    Stream<Call> updates = open.subList(0, covered).stream().filter(call -> !call.isQuery);
    return Optional.of(updates.map(call -> call.request).toList()).filter(_ -> !ranKernelBeforeCut);
  }

  /** That checkpoint is being recorded. Returns what to run once it has been. */
  public Runnable takeReplies() {
    changedBeforeCut = false;
    ranKernelBeforeCut = false;
    List<Call> answered = List.copyOf(open.subList(0, covered));
    open.subList(0, covered).clear();
    answered.forEach(call -> openBytes -= call.bytes);
    answered.forEach(call -> heldReplyBytes -= bytesOf(call.reply));
    taken -= covered;
    handled -= covered;
    covered = 0;
    offer();
    return () -> answered.forEach(call -> call.client.accept(call.reply));
  }

  /** The epoch has ended, so calls that no checkpoint covers are queued again. */
  public void rewind() {
    changedBeforeCut = false;
    changedSinceCut = false;
    ranKernelBeforeCut = false;
    ranKernelSinceCut = false;
    taken = 0;
    handled = 0;
    covered = 0;
    heldReplyBytes = 0;
    nextRound = null;
  }

  /** The program has returned, so its output depends on all that has been handled. */
  public void programReturned() {
    inOutput = handled;
  }

  /** Whether replies are waiting for the job's output to be committed. */
  public boolean awaitsOutput() {
    return inOutput > 0;
  }

  /** The job is recorded as done. Calls that are not in its output get the refusal. */
  public void outputCommitted(Reply refusal) {
    answerAll(call -> call.reply, refusal);
  }

  /** Answers every open call. Those in an output that may yet be committed are not refused. */
  public void refuseAll(Reply refusal) {
    answerAll(
        _ -> new Reply.OutcomeUnknown("the call counts only if the job's output is committed"),
        refusal);
  }

  private void answerAll(Function<Call, Reply> ifInOutput, Reply otherwise) {
    rewind();
    for (int i = 0; i < open.size(); i++) {
      Call call = open.get(i);
      call.client.accept(i < inOutput ? ifInOutput.apply(call) : otherwise);
    }
    open.clear();
    openBytes = 0;
    inOutput = 0;
  }

  static long bytesOf(Reply reply) {
    return reply instanceof Reply.Served(List<byte[]> replies)
        ? replies.stream().mapToLong(Reply.Served::bytesOf).sum()
        : 0;
  }

  private void turnUpdatesAway() {
    List<Call> waiting = open.subList(Math.max(taken, inOutput), open.size());
    List<Call> updates = waiting.stream().filter(call -> !call.isQuery).toList();
    waiting.removeIf(call -> !call.isQuery);
    updates.forEach(call -> openBytes -= call.bytes);
    updates.forEach(call -> call.client.accept(new Reply.Busy()));
  }

  private void offer() {
    if (nextRound != null && !takesUpdates.getAsBoolean()) {
      turnUpdatesAway();
    }
    if (nextRound == null || taken == open.size() || heldReplyBytes >= MAX_HELD_REPLY_BYTES) {
      return;
    }
    int from = taken;
    for (long bytes = 0; taken < open.size() && bytes < roundBytes; ) {
      bytes += open.get(taken++).bytes;
    }
    Consumer<List<Request.Call>> next = nextRound;
    nextRound = null;
    next.accept(open.subList(from, taken).stream().map(call -> call.request).toList());
  }
}
