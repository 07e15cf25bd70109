package tessera.core.coordinator;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import tessera.core.health.HealthLedger;
import tessera.core.metadata.Term;
import tessera.core.task.Ticks;
import tessera.protocol.Member;
import tessera.protocol.Message.Heartbeat;
import tessera.protocol.Message.JarsInUse;
import tessera.protocol.Reply;
import tessera.protocol.Request;

/**
 * The workers that keep the third copy of jars, while a controller lacks them and the metadata
 * store has no room. Each has a {@link tessera.core.jar.JarStore}, as a controller does, and is to
 * hold all such jars. Runs on the event loop.
 *
 * <pre>
 * chosen --its name is recorded--> told which jars to hold --none is left--> forgotten
 *                                     `--it dies, stalls or is drained: another is chosen as well
 * </pre>
 *
 * <p>The name comes first, so that a later leader knows whom to ask, and whose files to remove.
 */
final class JarKeepers {
  private static final String KEY = "keeper-";
  private static final int ASK_TICKS = 3;
  private static final int STALLED_TICKS = 15 * Ticks.PER_SECOND;

  /** Beyond this, those that are not alive are forgotten once another has their jars. */
  private static final int MOST_KEEPERS = 8;

  private static final class Keeper {
    final String key;
    final String name;
    boolean recorded;
    boolean asked;

    /** The process that {@link #held} is true of. */
    Optional<Member> worker = Optional.empty();

    boolean answered;
    Map<String, Long> held = Map.of();
    int stalledTicks;

    Keeper(String key, String name) {
      this.key = key;
      this.name = name;
    }
  }

  private final ControllerNode node;
  private final Term term;
  private final HealthLedger health;
  private final List<Keeper> keepers = new ArrayList<>();
  private JarsInUse wanted;

  JarKeepers(ControllerNode node, Term term, HealthLedger health) {
    this.node = node;
    this.term = term;
    this.health = health;
    wanted = new JarsInUse(term.nextStamp(), Map.of(), List.of());
  }

  void inherit() {
    term.inheritedUnder(KEY, String.class)
        .forEach((key, name) -> keepers.add(new Keeper(key, name)));
    keepers.forEach(keeper -> keeper.recorded = true);
  }

  /** Chooses a keeper, unless one is at work. Returns false if there is none to be had. */
  boolean enlist() {
    if (keepers.stream().anyMatch(this::isAtWork)) {
      return true;
    }
    // The witness is on another machine than the controllers, if any is.
    Optional<Member> chosen =
        health.eligible().stream()
            .filter(worker -> keepers.stream().noneMatch(each -> each.name.equals(worker.name())))
            .min(Comparator.comparing(worker -> !node.isWitness(worker)));
    chosen.ifPresent(
        worker -> {
          Keeper keeper = new Keeper(KEY + term.nextStamp(), worker.name());
          keeper.worker = chosen;
          keepers.add(keeper);
          term.write(
              new Term.Changes().put(keeper.key, String.class, keeper.name),
              () -> keeper.recorded = true);
        });
    return chosen.isPresent();
  }

  private boolean isAtWork(Keeper keeper) {
    return isStaying(keeper) && keeper.stalledTicks < STALLED_TICKS;
  }

  private boolean isStaying(Keeper keeper) {
    return keeper.worker.filter(worker -> !health.isDrained(worker)).isPresent();
  }

  /** Takes the jars in use that have no third copy elsewhere, and all that no job has. */
  void tick(List<String> digests, List<String> offered) {
    if (keepers.isEmpty()) {
      return;
    }
    if (!digests.equals(List.copyOf(wanted.since().keySet()))) {
      long stamp = term.nextStamp();
      Map<String, Long> since = new TreeMap<>();
      digests.forEach(digest -> since.put(digest, wanted.since().getOrDefault(digest, stamp)));
      wanted = new JarsInUse(stamp, since, List.of());
    }
    wanted =
        new JarsInUse(
            wanted.stamp(), wanted.since(), offered.stream().filter(digests::contains).toList());
    for (Keeper keeper : keepers) {
      Optional<Member> now = liveWorker(keeper.name);
      if (!now.equals(keeper.worker)) {
        keeper.worker = now;
        keeper.answered = false;
        keeper.held = Map.of();
      }
      keeper.stalledTicks = lacksAny(keeper) && now.isPresent() ? keeper.stalledTicks + 1 : 0;
      if (now.isPresent()
          && keeper.recorded
          && !keeper.asked
          && node.clock.now() % ASK_TICKS == 0) {
        ask(keeper, now.get());
      }
    }
    if (keepers.size() > MOST_KEEPERS && digests.stream().allMatch(this::hasCopy)) {
      keepers.stream().filter(each -> each.worker.isEmpty()).toList().forEach(this::forget);
    }
    if (!digests.isEmpty()) {
      enlist();
    }
  }

  private Optional<Member> liveWorker(String name) {
    return node.failureDetector.heartbeats().stream()
        .filter(each -> each.worker().name().equals(name) && each.diskProblem().isEmpty())
        .map(Heartbeat::worker)
        .findFirst();
  }

  /** A jar that the leader lacks too is not the keeper's fault. */
  private boolean lacksAny(Keeper keeper) {
    return wanted.since().keySet().stream()
        .anyMatch(digest -> node.jars.held().containsKey(digest) && !holds(keeper, digest));
  }

  private boolean holds(Keeper keeper, String digest) {
    return keeper.held.getOrDefault(digest, -1L)
        >= wanted.since().getOrDefault(digest, Long.MAX_VALUE);
  }

  private void ask(Keeper keeper, Member worker) {
    keeper.asked = true;
    JarsInUse told = wanted;
    node.peers.requests.ask(
        worker.address(),
        new Request.KeepJars(told, node.environment.network().address()),
        reply -> {
          keeper.asked = false;
          if (reply instanceof Reply.JarsHeld(Map<String, Long> held)
              && keeper.worker.equals(Optional.of(worker))
              && !term.isOver()) {
            keeper.stalledTicks = held.equals(keeper.held) ? keeper.stalledTicks : 0;
            keeper.answered = true;
            keeper.held = held;
            if (held.isEmpty() && told.since().isEmpty() && told.equals(wanted)) {
              forget(keeper);
            }
          }
        });
  }

  private void forget(Keeper keeper) {
    keepers.remove(keeper);
    term.write(new Term.Changes().delete(keeper.key));
  }

  /** Whether a keeper has the jar, and will go on keeping it. */
  boolean hasCopy(String digest) {
    return keepers.stream().anyMatch(keeper -> isStaying(keeper) && holds(keeper, digest));
  }

  /** Whether a drained worker has, or may have, a jar that no other keeper has yet. */
  boolean needs(Member worker) {
    List<String> lacking = wanted.since().keySet().stream().filter(each -> !hasCopy(each)).toList();
    return keepers.stream()
        .filter(keeper -> keeper.worker.equals(Optional.of(worker)))
        .anyMatch(
            keeper ->
                lacking.stream().anyMatch(jar -> !keeper.answered || keeper.held.containsKey(jar)));
  }

  /** The addresses that the jar can be fetched from. */
  List<String> holdersOf(String digest) {
    return keepers.stream()
        .filter(keeper -> keeper.held.containsKey(digest))
        .flatMap(keeper -> keeper.worker.stream())
        .map(Member::address)
        .toList();
  }
}
