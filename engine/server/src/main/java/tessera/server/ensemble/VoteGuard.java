package tessera.server.ensemble;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tessera.core.metadata.Ancestry;
import tessera.protocol.Message.MetadataVersion;
import tessera.server.ensemble.RecoveryMessage.ConstraintAction;

/**
 * The leader election guard: decides when this ZooKeeper member may count towards a quorum. It
 * follows the recovery protocol of Viewstamped Replication (Liskov and Cowling, 2012).
 *
 * <pre>
 * starting --its disk is read--> recovering --enough members have replied--> voting
 * voting --the elected leader has all that they may have--> serving, and caught up from now on
 * voting --it may not--> voting again
 * any state --the server stops--> starting
 * </pre>
 *
 * <p>A member that starts cannot know whether its disk still holds what it once acknowledged. So
 * until it has served once, it leads or follows only if the leader's history reaches as far as that
 * of any member with which it might have formed a quorum. It must have heard, since it started:
 *
 * <ul>
 *   <li>from all the others; or
 *   <li>from a majority that is serving without it, which {@link Candidacy} makes safe; or
 *   <li>from every partner of its {@link QuorumConstraint}, each of which still holds that.
 * </ul>
 *
 * {@code verification/faults/model/} checks the rules for three and for five members, and what goes
 * wrong without each.
 */
final class VoteGuard {
  private final int self;
  private int members;
  private final Map<Integer, MemberState> heard = new TreeMap<>();
  private final Map<Integer, Disk> disks = new TreeMap<>();
  private final Map<Integer, Proofs> proofs = new TreeMap<>();

  /** The disks whose logs the first leader that this member served with was seen to reach. */
  private Map<Integer, Disk> sources = Map.of();

  private long incarnation = ThreadLocalRandom.current().nextLong();
  private boolean outgrown;
  private @Nullable MemberState own;

  /** A version that this member's history lacks, and another has; see {@link Branches}. */
  private Optional<MetadataVersion> superseded = Optional.empty();

  /** Of this member's history, once it has a state. */
  volatile Ancestry ancestry = Ancestry.NONE;

  final WriteLeases leases = new WriteLeases();

  /** Gives this member's {@link DiskId}. */
  volatile LongSupplier disk = () -> 0;

  /** The member then tells nobody its state, so that the others take it for absent. */
  volatile boolean diskHung;

  /** How many members this one's cluster directory names; see {@link Growth}. */
  volatile int planned;

  /** Whether this member of three counts no write as done on two disks; see {@link Growth}. */
  volatile boolean insisting;

  /** Whether this member has served since it started, and so can trust its own history. */
  private boolean caughtUp;

  /** The winner of the latest election, whether or not this member then followed it. */
  private int leader;

  private LongSupplier lastProposed = () -> 0;
  private volatile @Nullable QuorumConstraint constraint;

  /**
   * Whether the constraint is from before a restart. It may have been broken after one partner let
   * go of it, so nobody is asked to hold it anew.
   */
  private boolean inherited;

  /** The constraints of this member that others say they hold. */
  private final Map<Integer, QuorumConstraint> held = new TreeMap<>();

  /**
   * A member's promise that, past a log position, it joins no quorum without one of the partners,
   * who make a bare majority with it. While the rest are away, the partners therefore know of every
   * write that this member may have acknowledged. It counts only while all of them hold it. They
   * keep it in memory only, because any disk might be rolled back.
   *
   * @param disk the {@link DiskId} with which it was given
   * @param revocable whether the promise ends once the partners' ports refuse connections. A
   *     firewall can feign that, so it then counts only while this member still has that disk
   */
  record QuorumConstraint(List<Integer> partners, LogPosition from, long disk, boolean revocable) {}

  /** A member's {@link DiskId}, and the version of the records on it. */
  record Disk(long id, Optional<MetadataVersion> version) {}

  /** A {@link tessera.core.metadata.Provenance}, by the members' ids. */
  record Proofs(Map<Integer, Long> sources, List<Map<Integer, Long>> leases) {}

  VoteGuard(int self, int members) {
    this.self = self;
    this.members = members;
    planned = members;
  }

  synchronized int members() {
    return members;
  }

  /** Is called while the server is stopped. */
  synchronized void growTo(int count) {
    members = count;
    outgrown = false;
    constraint = null;
    restart();
  }

  /** The member has stopped, and will trust neither its disk nor what it heard before. */
  synchronized void restart() {
    incarnation++;
    leases.clear();
    own = null;
    ancestry = Ancestry.NONE;
    caughtUp = false;
    heard.clear();
    sources = Map.of();
    held.clear();
  }

  synchronized void setState(MemberState memberState) {
    own = memberState;
    caughtUp |= memberState.serving();
    notifyAll();
  }

  /** Empty until the disk has been read. */
  synchronized Optional<MemberState> memberState() {
    return Optional.ofNullable(own);
  }

  synchronized void hear(int member, MemberState memberState) {
    heard.put(member, memberState);
    notifyAll();
  }

