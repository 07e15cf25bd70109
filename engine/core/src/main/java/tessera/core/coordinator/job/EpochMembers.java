package tessera.core.coordinator.job;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tessera.core.coordinator.assignment.Assignment;
import tessera.core.coordinator.assignment.MemberRanks;
import tessera.core.health.Attempt;
import tessera.core.health.Decision;
import tessera.core.health.JobHealth;
import tessera.core.health.Room;
import tessera.core.input.MemoryCheck;
import tessera.core.metadata.JobMetadata;
import tessera.core.task.TickClock;
import tessera.protocol.Event.Field;
import tessera.protocol.Member;

/**
 * Chooses the members of a job's next epoch, and records which partitions each owns. Runs on the
 * event loop.
 *
 * <p>Of the {@link #candidates}, it takes those that have an executor and that the job's {@link
 * JobHealth} does not leave out. A job that has run out of memory is <em>tight</em>: from then on
 * its partitions are spread by memory, and it begins no epoch in less {@link Room} than has failed.
 */
final class EpochMembers {
  private final TickClock clock;
  private final MemberRanks ranks;
  private final JobMetadata metadata;
  private final ExecutorAllocation executors;
  private final JobHealth health;
  private final Room room;

  /** The workers that the latest epoch began without, because the job fails on them, and why. */
  private Map<Member, String> excluded = Map.of();

  private boolean tight;

  /** The owners that a move aims at. It may take two epochs, if newcomers must first join. */
  private Optional<JobMetadata.Owners> aim = Optional.empty();

  /** Whether the next epoch is to have them, if it follows a move. */
  private boolean aimIsDue;

  private boolean leavesSlowOut;

  final Experience experience;

  EpochMembers(
      TickClock clock,
      MemberRanks ranks,
      JobMetadata metadata,
      ExecutorAllocation executors,
      JobHealth health,
      Experience experience) {
    this.clock = clock;
    this.experience = experience;
    this.ranks = ranks;
    this.metadata = metadata;
    this.executors = executors;
    this.health = health;
    room = new Room(health::heapBytesOf);
    metadata.owners.get().ifPresent(this::inheritRoom);
  }

  private void inheritRoom(JobMetadata.Owners last) {
    Optional<JobMetadata.MostRoom> most = metadata.mostRoom.get();
    if (most.isPresent()) {
      room.had(most.get().members(), most.get().mostWorkers());
    } else {
      int count = Math.max(last.mostWorkers(), metadata.spec().minWorkers());
      room.inherit(last.members(), count, health.leaving());
    }
  }

  /**
   * The eligible workers. If those are too few for a job that has run before, then also some whose
   * drain has been requested and has yet to release them.
   */
  List<Member> candidates() {
    List<Member> eligible = health.eligible();
    int lacking = metadata.owners.get().isEmpty() ? 0 : least() - eligible.size();
    return lacking <= 0
        ? eligible
        : Stream.concat(eligible.stream(), health.draining().stream().limit(lacking)).toList();
  }

  /** What the job is waiting for, if the candidates have too little memory. */
  Optional<String> lackOfMemory(List<Member> candidates) {
    return executors.lackOfMemory(candidates).or(() -> lackOfRoom(candidates));
  }

  /** Without them the job cannot run, so it risks nothing in trying excluded workers again. */
  private Optional<String> lackOfRoom(List<Member> candidates) {
    if (!tight || room.mayFit(health.choose(candidates, least()), clock.now())) {
      return Optional.empty();
    }
    health.takeBack(health.chooseAgain(candidates, least()));
    return Optional.of(room.describeWait());
  }

