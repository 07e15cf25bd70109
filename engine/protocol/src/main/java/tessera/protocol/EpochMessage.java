package tessera.protocol;

import java.util.List;
import java.util.Map;
import java.util.Optional;

/** What members of one epoch send each other: exactly once and in order, or the epoch ends. */
public sealed interface EpochMessage {
  /**
   * Down the tree: the epoch's first step, after which every member is ready for the others.
   *
   * @param checkpoint the one that the epoch starts from, or 0
   */
  record Begin(EpochPlan plan, long checkpoint) implements EpochMessage {}

  /**
   * Down the tree, just after {@link Begin}: begin to restore your tables, beside the load's steps.
   *
   * @param own by worker, its part of the checkpoint
   */
  record RestoreEarly(Map<Integer, byte[]> own) implements EpochMessage {}

  /**
   * Down the tree: the next step. Each subtree is sent only its own workers' parts.
   *
   * @param columns the width of the grid that its messages take
   * @param input which of the job's input tables it loads, if it is for loading
   * @param common what every worker is told
   * @param own what only certain workers are told, by worker
   */
  record Command(
      long step, int columns, StepKind kind, int input, byte[] common, Map<Integer, byte[]> own)
      implements EpochMessage {}

  /** What kind of step a command starts. */
  enum StepKind {
    LOAD,
    RESTORE,
    ROUND,
    /** A round that is expected to send no messages, and ends sooner if it does not. */
    QUIET_ROUND,
    /** Finds the column types of the rows that are to be published. */
    FIND_SCHEMA,
    /** Writes those rows as a table's files. */
    WRITE_TABLE,
    /** Describes or writes what the job leaves of an input table in the cluster. */
    KEEP,
    /** Sets one shared value, which is too large to go with its round's command. */
    SHARE,
    /** Makes the tables on the keys of an input that has just been built, or brought back. */
    ATTACH,
    /** Parses a serving job's input, writes its parts, or opens them. */
    SAVE_INPUT,
    /** As {@link #RESTORE}, for the parts of a saved input that their owners lack. */
    FETCH_INPUT,
    /** Says which file systems a worker has within the input that the driver has listed. */
    COMPARE_VOLUMES,
    /** Keep what you are told: it is the beginning of what the next other step tells you alone. */
    SEND_AHEAD;

    public boolean isLoad() {
      return this == LOAD || this == SAVE_INPUT;
    }

    public boolean isRound() {
      return this == ROUND || this == QUIET_ROUND;
    }
  }

  /** Up the tree, in a quiet round: a subtree's sending is over, and whether it sent anything. */
  record Vote(boolean sent) implements EpochMessage {}

  /** Down the tree: whether anybody did. If so, the round is closed by counts as any other. */
  record Verdict(boolean sent) implements EpochMessage {}

  /**
   * Up the tree: a subtree has finished a step. The times are those of the slowest worker, who is
   * named.
   */
  record Report(
      long step,
      byte[] report,
      long bytesSent,
      long remoteReadBytes,
      int slowest,
      long computeMicros,
      long exchangeMicros)
      implements EpochMessage {}

  /**
   * Messages, in the payload. The last batch of a step on a hop says how many there were. The
   * checksum covers the buffers at both ends, which TLS does not.
   */
  record Batch(long step, int columns, int hop, int total, int checksum) implements EpochMessage {
    /** The total of every other batch. */
    public static final int NOT_LAST = -1;

    public boolean isLast() {
      return total != NOT_LAST;
    }
  }

  /** The sender has dealt with this many more bytes of the receiver's batches on a hop. */
  record Credit(int columns, int hop, int bytes) implements EpochMessage {}

  /**
   * A read of a remote partition, which follows the same path as messages.
   *
   * @param step the step of loading that is to answer it, or 0 for whichever step is running
   * @param uncommanded how many rounds of the epoch the asker has begun without a command. It is
   *     answered only by a worker that has come as far
   */
  record RemoteRead(
      int from, int to, long step, long uncommanded, long id, boolean ofSavedInput, byte[] request)
      implements EpochMessage {}

  /** The reply to a {@link RemoteRead}. */
  record RemoteReadReply(int to, long id, byte[] reply) implements EpochMessage {}

