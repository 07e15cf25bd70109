package tessera.testkit.world;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tessera.core.spi.LocalDisk;

/** One process's temporary files. They fill and fail with its machine's disk, and take no time. */
public final class SimulatedLocalDisk implements LocalDisk {
  private static final String NAME = "a temporary file";

  private final World world;
  private final Machine machine;
  private final DiskHealth health;
  private final List<Content> open = new ArrayList<>();
  private final Set<Content> reread = new HashSet<>();
  private long maxHeapBytes = Long.MAX_VALUE;

  SimulatedLocalDisk(World world, Machine machine) {
    this.world = world;
    this.machine = machine;
    health = machine.disk().health();
  }

  public int openFiles() {
    return open.size();
  }

  /** Flips a bit of one open file, or cuts it short. */
  public void corruptOne() {
    if (!open.isEmpty()) {
      world.reach("a temporary file was damaged");
      open.get(world.random().below(open.size())).corrupt(world.random());
    }
  }

  /** For each open file whose first read has been repeated, a way to damage it. */
  public List<Runnable> damagesToRereadFiles() {
    return open.stream()
        .filter(reread::contains)
        .<Runnable>map(file -> () -> file.corrupt(world.random()))
        .toList();
  }

  /** A full disk is found by writing to it. */
  @Override
  public long freeBytes() {
    return health.freeBytes;
  }

  @Override
  public long machine() {
    return machine.id;
  }

  /** From now on new files keep nothing on the heap, as on a worker that is short of memory. */
  public void keepNothingOnTheHeap() {
    maxHeapBytes = 0;
  }

  @Override
  public long maxHeapBytes() {
    return maxHeapBytes;
  }

  /** Machines differ, so that a partition may be restored with less memory than it had. */
  @Override
  public long tableHeapBytes(long heapBytes) {
    return world.tableHeapBytes == Long.MAX_VALUE
        ? LocalDisk.super.tableHeapBytes(heapBytes)
        : world.tableHeapBytes << 2 * Math.floorMod(machine.id, world.kindsOfTableLimit);
  }

  @Override
  public String location() {
    return "the state directory";
  }

  @Override
  public File create() {
    Content content = new Content(false);
    open.add(content);
    return new File() {
      private long firstRead = -1;

      @Override
      public void write(long position, ByteBuffer from) throws IOException {
        health.requireUp(NAME);
        health.requireRoom(NAME);
        byte[] bytes = new byte[from.remaining()];
        from.get(bytes);
        content.write(Math.toIntExact(position), bytes, 0, bytes.length);
      }

      @Override
      public void read(long position, ByteBuffer into) throws IOException {
        health.requireUp(NAME);
        byte[] bytes = new byte[into.remaining()];
        into.put(bytes, 0, content.read(position, bytes, 0, bytes.length));
        if (firstRead < 0) {
          firstRead = position;
        } else if (firstRead == position) {
          reread.add(content);
        }
      }

      @Override
      public void endWriting() {
        world.reach("a file of sorted runs was filled");
      }

      @Override
      public void close() {
        open.remove(content);
        reread.remove(content);
      }
    };
  }
}