  synchronized void hearOfDisk(int member, Disk its, Proofs theirs) {
    disks.put(member, its);
    proofs.put(member, theirs);
  }

  /**
   * This member's disk, and those of the members that serve in its epoch. What another said before
   * it joined is of no use, since joining may have replaced its history.
   */
  synchronized Map<Integer, Long> servingDisks() {
    Map<Integer, Long> serving = idsOf(disks, _ -> true);
    serving.keySet().removeIf(member -> !servesWith(member));
    serving.put(self, disk.getAsLong());
    return serving;
  }

  private static Map<Integer, Long> idsOf(Map<Integer, Disk> all, Predicate<Disk> counts) {
    Map<Integer, Long> ids = new TreeMap<>();
    all.forEach(
        (member, its) -> {
          if (counts.test(its)) {
            ids.put(member, its.id);
          }
        });
    return ids;
  }

  synchronized Proofs ownProofs() {
    List<Map<Integer, Long>> covered = new ArrayList<>();
    for (Map<Integer, Long> others : leases.coveredSince(servingDisks().keySet())) {
      Map<Integer, Long> all = new TreeMap<>(others);
      all.put(self, disk.getAsLong());
      covered.add(all);
    }
    // Elections raise the epoch of older records too, so a log can reach beyond a better one.
    return new Proofs(
        idsOf(sources, source -> source.version.stream().allMatch(ancestry::accountsFor)), covered);
  }

  /** Those of the members that have the {@link #servingDisks}. */
  synchronized Map<Integer, Proofs> servingProofs() {
    Map<Integer, Proofs> serving = new TreeMap<>(proofs);
    serving.keySet().removeIf(member -> !servesWith(member));
    serving.put(self, ownProofs());
    return serving;
  }

  /** Whether this member won the latest election. */
  synchronized boolean leads() {
    return leader == self;
  }

  synchronized boolean servesWith(int member) {
    MemberState theirs = heard.get(member);
    return own != null
        && theirs != null
        && own.serving()
        && theirs.serving()
        && own.promisedEpoch() == theirs.promisedEpoch();
  }

  /**
   * Changes at every restart. An answer counts only if this has not changed since it was asked for.
   */
  synchronized long incarnation() {
    return incarnation;
  }

  synchronized boolean caughtUp() {
    return caughtUp;
  }

  synchronized boolean awaitRecoveryReplies(Duration patience) throws InterruptedException {
    return await(patience, () -> mustStop() || heardEnough());
  }

  /** The member is to join a larger ensemble, and so waits for this one no longer. */
  synchronized void outgrow() {
    outgrown = true;
    notifyAll();
  }

  synchronized boolean isOutgrown() {
    return outgrown;
  }

  /** This member's history is to give way to one that has that version. */
  synchronized void supersede(MetadataVersion lacked) {
    superseded = Optional.of(lacked);
    notifyAll();
  }

  /** Tells that once, while the server is stopped. A constraint goes with the history. */
  synchronized Optional<MetadataVersion> takeSuperseded() {
    Optional<MetadataVersion> lacked = superseded;
    superseded = Optional.empty();
    if (lacked.isPresent()) {
      constraint = null;
    }
    return lacked;
  }

  synchronized boolean mustStop() {
    return outgrown || superseded.isPresent();
  }

  /** Waits a little for fresh answers, then says whether to act on the outcome of an election. */
  synchronized boolean mayAccept(int elected, Duration patience) throws InterruptedException {
    leader = elected;
    boolean accepted =
        await(patience, () -> meetsConstraint() && (caughtUp || (heardEnough() && leaderHasAll())));
    if (accepted && !caughtUp) {
      Map<Integer, Disk> reached = new TreeMap<>(disks);
      reached.keySet().retainAll(heard.keySet());
      constraint()
          .filter(this::isHeld)
          .ifPresent(given -> reached.put(self, new Disk(given.disk(), ancestry.version())));
      sources = reached;
    }
    return accepted;
  }

  /** The highest epoch that this member may have promised to follow and then forgotten. */
  synchronized long forgottenPromise() {
    return caughtUp
        ? 0
        : heard.values().stream().mapToLong(MemberState::promisedEpoch).max().orElse(0);
  }

  /** Why it cannot vote yet, in words that follow "is"; or empty. */
  synchronized String awaited() {
    List<Integer> unheard =
        IntStream.range(0, members)
            .filter(id -> id != self && !heard.containsKey(id))
            .boxed()
            .toList();
    return own == null || caughtUp || heardEnough()
        ? ""
        : "waiting for the other controllers, of ids %s, which may hold writes that this disk has lost. Each must run with the same cluster.properties; if one is gone for good, start it again at its address with an empty state directory"
            .formatted(unheard);
  }

  /** Whether another member has answered, which it does only if it can read its disk. */
  synchronized boolean heardAnyone() {
    return !heard.isEmpty();
  }

