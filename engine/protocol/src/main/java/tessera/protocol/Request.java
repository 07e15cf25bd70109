package tessera.protocol;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import tessera.api.Row;

/**
 * What a client asks of the leader. Any may be answered by {@link Reply.NotLeader} or {@link
 * Reply.Refused}, or not at all, and any may be sent again.
 */
public sealed interface Request {
  /**
   * Answered by {@link Reply.Accepted} once the job is recorded, or by {@link Reply.JarMissing}. A
   * jar is named by its digest.
   *
   * @param replaces a submission of that name, which is cancelled if it has not stopped, but only
   *     once the new job's options and input have passed their checks
   * @param id is random, and is shared by the copies of one request, so that a refusal holds for
   *     all
   */
  record Submit(JobSpec spec, Unless unless, Optional<Long> replaces, Optional<Long> id)
      implements Request {
    /** When the job is not to be submitted. */
    public enum Unless {
      /** Only a job that is running, or holds updates, keeps its name. */
      NAME_IS_KEPT,
      /** Any other job has the name. Answered by {@link Reply.NameTaken}. */
      NAME_IS_USED,
      /**
       * The same job has stopped, and has been forgotten. Answered by {@link Reply.ResultChecked}.
       */
      IT_HAS_RUN,
      /**
       * As {@link #NAME_IS_KEPT}, but the job starts the failed one of its name afresh, and like a
       * resumed job replaces nothing that is newer than that.
       */
      IT_IS_OVERTAKEN
    }

    public Submit(JobSpec spec, Unless unless) {
      this(spec, unless, Optional.empty(), Optional.empty());
    }

    public Submit(JobSpec spec) {
      this(spec, Unless.NAME_IS_KEPT);
    }
  }

  /**
   * Asks whether a job has, or will have, the result of its input as it is now. Answered by {@link
   * Reply.ResultChecked}.
   *
   * @param id is random, and tells a repeat of this request from a later one
   * @param anyVersion asks only whether some version of each table and piece that it saved is there
   */
  record CheckResult(String job, long submission, long id, boolean anyVersion) implements Request {
    public CheckResult(String job, long submission, long id) {
      this(job, submission, id, false);
    }
  }

  /**
   * Asks for a job's events after the one with this serial, 0 for all. Answered by {@link
   * Reply.Progress} as soon as there is news, or within a second.
   */
  record Watch(String job, long afterSerial) implements Request {}

  /** Answered by {@link Reply.Described}. */
  record Describe() implements Request {}

  /**
   * Answered by {@link Reply.Accepted} once the job's end is recorded.
   *
   * @param submission if present, a job of that name with another one is left alone
   */
  record Cancel(String job, Optional<Long> submission) implements Request {
    public Cancel(String job) {
      this(job, Optional.empty());
    }
  }

  /** Answered by {@link Reply.JarMissing}, and by {@link Reply.Accepted} once all is on disk. */
  record PutJar(JarPart part) implements Request {}

  /** Answered by {@link Reply.Jar} or {@link Reply.JarMissing}. Nodes ask one another too. */
  record ReadJar(String digest, int offset) implements Request {}

  /**
   * From the leader to this worker process, which is to make the version its high-water mark.
   * Answered by {@link Reply.Accepted} once that is on its disk.
   */
  record SaveMark(Member worker, Message.MetadataVersion version) implements Request {}

  /**
   * Continues the job if it has failed. Answered by {@link Reply.Accepted}.
   *
   * @param submission if present, a job of that name with another one refuses the request
   * @param fromStore whether a checkpoint that has lost files gives way to its copy in the store
   * @param replacesLater whether the job may replace what later jobs have saved
   * @param id as that of a {@link Submit}
   */
  record Resume(
      String job,
      Optional<Long> submission,
      boolean fromStore,
      boolean replacesLater,
      Optional<Long> id)
      implements Request {
    public Resume(String job, Optional<Long> submission, boolean fromStore) {
      this(job, submission, fromStore, false, Optional.empty());
    }

    public Resume(String job, Optional<Long> submission) {
      this(job, submission, false);
    }

    public Resume(String job) {
      this(job, Optional.empty());
    }
  }

  /**
   * Asks which jobs have a name, so that a request which is repeated cannot reach a later one.
   * Answered by {@link Reply.Identified}.
   *
   * @param toControl whether a cancel or a resume is to follow, and so needs its role already
   */
  record Identify(String job, boolean toControl) implements Request {}

