package tessera.core.kernel;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import tessera.core.job.Declarations;
import tessera.core.job.RoundCommand;
import tessera.core.job.RoundReport;
import tessera.core.step.TaskThread;
import tessera.core.step.TaskThreads;
import tessera.core.table.ShuffleMessages;
import tessera.core.table.primitive.Merger;

/**
 * How workers decide, without the leader, whether to run a kernel again. The rounds that follow
 * from one command are a <em>series</em>.
 *
 * <pre>
 * running --its kernels have returned; it sends every worker its vote--&gt; receiving
 * receiving --the shuffle is complete, so it has every vote--&gt; committing
 * committing --the aggregate is positive, rounds are left, and nobody wants to report--&gt; running
 * committing --otherwise--&gt; it reports the series as one step
 * </pre>
 *
 * <p>A vote is a worker's part of the aggregate, and whether it wants to report. All see the same
 * votes, so all stop after the same round. The votes travel with the round's last batches, which
 * makes a round one exchange.
 *
 * <p>A worker may thus begin a round while another still receives or commits the one before, though
 * never an earlier one. What it sends waits in that worker's {@code InputChannel}, and what it
 * reads in its {@code RemoteReads}. Checkpoints and moves fall between series, as between any
 * steps.
 */
final class RepeatVote {
  /** Checkpoints, moves and the display of progress wait no longer for a series to end. */
  private static final Duration LONGEST_SERIES = Duration.ofMillis(100);

  private final RoundCommand.Repeat repeat;
  private final Merger merger;
  private final long round;

  /** Of the series' earlier rounds; see {@link RoundReport#earlier}. */
  private final List<long[]> magnitudes;

  private long startNanos;
  private long total;
  private boolean anyReports;

  RepeatVote(Declarations job, RoundCommand.Repeat repeat, long round) {
    this(
        repeat,
        RoundResults.mergerOf(job.allLongAggregates().get(repeat.aggregate())),
        round,
        new ArrayList<>());
  }

  private RepeatVote(
      RoundCommand.Repeat repeat, Merger merger, long round, List<long[]> magnitudes) {
    this.repeat = repeat;
    this.merger = merger;
    this.round = round;
    this.magnitudes = magnitudes;
    total = merger.identity();
  }

  /** Before the round's kernels. */
  void begin(TaskThreads threads) throws IOException {
    if (magnitudes.isEmpty()) {
      threads.forEach(1, (thread, _) -> startNanos = thread.nowNanos());
    }
  }

  void send(TaskThread thread, int workers, Collection<Accumulators> byThread) {
    long own = merger.identity();
    for (Accumulators each : byThread) {
      own = merger.apply(own, each.longAt(repeat.aggregate()));
    }
    boolean reports = thread.nowNanos() - startNanos >= LONGEST_SERIES.toNanos();
    for (int worker = 0; worker < workers; worker++) {
      ShuffleMessages.Kind.VOTE
          .begin(
              thread.message(worker, ShuffleMessages.HEADER_BYTES + Long.BYTES + 1),
              repeat.aggregate())
          .putLong(own)
          .put((byte) (reports ? 1 : 0));
      thread.send();
    }
  }

  /** Takes a vote from just after its kind. */
  synchronized void receive(ByteBuffer message) {
    message.getInt();
    total = merger.apply(total, message.getLong());
    anyReports |= message.get() != 0;
  }

  /** Once all votes are in. */
  synchronized boolean goesOn() {
    return total > 0 && round < repeat.lastRound() && !anyReports;
  }

  /** The vote of the next round, given the magnitudes of this one. */
  RepeatVote next(long[] ofThisRound) {
    magnitudes.add(ofThisRound);
    RepeatVote next = new RepeatVote(repeat, merger, round + 1, magnitudes);
    next.startNanos = startNanos;
    return next;
  }

  List<long[]> earlierMagnitudes() {
    return magnitudes;
  }
}
