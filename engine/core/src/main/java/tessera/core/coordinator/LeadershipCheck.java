package tessera.core.coordinator;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import tessera.core.metadata.Term;
import tessera.core.spi.RecordGate.Need;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.spi.Scheduler;

/**
 * Delays replies that a client would take as final until a write to the metadata store shows that
 * this controller still leads, as Raft's ReadIndex does. Otherwise a deposed leader could say that
 * a running job does not exist, or that a worker in use can be removed. When the term ends, every
 * client that still waits is sent to the next leader. A reply that confirms a change also waits for
 * the cluster's store. Runs on the event loop.
 */
final class LeadershipCheck {
  private final Term term;
  private final Scheduler scheduler;
  private final Set<Consumer<Reply>> waiting = new LinkedHashSet<>();

  LeadershipCheck(Term term, Scheduler scheduler) {
    this.scheduler = scheduler;
    this.term = term;
  }

  /** Wraps the client's callback so that it gets no stale final reply. */
  Consumer<Reply> guard(Request request, Consumer<Reply> client) {
    waiting.add(client);
    return reply -> {
      if (reply instanceof Reply.Described || request.equals(new Request.Specify(""))) {
        // Status must say what the writes are waiting for. A client first asks for no job, to find
        // the leader.
        term.confirmLeadership(() -> answer(client, reply));
      } else if (mayBeStale(request, reply)) {
        term.confirm(() -> answerOnceStored(request, client, reply));
      } else {
        answerOnceStored(request, client, reply);
      }
    };
  }

  /** It asks the gate itself, since a leader that has halted its term must still say why. */
  private void answerOnceStored(Request request, Consumer<Reply> client, Reply reply) {
    needOf(request, reply)
        .ifPresentOrElse(
            need -> term.gate().await(need, () -> answer(client, reply)),
            () -> answer(client, reply));
    if (request instanceof Request.Submit submit && waiting.contains(client)) {
      String job = submit.spec().name();
      scheduler.schedule(Admissions.STORE_PATIENCE, () -> answer(client, notStored(job)));
    }
  }

  /** The store failed just as the job was recorded, so it is too late to refuse it. */
  private Reply notStored(String job) {
    return new Reply.OutcomeUnknown(
        "%s runs, but would be lost with the controllers, since %s; follow it with --attach, or cancel it"
            .formatted(job, term.gate().problem()));
  }

  /**
   * What a reply needs of the cluster's store, if it confirms a change or shows data. An operator
   * can cancel, drain and revoke during an outage, and run jobs that have another store.
   */
  private Optional<Need> needOf(Request request, Reply reply) {
    if (reply instanceof Reply.NotLeader || reply instanceof Reply.Busy) {
      return Optional.empty();
    }
    Optional<Need> toRead = Optional.of(Need.OWNED).filter(_ -> showsLatestData(request));
    if (!(reply instanceof Reply.Accepted || reply instanceof Reply.Tables)) {
      return toRead;
    }
    return switch (request) {
      case Request.Submit submit ->
          Optional.of(
              submit.spec().store().equals(term.gate().store())
                  ? Need.STORED
                  : Need.STORED_UNLESS_AWAY);
      case Request.PromoteVersion _,
          Request.DropTable _,
          Request.DropKept _,
          Request.RollBackKept _,
          Request.Restore _,
          Request.PollTransfer _ ->
          Optional.of(Need.STORED);
      case Request.Cancel _, Request.Resume _, Request.Revoke _, Request.ChangeToken _ ->
          Optional.of(Need.STORED_UNLESS_AWAY);
      default -> toRead;
    };
  }

  /** Whether a cluster that has been replaced could give a stale answer. Versions never change. */
  static boolean showsLatestData(Request request) {
    return switch (request) {
      case Request.Lookup lookup -> lookup.latestOnly();
      case Request.ReadSegment _, Request.ReadTableFiles _, Request.LocateShard _ -> false;
      case Request.ReadKept _ -> false;
      case Request.Call _, Request.OfTables _, Request.OfKept _, Request.BackUp _ -> true;
      case Request.CheckResult _ -> true;
      default -> false;
    };
  }

  void close() {
    List.copyOf(waiting).forEach(client -> answer(client, new Reply.NotLeader()));
  }

  private void answer(Consumer<Reply> client, Reply reply) {
    if (waiting.remove(client)) {
      client.accept(reply);
    }
  }

  /**
   * "Done", a job's state and the first events may belong to an earlier job of the same name.
   * Replies to service calls need no check, because they already wait for a checkpoint's write.
   */
  private static boolean mayBeStale(Request request, Reply reply) {
    return switch (reply) {
      case Reply.Refused _, Reply.ResultChecked _, Reply.Tables _, Reply.VersionGone _ -> true;
      case Reply.Listed _, Reply.Specified _, Reply.Identified _, Reply.Revoked _ -> true;
      case Reply.KeptInputs _, Reply.OpenedKept _, Reply.NewestVersion _, Reply.TokenSalt _ -> true;
      case Reply.Accepted _ -> !(request instanceof Request.Submit);
      case Reply.Progress progress ->
          progress.state().stopped()
              || (request instanceof Request.Watch watch
                  && watch.afterSerial() == 0
                  && !progress.events().isEmpty());
      default -> false;
    };
  }
}
