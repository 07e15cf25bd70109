package tessera.testkit.world;

import java.io.IOException;

/** Whether a {@link Disk} is full, down, slow or hung. Faults of one kind may overlap. */
public final class DiskHealth {
  private final World world;
  private int fillings;
  private int outages;
  private int readFailures;
  private int namedFileFailures;
  private long stalledUntil;
  private String stalledDirectory = "";
  private long directoryStalledUntil;
  private long listingsStalledUntil;
  private int slowness = 1;
  long freeBytes = Long.MAX_VALUE;

  DiskHealth(World world) {
    this.world = world;
  }

  /** Fails every write, and returns what makes room again. */
  public Runnable fill() {
    fillings++;
    return () -> fillings--;
  }

  /** Sets what the disk tells a process that asks for its free space. Writes do not change it. */
  public void setFreeBytes(long bytes) {
    freeBytes = bytes;
  }

  /** Fails every operation, and returns what ends that. */
  public Runnable takeDown() {
    outages++;
    return () -> outages--;
  }

  /** Fails every operation but those on temporary files, and returns what ends that. */
  public Runnable failNamedFiles() {
    namedFileFailures++;
    return () -> namedFileFailures--;
  }

  /** Fails every read of a file, while listings still work, and returns what ends that. */
  public Runnable failReads() {
    readFailures++;
    return () -> readFailures--;
  }

  /** Makes every operation take this many times as long. */
  public void setSlowness(int slowness) {
    this.slowness = slowness;
  }

  /** Makes every operation that starts from now on hang until this much time has passed. */
  public void stall(long nanos) {
    stalledUntil = Math.max(stalledUntil, world.eventQueue().now() + nanos);
  }

  /** The same for the files under one directory. */
  public void stallUnder(String directory, long nanos) {
    stalledDirectory = directory;
    directoryStalledUntil = world.eventQueue().now() + nanos;
  }

  /** The same for listings alone. */
  public void stallListings(long nanos) {
    listingsStalledUntil = world.eventQueue().now() + nanos;
  }

  long listingStallNanos() {
    return Math.max(0, listingsStalledUntil - world.eventQueue().now());
  }

  long stallNanosAt(String location) {
    return location.startsWith(stalledDirectory)
        ? Math.max(0, directoryStalledUntil - world.eventQueue().now())
        : 0;
  }

  void requireUp(String location) throws IOException {
    if (outages > 0) {
      world.reach("an operation met a store that was down");
      throw new IOException(location + ": Connection refused");
    }
  }

  void requireNamedFiles(String location) throws IOException {
    if (namedFileFailures > 0) {
      throw new IOException(location + ": Input/output error");
    }
  }

  void requireReadable(String location) throws IOException {
    if (readFailures > 0) {
      throw new IOException(location + ": Input/output error");
    }
  }

  void requireRoom(String location) throws IOException {
    if (fillings > 0) {
      world.reach("a write met a full disk");
      throw new IOException(location + ": No space left on device");
    }
  }

  long operationNanos() {
    return Math.max(0, stalledUntil - world.eventQueue().now())
        + slowness * world.random().around(world.latencies().disk());
  }
}
