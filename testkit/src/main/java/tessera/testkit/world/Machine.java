package tessera.testkit.world;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tessera.internal.volume.Mounts;

/** A host with a disk and a clock, on which one node runs at a time, with its children. */
public final class Machine {
  private static final long LONGEST_QUEUE = EventQueue.SECOND;
  static final int NODE_PORT = 7000;

  private final World world;
  private final String name;
  private final Disk disk;
  private @Nullable SimulatedProcess process;
  boolean powered = true;
  long id;
  private long clockOffset;
  private int slowness = 1;
  long lagNanos;
  private final Map<Machine, Long> pathDelayNanos = new HashMap<>();
  private final Map<String, Long> taskDelayNanos = new HashMap<>();
  long handshakeNanos;
  private long nanosAByte;
  private long linkFreeAt;
  private long longestQueueNanos = LONGEST_QUEUE;
  private int mostConnections;
  private int boots;
  boolean writesShared = true;

  /** Below this path, the machine finds its own disk in place of the shared store. */
  private Optional<String> unmounted = Optional.empty();

  private boolean covered;

  /** Whether child processes that are launched here never get to run. */
  boolean childrenHang;

  Machine(World world, String name) {
    this.world = world;
    this.name = name;
    disk = new Disk(world);
    id = name.hashCode();
  }

  /** Has its node say that it runs on the other's machine. Faults still strike each by itself. */
  public void colocateWith(Machine other) {
    id = other.id;
  }

  public String name() {
    return name;
  }

  public String address() {
    return name + ":" + NODE_PORT;
  }

  public Disk disk() {
    return disk;
  }

  /** The process, if one is running or paused. */
  public Optional<SimulatedProcess> process() {
    return Optional.ofNullable(process);
  }

  /** Turns the machine on if need be, and starts a process with a clock of any origin. */
  public SimulatedProcess boot() {
    if (process != null) {
      throw new IllegalStateException(name + " is running already");
    }
    powered = true;
    boots++;
    clockOffset = world.random().bits() >> 2;
    process = new SimulatedProcess(world, this, NODE_PORT);
    return process;
  }

  /** How many processes it has started. */
  public int boots() {
    return boots;
  }

  /** Kills the process. The operating system closes its connections and keeps what it wrote. */
  public void kill() {
    process().ifPresent(running -> running.end(true));
    process = null;
  }

  /** Stops the machine without a word to anyone, and loses writes that were not made durable. */
  public void cutPower() {
    process().ifPresent(running -> running.end(false));
    process = null;
    powered = false;
    disk.losePower();
  }

  /** The lowest that no child has, so that a new process often takes the address of a dead one. */
  int nextPort() {
    int port = NODE_PORT + 1;
    while (processAt(port).isPresent()) {
      port++;
    }
    return port;
  }

  Optional<SimulatedProcess> processAt(int port) {
    return process().stream()
        .flatMap(node -> node.withChildren().stream())
        .filter(each -> each.port == port)
        .findFirst();
  }

  long clock() {
    return world.eventQueue().now() + clockOffset;
  }

  /** Moves the clock; backwards only to take back time that a pause hid from the process. */
  public void stepClock(long nanos) {
    clockOffset += nanos;
  }

  /** Makes computing take this many times as long. */
  public void setSlowness(int slowness) {
    this.slowness = slowness;
  }

  /** Makes each task of this name take so much longer, and no other. */
  public void delayTasks(String task, long nanos) {
    taskDelayNanos.put(task, nanos);
  }

  long delayNanosOf(String task) {
    return taskDelayNanos.getOrDefault(task, 0L);
  }

  long slowed(long nanos) {
    return nanos * slowness;
  }

  /** Delays what the machine sends and receives by about this much. */
  public void setLag(long nanos) {
    lagNanos = nanos;
  }

  /** Delays what passes between this machine and one other, both ways, by exactly this much. */
  public void setDelayTo(Machine other, long nanos) {
    pathDelayNanos.put(other, nanos);
    other.pathDelayNanos.put(this, nanos);
  }

  long delayNanosTo(Machine other) {
    return pathDelayNanos.getOrDefault(other, 0L);
  }

  /** Makes each connection that it dials take this much longer to open, as under heavy load. */
  public void setHandshakeDelay(long nanos) {
    handshakeNanos = nanos;
  }

  /** Limits what the machine sends and receives together; 0 lifts the limit. */
  public void setBandwidth(long bytesASecond) {
    nanosAByte = bytesASecond == 0 ? 0 : EventQueue.SECOND / bytesASecond;
    linkFreeAt = 0;
  }

  /** Lets frames wait this long for the machine's link. By default, the wait is cut short. */
  public void setLongestQueue(long nanos) {
    longestQueueNanos = nanos;
  }

  /** Queues a frame on the machine's link, and returns how long it takes to get through. */
  long transmit(int bytes) {
    long now = world.eventQueue().now();
    // Flow control keeps a real queue from growing without bound.
    linkFreeAt = Math.min(Math.max(linkFreeAt, now) + bytes * nanosAByte, now + longestQueueNanos);
    return linkFreeAt - now;
  }

  /** From now on it can create nothing in the shared store, though other machines can. */
  public void refuseSharedWrites() {
    writesShared = false;
  }

  public void allowSharedWrites() {
    writesShared = true;
  }

  /** While the shared store is not mounted, its path leads to the machine's own disk. */
  public void setMounted(boolean mounted) {
    unmounted = mounted ? Optional.empty() : Optional.of(World.SHARED);
    covered = false;
  }

  /** Leaves only one directory of the shared store unmounted, until {@link #setMounted}. */
  public void unmount(String directory) {
    world.mountPoints.add(directory);
    unmounted = Optional.of(directory);
  }

  /** The same, with an empty file system of its own mounted in that directory's place. */
  public void cover(String directory) {
    unmount(directory);
    disk.makeDirectory(directory);
    covered = true;
  }

  /** What it has mounted now. */
  public Mounts mounts() {
    return new SimulatedMounts(world, this, unmounted, covered);
  }

  /** The disk that a path leads to here. */
  Disk diskAt(String location) {
    boolean mounted = unmounted.filter(location::startsWith).isEmpty();
    return location.startsWith(World.SHARED) && mounted ? world.shared() : disk;
  }

  /** The most connections that a process here has had open at once. */
  public int mostConnections() {
    return mostConnections;
  }

  void noteConnections(int open) {
    mostConnections = Math.max(mostConnections, open);
  }

  /** No child process that has yet to start here ever does, however quick it would have been. */
  public void keepChildrenFromStarting() {
    childrenHang = true;
  }

  @Override
  public String toString() {
    return name;
  }
}
