package tessera.protocol;

import java.util.List;
import java.util.Map;
import java.util.Optional;

/** What a controller answers a client. */
public sealed interface Reply {
  /**
   * Try another controller.
   *
   * @param problem why this one cannot lead, if it knows of a reason
   * @param controllers every controller's address, or nothing. The cluster may have grown.
   */
  record NotLeader(String problem, List<String> controllers) implements Reply {
    public NotLeader() {
      this("", List.of());
    }
  }

  /** Not yet: ask again shortly. */
  record Busy() implements Reply {}

  /** Asking again cannot help. */
  record Refused(Failure failure) implements Reply {}

  /** Done and recorded. */
  record Accepted() implements Reply {}

  /** A job's next events. A state that is final comes only with its last event. */
  record Progress(
      List<Event> events, JobState state, Optional<Failure> failure, Optional<Status.OpenStep> step)
      implements Reply {}

  /** The whole cluster. */
  record Described(Status status) implements Reply {}

  /** The job was not submitted, and may be under another name. */
  record NameTaken() implements Reply {}

  /**
   * What attaching to a job would give.
   *
   * @param outdated why that is not the result of its input as it is now
   * @param unreadable why what it has saved cannot be read, which may pass as workers join
   * @param failedBeforeCommit whether it has failed and saved nothing, so that it may start afresh
   */
  record ResultChecked(
      Optional<String> outdated,
      Optional<String> unreadable,
      boolean hasOutput,
      boolean failedBeforeCommit)
      implements Reply {}

  /** The location is empty if the cluster has none. */
  record DefaultStore(String location) implements Reply {}

  /** What was submitted. */
  record Specified(JobSpec spec, boolean hasRelativePaths, boolean serves) implements Reply {}

  /**
   * The {@link JobSpec#submission} of the job with a name, and then of one that is to take it.
   *
   * @param ageNanos a request that was sent no longer ago can have meant no other job
   */
  record Identified(List<Long> submissions, long ageNanos) implements Reply {}

  /** The greatest of a table's versions, which is at least so old. */
  record NewestVersion(long version, long ageNanos) implements Reply {}

  /** One encoded reply for each request of a call. */
  record Served(List<byte[]> replies) implements Reply {
    /** The most that a round's replies take together, which leaves its aggregates room too. */
    public static final int MOST_BYTES = 40 << 20;

    /** What one reply takes, with its number and its length. */
    public static long bytesOf(byte[] reply) {
      return 8L + reply.length;
    }
  }

  /** The call was handled and saved, but its replies alone are over {@link Served#MOST_BYTES}. */
  record Oversized() implements Reply {}

  /** The request may or may not have taken effect, and this controller cannot tell which. */
  record OutcomeUnknown(String why) implements Reply {}

  /** The jobs, without their events or what they wait for. */
  record Listed(List<Status.Job> jobs) implements Reply {}

  /** Entries of a log, oldest first. Each begins with its time, and may have several lines. */
  record Logged(List<String> entries) implements Reply {}

  /** How often each stack was seen. Semicolons join its frames, the outermost first. */
  record Profiled(Map<String, Long> samples) implements Reply {}

  /** The serials of all revoked certificates. */
  record Revoked(List<Long> serials) implements Reply {}

  /**
   * That of the last {@link Request.ChangeToken}, if there was one.
   *
   * @param secretsInUse a hash of those that the leader gives to an outside ZooKeeper
   */
  record TokenSalt(Optional<Long> salt, Optional<Long> secretsInUse) implements Reply {}

  /** Published tables, in the order of their names. */
  record Tables(List<TableInfo> tables) implements Reply {}

  /** In the order of their names. */
  record KeptInputs(List<KeptInfo> inputs) implements Reply {}

  /**
   * A kept input with all its columns, encoded as a job is given it.
   *
   * @param fingerprints by the versions of its pieces
   */
  record OpenedKept(byte[] input, Map<Long, Long> fingerprints) implements Reply {}

  /** Encoded rows or values of a published table. */
  record Rows(byte[] bytes) implements Reply {}

  /** Small files, by name. */
  record Files(Map<String, byte[]> files) implements Reply {}

  /** Where a shard of a published table is, encoded. */
  record Located(byte[] location) implements Reply {}

  /** That version of a published table has been replaced or dropped. */
  record VersionGone() implements Reply {}

  /**
   * A backup or restore is under way.
   *
   * @param durableFiles those that have all their copies
   * @param problem what holds it up, or empty
   * @param again starts a backup of this very job or table again, whatever takes its name meanwhile
   */
  record Transferring(
      long copiedBytes,
      long totalBytes,
      int durableFiles,
      String problem,
      Optional<Request.BackUp> again)
      implements Reply {}

  /**
   * The data files of a backup are durable. This is one part of what describes them, with the size
   * and checksum of all.
   */
  record BackedUp(byte[] backup, int totalBytes, int checksum) implements Reply {}

  /** This leader has no such backup or restore: start it again. */
  record UnknownTransfer() implements Reply {}

  /** A part of a jar; an empty one if the rest has yet to arrive. */
  record Jar(JarPart part) implements Reply {}

  /** This node lacks the jar from this offset on. A client is to upload it, and ask again. */
  record JarMissing(int offset) implements Reply {}

  static Reply badInput(String message) {
    return new Refused(new Failure(Failure.Kind.BAD_INPUT, message, ""));
  }

  static Reply error(String message) {
    return new Refused(new Failure(Failure.Kind.ERROR, message, ""));
  }
}
