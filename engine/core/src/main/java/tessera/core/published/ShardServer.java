package tessera.core.published;

import java.io.IOException;
import java.util.Arrays;
import java.util.function.Consumer;
import tessera.core.spi.FileStore;
import tessera.core.store.WorkerStore;
import tessera.core.task.Scope;
import tessera.core.task.TaskQueue;
import tessera.internal.ByteSink;
import tessera.protocol.Failure;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.Wire;
import tessera.protocol.rows.ByteInput;
import tessera.protocol.spi.Scheduler;

/**
 * Answers reads of published tables from a worker's disk. It keeps nothing between reads, and
 * leaves caching to the operating system. Runs on the event loop.
 */
public final class ShardServer {
  private static final int LOOKUPS_AT_ONCE = 8;
  private static final int SCANS_AT_ONCE = 2;
  private static final int MAX_WAITING_BYTES = 16 << 20;

  /** Counted for each read, so that their number is bounded too. */
  private static final int READ_BYTES = 4 << 10;

  private final WorkerStore store;
  private final Scope scope;
  private final TaskQueue lookups;
  private final TaskQueue scans;
  private long waitingBytes;

  public ShardServer(Scheduler scheduler, WorkerStore store) {
    this.store = store;
    scope = new Scope(scheduler, _ -> {});
    lookups = new TaskQueue(scope, "lookup", LOOKUPS_AT_ONCE);
    scans = new TaskQueue(scope, "scan", SCANS_AT_ONCE);
  }

  /** A refusal means that this worker's copy is missing or damaged. */
  public void answer(Request.ReadShard request, Consumer<Reply> asker) {
    if (waitingBytes > MAX_WAITING_BYTES) {
      asker.accept(new Reply.Busy());
      return;
    }
    int bytes = READ_BYTES + request.read().length;
    waitingBytes += bytes;
    ShardRead read = Wire.decode(ShardRead.class, request.read());
    TaskQueue queue =
        read instanceof ShardRead.Keys || read instanceof ShardRead.Range ? lookups : scans;
    Consumer<Reply> answer = asker.andThen(_ -> waitingBytes -= bytes);
    queue.add(_ -> scope.post(answer, run(read)));
  }

  /** It must not throw, since its queue would lose a slot. */
  private Reply run(ShardRead read) {
    try (FileStore.Reader file = store.onDisk(read.dataset()).open(read.file())) {
      return new Reply.Rows(
          switch (read) {
            case ShardRead.Keys keys -> lookUp(file, new ByteInput(keys.probes()));
            case ShardRead.Range range -> SegmentFormat.readRange(file, range);
            case ShardRead.Whole whole -> SegmentFormat.readWhole(file, whole.segment());
            case ShardRead.Rows rows ->
                SegmentFormat.readRows(file, rows.segment(), rows.maxRows());
          });
    } catch (IOException | RuntimeException e) {
      store.readFailed(read.file());
      return new Reply.Refused(new Failure(Failure.Kind.STORAGE, e.toString(), ""));
    }
  }

  static byte[] lookUp(FileStore.Reader file, ByteInput probes) throws IOException {
    ByteSink values = new ByteSink(64);
    while (probes.hasRemaining()) {
      byte[] block = SegmentFormat.readBlock(file, probes.readLong(), probes.readLength());
      int keyAt = probes.skip(probes.readLength());
      appendValue(block, probes.array(), keyAt, probes.position(), values);
    }
    return values.toArray();
  }

  private static void appendValue(byte[] block, byte[] key, int from, int to, ByteSink values) {
    for (ByteInput in = new ByteInput(block); in.hasRemaining(); ) {
      int keyAt = in.skip(in.readLength());
      boolean found = Arrays.equals(block, keyAt, in.position(), key, from, to);
      int length = in.readLength();
      int valueAt = in.skip(length);
      if (found) {
        values.writeVarint(length + 1);
        values.write(block, valueAt, length);
        return;
      }
    }
    values.writeVarint(0);
  }
}
