package tessera.testkit.world;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.core.metadata.KnownDisks;
import tessera.core.metadata.Provenance;
import tessera.core.spi.MetadataStore;

/**
 * Stands in for ZooKeeper: it holds the metadata store, elects leaders and fences their writes. A
 * leader whose session ends hears of it late, and its writes go on landing until a successor has
 * read the store.
 *
 * <p>It acts as if it lay on the controllers' disks. One that is stopped, cut off or held back
 * falls behind. Five controllers elect and write only with a majority. Fewer need none, so that
 * they can also stand for controllers that use an ensemble of the user's.
 */
public final class SimulatedEnsemble {
  private static final long TICK = 250 * EventQueue.MILLISECOND;

  private final World world;
  private final Machine machine;
  private final long sessionNanos;
  private final Map<String, byte[]> metadata = new TreeMap<>();
  private final List<Candidate> candidates = new ArrayList<>();

  /** Those that have been elected, and have not yet heard that their term has ended. */
  private final List<Candidate> believers = new ArrayList<>();

  private final Map<Machine, Member> members = new LinkedHashMap<>();
  private @Nullable Term leader;
  private @Nullable Candidate resigned;
  private long terms;

  /** Counts the times that lost disks have set {@link #terms} back. */
  private int generation;

  private long leaderHeard;
  private long departures;
  private long lostDisks;

  private record Candidate(
      SimulatedProcess process, Consumer<MetadataStore> lead, Runnable standBy) {}

  private record Write(Map<String, byte[]> puts, Set<String> deletes, Runnable done) {}

  /** One controller's disk. */
  private static final class Member {
    boolean heldBack;

    /** Changes whenever it is emptied. */
    long id;

    /** The process that was running on it, and had every write, as other disks were lost. */
    Optional<SimulatedProcess> survivor = Optional.empty();

    /** The disks that there were before each of the losses that it has outlived so. */
    final List<Map<String, Long>> leases = new ArrayList<>();

    /** What it had when it fell behind, if it has. */
    @Nullable Saved behindAt;
  }

  /** Of two disks that are behind, the one with the later departure has more. */
  private record Saved(Map<String, byte[]> metadata, long terms, long departure) {}

  public SimulatedEnsemble(World world, long sessionNanos) {
    this.world = world;
    this.sessionNanos = sessionNanos;
    machine = world.addMachine("ensemble");
    world.eventQueue().after(EventQueue.MILLISECOND, this::tick);
  }

  /** Where the ensemble is on the network: cutting a controller from it ends its session. */
  public Machine machine() {
    return machine;
  }

  public Map<String, byte[]> metadata() {
    return metadata;
  }

  /**
   * Loses the metadata store and the count of terms, as empty disks under every controller would.
   */
  public void erase() {
    metadata.clear();
    terms = 0;
  }

  /**
   * Puts a backup in the place of the metadata store. That takes a restart, which ends the leader's
   * session and drops the writes that were on their way.
   */
  public void restore(Map<String, byte[]> backup) {
    if (leader != null) {
      leader.writesDropped = true;
    }
    depose(0);
    metadata.clear();
    metadata.putAll(backup);
  }

  /** Gives each controller a disk of the ensemble. */
  public void embedIn(List<Machine> controllers) {
    controllers.forEach(controller -> members.put(controller, new Member()));
  }

  /** Keeps writes from a controller's disk, until the returned action is run. */
  public Runnable holdBack(Machine controller) {
    Member member = Objects.requireNonNull(members.get(controller));
    member.heldBack = true;
    return () -> member.heldBack = false;
  }

