package tessera.testkit.world;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** All that exists in one run: machines, the paths between them, and one shared store. */
public final class World implements AutoCloseable {
  /** Locations under this one are in the shared store; all others are on a machine's own disk. */
  public static final String SHARED = "/shared";

  private final EventQueue eventQueue = new EventQueue();
  private final SeededRandom random;
  private final Latencies latencies;
  private final Disk shared;
  private final Map<String, Machine> machines = new LinkedHashMap<>();
  private final List<BiPredicate<Machine, Machine>> cuts = new ArrayList<>();
  final List<Observer> observers = new ArrayList<>();

  /** Where machines mount the shared store, and parts of it. */
  final TreeSet<String> mountPoints = new TreeSet<>(List.of(SHARED));

  private final Map<String, Long> reached = new TreeMap<>();
  final Set<SimulatedTask> unfinished = new LinkedHashSet<>();
  private Consumer<String> log = _ -> {};
  @Nullable SimulatedTask running;
  private boolean steady;
  long tableHeapBytes = Long.MAX_VALUE;
  int kindsOfTableLimit = 3;

  public World(SeededRandom random, Latencies latencies) {
    this.random = random;
    this.latencies = latencies;
    shared = new Disk(this);
    shared.makeDirectory(SHARED);
  }

  public EventQueue eventQueue() {
    return eventQueue;
  }

  public SeededRandom random() {
    return random;
  }

  public Latencies latencies() {
    return latencies;
  }

  public Disk shared() {
    return shared;
  }

  public Machine addMachine(String name) {
    Machine machine = new Machine(this, name);
    machines.put(name, machine);
    return machine;
  }

  public List<Machine> machines() {
    return List.copyOf(machines.values());
  }

  @Nullable Machine machineAt(String address) {
    return machines.get(address.substring(0, Math.max(0, address.lastIndexOf(':'))));
  }

  /** Blocks every path, from one machine to another, that matches. Returns what heals them. */
  public Runnable cut(BiPredicate<Machine, Machine> paths) {
    cuts.add(paths);
    return () -> cuts.remove(paths);
  }

  /** Blocks the paths between one machine and some others, both ways and for good. */
  public void sever(Machine one, List<Machine> others) {
    cuts.add(
        (from, to) ->
            (from.equals(one) && others.contains(to)) || (to.equals(one) && others.contains(from)));
  }

  boolean carries(Machine from, Machine to) {
    for (BiPredicate<Machine, Machine> cut : cuts) {
      if (from != to && cut.test(from, to)) {
        return false;
      }
    }
    return to.powered;
  }

  boolean connects(Machine one, Machine other) {
    return carries(one, other) && carries(other, one);
  }

  /** From a task: lets the time pass that one kernel takes on its machine. */
  public void compute() {
    SimulatedTask task = running();
    long nanos = random.around(latencies.kernel());
    task.compute(steady ? Math.min(nanos, 2 * latencies.kernel()) : nanos);
  }

  /** From a task: lets so much time pass on a machine of the usual speed. */
  public void compute(long nanos) {
    running().compute(nanos);
  }

  /** Ends the rare kernels that take ten times as long, a run of which makes a real straggler. */
  public void keepKernelsSteady() {
    steady = true;
  }

  /** Makes hashed tables spill once they take this much on a worker, or a few times as much. */
  public void limitTables(long bytes) {
    tableHeapBytes = bytes;
  }

  /** The same, with just this much on every worker. */
  public void limitTablesAlike(long bytes) {
    limitTables(bytes);
    kindsOfTableLimit = 1;
  }

  /** From a task: the machine that it runs on. */
  public Machine currentMachine() {
    return running().machine();
  }

  SimulatedTask running() {
    if (running == null) {
      throw new IllegalStateException("only a task may wait or use files, and this is not one");
    }
    return running;
  }

  public void addObserver(Observer observer) {
    observers.add(observer);
  }

  /** Counts a situation that runs ought to get into now and then. */
  public void reach(String situation) {
    reach(situation, 1);
  }

  public void reach(String situation, long times) {
    if (times > 0) {
      reached.merge(situation, times, Long::sum);
    }
  }

  public Map<String, Long> reached() {
    return reached;
  }

  public void logTo(Consumer<String> log) {
    this.log = log;
  }

  /** Adds a line to the story of the run. */
  public void log(String line) {
    long micros = eventQueue.now() / EventQueue.MICROSECOND;
    String fraction = Long.toString(1_000_000 + micros % 1_000_000).substring(1);
    log.accept(micros / 1_000_000 + "." + fraction + " " + line);
  }

  @Override
  public void close() {
    observers.clear();
    List.copyOf(unfinished).forEach(SimulatedTask::discard);
  }
}
