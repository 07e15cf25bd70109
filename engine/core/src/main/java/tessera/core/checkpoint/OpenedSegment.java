package tessera.core.checkpoint;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import tessera.core.store.Manifest;
import tessera.core.store.SavedFileReader;
import tessera.core.store.SegmentSearch;
import tessera.core.table.partition.SavedBytes;
import tessera.core.task.Scope;

/** A segment on the workers' disks, which a partition reads until it has a copy of its own. */
record OpenedSegment(
    Scope scope, SavedFileReader reader, Manifest.SavedFile file, Manifest.Segment segment)
    implements SavedBytes {
  private static final int MAX_READERS = 16;

  @Override
  public long length() {
    return segment.bytes();
  }

  @Override
  public int checksum() {
    return segment.crc();
  }

  @Override
  public Optional<byte[]> tryRead(long at, int length, Predicate<byte[]> isIntact) {
    try {
      return SegmentSearch.readPart(reader, file, segment.offset() + at, length, isIntact);
    } catch (IOException _) {
      // Only shared storage throws, and that is not read in place.
      return Optional.empty();
    }
  }

  @Override
  public byte[] read(long at, int length, Predicate<byte[]> isIntact) {
    return tryRead(at, length, isIntact).orElseGet(this::fail);
  }

  /** What a read throws ends the epoch, and with that the caller's wait. */
  @Override
  public void overlap(int count, IntConsumer read) {
    AtomicInteger next = new AtomicInteger();
    List<CompletableFuture<Boolean>> readers = new ArrayList<>();
    while (readers.size() < Math.min(count, MAX_READERS)) {
      CompletableFuture<Boolean> done = new CompletableFuture<>();
      readers.add(done);
      scope.start(
          "read",
          () -> {
            for (int item; (item = next.getAndIncrement()) < count; ) {
              scope.checkAborted();
              read.accept(item);
            }
            done.complete(true);
          });
    }
    readers.forEach(scope::await);
  }

  /** It throws nothing until the epoch has ended, so that no kernel can catch it and go on. */
  private byte[] fail() {
    scope.fail(
        new IOException(
            "cannot read an opened table: no good copy of checkpoint file "
                + file.name().fileName()
                + " is within reach"));
    return scope.await(new CompletableFuture<byte[]>());
  }
}