  /** Whether a majority of the others is serving in one epoch, and so holds every write. */
  synchronized boolean othersServe() {
    long latest = heard.values().stream().mapToLong(MemberState::promisedEpoch).max().orElse(0);
    return heard.values().stream().filter(s -> s.serving() && s.promisedEpoch() == latest).count()
        > members / 2;
  }

  private boolean heardEnough() {
    return needsNoPartners() || constraint().filter(this::isHeld).isPresent();
  }

  private boolean isHeld(QuorumConstraint given) {
    return (!given.revocable() || given.disk() == disk.getAsLong())
        && given.partners().stream()
            .allMatch(each -> heard.containsKey(each) && given.equals(held.get(each)));
  }

  private boolean needsNoPartners() {
    return heard.size() == members - 1 || othersServe();
  }

  private boolean leaderHasAll() {
    MemberState elected = leader == self ? own : heard.get(leader);
    QuorumConstraint given = constraint;
    return elected != null
        && (given == null || elected.holds().reaches(given.from()))
        && heard.entrySet().stream()
            .allMatch(
                other ->
                    other.getKey() == leader
                        || elected.holds().reaches(other.getValue().mayHold()));
  }

  /** A leader meets its constraint by counting no quorum without a partner. */
  private boolean meetsConstraint() {
    QuorumConstraint given = constraint;
    return given == null || leader == self || given.partners().contains(leader);
  }

  /** Callable without the lock, from within ZooKeeper's own. */
  Optional<QuorumConstraint> constraint() {
    return Optional.ofNullable(constraint);
  }

  /** Tells a leader's guard how to find the last transaction that it has proposed. */
  synchronized void watchProposals(LongSupplier zxid) {
    lastProposed = zxid;
  }

  /**
   * Makes a quorum constraint, if this member and the partners serve as a bare majority. If two of
   * five are merely {@code silent}, they may yet return to take the partners' place.
   */
  synchronized void constrainTo(List<Integer> partners, boolean silent) {
    if (partners.size() != members / 2
        || constraint != null
        || own == null
        || !partners.stream().allMatch(this::servesWith)) {
      return;
    }
    long epoch = own.promisedEpoch();
    long id = disk.getAsLong();
    boolean revocable = silent && members > 3;
    inherited = false;
    if (partners.contains(leader)) {
      constraint = new QuorumConstraint(partners, new LogPosition(epoch, 0), id, revocable);
    } else if (leader == self) {
      // Bind first and look second, so that no proposal slips between the two.
      constraint = new QuorumConstraint(partners, LogPosition.allOf(epoch), id, revocable);
      constraint =
          new QuorumConstraint(
              partners, new LogPosition(epoch, lastProposed.getAsLong()), id, revocable);
    }
  }

  /** Takes the members whose processes have ended, and so hold no constraint any more. */
  synchronized void outlive(List<Integer> ended) {
    QuorumConstraint given = constraint;
    if (given != null && given.revocable() && ended.containsAll(given.partners())) {
      constraint = null;
    }
  }

  /** What to ask of a member, while those that are listed answer. */
  synchronized ConstraintAction actionFor(int member, List<Integer> answering) {
    QuorumConstraint given = constraint;
    if (given == null || !given.partners().contains(member)) {
      return held.containsKey(member) ? ConstraintAction.RELEASE : ConstraintAction.NOTHING;
    }
    if (!given.partners().containsAll(answering) && (caughtUp || needsNoPartners())) {
      return ConstraintAction.RELEASE;
    }
    return inherited ? ConstraintAction.NOTHING : ConstraintAction.HOLD;
  }

  /**
   * Takes what a member holds for this one, and adopts a constraint from before the restart. If
   * that cannot be honoured, returns false: the member must not count as heard until it lets go.
   */
  synchronized boolean hearOfHold(int member, Optional<QuorumConstraint> theirs) {
    held.compute(member, (_, _) -> theirs.orElse(null));
    QuorumConstraint given = constraint;
    if (given != null
        && inherited
        && given.partners().contains(member)
        && !theirs.equals(constraint())) {
      constraint = null;
    }
    if (constraint == null && !caughtUp) {
      constraint = theirs.filter(earlier -> earlier.partners().size() == members / 2).orElse(null);
      inherited = true;
    }
    notifyAll();
    return caughtUp || theirs.isEmpty() || theirs.equals(constraint());
  }

  /** The member has confirmed that it holds no constraint, which is void if it was a partner. */
  synchronized void released(int member) {
    constraint = constraint().filter(given -> !given.partners().contains(member)).orElse(null);
    notifyAll();
  }

  private boolean await(Duration patience, BooleanSupplier condition) throws InterruptedException {
    long deadline = System.nanoTime() + patience.toNanos();
    while (!condition.getAsBoolean()) {
      long millis = Duration.ofNanos(deadline - System.nanoTime()).toMillis();
      if (millis <= 0) {
        return false;
      }
      wait(millis);
    }
    return true;
  }
}
