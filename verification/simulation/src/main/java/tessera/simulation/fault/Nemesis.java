package tessera.simulation.fault;

import static tessera.testkit.world.EventQueue.MICROSECOND;
import static tessera.testkit.world.EventQueue.MILLISECOND;
import static tessera.testkit.world.EventQueue.SECOND;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import tessera.protocol.EpochMessage;
import tessera.protocol.Frames;
import tessera.protocol.Message;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.world.Disk;
import tessera.testkit.world.Machine;
import tessera.testkit.world.Observer;
import tessera.testkit.world.SeededRandom;
import tessera.testkit.world.World;

/**
 * Injects a run's faults; the name is Jepsen's. At random times, nearly all faults would hit a
 * cluster that is waiting for a timeout. So each is instead triggered by some number of tasks, file
 * writes or metadata writes, and often hits the machine that triggered it. That way loading,
 * saving, recovering and publishing get their share, however short they are. For the same reason
 * some faults end on a metadata write, and not on a timer.
 */
public final class Nemesis implements Observer {
  /** Longer than a batch job waits for its checkpoint. */
  private static final long LONGEST_WAIT = 40 * SECOND;

  private final Cluster cluster;
  private final World world;
  private final SeededRandom random;
  private final List<Fault> faults;
  private final Damage damage = new Damage();
  private final Map<Machine, Runnable> backups = new HashMap<>();
  private final List<AwaitedWrite> awaitedWrites = new ArrayList<>();
  private int faultsLeft;
  private int undosLeft;
  private int armings;
  private Optional<Moment> aim = Optional.empty();
  private Moment awaited = Moment.TASK;
  private long countdown;

  private record AwaitedWrite(String keyPrefix, Runnable undo) {}

  private enum Moment {
    TASK(100),
    FILE(10),
    METADATA_WRITE(2),
    LOAD_STEP(5),
    MOVE(3);

    /** Roughly how many of these a few rounds bring. */
    final int often;

    Moment(int often) {
      this.often = often;
    }
  }

  public Nemesis(Cluster cluster, List<Fault> faults, int count) {
    this.cluster = cluster;
    this.faults = faults;
    world = cluster.world();
    random = world.random();
    faultsLeft = count;
    world.addObserver(this);
    arm();
  }

  public Damage damage() {
    return damage;
  }

  /** Whether every fault has been injected, and all that will ever be undone has been. */
  public boolean isOver() {
    return faultsLeft == 0 && undosLeft == 0;
  }

  /** Allows at most so many more faults. */
  public void limitTo(int count) {
    faultsLeft = Math.min(faultsLeft, count);
  }

  /** From now on, each fault comes in some step of a load, if there is one soon. */
  public void aimAtLoads() {
    aim = Optional.of(Moment.LOAD_STEP);
    arm();
  }

  /** The same for the preparation of a move. */
  public void aimAtMoves() {
    aim = Optional.of(Moment.MOVE);
    arm();
  }

  /** Injects the next fault at once. */
  public void injectNow() {
    inject(random.among(cluster.machines()));
  }

  /** Drains a worker or kills it for good, in addition to the run's other faults. */
  public void removeAWorker() {
    apply(
        random.oneIn(2) ? ProcessFaults.DRAIN : ProcessFaults.SILENT_DEATH,
        random.among(cluster.workers()));
  }

  /** What puts a machine's disk back to some earlier time. */
  Runnable backupOf(Machine machine) {
    return backups.getOrDefault(machine, machine.disk()::erase);
  }

  void later(long nanos, Runnable undo) {
    undosLeft++;
    world
        .eventQueue()
        .after(
            nanos,
            () -> {
              undosLeft--;
              undo.run();
            });
  }

  /**
   * Undoes a fault when an entry of the metadata store is next written or erased, if one soon is.
   */
  void onWriteOf(String keyPrefix, Runnable undo) {
    AwaitedWrite write = new AwaitedWrite(keyPrefix, undo);
    awaitedWrites.add(write);
    later(LONGEST_WAIT, () -> end(write));
  }

