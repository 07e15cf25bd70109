package tessera.core.metadata;

import static java.util.function.Predicate.not;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tessera.core.metadata.Roster.Witness;
import tessera.core.metadata.WitnessDisks.Disk;
import tessera.core.spi.MetadataStore.Replica;
import tessera.core.spi.MetadataStore.Replicas;
import tessera.core.task.Ticks;
import tessera.protocol.Member;
import tessera.protocol.Message.Heartbeat;

/**
 * Keeps the {@link Roster} up to date, and picks the witness from it. The roster is short, because
 * a leader that has lost two disks must hear from all on it. Runs on the event loop.
 *
 * <pre>
 * unlisted --> newcomer --every controller, or a known witness, has the roster--> known
 *                 ^------------------another disk takes its name------------------'
 * </pre>
 *
 * <p>Only a known worker's copy counts as a third disk. So however old a surviving controller's
 * roster is, it names a worker with a later copy, whose roster names the next, up to the last.
 *
 * <p>A witness that vouches for a newcomer in this way is a <em>link</em>. Its drain waits until
 * every controller has the roster, or a worker that they all list has taken its place.
 */
final class WitnessChoice {
  private static final int USUAL_WITNESSES = 4;

  /** The rest must each add a host, unless hosts are few. */
  private static final int MOST_WITNESSES = 7;

  /** With so few, one worker's crash could leave no known one apart from the live controllers. */
  private static final int FEW_HOSTS = 4;

  private static final int ABSENT_TICKS = 10 * Ticks.PER_SECOND;

  /** For a worker that no other could stand in for. Two lost disks make a leader wait for it. */
  private static final int LONG_ABSENT_TICKS = 3600 * Ticks.PER_SECOND;

  private static final int AVOIDED_TICKS = 30 * Ticks.PER_SECOND;

  /** On a large cluster only heartbeat relays are, and a new leader is slow to open more. */
  private static final int CONNECTED_WITNESSES = 2;

  private final Predicate<Member> isConnected;
  private final Map<String, Long> fitTicks = new HashMap<>();

  /** When each worker on the roster was last fit, unless it has been drained since. */
  private final Map<String, Long> expectedBack = new HashMap<>();

  private final Map<String, Long> failedTicks = new HashMap<>();
  private Map<String, Heartbeat> fit = Map.of();
  private final Set<String> newcomers = new HashSet<>();
  private final Set<String> vouchedFor = new TreeSet<>();
  private final Set<String> links = new TreeSet<>();
  private List<Member> drained = List.of();

  /** Their drains may have been confirmed, so they must not become links. */
  private final Set<Member> erasable = new HashSet<>();

  private Set<String> holders = Set.of();
  private Predicate<String> isHoldersHost = _ -> false;
  private Roster roster;
  private WitnessDisks disks;
  private long revision;
  private long tick;

  /** {@code isConnected} says whether a worker has a connection to the controllers. */
  WitnessChoice(Roster inherited, WitnessDisks inheritedDisks, Predicate<Member> isConnected) {
    this.isConnected = isConnected;
    roster = inherited;
    disks = inheritedDisks;
    vouchedFor.addAll(disks.vouchedFor());
    links.addAll(disks.links());
    inherited.witnesses().forEach(witness -> expectedBack.put(witness.name(), 0L));
    inherited.witnesses().stream()
        .filter(Witness::isNewcomer)
        .forEach(w -> newcomers.add(w.name()));
  }

  void inheritDrains(Set<Member> workers) {
    workers.stream().filter(worker -> !links.contains(worker.name())).forEach(erasable::add);
    workers.forEach(worker -> expectedBack.remove(worker.name()));
  }

  /**
   * Before each review, takes the live workers that are drained, who has every write, and the last
   * revision that workers were told of.
   */
  void observe(List<Heartbeat> drained, Replicas replicas, long revision) {
    List<Heartbeat> listed = drained.stream().filter(not(disks::isNamesake)).toList();
    listed.forEach(heard -> expectedBack.remove(heard.worker().name()));
    this.drained =
        listed.stream()
            .filter(heard -> heard.diskProblem().isEmpty())
            .map(Heartbeat::worker)
            .toList();
    this.revision = revision;
    holders = new HashSet<>(replicas.upToDate());
    holders.retainAll(replicas.voting().keySet());
    isHoldersHost = host -> holders.stream().anyMatch(holder -> replicas.isOn(holder, host));
  }

