package tessera.core.metadata;

import static java.util.function.Predicate.not;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tessera.core.metadata.Roster.Witness;
import tessera.core.spi.MetadataStore.Replica;
import tessera.core.task.Ticks;
import tessera.protocol.Member;
import tessera.protocol.Message.Heartbeat;

/**
 * Keeps the {@link Roster} up to date, and picks the witness from it. The roster is short, because
 * a leader that has lost two disks must hear from all on it. Runs on the event loop.
 */
final class WitnessChoice {
  private static final int USUAL_WITNESSES = 4;

  /** The rest must each add a host. */
  private static final int MOST_WITNESSES = 7;

  private static final int ABSENT_TICKS = 10 * Ticks.PER_SECOND;
  private static final int AVOIDED_TICKS = 30 * Ticks.PER_SECOND;

  /** On a large cluster only heartbeat relays are, and a new leader is slow to open more. */
  private static final int CONNECTED_WITNESSES = 2;

  private final Predicate<Member> isConnected;
  private final Map<String, Long> fitTicks = new HashMap<>();
  private final Map<String, Long> failedTicks = new HashMap<>();
  private Map<String, Heartbeat> fit = Map.of();
  private Roster roster;
  private long tick;

  /** {@code isConnected} says whether a worker has a connection to the controllers. */
  WitnessChoice(Roster inherited, Predicate<Member> isConnected) {
    this.isConnected = isConnected;
    roster = inherited;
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
    for (Witness witness : nextWitnesses()) {
      Heartbeat heard = fit.get(witness.name());
      witnesses.add(heard == null ? witness : witness.beside(controllerOn.apply(witness.host())));
    }
    roster = new Roster(controllers, witnesses, required, termOffset, false);
    return roster;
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
    for (Witness other : others) {
      boolean wanted =
          isConnected(other)
              && next.stream().filter(this::isConnected).count() < CONNECTED_WITNESSES;
      if (wanted && next.size() == MOST_WITNESSES) {
        next.remove(next.reversed().stream().filter(not(this::isConnected)).findFirst().get());
      }
      if (wanted
          || next.size() < USUAL_WITNESSES
          || (next.size() < MOST_WITNESSES
              && next.stream().noneMatch(witness -> witness.host().equals(other.host())))) {
        next.add(other);
        fitTicks.put(other.name(), tick);
      }
    }
    fitTicks.keySet().retainAll(next.stream().map(Witness::name).toList());
    return next;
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
    return candidates()
        .filter(worker -> roster.required() || isFit(worker.name()))
        .min(
            Comparator.<Member>comparingLong(worker -> failedTicks.getOrDefault(worker.name(), -1L))
                .thenComparing(worker -> isBeside.test(worker))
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
