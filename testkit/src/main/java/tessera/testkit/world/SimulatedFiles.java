package tessera.testkit.world;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import tessera.core.spi.FileStore;
import tessera.internal.volume.Mounts;

/**
 * One machine's files: its own disk and the shared store. An operation takes effect after its time
 * has passed, so a process that was paused in one does it on waking, however late that is.
 */
record SimulatedFiles(World world, Machine machine) implements FileStore {

  /** Waits for the disk that holds the location. */
  private Disk awaitDisk(String location) throws IOException {
    Disk disk = machine.diskAt(location);
    long nanos = disk.health().stallNanosAt(location) + disk.health().operationNanos();
    if (disk.equals(machine.disk())) {
      world.running().blockOnDisk(nanos);
    } else {
      world.running().block(nanos);
    }
    disk.health().requireUp(location);
    disk.health().requireNamedFiles(location);
    return disk;
  }

  /** Lets a fault come between a change and its maker's knowing of it. */
  private void returnSlowly() throws IOException {
    world.running().block(world.random().around(world.latencies().disk() / 4));
  }

  @Override
  public Optional<Entry> describe(String location) throws IOException {
    return awaitDisk(location).describe(location);
  }

  @Override
  public List<Entry> list(String directory) throws IOException {
    long stallNanos = machine.diskAt(directory).health().listingStallNanos();
    if (stallNanos > 0) {
      world.running().block(stallNanos);
    }
    List<Entry> children = awaitDisk(directory).list(directory);
    returnSlowly();
    return children;
  }

  @Override
  public Mounts mounts() {
    return machine.mounts();
  }

  @Override
  public void makeDirectory(String directory) throws IOException {
    awaitDisk(directory).makeDirectory(directory);
  }

  @Override
  public Writer create(String location) throws IOException {
    Disk disk = awaitDisk(location);
    if (location.startsWith(World.SHARED) && !machine.writesShared) {
      throw new IOException(location + ": No route to host");
    }
    Content file = disk.create(location);
    world.observers.forEach(observer -> observer.created(machine, disk, location));
    int tearsAtOpen = file.tears;
    return new Writer() {
      private final ByteArrayOutputStream written = new ByteArrayOutputStream();
      private boolean closed;

      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        prepare();
        disk.write(file, written.size(), bytes, offset, length);
        written.write(bytes, offset, length);
      }

      @Override
      public void commit() throws IOException {
        prepare();
        closed = true;
        disk.requireDirectoryOf(location);
        file.durable = true;
        file.asWritten = file.corrupted ? written.toByteArray() : null;
        world.observers.forEach(observer -> observer.committed(machine, disk, location));
        returnSlowly();
      }

      private void prepare() throws IOException {
        awaitDisk(location).health().requireRoom(location);
        if (closed) {
          throw new IOException(location + " is closed");
        }
        // A writer on another machine may outlive the store's loss of power. A real store tells it.
        if (file.tears != tearsAtOpen) {
          throw new IOException(location + ": Stale file handle");
        }
      }

      @Override
      public void close() {
        closed = true;
      }
    };
  }

  @Override
  public Reader open(String location) throws IOException {
    Content file = awaitDisk(location).open(location);
    return new Reader() {
      @Override
      public int read(long position, byte[] into, int offset, int length) throws IOException {
        awaitDisk(location).health().requireReadable(location);
        return file.read(position, into, offset, length);
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public void move(Map<String, String> targets) throws IOException {
    for (Map.Entry<String, String> move : new TreeMap<>(targets).entrySet()) {
      Disk disk = awaitDisk(move.getKey());
      if (disk.move(move.getKey(), move.getValue())) {
        world.observers.forEach(observer -> observer.created(machine, disk, move.getValue()));
      }
    }
    returnSlowly();
  }

  @Override
  public void delete(String location) throws IOException {
    Disk disk = awaitDisk(location);
    world.observers.forEach(observer -> observer.deleting(machine, disk, location));
    disk.delete(location);
  }
}
