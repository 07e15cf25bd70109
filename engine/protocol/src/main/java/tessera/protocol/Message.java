package tessera.protocol;

import java.util.List;
import java.util.Map;
import java.util.Optional;

/** What one node sends another. Any of these may be lost; an {@link Envelope} is then resent. */
public sealed interface Message {
  /**
   * The first frame from whoever made a connection, the answer to that, and a keep-alive.
   *
   * @param address where it listens; empty for a client
   */
  record Hello(String address) implements Message {}

  /**
   * One message in the reliable stream between two members of an epoch.
   *
   * @param sender its number in the epoch, or {@link EpochPlan#LEADER}
   * @param sequence from 1; 0 if this only acknowledges, and then there is no body
   * @param received how many messages the sender has had from the receiver
   */
  record Envelope(
      long job, long epoch, int sender, long sequence, long received, Optional<EpochMessage> body)
      implements Message {}

  /**
   * From a worker to every controller, directly or through heartbeat relays, about every second or
   * more often.
   *
   * @param beat counts this process's heartbeats, so that copies and late ones can be told
   * @param confirmed the latest that a {@link Directive} has named
   * @param disk the id of its state directory
   * @param machine equal for the nodes of one machine, whatever their addresses
   * @param graceMillis present once it has been given notice: it exits so long after that at most
   * @param leaderlessMillis for the latest terms, from the last word of the leader before to the
   *     first of theirs
   */
  record Heartbeat(
      Member worker,
      Identity identity,
      long beat,
      long pid,
      String stateDirectory,
      Processes processes,
      MetadataVersion seen,
      MetadataVersion confirmed,
      long disk,
      List<JobProgress> jobs,
      List<ReplicaReport> replicaReports,
      String diskProblem,
      Optional<Long> graceMillis,
      Map<Long, Long> leaderlessMillis,
      long machine,
      DiskSpace diskSpace)
      implements Message {}

  /** What the leader knows of a worker's saved files, once it has given notice. */
  enum HandOver {
    /** It may hold the only copy of something. So does a worker whose notice is not yet known. */
    PENDING,
    /** Workers that stay, or the store, have a copy of all that it holds. */
    COPIED,
    /** Nothing needs it any more. */
    RELEASED
  }

  /**
   * The leader's reply to a heartbeat: everything that the worker should run, keep and copy.
   *
   * @param confirmed the last version of which the leader may have confirmed anything
   * @param horizon a job or a dataset whose id is below this and that is not listed has been
   *     forgotten
   * @param handOver how far a worker that is leaving has got
   */
  record Directive(
      String leader,
      MetadataVersion version,
      MetadataVersion confirmed,
      long horizon,
      int heartbeatTicks,
      HeartbeatRoute route,
      List<JobDirective> jobs,
      List<Retention> datasets,
      List<ReplicaTask> replicaTasks,
      Processes.Requests executors,
      HandOver handOver)
      implements Message {
    public Optional<JobDirective> about(long job) {
      return jobs.stream().filter(each -> each.job() == job).findFirst();
    }
  }

  /**
   * From a heartbeat relay to every controller: the heartbeats that it has received since its last
   * such message.
   *
   * @param refusing workers whose connections to it closed, and whose ports then refused another
   */
  record Heartbeats(String heartbeatRelay, List<Heartbeat> heartbeats, List<Member> refusing)
      implements Message {}

  /** From the leader to a heartbeat relay, and from there to the workers that they are for. */
  record Directives(List<Directive> directives) implements Message {}

  /** From a controller that misses a worker's heartbeats: it is to send them directly. */
  record HeartbeatProbe(String controller) implements Message {}

  /**
   * A controller's heartbeat: to the others, and from a standby in answer to a heartbeat.
   *
   * @param all every controller's address, for workers that started before the cluster grew
   * @param hears the addresses of the controllers whose heartbeats reach it
   * @param voting whether it is in touch with its ensemble, and so could be elected
   * @param listed whether it has caught up, or has a problem to report
   * @param fit whether it hears a worker and can start drivers, as a leader must
   * @param jars the stamp of each jar on its disk, by digest
   */
  record ControllerHeartbeat(
      Status.ControllerInfo controller,
      List<String> all,
      List<String> hears,
      boolean voting,
      boolean listed,
      boolean fit,
      Map<String, Long> jars,
      Optional<SidecarJobs> sidecars,
      Optional<JarsInUse> jarsInUse,
      Optional<DiskReport> disk)
      implements Message {
    public ControllerHeartbeat with(DiskReport report) {
      return new ControllerHeartbeat(
          controller,
          all,
          hears,
          voting,
          listed,
          fit,
          jars,
          sidecars,
          jarsInUse,
          Optional.of(report));
    }
  }

  /**
   * The part of a {@link Heartbeat} that a controller sends as a holder of saved files. The leader
   * sends it a {@link Directive}, as to a worker.
   */
  record DiskReport(Member holder, long machine, List<ReplicaReport> replicaReports) {}

