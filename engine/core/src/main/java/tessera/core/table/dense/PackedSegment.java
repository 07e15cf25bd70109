package tessera.core.table.dense;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tessera.core.step.Snapshot;
import tessera.protocol.Payload;
import tessera.protocol.encoding.ByteWriter;

/**
 * A segment that is packed straight from a partition's live array. A large one goes to the
 * checkpoint's writer a buffer at a time, and takes no memory. Only a round that is about to
 * overwrite the array before the checkpoint is durable has the packed bytes kept, in pooled
 * buffers.
 */
final class PackedSegment implements Snapshot.Content {
  /** One pass over the array. It only computes, and runs under a lock. */
  interface Packer {
    /** Packs until its output must be drained. Returns whether there is more. */
    boolean fill();

    BitOutput output();
  }

  private final List<Payload> chunks = new ArrayList<>();
  private final boolean large;
  private @Nullable Supplier<Packer> source;
  private volatile long bytes;

  PackedSegment(Supplier<Packer> source, boolean large) {
    this.source = source;
    this.large = large;
  }

  /** After this the source's arrays may change. */
  @Override
  public synchronized void prepare() {
    if (source == null) {
      return;
    }
    try {
      chunks.clear();
      Packer packer = source.get();
      OutputStream kept = ByteWriter.streamTo(this::append);
      for (boolean more = true; more; ) {
        more = packer.fill();
        packer.output().drainTo(kept);
      }
      source = null;
      bytes = chunks.stream().mapToLong(chunk -> chunk.array().length).sum();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void writeTo(OutputStream out) throws IOException {
    if (!large) {
      prepare();
    }
    long written = 0;
    Packer packer = null;
    while (true) {
      boolean more;
      synchronized (this) {
        if (source == null) {
          break;
        }
        packer = packer == null ? source.get() : packer;
        more = packer.fill();
      }
      written = packer.output().drainTo(out);
      if (!more) {
        return;
      }
    }
    writeKept(written, out);
  }

  /** The kept bytes are those that the interrupted pass would have given. */
  private void writeKept(long from, OutputStream out) throws IOException {
    long skipped = from;
    for (Payload chunk : chunks) {
      int start = (int) Math.min(skipped, chunk.length());
      out.write(chunk.array(), start, chunk.length() - start);
      skipped -= start;
    }
  }

  synchronized void release() {
    source = null;
    bytes = 0;
    chunks.forEach(Payload::recycle);
    chunks.clear();
  }

  long bytes() {
    return bytes;
  }

  private void append(byte[] from, int offset, int length) {
    for (int done = 0; done < length; ) {
      if (chunks.isEmpty() || !chunks.getLast().buffer().hasRemaining()) {
        // Most segments are tiny, and come in one write.
        int room = chunks.isEmpty() ? Math.min(length, Payload.CAPACITY) : Payload.CAPACITY;
        chunks.add(Payload.withRoomFor(room));
      }
      int part = Math.min(chunks.getLast().buffer().remaining(), length - done);
      chunks.getLast().buffer().put(from, offset + done, part);
      done += part;
    }
  }
}