  private void end(AwaitedWrite write) {
    if (awaitedWrites.remove(write)) {
      write.undo.run();
    }
  }

  private void arm() {
    awaited =
        aim.orElseGet(
            () ->
                random.among(
                    List.of(Moment.TASK, Moment.TASK, Moment.FILE, Moment.METADATA_WRITE)));
    countdown = 1L + random.below((random.oneIn(3) ? 1 : 4) * awaited.often);
    int arming = ++armings;
    world
        .eventQueue()
        .after(
            random.span(SECOND, 15 * SECOND),
            () -> {
              if (arming == armings) {
                inject(random.among(cluster.machines()));
              }
            });
  }

  private void count(Moment moment, Machine machine) {
    if (moment == awaited && faultsLeft > 0 && --countdown == 0) {
      // An operator's machine runs tasks too, but is no part of the cluster.
      Machine victim =
          random.oneIn(2) && cluster.machines().contains(machine)
              ? machine
              : random.among(cluster.machines());
      world.eventQueue().after(random.span(MICROSECOND, 10 * MILLISECOND), () -> inject(victim));
    }
  }

  private void inject(Machine victim) {
    if (faultsLeft == 0) {
      return;
    }
    faultsLeft--;
    apply(random.among(faults), victim);
    arm();
  }

  private void apply(Fault fault, Machine victim) {
    long nanos = FaultInstance.anyLength(random);
    world.log("FAULT " + fault.name() + " (" + victim + ", " + nanos / MILLISECOND + " ms)");
    world.reach("fault: " + fault.name());
    world.reach("faults during a recovery", cluster.isRecovering() ? 1 : 0);
    boolean publishing =
        cluster.ensemble().metadata().keySet().stream()
            .anyMatch(key -> key.startsWith("publication-"));
    world.reach("faults while output was published", publishing ? 1 : 0);
    damage.answersDelayed |= NetworkFaults.ALL.contains(fault);
    fault.effect().accept(new FaultInstance(this, cluster, victim, nanos));
  }

  @Override
  public void taskStarted(Machine machine) {
    count(Moment.TASK, machine);
  }

  @Override
  public void sent(Machine from, Machine to, ByteBuffer frame) {
    if (awaited == Moment.LOAD_STEP && LoadSteps.begins(cluster, from, to, frame)) {
      world.reach("faults in a step of a load", faultsLeft > 0 && countdown == 1 ? 1 : 0);
      count(Moment.LOAD_STEP, random.among(cluster.workers()));
    } else if (awaited == Moment.MOVE && preparesAMove(frame)) {
      world.reach("faults while a move was prepared", faultsLeft > 0 && countdown == 1 ? 1 : 0);
      count(Moment.MOVE, from);
    }
  }

  private static boolean preparesAMove(ByteBuffer frame) {
    return Frames.decode(frame.duplicate()).message() instanceof Message.Envelope envelope
        && envelope
            .body()
            .filter(
                it ->
                    it instanceof EpochMessage.HandoverReply || it instanceof EpochMessage.Prepared)
            .isPresent();
  }

  @Override
  public void created(Machine machine, Disk disk, String location) {
    count(Moment.FILE, machine);
  }

  @Override
  public void committed(Machine machine, Disk disk, String location) {
    if (faultsLeft > 0 && disk.equals(machine.disk()) && random.oneIn(5)) {
      backups.put(machine, disk.backUp());
    }
  }

  @Override
  public void recorded(Machine leader, Map<String, byte[]> puts, Set<String> deletes) {
    count(Moment.METADATA_WRITE, leader);
    for (AwaitedWrite write : awaitedWrites) {
      if (Stream.concat(puts.keySet().stream(), deletes.stream())
          .anyMatch(key -> key.startsWith(write.keyPrefix))) {
        world.reach("a fault ended on a write");
        later(random.span(MICROSECOND, 100 * MILLISECOND), () -> end(write));
      }
    }
  }
}