  /**
   * From the leader: each jar that controllers are to keep, and the stamp since which.
   *
   * @param offered those of them that no job has, and that a client may be waiting for
   */
  record JarsInUse(long stamp, Map<String, Long> since, List<String> offered) {}

  /** From the leader of a term: the jobs that have a process beside every controller. */
  record SidecarJobs(long term, List<JobSpec> jobs) {}

  /**
   * From a client, or from the leader on behalf of one. The answer comes on the same connection,
   * with the same id.
   */
  record ClientRequest(long id, Request request) implements Message {}

  /**
   * From a controller to the leader: a request that came over the HTTP API. It is answered like a
   * {@link ClientRequest}, under the role and the limits of the client's own certificate.
   */
  record ForwardedRequest(Identity client, boolean anyOwner, ClientRequest request)
      implements Message {}

  /** From a client: a request that may also cancel, drop or replace what others own. */
  record AnyOwnerRequest(ClientRequest request) implements Message {}

  /** To a client. */
  record ClientReply(long id, Reply reply) implements Message {}

  /** A whole frame on its way round a broken path. All three are workers' addresses. */
  record Detour(String from, String via, String to, byte[] frame) implements Message {}

  /** Asks a neighbour which of these addresses it has connections to. */
  record DetourRequest(List<String> addresses) implements Message {}

  /** The sender could carry a detour to these addresses. */
  record DetourOffer(String via, List<String> addresses) implements Message {}

  /**
   * Where a worker is to send its heartbeats.
   *
   * @param beat the heartbeat that this answers
   * @param direct whether to the controllers themselves, besides any heartbeat relays
   * @param working the heartbeat relays through which the leader has lately heard the worker
   */
  record HeartbeatRoute(
      Member worker,
      long beat,
      boolean direct,
      List<String> heartbeatRelays,
      List<String> working) {
    /** A worker relies on heartbeat relays alone only while it can lose one. */
    public static final int MIN_RELAYS = 2;
  }

  /**
   * A version of the metadata store: the leader's term, and how many writes there have ever been.
   *
   * @param author tells this term from one of the same number, in a store that was since erased or
   *     rolled back
   */
  record MetadataVersion(long term, long revision, long author) {
    public static final MetadataVersion NONE = new MetadataVersion(0, 0, 0);
  }

  /**
   * What a worker must keep of one job.
   *
   * @param epoch all before this one have ended
   * @param member whether the worker has, or may yet have, a part in the job
   * @param slowHosts machines whose replicas of input and output files are to be avoided
   */
  record JobDirective(long job, long epoch, boolean member, List<String> slowHosts) {}

  /**
   * What a worker must keep of one directory of checkpoint files.
   *
   * @param deletableBefore files whose names have a lower stamp may be deleted, except those in
   *     {@code keep}
   */
  record Retention(long dataset, long deletableBefore, List<SavedFileName> keep) {}

  /**
   * A checkpoint file for a worker to copy or check. It is repeated until its result has been
   * heard.
   */
  record ReplicaTask(long id, byte[] work) {}

  /** The result of a {@link ReplicaTask}. It is repeated for as long as the task is. */
  record ReplicaReport(long task, Outcome outcome, String problem) {
    /** How a task ended. */
    public enum Outcome {
      DONE,
      /**
       * The checkpoint file that was to be copied or checked is missing, corrupt or out of reach.
       */
      UNREADABLE,
      /** It has not ended, and has fetched more since the last heartbeat. */
      ADVANCED,
      /** The worker could not do it, as on a full disk. */
      FAILED,
      /** Of no task: the worker lacks a file that it is to keep. The problem is its file's name. */
      MISSING,
      /** Of no task: its process has yet to look for its files, or lacks more than it reports. */
      UNLISTED,
      /** Of no task: the worker's disk cannot be read at all, so none of its copies counts. */
      DISK_UNREADABLE
    }
  }

  /**
   * How one job stands on one worker.
   *
   * @param health the latest sample of its machine
   * @param mutableBytes the part of its tables that must be in memory; input tables may be in files
   * @param hotKeys the few that this worker sends most updates to
   * @param unreachable workers, by name, that have long acknowledged nothing; the controller is ""
   * @param saveProblem why the checkpoint in flight is delayed here, or empty
   * @param commitMarkers how many finished shares of the output it has found or made in this epoch
   * @param temporaryBytes what it has written to temporary files in this epoch
   */
  record JobProgress(
      long job,
      long epoch,
      long step,
      Activity activity,
      List<Timing> timings,
      Health health,
      Map<String, Long> tableBytes,
      long mutableBytes,
      List<HotKey> hotKeys,
      List<String> unreachable,
      String saveProblem,
      int commitMarkers,
      long temporaryBytes,
      Optional<Failure> failure) {}

  /**
   * How long one of a worker's latest steps spent in its own work, and then waiting for messages.
   */
  record Timing(long step, long computeMicros, long exchangeMicros, long bytesReceived) {}
}