  /**
   * Asks for the {@code --store} of jobs that name none. Answered by {@link Reply.DefaultStore}.
   */
  record ReadDefaultStore() implements Request {}

  /** Answered by {@link Reply.Specified}. */
  record Specify(String job) implements Request {}

  /**
   * Encoded requests to one of a job's services. Answered by {@link Reply.Served} or {@link
   * Reply.Oversized} once all are saved, or by {@link Reply.Busy}, which does not say whether they
   * were handled. A refusal means that this copy of the call changed nothing.
   *
   * @param submission if present, a job of that name with another one refuses the call
   * @param isQuery the sender's word that it changes nothing, so that it need not wait as updates
   *     do. It gives no permission
   */
  record Call(
      String job, Optional<Long> submission, String service, List<byte[]> requests, boolean isQuery)
      implements Request {
    /** The leader refuses a call of more {@link #bytes}. */
    public static final int MOST_BYTES = 8 << 20;

    /** Counted for the call and for each request, so that empty ones are bounded too. */
    public static final int OVERHEAD_BYTES = 48;

    public Call(String job, Optional<Long> submission, String service, List<byte[]> requests) {
      this(job, submission, service, requests, /* isQuery= */ false);
    }

    public Call(String job, String service, List<byte[]> requests) {
      this(job, Optional.empty(), service, requests);
    }

    public long bytes() {
      return OVERHEAD_BYTES + requests.stream().mapToLong(Call::bytesOf).sum();
    }

    /** What one request adds to a call's {@link #bytes}. */
    public static long bytesOf(byte[] request) {
      return (long) OVERHEAD_BYTES + request.length;
    }
  }

  /**
   * Moves a worker's partitions away without a rollback, and gives it no more until it restarts.
   * Answered by {@link Reply.Accepted} once nothing needs the worker, and {@link Reply.Busy}
   * before.
   */
  record Drain(String worker) implements Request {}

  /**
   * Ends the wait of a leader whose records may lack confirmed writes. Answered by {@link
   * Reply.Accepted} once a leader is at work.
   */
  record AcceptRecords() implements Request {}

  /**
   * From a scheduler that will end a worker by itself: as SIGTERM to that worker. It is answered
   * with {@link Reply.Busy} until the worker has handed everything over.
   */
  record GiveNotice(String worker) implements Request {}

  /** Answered by {@link Reply.Listed}, at a cost that does not grow with the workers. */
  record ListJobs() implements Request {}

  /**
   * Asks for the end of a worker's or a controller's log. Answered by {@link Reply.Logged}.
   *
   * @param job only what concerns this job; empty for all
   */
  record Log(String node, String job, int entries) implements Request {}

  /**
   * Samples a job's executor on one worker. Answered by {@link Reply.Busy} meanwhile, and then by
   * {@link Reply.Profiled}.
   *
   * @param id is random, and tells a repeat of this request from a later one
   */
  record Profile(String worker, long job, long id, int seconds) implements Request {
    public static final int MOST_SECONDS = 600;
  }

  /**
   * Revokes a certificate for good. Answered by {@link Reply.Accepted} once that is recorded.
   *
   * @param force even if a node still uses it
   */
  record Revoke(long serial, boolean force) implements Request {}

  /** Answered by {@link Reply.Revoked}. */
  record ListRevoked() implements Request {}

  /**
   * Changes the dashboard's token, which a revoked node knows. Answered by {@link Reply.Accepted}.
   *
   * @param salt is random
   */
  record ChangeToken(long salt) implements Request {}

  /** Answered by {@link Reply.TokenSalt}. */
  record ReadTokenSalt() implements Request {}

  /**
   * About published tables. One that names a version may be answered by {@link Reply.VersionGone}.
   */
  sealed interface OfTables extends Request {}

  /** Answered by {@link Reply.Tables}, with the latest version of each. */
  record ListTables() implements OfTables {}

  /** Answered by {@link Reply.Tables}, with the table's latest version alone. */
  record DescribeTable(String name) implements OfTables {}

  /** Answered by {@link Reply.Tables}: the live version, and then the others that are kept. */
  record ListVersions(String name) implements OfTables {}