  /** Takes the live workers that are not drained, once a tick. Returns what the roster is to be. */
  Roster review(
      List<Heartbeat> workers,
      Map<String, Replica> voting,
      Function<String, Optional<String>> controllerOn,
      long termOffset) {
    tick++;
    failedTicks.values().removeIf(failed -> tick - failed > AVOIDED_TICKS);
    fit = new LinkedHashMap<>();
    workers.stream()
        .filter(worker -> worker.diskProblem().isEmpty())
        .forEach(worker -> fit.put(worker.worker().name(), worker));
    Map<String, Replica> controllers = new TreeMap<>(roster.controllers());
    controllers.putAll(voting);
    boolean required = roster.required() || workers.size() >= 3;
    List<Witness> witnesses = new ArrayList<>();
    // A controller that never had a roster asks nobody, and one whose roster is empty asks all.
    boolean anyWillDo = controllers.size() < Replicas.COUNT || roster.witnesses().isEmpty();
    List<Witness> next = withThoseStillNeeded(nextWitnesses(), controllerOn);
    next.stream()
        .map(Witness::name)
        .filter(fit::containsKey)
        .forEach(name -> expectedBack.put(name, tick));
    expectedBack.keySet().retainAll(next.stream().map(Witness::name).toList());
    newcomers.retainAll(next.stream().map(Witness::name).toList());
    for (Witness witness : next) {
      Heartbeat heard = fit.get(witness.name());
      Witness placed = heard == null ? witness : witness.beside(controllerOn.apply(witness.host()));
      boolean newDisk = heard != null && disks.isNamesake(heard);
      if (!anyWillDo && (!isListed(witness.name()) || newDisk || hasLeftAController(placed))) {
        newcomers.add(witness.name());
      }
      witnesses.add(placed.asNewcomer(newcomers.contains(witness.name())));
    }
    roster = new Roster(controllers, witnesses, required, termOffset, false);
    reviewDisks();
    return roster;
  }

  private void reviewDisks() {
    Map<String, Disk> listed = new TreeMap<>();
    for (Witness witness : roster.witnesses()) {
      Heartbeat heard = fit.get(witness.name());
      Disk disk = disks.listed().get(witness.name());
      if (heard != null && (disk == null || disks.isNamesake(heard))) {
        disk = new Disk(heard.disk(), revision);
      }
      if (disk != null) {
        listed.put(witness.name(), disk);
      }
    }
    vouchedFor.removeIf(not(this::isKnown));
    disks = new WitnessDisks(listed, List.copyOf(vouchedFor), List.copyOf(links));
  }

  /** The worker's drain has ended. */
  void release(Member worker) {
    erasable.add(worker);
  }

  /** As of the last review. */
  WitnessDisks disks() {
    return disks;
  }

  private List<Witness> nextWitnesses() {
    if (fit.isEmpty()) {
      return roster.witnesses();
    }
    List<Witness> next = new ArrayList<>();
    for (Witness witness : roster.witnesses()) {
      Heartbeat heard = fit.get(witness.name());
      if (heard != null) {
        fitTicks.put(witness.name(), tick);
        next.add(Witness.of(heard));
      } else if (tick - fitTicks.getOrDefault(witness.name(), 0L) < ABSENT_TICKS) {
        next.add(witness);
      }
    }
    List<Witness> others =
        fit.values().stream()
            .map(Witness::of)
            .filter(other -> !next.contains(other) && !failedTicks.containsKey(other.name()))
            .toList();
    if (!others.isEmpty() && next.stream().noneMatch(witness -> isFit(witness.name()))) {
      next.subList(Math.min(next.size(), USUAL_WITNESSES - 1), next.size()).clear();
    }
    long hosts = fit.values().stream().map(worker -> worker.worker().host()).distinct().count();
    for (Witness other : others) {
      boolean wanted =
          isConnected(other)
              && next.stream().filter(this::isConnected).count() < CONNECTED_WITNESSES;
      if (wanted && next.size() >= MOST_WITNESSES) {
        next.remove(next.reversed().stream().filter(not(this::isConnected)).findFirst().get());
      }
      if (wanted
          || next.size() < USUAL_WITNESSES
          || (hosts <= FEW_HOSTS
              && next.stream().filter(witness -> witness.ownHost().equals(other.host())).count()
                  < 2)
          || (next.stream().map(Witness::ownHost).distinct().count() < MOST_WITNESSES
              && next.stream().noneMatch(witness -> witness.host().equals(other.host())))) {
        next.add(other);
        fitTicks.put(other.name(), tick);
      }
    }
    fitTicks.keySet().retainAll(next.stream().map(Witness::name).toList());
    return next;
  }

