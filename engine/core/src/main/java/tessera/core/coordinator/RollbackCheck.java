package tessera.core.coordinator;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import tessera.core.metadata.Term;
import tessera.core.task.TickClock;
import tessera.core.task.Ticks;
import tessera.protocol.Message.Heartbeat;
import tessera.protocol.Message.MetadataVersion;
import tessera.protocol.Reply;
import tessera.protocol.Request;

/**
 * Decides whether a new leader may use the metadata that it found. It may not if the metadata has
 * another format, or if a worker has seen a version that is not in its lineage, which means that
 * the store was rolled back or erased. Runs on the event loop.
 */
final class RollbackCheck {
  /**
   * Why a leader must do nothing at all.
   *
   * @param deposed whether another controller may merely have taken over
   */
  record Halt(String reason, boolean deposed) {}

  /** How long the other controllers get to find, on their disks, the records that these lack. */
  private static final int SEARCH_TICKS = 10 * Ticks.PER_SECOND;

  private final Term term;
  private final TickClock clock;

  /** Until then clients are to ask again, since a leader with all the records may yet follow. */
  private long hopefulUntil;

  /** Workers that have reported a version from this term, and so cannot have seen a later one. */
  private final Set<String> following = new HashSet<>();

  private final Map<String, Heartbeat> marks = new TreeMap<>();
  private Optional<MetadataVersion> lacked = Optional.empty();
  private Optional<Halt> halt;
  private Runnable accept = () -> {};

  RollbackCheck(Term term, TickClock clock) {
    this.clock = clock;
    this.term = term;
    halt = term.incompatibility().map(reason -> new Halt(reason, false));
  }

  /** Once present, it stays for the rest of the term. */
  Optional<Halt> halt() {
    return halt;
  }

  /** Why it has halted, if that is because another cluster has its records. */
  Optional<String> replaced() {
    return term.inherited(Term.REPLACED, String.class);
  }

  /**
   * Halts a leader that stands in while its {@link Takeover} waits.
   *
   * @param accept takes an operator's word that the wait is to end
   */
  void await(String reason, Runnable accept) {
    this.accept = accept;
    halt = Optional.of(new Halt(reason, false));
    hopefulUntil = Long.MAX_VALUE;
  }

  /** What a halted leader tells a client. */
  Reply replyTo(Request request, Halt cause) {
    if (cause.deposed) {
      return new Reply.NotLeader();
    }
    if (request instanceof Request.AcceptRecords) {
      // The client asks again, and is answered by the leader that has recorded the new disks.
      accept.run();
    }
    // A client first asks for no job, to find the leader. Status and drains must reach this one.
    return clock.now() < hopefulUntil && !request.equals(new Request.Specify(""))
        ? new Reply.NotLeader(cause.reason, List.of())
        : Reply.error(cause.reason);
  }

  /** Checks the version that a worker has seen. Returns the halt if this call caused it. */
  Optional<Halt> check(Heartbeat heard) {
    Optional<Halt> caused = haltFor(heard);
    Heartbeat before = marks.put(heard.worker().name(), heard);
    if (halt.isPresent() && (before == null || !before.seen().equals(heard.seen()))) {
      recordLack();
    }
    return caused;
  }

  /**
   * Has these records give way to any that have the latest of the marks. They do not if more
   * workers have followed them since, as after an operator chose to go on from them.
   */
  private void recordLack() {
    List<MetadataVersion> ahead =
        marks.values().stream().filter(term::isBehind).map(Heartbeat::seen).toList();
    Optional<MetadataVersion> latest =
        ahead.stream()
            .max(Comparator.comparingLong(MetadataVersion::revision))
            .filter(mark -> mark.revision() > 0 && followersSince(mark) <= ahead.size());
    if (!latest.equals(lacked)) {
      lacked = latest;
      hopefulUntil = Math.max(hopefulUntil, clock.now() + SEARCH_TICKS);
      term.recordLack(latest);
    }
  }

  private long followersSince(MetadataVersion mark) {
    return marks.values().stream()
        .filter(each -> each.seen().term() > mark.term() && !term.isBehind(each))
        .count();
  }

  private Optional<Halt> haltFor(Heartbeat heard) {
    String worker = heard.worker().name();
    if (heard.seen().author() == term.version().author()) {
      following.add(worker);
    }
    if (halt.isPresent() || following.contains(worker) || !term.isBehind(heard)) {
      return Optional.empty();
    }
    String reason =
        worker
            + " has seen a later record than the controllers have: their state is old or was erased, and going on"
            + " could undo saved work. Put their state back, or give the cluster the store that it last had, or erase the workers' state too to start afresh."
            + " If it is the worker that has followed a wrong state, stop or erase only that worker, and restart the leader";
    halt = Optional.of(new Halt(reason, true));
    // A successor would have fenced this write before it told the worker anything.
    term.confirmLeadership(() -> halt = Optional.of(new Halt(reason, false)));
    return halt;
  }
}