  /** Answered by {@link Reply.NewestVersion}. */
  record IdentifyTable(String name) implements OfTables {}

  /** Answered by {@link Reply.Tables} with that version alone, or by {@link Reply.VersionGone}. */
  record DescribeVersion(String name, long version) implements OfTables {}

  /**
   * Makes a kept version live. Answered by {@link Reply.Tables}, with that version under its new
   * number, once that is recorded.
   *
   * @param from the version that must be live, so that a repeat changes nothing
   * @param to empty for a rollback to the version that was live before
   */
  record PromoteVersion(String name, long from, Optional<Long> to) implements OfTables {}

  /**
   * Drops all versions of a table, or none. Answered by {@link Reply.Accepted} once it is recorded
   * that all which the client saw is gone, so a repeat succeeds and leaves a later table alone.
   * Refused if the table keeps some of that beside a later version.
   *
   * @param version the greatest that the client saw
   */
  record DropTable(String name, long version) implements OfTables {}

  /**
   * Answered by {@link Reply.Rows} with the keys' values.
   *
   * @param fingerprint that of the {@link TableInfo} which the keys were encoded for
   * @param latestOnly whether a version that has been replaced counts as gone
   * @param replyBytes the most that the reply can take, which is reserved for it
   */
  record Lookup(long version, long fingerprint, boolean latestOnly, long replyBytes, byte[] keys)
      implements OfTables {
    public static final int MOST_KEYS = 1 << 14;

    /** A lookup of more {@link #bytes} takes no further key. */
    public static final int FULL_BYTES = 1 << 20;

    /** The leader refuses a lookup of more. A full one's last key and row fit. */
    public static final int MOST_BYTES = 2 * FULL_BYTES + Row.MAX_BYTES;

    public long bytes() {
      return keys.length + Math.max(0, Math.min(replyBytes, MOST_BYTES + 1));
    }
  }

  /**
   * Answered by {@link Reply.Rows} with its first rows, if the version has these columns.
   *
   * @param fingerprint that of the {@link TableInfo}, unless an HTTP client gave none
   */
  record ReadSegment(
      long version,
      Optional<Long> fingerprint,
      List<Row.Type> columns,
      int shard,
      int segment,
      int maxRows)
      implements OfTables {
    /** In place of a segment's number: the extra one that repeats the shard's greatest rows. */
    public static final int TOP = -1;

    /** The shard's Parquet segments count down from this. Each is read whole. */
    public static final int FIRST_PARQUET = -2;

    public ReadSegment(TableInfo table, int shard, int segment, int maxRows) {
      this(
          table.version(),
          Optional.of(table.fingerprint()),
          table.columns(),
          shard,
          segment,
          maxRows);
    }
  }

  /** Answered by {@link Reply.Files} with those that the publishing job's program wrote. */
  record ReadTableFiles(long version, long fingerprint) implements OfTables {}

  /**
   * A range of one part of a kept input. Answered by {@link Reply.Rows} or {@link
   * Reply.VersionGone}.
   *
   * @param checksum the range's CRC-32C, if the client knows it. A wrong one costs only time
   */
  record ReadKept(
      long version,
      long fingerprint,
      int shard,
      long offset,
      int length,
      Optional<Integer> checksum)
      implements OfTables {
    public static final int MOST_BYTES = 1 << 20;
  }

  /** From an executor. Answered by {@link Reply.Located}. */
  record LocateShard(long version, int shard) implements OfTables {}

  /** From the leader or an executor, to a worker. Answered by {@link Reply.Rows}. */
  record ReadShard(byte[] read) implements OfTables {}

  /**
   * To a worker or an executor, for part of a saved file. Answered by {@link Reply.Accepted} with
   * the bytes as its payload, or refused if the holder does not have them.
   *
   * @param onward the address of the worker that it is to ask in turn; empty for its own disk
   */
  record ReadRange(String onward, long dataset, SavedFileName file, long offset, int length)
      implements OfTables {
    /** The same read, as its holder is asked for it. */
    public ReadRange direct() {
      return new ReadRange("", dataset, file, offset, length);
    }
  }

  /**
   * To a worker outside an epoch: the next bytes of a saved file. A repeat changes nothing. The
   * last is accepted only once the file is durable.
   */
  record AppendRange(long dataset, SavedFileName file, long offset, byte[] bytes, boolean last)
      implements OfTables {}