  /**
   * Asks for executors, and records the next epoch's members once enough have one. Returns whether
   * it has.
   *
   * @param moving whether the last epoch ended by choice
   */
  boolean tryChoose(List<Member> candidates, boolean moving) {
    Optional<List<Member>> aimed =
        aim.filter(_ -> moving && aimIsDue).map(JobMetadata.Owners::members);
    // Any worker can take a load's tasks, and a serving job's copies.
    boolean fewAreOfUse =
        metadata.job().serves()
            || (metadata.inputs.get().isEmpty() && !experience.haveOwnersBegun());
    List<Member> usable =
        tight || (moving && (aimed.isEmpty() || metadata.job().serves()))
            ? candidates
            : executors.withoutUnreadyNewcomers(candidates, aimed.orElse(List.of()), fewAreOfUse);
    Optional<List<Member>> ready =
        executors
            .acquire(usable, health.choose(usable, least()))
            .filter(some -> room.mayFit(health.choose(some, least()), clock.now()));
    List<Member> planned =
        aim.filter(_ -> moving)
            .map(JobMetadata.Owners::members)
            .orElseGet(() -> holdersOfLoad(moving));
    ready.ifPresent(some -> record(health.begin(some, least(), planned), moving));
    return ready.isPresent();
  }

  /**
   * A first load would have to make again all that a member holds, and so would a move without a
   * store. So one that is named slow stays until the waiting for it ends an epoch.
   */
  private List<Member> holdersOfLoad(boolean moving) {
    boolean needed =
        metadata.inputs.get().isEmpty() || (moving && Preparation.holdsOnlyInput(metadata));
    return metadata.owners.get().filter(_ -> needed && !leavesSlowOut).stream()
        .flatMap(last -> last.members().stream())
        .filter(each -> health.exclusionOf(each).isEmpty())
        .toList();
  }

  /** The present epoch is to end because of its slow members. */
  void leaveSlowOut() {
    leavesSlowOut = true;
  }

  private void record(List<Member> chosen, boolean moving) {
    noteExcluded(chosen);
    leavesSlowOut = false;
    if (metadata.inputs.get().isEmpty() && !experience.haveOwnersBegun()) {
      // Those that stay are to own nothing.
      health.spared(chosen, least()).stream()
          .filter(Predicate.not(experience.speeds::wasRelieved))
          .forEach(experience.speeds::relieved);
    }
    List<Member> members =
        ranks.rank(chosen, metadata.owners.get().map(JobMetadata.Owners::members));
    // After a fault, those that have fetched a lost worker's partitions should still get them.
    boolean adopts = moving && aimIsDue;
    JobMetadata.Owners owners = ownersAmong(members, adopts, moving && aim.isEmpty());
    experience.speeds.keepOnly(health.eligible());
    aim = aim.filter(each -> moving && !aimIsDue && members.containsAll(each.members()));
    aimIsDue = false;
    room.had(members, members.size());
    recordRoom();
    metadata.term.write(metadata.owners.changeTo(tight ? spreadByMemory(owners) : owners));
  }

  private JobMetadata.Owners ownersAmong(List<Member> members, boolean adopts, boolean even) {
    Optional<JobMetadata.Owners> before = metadata.owners.get();
    if (aim.isPresent()) {
      JobMetadata.Owners last = before.orElseThrow();
      before =
          Optional.of(
              adopts
                  ? Assignment.either(aim.get(), last, members)
                  : Assignment.either(last, aim.get(), members));
    }
    List<Member> takers = metadata.inputs.get().isEmpty() ? withoutSlowReserves(members) : members;
    return including(
        members,
        Assignment.of(
            metadata,
            before,
            takers,
            even || !experience.haveOwnersBegun(),
            experience.speeds::slownessOf));
  }

  /** A first load spreads partitions by their number alone, so it must pass these over. */
  private List<Member> withoutSlowReserves(List<Member> members) {
    List<Member> rest =
        members.stream().filter(Predicate.not(experience.speeds::wasRelieved)).toList();
    return health.canMakeDoWith(rest, members) ? rest : members;
  }

  /** The same owners, with the other members as reserves. */
  static JobMetadata.Owners including(List<Member> members, JobMetadata.Owners owners) {
    return new JobMetadata.Owners(
        members,
        Assignment.survivingOwners(owners, members),
        Math.max(owners.mostWorkers(), members.size()));
  }