  /** A known worker that left the roster would return as a newcomer, and could not stand in. */
  private List<Witness> withThoseStillNeeded(
      List<Witness> next, Function<String, Optional<String>> controllerOn) {
    List<Witness> able = next.stream().filter(w -> isKnown(w.name()) && isFit(w.name())).toList();
    boolean enough =
        holders.size() == Replicas.COUNT || !able.stream().allMatch(this::isBesideAHolder);
    // Whichever controller fails next, some known worker should be apart from the other two.
    List<String> places =
        able.stream().map(w -> controllerOn.apply(w.ownHost()).orElse("")).toList();
    Predicate<Witness> hasNoSubstitute =
        old -> !places.contains("") && !places.contains(old.controller()) && isExpectedBack(old);
    Stream<Witness> needed =
        roster.witnesses().stream()
            .filter(old -> isKnown(old.name()))
            .filter(old -> next.stream().noneMatch(kept -> kept.name().equals(old.name())))
            .filter(
                old ->
                    able.isEmpty()
                        || !(enough || isBesideAHolder(old))
                        || hasNoSubstitute.test(old))
            .map(old -> fit.containsKey(old.name()) ? Witness.of(fit.get(old.name())) : old);
    return Stream.concat(next.stream(), needed).toList();
  }

  private boolean isExpectedBack(Witness witness) {
    Long lastFit = expectedBack.get(witness.name());
    return lastFit != null && tick - lastFit < LONG_ABSENT_TICKS;
  }

  private boolean isBesideAHolder(Witness witness) {
    return isHoldersHost.test(witness.ownHost());
  }

  /** The worker that had its name may come back with that controller, and answer for it. */
  private boolean hasLeftAController(Witness now) {
    return roster.witnesses().stream()
        .filter(was -> was.name().equals(now.name()) && !was.ownHost().equals(now.ownHost()))
        .anyMatch(was -> !was.controller().isEmpty() && !was.controller().equals(now.controller()));
  }

  private boolean isListed(String name) {
    return roster.witnesses().stream().anyMatch(witness -> witness.name().equals(name));
  }

  boolean isKnown(String name) {
    return isListed(name) && !newcomers.contains(name);
  }

  /** Every controller has the latest roster. */
  void controllersHaveRoster() {
    newcomers.clear();
    vouchedFor.clear();
    links.clear();
  }

  /**
   * That worker's copy has the latest roster. If it may be lost with a controller's disk, it cannot
   * be relied on to lead to a worker that would outlast both.
   */
  void witnessHasRoster(Member witness, Predicate<Member> isBeside) {
    if (!isKnown(witness.name()) || erasable.contains(witness)) {
      return;
    }
    boolean beside = isBeside.test(witness);
    for (Member other : candidates().toList()) {
      if ((!beside || isBeside.test(other)) && newcomers.remove(other.name())) {
        vouchedFor.add(other.name());
        links.add(witness.name());
      }
    }
    boolean leadsToAll =
        roster.witnesses().stream()
            .filter(other -> vouchedFor.contains(other.name()))
            .allMatch(other -> !beside || isBesideAHolder(other));
    if (leadsToAll && !vouchedFor.contains(witness.name())) {
      links.clear();
      if (!vouchedFor.isEmpty()) {
        links.add(witness.name());
      }
    }
  }

  private boolean canVouch(Member worker) {
    return isKnown(worker.name()) && !newcomers.isEmpty() && !erasable.contains(worker);
  }

