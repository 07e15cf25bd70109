package tessera.testkit.world;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tessera.core.spi.MetadataStore;

/**
 * Stands in for ZooKeeper: it holds the metadata store, elects leaders and fences their writes. A
 * leader whose session ends hears of it late, and its writes go on landing until a successor has
 * read the store.
 *
 * <p>It can also act as if it lay on three controllers' disks. One that is stopped, cut off or held
 * back then falls behind, and is what remains if the other two are lost.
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
  private final Map<String, String> controllersByHost = new TreeMap<>();
  private @Nullable Term leader;
  private @Nullable Candidate resigned;
  private long terms;

  /** Counts the times that lost disks have set {@link #terms} back. */
  private int generation;

  private long leaderHeard;

  private record Candidate(
      SimulatedProcess process, Consumer<MetadataStore> lead, Runnable standBy) {}

  private record Write(Map<String, byte[]> puts, Set<String> deletes, Runnable done) {}

  /** One controller's disk. */
  private static final class Member {
    long disk;
    long losses;
    boolean heldBack;

    /** What it had when it fell behind, if it has. */
    @Nullable Saved behindAt;
  }

  private record Saved(Map<String, byte[]> metadata, long terms) {}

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

  /** Gives each of three controllers a disk of the ensemble. */
  public void embedIn(List<Machine> controllers) {
    controllers.forEach(controller -> members.put(controller, new Member()));
  }

  /** Has leaders take a worker to be on a controller's machine, and no longer on any other's. */
  public void placeBeside(Machine controller, Machine worker) {
    controllersByHost.put(worker.name(), controller.address());
  }

  /** Keeps writes from a controller's disk, until the returned action is run. */
  public Runnable holdBack(Machine controller) {
    Member member = Objects.requireNonNull(members.get(controller));
    member.heldBack = true;
    return () -> member.heldBack = false;
  }

  /**
   * Leaves only what one controller's disk has. The others must have been stopped.
   *
   * @param emptied whether theirs are known to be new, as they are not if they were rolled back
   */
  public void loseDisksExcept(Machine survivor, boolean emptied) {
    Saved left = Objects.requireNonNull(members.get(survivor)).behindAt;
    restore(left == null ? new TreeMap<>(metadata) : left.metadata);
    terms = left == null ? terms : left.terms;
    generation++;
    members.forEach(
        (controller, member) -> {
          member.behindAt = null;
          member.losses += controller.equals(survivor) ? 0 : 1;
          member.disk += emptied && !controller.equals(survivor) ? 1 : 0;
        });
  }

  /** Is called before each change. Every member that is in touch catches up and takes it. */
  private void replicate() {
    members.forEach(
        (controller, member) -> {
          if (!member.heldBack
              && controller.process().filter(SimulatedProcess::running).isPresent()
              && world.connects(controller, machine)) {
            member.behindAt = null;
          } else if (member.behindAt == null) {
            member.behindAt = new Saved(new TreeMap<>(metadata), terms);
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
    return candidate.process.running() && world.connects(candidate.process.machine(), machine);
  }

  private final class Term implements MetadataStore, MetadataStore.Replicas {
    private final Candidate holder;
    private final long number = ++terms;
    private final Map<String, byte[]> initial = new LinkedHashMap<>(metadata);
    private final Queue<Write> writes = new ArrayDeque<>();
    private final int ofGeneration = generation;
    private final List<Runnable> awaitingAll = new ArrayList<>();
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
    public Optional<Replicas> replicas() {
      return members.isEmpty() ? Optional.empty() : Optional.of(this);
    }

    @Override
    public Map<String, Replica> voting() {
      Map<String, Replica> voting = new TreeMap<>();
      members.forEach(
          (controller, member) -> {
            // A real ensemble needs two members to work at all, and this one needs none.
            if (member.behindAt == null || upToDate().size() < 2) {
              voting.put(
                  controller.address(),
                  new Replica(member.disk, controller.boots() + member.losses));
            }
          });
      return voting;
    }

    @Override
    public Set<String> upToDate() {
      return members.entrySet().stream()
          .filter(member -> member.getValue().behindAt == null)
          .map(member -> member.getKey().address())
          .collect(Collectors.toSet());
    }

    @Override
    public boolean isOn(String controller, String host) {
      return controller.equals(controllersByHost.get(host));
    }

    @Override
    public void whenAllHaveCommitted(Runnable action) {
      awaitingAll.add(action);
      tellIfAllHave();
    }

    private void tellIfAllHave() {
      if (ofGeneration == generation && upToDate().size() == members.size()) {
        awaitingAll.forEach(holder.process::post);
        awaitingAll.clear();
      }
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
      } else if (!world.connects(holder.process.machine(), machine)) {
        applyAfter(TICK);
        return;
      }
      Write write = writes.element();
      replicate();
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
      tellIfAllHave();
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
