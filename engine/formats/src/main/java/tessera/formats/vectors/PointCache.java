package tessera.formats.vectors;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tessera.core.input.LocalFile;
import tessera.core.input.LocalFiles;
import tessera.core.input.MemoryCheck;
import tessera.protocol.Placement;

/** The local file in which a worker keeps its vectors of one table. */
final class PointCache {
  /** Points stay on the heap while they and the job's state for them take less of it. */
  private static final double HEAP_SHARE = 0.75;

  /** What a job may be expected to keep for each point, as k-means does for its bounds. */
  static final int STATE_BYTES_A_POINT = 48;

  record Room(LocalFile file, boolean fitsOnHeap) {}

  private final LocalFiles localFiles;
  private volatile @Nullable LocalFile cache;
  private volatile long reservedBytes;

  PointCache(LocalFiles localFiles) {
    this.localFiles = localFiles;
  }

  void leaveFree(long bytes) {
    reservedBytes = bytes;
  }

  /** Throws unless the worker has room for its share of so many vectors, beside those it holds. */
  Room reserve(Placement placement, int worker, long count, PointFiles shape, long heldBytes) {
    long owned =
        Math.ceilDiv(count, placement.partitions()) * placement.partitionsOf(worker).length;
    long heapBytes = placement.machines().get(worker).heapBytes();
    long stateBytes = owned * STATE_BYTES_A_POINT;

    long room =
        (long) Math.min(HEAP_SHARE * heapBytes, MemoryCheck.room(heapBytes, 1))
            - stateBytes
            - reservedBytes;
    LocalFile file = cache != null ? cache : localFiles.create(room - localFiles.heapBytes());
    cache = file;
    localFiles.requireRoom(owned * shape.bytesEach() - Math.max(room, heldBytes));
    MemoryCheck.require(placement, worker, stateBytes);
    return new Room(file, owned * shape.bytesEach() <= room);
  }

  void clear() {
    Optional.ofNullable(cache).ifPresent(LocalFile::close);
    cache = null;
  }
}