  /**
   * About kept inputs. A change names the versions of its pieces, so that a repeat leaves later
   * ones alone.
   */
  sealed interface OfKept extends Request {}

  /** Answered by {@link Reply.KeptInputs}. */
  record ListKept() implements OfKept {}

  /** Answered by {@link Reply.OpenedKept}. */
  record OpenKept(String name) implements OfKept {}

  /**
   * As {@link DropTable}. With the base go all columns. Refused if that would drop a later column,
   * or if a change has carried one of the pieces over into a later version.
   *
   * @param pieces the greatest version that each may have
   */
  record DropKept(String name, Map<String, Long> pieces) implements OfKept {}

  /**
   * Replaces pieces that are lost by the older ones in the store. Answered as {@link DropKept} is.
   */
  record RollBackKept(String name, Map<String, Long> pieces) implements OfKept {}

  /** From the leader to a worker, about what it kept as a witness before an upgrade. */
  sealed interface OfWitness extends Request {}

  /** Answered by {@link Reply.Files} with nothing. */
  record DeleteWitnessFiles() implements OfWitness {}

  /** Answered by {@link Reply.Files} with every part's name, and no contents. */
  record ListCopyParts() implements OfWitness {}

  /** Answered by {@link Reply.Files} with the part, or with nothing if it is gone. */
  record ReadCopyPart(String name) implements OfWitness {}

  /**
   * About a backup or a restore. Answered by {@link Reply.Transferring} until it has finished. The
   * id is chosen at random by the client.
   */
  sealed interface OfBackups extends Request {
    /** An encoded backup holds its job's history, so it travels in parts of this size. */
    int PART_BYTES = 512 << 10;

    long id();
  }

  /**
   * Starts to copy saved data into an existing directory. Ends with {@link Reply.BackedUp}.
   *
   * @param submission if present, no job with another one is meant
   * @param volumes what the client sees at the directory's parent
   */
  record BackUp(
      long id, String name, Kind kind, Optional<Long> submission, String location, Volumes volumes)
      implements OfBackups {
    public BackUp(long id, String name, Kind kind, String location) {
      this(id, name, kind, Optional.empty(), location, Volumes.NONE);
    }

    /** What the name may be that of. */
    public enum Kind {
      ANY,
      JOB,
      TABLE,
      GRAPH
    }
  }

  /**
   * Starts to restore an encoded backup. Ends with {@link Reply.Accepted} once that is recorded.
   *
   * @param location the directory of its data files
   * @param offset how much of the backup was sent ahead, by {@link PutBackup}
   * @param backup the rest of it
   * @param overwrite whether it may replace a published table
   * @param formerJar the digest of the jar that saved the job, if another replaces it and the
   *     backup does not say what it declared, or whether a codec was its own
   * @param checksNewJar whether another jar replaces the backup's, and nobody vouches for it
   * @param unchecked whether the user vouches for codecs that differ from the saved ones
   * @param store where a table or a graph is to be copied, or empty. A job has its own
   * @param volumes what the client sees on the way to that
   * @param timeoutMillis how long a job's admission may wait for a mount
   */
  record Restore(
      long id,
      String name,
      String location,
      int offset,
      byte[] backup,
      boolean overwrite,
      Optional<byte[]> formerJar,
      boolean checksNewJar,
      boolean unchecked,
      String store,
      Volumes volumes,
      long timeoutMillis)
      implements OfBackups {
    public Restore(long id, String name, String location, byte[] backup, boolean overwrite) {
      this(
          id,
          name,
          location,
          0,
          backup,
          overwrite,
          Optional.empty(),
          false,
          false,
          "",
          Volumes.NONE,
          Long.MAX_VALUE);
    }
  }

  /**
   * Sends a part of a large backup ahead of its {@link Restore}. Either is answered by {@link
   * Reply.UnknownTransfer} if an earlier part is missing.
   */
  record PutBackup(long id, int offset, byte[] part) implements OfBackups {}

  /** Asks for a later part of what {@link Reply.BackedUp} began. */
  record ReadBackup(long id, int offset) implements OfBackups {}

  /**
   * Asks how far a backup or restore has come. May be answered by {@link Reply.UnknownTransfer}.
   */
  record PollTransfer(long id) implements OfBackups {}
}