  /** Who would own what, if only these workers were left. */
  JobMetadata.Owners ownersAmong(List<Member> staying) {
    return ownersAmong(staying, false, false);
  }

  /**
   * Sets the owners that a move aims at, if it has any.
   *
   * @param due false if the next epoch only takes in the workers, so that they can make ready
   */
  void aimAt(Optional<JobMetadata.Owners> owners, boolean due) {
    aim = owners;
    aimIsDue = due;
  }

  Optional<JobMetadata.Owners> aim() {
    return aim;
  }

  boolean isAimDue() {
    return aim.isPresent() && aimIsDue;
  }

  boolean isTight() {
    return tight;
  }

  /** The job has got further on these members. */
  void sufficed(List<Member> members) {
    room.ranOn(members, health::isLeaving);
    recordRoom();
  }

  /**
   * The facts about a lack of memory on the present members.
   *
   * @param full the workers on which that showed, if they are known
   * @param repeating whether the job was setting up, or doing again what it has done before
   */
  Attempt.NoRoom lackedRoom(List<Member> full, boolean repeating) {
    JobMetadata.Owners owners = metadata.owners.get().orElseThrow();
    double largest = owners.members().stream().mapToDouble(this::tableRoom).max().orElseThrow();
    return new Attempt.NoRoom(
        health.hasLeftAnyOut(),
        !tight && !Arrays.equals(owners.owners(), spreadByMemory(owners).owners()),
        room.isNearlyAll(owners.members(), owners.owners(), full, repeating),
        full.stream().filter(each -> 2 * tableRoom(each) < largest).map(Member::name).toList());
  }

  /** The last members had too little memory. Returns what to add to the cause, if anything. */
  String makeRoom(Decision.Remedy remedy) {
    tight = true;
    return switch (remedy) {
      case WAIT_FOR_MEMORY -> {
        room.didNotFit(metadata.owners.get().orElseThrow().members(), clock.now());
        yield "";
      }
      case TAKE_BACK_WORKERS -> {
        health.takeBackWorkers();
        yield "; taking back the workers that were left out";
      }
      case SPREAD_BY_MEMORY -> "; spreading its partitions by memory";
      default -> "";
    };
  }

  /** Why the job does without a worker on which it has failed. */
  Optional<String> exclusionOf(Member worker) {
    return Optional.ofNullable(excluded.get(worker));
  }

  /** Names one such worker, and says why. */
  Optional<String> anyExclusion() {
    return excluded.keySet().stream().findFirst().map(this::leftOut);
  }

  private void noteExcluded(List<Member> members) {
    Set<Member> before = excluded.keySet();
    excluded = new LinkedHashMap<>();
    for (Member worker : health.eligible()) {
      Optional<String> why = health.exclusionOf(worker).or(() -> executors.startProblem(worker));
      if (why.isPresent() && !members.contains(worker)) {
        excluded.put(worker, why.get());
        if (!before.contains(worker)) {
          metadata.events.add("note", Field.of("message", leftOut(worker)));
        }
      }
    }
  }

  private String leftOut(Member worker) {
    return worker.name() + " is left out: " + excluded.get(worker);
  }

  /** From the owners alone, a new leader could not tell a drained worker from a dead one. */
  private void recordRoom() {
    if (metadata.mostRoom.get().isPresent()
        || room.mostWorkers().stream().anyMatch(health::isLeaving)) {
      metadata.noteMostRoom(room.mostWorkers(), room.mostCount());
    }
  }

  private JobMetadata.Owners spreadByMemory(JobMetadata.Owners owners) {
    return Assignment.spread(owners, owners.members(), this::tableRoom);
  }

  double tableRoom(Member worker) {
    return Math.max(1, MemoryCheck.room(health.heapBytesOf(worker), 2));
  }

  private int least() {
    return Readiness.leastWorkers(metadata);
  }
}
