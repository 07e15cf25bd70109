package tessera.testkit.world;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import tessera.core.spi.FileStore;
import tessera.protocol.Health;
import tessera.protocol.spi.MachineCounters;
import tessera.protocol.spi.Scheduler;

/**
 * One process, from its start to its death: its event loop, its tasks, its network and its files.
 */
public final class SimulatedProcess implements Scheduler {
  /** Files here are tiny, so each operation stands for one of a real size. */
  private static final long BYTES_AN_OPERATION = 512 << 10;

  Runnable onShrinkHeap = () -> {};

  private final World world;
  private final Machine machine;
  private final SimulatedLocalDisk localDisk;
  final int port;
  private final SimulatedNetwork network;
  private final List<SimulatedLauncher.SimulatedChild> children = new ArrayList<>();
  private final Queue<Runnable> loop = new ArrayDeque<>();
  private final List<Runnable> overdue = new ArrayList<>();
  boolean alive = true;
  private boolean loopAwake;
  private int pauses;
  private boolean runnableInPauses = true;

  // What the machine's counters are made from. They are brought up to date before each change.
  private int computingTasks;
  private int diskWaiters;
  private long diskOperations;
  private long countedUntil;
  private long runnableNanos;
  private long processorNanos;
  private long diskWaitNanos;

  SimulatedProcess(World world, Machine machine, int port) {
    this.port = port;
    this.world = world;
    this.machine = machine;
    localDisk = new SimulatedLocalDisk(world, machine);
    network = new SimulatedNetwork(world, this);
    countedUntil = world.eventQueue().now();
  }

  public Machine machine() {
    return machine;
  }

  /** Its child processes, oldest first. */
  public List<SimulatedLauncher.SimulatedChild> children() {
    return children;
  }

  /** This process, and then its children. */
  public List<SimulatedProcess> withChildren() {
    return Stream.concat(Stream.of(this), children.stream().map(child -> child.process())).toList();
  }

  public SimulatedNetwork network() {
    return network;
  }

  public FileStore files() {
    return new SimulatedFiles(world, machine);
  }

  public SimulatedLocalDisk localDisk() {
    return localDisk;
  }

  public boolean running() {
    return alive && pauses == 0;
  }

  /** Freezes this process and its children, as a suspended machine would. Pauses may overlap. */
  public void pause() {
    withChildren().forEach(SimulatedProcess::pauseAlone);
  }

  /** Freezes every thread of this one process. */
  public void pauseAlone() {
    count();
    pauses++;
  }

  /** Sets the clock back over a pause that has lasted this long, as if it had stopped too. */
  public void hide(long nanos) {
    if (alive) {
      machine.stepClock(-nanos);
    }
  }

  /** From now on its pauses and its present children's leave no trace in their counters. */
  public void hidePauses() {
    withChildren().forEach(each -> each.runnableInPauses = false);
  }

  public void resume() {
    withChildren().forEach(SimulatedProcess::resumeAlone);
  }

  /** Ends one pause. Timers, tasks and frames that came due meanwhile then race each other. */
  public void resumeAlone() {
    count();
    if (--pauses == 0) {
      overdue.forEach(action -> after(world.random().around(EventQueue.MILLISECOND), action));
      overdue.clear();
    }
  }

  void end(boolean closingConnections) {
    alive = false;
    network.end(closingConnections);
    children.forEach(child -> child.process().end(closingConnections));
  }

  /** Runs an action of this process after a delay, or once a pause ends, or never if it dies. */
  void after(long nanos, Runnable action) {
    world.eventQueue().after(nanos, () -> whenRunning(action));
  }

  void whenRunning(Runnable action) {
    if (running()) {
      action.run();
    } else if (alive) {
      overdue.add(action);
    }
  }

  @Override
  public long nowNanos() {
    return machine.clock();
  }

  /** Unlike the machines' clocks, the date is the same on all of them. */
  @Override
  public long unixMillis() {
    return world.eventQueue().now() / 1_000_000;
  }

  @Override
  public void post(Runnable action) {
    if (alive) {
      loop.add(action);
      wakeLoop();
    }
  }

  @Override
  public void schedule(Duration delay, Runnable action) {
    long due = nowNanos() + delay.toNanos();
    after(delay.toNanos(), () -> fire(due, action));
  }

  private void fire(long due, Runnable action) {
    if (due - nowNanos() > 0) {
      // The clock stood still during a pause.
      after(due - nowNanos(), () -> fire(due, action));
    } else if (loopAwake) {
      loop.add(action);
    } else {
      action.run();
    }
  }

  private void wakeLoop() {
    if (!loopAwake) {
      loopAwake = true;
      after(world.random().around(world.latencies().loop()), this::turnLoop);
    }
  }

  private void turnLoop() {
    do {
      loop.remove().run();
    } while (!loop.isEmpty() && !world.random().oneIn(4));
    loopAwake = false;
    if (!loop.isEmpty()) {
      wakeLoop();
    }
  }

  @Override
  public void shrinkHeap() {
    onShrinkHeap.run();
  }

  @Override
  public Task start(String name, Runnable body) {
    world.observers.forEach(observer -> observer.taskStarted(machine));
    return new SimulatedTask(world, this, name, body);
  }

  @Override
  public MachineCounters counters(int mostTasks) {
    count();
    return new MachineCounters(
        new Health.Usage(runnableNanos, processorNanos),
        new Health.Usage(diskWaitNanos, diskOperations * BYTES_AN_OPERATION),
        0);
  }

  /** So many more tasks are computing. */
  void computing(int tasks) {
    count();
    computingTasks += tasks;
  }

  /** So many more tasks wait for the machine's own disk. */
  void awaitingDisk(int tasks) {
    count();
    diskWaiters += tasks;
    diskOperations += Math.max(0, -tasks);
  }

  private void count() {
    long elapsed = world.eventQueue().now() - countedUntil;
    countedUntil += elapsed;
    if (running()) {
      runnableNanos += computingTasks * elapsed;
      processorNanos += computingTasks * elapsed / machine.slowed(1);
      diskWaitNanos += diskWaiters > 0 ? elapsed : 0;
    } else if (runnableInPauses) {
      runnableNanos += Math.max(1, computingTasks) * elapsed;
    }
  }

  @Override
  public <T> T await(CompletableFuture<T> future) {
    world.running().await(future);
    return future.join();
  }
}