  /**
   * Empties the disks of these stopped controllers. The store goes back to the best that is left.
   */
  public void loseDisks(List<Machine> controllers) {
    Map<String, Long> before = disks();
    for (Machine controller : controllers) {
      Member member = Objects.requireNonNull(members.get(controller));
      member.behindAt = new Saved(Map.of(), 0, 0);
      member.id = KnownDisks.newId(Long.reverse(++lostDisks));
    }
    members.forEach(
        (controller, member) -> {
          Optional<SimulatedProcess> survivor =
              controller.process().filter(_ -> member.behindAt == null && takesWrites(controller));
          if (!survivor.equals(member.survivor)) {
            member.leases.clear();
          }
          member.survivor = survivor;
          member.leases.add(before);
        });
    if (upToDate() == 0) {
      Saved best =
          members.values().stream()
              .map(member -> Objects.requireNonNull(member.behindAt))
              .max(Comparator.comparingLong(Saved::departure))
              .orElseThrow();
      restore(best.metadata);
      terms = best.terms;
      generation++;
      members.values().stream()
          .filter(member -> best.equals(member.behindAt))
          .forEach(member -> member.behindAt = null);
    }
  }

  /** Puts copies in the place of the disks of the controllers, which are stopped. */
  public void copyDisks() {
    members.values().forEach(member -> member.id = KnownDisks.newId(Long.reverse(++lostDisks)));
  }

  /** Returns what gives the controllers the very disks that they have now. They must be stopped. */
  public Runnable setAside() {
    Saved saved = new Saved(new TreeMap<>(metadata), terms, departures);
    Map<String, Long> disks = disks();
    return () -> {
      restore(saved.metadata);
      terms = saved.terms;
      generation++;
      members.forEach((each, member) -> member.id = disks.getOrDefault(each.address(), 0L));
    };
  }

  /** The id of each controller's disk, by address. */
  public Map<String, Long> disks() {
    Map<String, Long> disks = new TreeMap<>();
    members.forEach((controller, member) -> disks.put(controller.address(), member.id));
    return disks;
  }

  /**
   * One of three controllers has leases if it has run since it outlived the last loss of disks with
   * every write. No sources are needed, since {@link #disks} includes those of absent controllers.
   */
  public Map<String, Provenance> provenance() {
    Map<String, Provenance> all = new TreeMap<>();
    members.forEach(
        (controller, member) -> {
          if (members.size() == 3
              && member.survivor.filter(SimulatedProcess::running).isPresent()) {
            all.put(controller.address(), new Provenance(Map.of(), List.copyOf(member.leases)));
          }
        });
    return all;
  }

  private int upToDate() {
    return (int) members.values().stream().filter(member -> member.behindAt == null).count();
  }

  private boolean takesWrites(Machine controller) {
    return !Objects.requireNonNull(members.get(controller)).heldBack
        && controller.process().filter(SimulatedProcess::running).isPresent()
        && world.connects(controller, machine);
  }

  /** One of the majority must have every write. Else the others wait for one that has. */
  private boolean hasQuorum() {
    List<Machine> present = members.keySet().stream().filter(this::takesWrites).toList();
    return members.size() < 5
        || (present.size() > members.size() / 2
            && present.stream().map(members::get).anyMatch(member -> member.behindAt == null));
  }

  /** Is called before each change. Every member that is in touch catches up and takes it. */
  private void replicate() {
    boolean anyTakes = members.keySet().stream().anyMatch(this::takesWrites);
    members.forEach(
        (controller, member) -> {
          if (takesWrites(controller) || !anyTakes) {
            member.behindAt = null;
          } else if (member.behindAt == null) {
            member.behindAt = new Saved(new TreeMap<>(metadata), terms, ++departures);
          }
        });
  }

  /** The machine of the controller that holds the present term, if its session has not ended. */
  public @Nullable Machine leader() {
    return leader == null ? null : leader.holder.process.machine();
  }

  public void stand(SimulatedProcess process, Consumer<MetadataStore> lead, Runnable standBy) {
    candidates.add(new Candidate(process, lead, standBy));
  }

  /** Ends the leader's session, which it learns only after the delay. */
  public void depose(long unawareNanos) {
    Term ended = leader;
    if (ended != null) {
      leader = null;
      world.log("ensemble: term " + ended.number + " ends");
      ended.holder.process.after(unawareNanos, () -> ended.holder.process.post(ended::end));
    }
  }

  /** The leader gives up, and wins the next election only if nobody else can. */
  public void resign() {
    resigned = leader == null ? null : leader.holder;
    depose(0);
  }