  /**
   * Down the tree, between steps: save the frozen version, and write some segments again.
   *
   * @param fork for the names of the files
   * @param earlier the copies on each worker's disk that the checkpoint builds on
   * @param laggards the members that had better not hold others' large files
   */
  record Save(
      long checkpoint,
      int fork,
      Map<Integer, List<SegmentRewrite>> rewrites,
      Map<Integer, List<ExpectedFile>> earlier,
      List<Integer> laggards)
      implements EpochMessage {}

  /** Down the tree: answer with {@link Measured} once the steps so far are done. */
  record Measure() implements EpochMessage {}

  /**
   * Up the tree: how long rounds have kept each worker busy, and kernels ran on each partition,
   * since the last.
   */
  record Measured(Map<Integer, Long> busyMicros, Map<Integer, Long> kernelMicros)
      implements EpochMessage {}

  /**
   * Down the tree: make ready for a move in the background, and answer with {@link Prepared}. Give
   * up any earlier one, and answer that too.
   *
   * @param nextOwners each partition's, or -1 if that is not a member yet
   * @param leaving the members that will then be gone
   * @param loaded whether the epoch has finished loading
   */
  record Prepare(int number, int[] nextOwners, int[] leaving, boolean loaded)
      implements EpochMessage {}

  /**
   * Up the tree: a subtree has done what it can for the move, and whether it got all that it asked
   * for.
   */
  record Prepared(int number, boolean whole) implements EpochMessage {}

  /** What a worker that makes ready for a move asks of another's input table. */
  record HandoverRequest(long id, int input, byte[] request) implements EpochMessage {}

  /** The reply to a {@link HandoverRequest}. */
  record HandoverReply(long id, byte[] reply) implements EpochMessage {}

  /** A copy or stripe that a holder should have, and its length. */
  record ExpectedFile(SavedFileName name, long bytes) {}

  /**
   * One that a worker has not found whole.
   *
   * @param looked false if its disk gave no answer
   */
  record MissingCopy(int holder, SavedFileName file, boolean looked) {}

  /**
   * Down the tree: a few workers outside the epoch that have a good disk. A writer may leave that
   * many copies to them, if no member can take those.
   */
  record OtherHolders(List<Member> workers) implements EpochMessage {}

  /** Measures a round trip between two workers. One that is not a reply is answered at once. */
  record Probe(boolean reply) implements EpochMessage {}

  /**
   * A segment for its partition's owner to write again, counted from the chain's oldest. A chain
   * that does not last is written again as a whole.
   */
  record SegmentRewrite(int table, int partition, int position) {}

  /**
   * Up the tree: every copy of a subtree's checkpoint files is durable.
   *
   * @param reports each worker's {@link SavedFileReport}, encoded, so that no other worker need
   *     read it
   * @param missing of the earlier copies that {@link Save} named
   * @param readsInPlace whether a worker still reads the files that the epoch has restored
   */
  record FilesDurable(
      long checkpoint, List<byte[]> reports, List<MissingCopy> missing, boolean readsInPlace)
      implements EpochMessage {
    /** The rank of the worker whose report came last. */
    public int lastWriter(int members) {
      SavedFileReport last = Wire.decode(SavedFileReport.class, reports.get(reports.size() - 1));
      return last.file().writer() % members;
    }
  }

  /**
   * The next bytes of a copy or stripe of a checkpoint file, in the payload. Offset 0 starts it
   * afresh.
   */
  record Append(long id, long dataset, SavedFileName file, long offset, boolean last)
      implements EpochMessage {}

  /** An append was written, and if it was the last, is durable; or else why not. */
  record Appended(long id, String problem) implements EpochMessage {}

  /**
   * An empty message. Sent at the start of an epoch, so that paths are tried before they are
   * needed.
   */
  record Greeting() implements EpochMessage {}

  /**
   * What one worker saved, and who holds it. A checkpoint file with no holders is in shared
   * storage.
   *
   * @param cellBytes of its stripes, or 0 if every holder has it whole
   */
  record SavedFileReport(
      SavedFileName file, List<String> holders, int cellBytes, List<ChainChange> changes) {}

  /** How a checkpoint changes one chain. The new segment is absent if it has no bytes. */
  record ChainChange(
      int table,
      int partition,
      boolean lasting,
      Optional<Integer> rewrites,
      int dropsOldest,
      int dropsNewest,
      long offset,
      long bytes,
      int crc) {}
}