  /** Whether it is a link, is still recorded as one, or may yet have to become one. */
  boolean isNeededAsLink(Member worker) {
    String name = worker.name();
    boolean mayBecomeOne =
        holders.size() < Replicas.COUNT
            && isKnown(name)
            && !erasable.contains(worker)
            && (fit.containsKey(name) || (drained.contains(worker) && canVouch(worker)));
    return roster.required()
        && (links.contains(name) || disks.links().contains(name) || mayBecomeOne);
  }

  List<Member> drained() {
    return drained;
  }

  /** Whether a write may be done once that worker has it. */
  boolean counts(Member witness, Predicate<Member> isBeside) {
    return !roster.required()
        ? addsADisk(witness, isBeside)
        : isKnown(witness.name()) && addsADisk(witness, isBeside);
  }

  /** What an operator can do if a newcomer would be the witness, were it known; or empty. */
  Optional<String> adviceOnNewcomers(Predicate<Member> isBeside) {
    List<String> unknown =
        candidates()
            .filter(worker -> !isKnown(worker.name()) && addsADisk(worker, isBeside))
            .map(Member::name)
            .toList();
    if (unknown.isEmpty() || candidates().anyMatch(worker -> counts(worker, isBeside))) {
      return Optional.empty();
    }
    List<String> absent =
        roster.witnesses().stream()
            .map(Witness::name)
            .filter(name -> isKnown(name) && !fit.containsKey(name))
            .toList();
    return Optional.of(
        "%s cannot stand in for the missing controller, which would not know to ask there. Start that controller, if need be with an empty state directory%s%s"
            .formatted(
                String.join(", ", unknown),
                absent.isEmpty() ? "" : ", or bring back " + String.join(" or ", absent),
                candidates().anyMatch(worker -> isKnown(worker.name()))
                    ? ". To go on with two disks, stop " + String.join(", ", unknown)
                    : ""));
  }

  private boolean isConnected(Witness witness) {
    Heartbeat heard = fit.get(witness.name());
    return heard != null && isConnected.test(heard.worker());
  }

  boolean isRequired() {
    return roster.required();
  }

  /** The worker was slow, or refused a part. Returns false if that was known. */
  boolean failed(Member worker) {
    return failedTicks.put(worker.name(), tick) == null;
  }

  void succeeded(Member worker) {
    failedTicks.remove(worker.name());
  }

  boolean isFit(Member worker) {
    return !failedTicks.containsKey(worker.name()) && candidates().anyMatch(worker::equals);
  }

  private boolean isFit(String name) {
    return fit.containsKey(name) && !failedTicks.containsKey(name);
  }

  /**
   * The witness to use. One that has failed is tried again only if writes must wait for one anyway.
   *
   * @param isBeside whether a worker is on the machine of a controller that has every write
   */
  Optional<Member> best(Optional<Member> current, Predicate<Member> isBeside) {
    // A drained worker is still good for making the newcomers known.
    Stream<Member> leaving = drained.stream().filter(this::canVouch);
    return Stream.concat(candidates(), leaving)
        .filter(worker -> roster.required() || isFit(worker.name()))
        .filter(worker -> counts(worker, isBeside))
        .min(
            Comparator.<Member>comparingLong(worker -> failedTicks.getOrDefault(worker.name(), -1L))
                .thenComparing(worker -> isBeside.test(worker))
                .thenComparing(worker -> !isKnown(worker.name()))
                .thenComparing(worker -> !fit.containsKey(worker.name()))
                .thenComparing(worker -> vouchedFor.contains(worker.name()))
                .thenComparing(worker -> !current.equals(Optional.of(worker)))
                .thenComparing(worker -> !isConnected.test(worker)));
  }

  /** A worker beside a controller may share its disk, so it counts only if no other would do. */
  boolean addsADisk(Member witness, Predicate<Member> isBeside) {
    return !isBeside.test(witness)
        || candidates().noneMatch(other -> isFit(other.name()) && !isBeside.test(other));
  }

  Stream<Member> candidates() {
    return roster.witnesses().stream()
        .flatMap(witness -> Stream.ofNullable(fit.get(witness.name())))
        .map(Heartbeat::worker);
  }
}