  private void tick() {
    candidates.removeIf(candidate -> !candidate.process.alive);
    long now = world.eventQueue().now();
    if (leader != null && inTouch(leader.holder)) {
      leaderHeard = now;
    } else if (leader != null && now - leaderHeard > sessionNanos) {
      depose(world.random().span(EventQueue.MILLISECOND, 3 * EventQueue.SECOND));
    } else if (leader == null) {
      elect();
    }
    world.eventQueue().after(TICK, this::tick);
  }

  private void elect() {
    List<Candidate> able =
        candidates.stream().filter(each -> !believers.contains(each) && inTouch(each)).toList();
    if (able.isEmpty()) {
      return;
    }
    if (candidates.stream().anyMatch(believers::contains)) {
      world.reach("two controllers believed that they led");
    }
    List<Candidate> others = able.stream().filter(each -> !each.equals(resigned)).toList();
    Candidate winner = world.random().among(others.isEmpty() ? able : others);
    resigned = null;
    replicate();
    Term term = new Term(winner);
    leader = term;
    leaderHeard = world.eventQueue().now();
    believers.add(winner);
    world.log("ensemble: " + winner.process.machine() + " leads term " + terms);
    winner.process.post(() -> winner.lead.accept(term));
  }

  private boolean inTouch(Candidate candidate) {
    return hasQuorum()
        && candidate.process.running()
        && world.connects(candidate.process.machine(), machine);
  }

  private final class Term implements MetadataStore {
    private final Candidate holder;
    private final long number = ++terms;
    private final Map<String, byte[]> initial = new LinkedHashMap<>(metadata);
    private final Queue<Write> writes = new ArrayDeque<>();
    private final int ofGeneration = generation;
    private int disks = upToDate();
    private boolean ended;
    private boolean writesDropped;

    Term(Candidate holder) {
      this.holder = holder;
    }

    @Override
    public long term() {
      return number;
    }

    @Override
    public Map<String, byte[]> initial() {
      return initial;
    }

    @Override
    public void write(Map<String, byte[]> puts, Set<String> deletes, Runnable done) {
      for (String key : puts.keySet()) {
        if (!key.chars().allMatch(letter -> letter == '-' || Character.isLetterOrDigit(letter))) {
          throw new IllegalArgumentException("not a key of the metadata store: " + key);
        }
      }
      writes.add(new Write(new TreeMap<>(puts), Set.copyOf(deletes), done));
      if (writes.size() == 1) {
        applyAfter(world.random().around(world.latencies().metadata()));
      }
    }

    @Override
    public Optional<Copies> copies() {
      return Optional.of(new Copies(disks, members.size(), departures));
    }

    private void applyAfter(long nanos) {
      world.eventQueue().after(nanos, this::apply);
    }

    /** A write that is never removed from the queue holds up all later ones for good. */
    private void apply() {
      if (number != terms || ofGeneration != generation || writesDropped) {
        world.reach("a deposed leader's write was fenced");
        return;
      } else if (!holder.process.alive && world.random().oneIn(2)) {
        return;
      } else if (!world.connects(holder.process.machine(), machine) || !hasQuorum()) {
        applyAfter(TICK);
        return;
      }
      Write write = writes.element();
      replicate();
      disks = upToDate();
      metadata.keySet().removeAll(write.deletes);
      metadata.putAll(write.puts);
      for (Observer observer : world.observers) {
        observer.recorded(holder.process.machine(), write.puts, write.deletes);
      }
      world.eventQueue().after(world.random().around(world.latencies().metadata()), this::confirm);
    }

    private void confirm() {
      if (leader != this && world.random().oneIn(2)) {
        world.reach("a write landed without its leader knowing");
        return;
      }
      Write write = writes.remove();
      holder.process.post(
          () -> {
            if (!ended) {
              write.done.run();
            }
          });
      if (!writes.isEmpty()) {
        applyAfter(world.random().around(world.latencies().metadata()));
      }
    }

    private void end() {
      ended = true;
      believers.remove(holder);
      holder.standBy.run();
    }
  }
}
