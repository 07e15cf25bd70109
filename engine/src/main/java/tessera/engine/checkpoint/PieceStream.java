package tessera.engine.checkpoint;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.zip.CRC32C;
import tessera.engine.exchange.Scope;
import tessera.engine.step.Snapshot;
import tessera.engine.wire.EpochMessage;
import tessera.engine.wire.Payload;
import tessera.engine.wire.PieceName;
import tessera.engine.wire.Plan;

/** One attempt at writing a piece to all its holders at once, a bounded distance ahead of them. */
final class PieceStream extends OutputStream {
  private static final int CHUNKS_AHEAD = 32;

  private record Unanswered(int holder, CompletableFuture<String> problem) {}

  private final Scope scope;
  private final Copies copies;
  private final Plan plan;
  private final PieceName piece;
  private final List<Integer> holders;
  private final Queue<Unanswered> unanswered = new ArrayDeque<>();
  private final CRC32C crc = new CRC32C();
  private final ByteBuffer chunk = ByteBuffer.allocate(Payload.CAPACITY);
  private long sentBytes;

  PieceStream(Scope scope, Copies copies, Plan plan, PieceName piece, List<Integer> holders) {
    this.scope = scope;
    this.copies = copies;
    this.plan = plan;
    this.piece = piece;
    this.holders = holders;
  }

  /** Writes a snapshot as the piece's next segment. */
  EpochMessage.ChainChange add(Snapshot snapshot) throws IOException {
    long offset = length();
    crc.reset();
    snapshot.writeTo(this);
    return new EpochMessage.ChainChange(
        snapshot.table(),
        snapshot.partition(),
        snapshot.lasting(),
        snapshot.renews(),
        snapshot.dropsOldest(),
        snapshot.dropsNewest(),
        offset,
        length() - offset,
        (int) crc.getValue());
  }

  /** Returns once every copy is durable. An empty piece is never written. */
  void commit() throws IOException {
    if (length() > 0) {
      send(true);
      awaitAllBut(0);
    }
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    crc.update(bytes, offset, length);
    for (int done = 0; done < length; ) {
      if (!chunk.hasRemaining()) {
        send(false);
        awaitAllBut(CHUNKS_AHEAD * holders.size());
      }
      int part = Math.min(chunk.remaining(), length - done);
      chunk.put(bytes, offset + done, part);
      done += part;
    }
  }

  private long length() {
    return sentBytes + chunk.position();
  }

  private void send(boolean last) {
    for (int holder : holders) {
      Payload copy = Payload.withRoomFor(chunk.position());
      copy.buffer().put(chunk.array(), 0, chunk.position());
      unanswered.add(new Unanswered(holder, copies.append(holder, piece, sentBytes, copy, last)));
    }
    sentBytes += chunk.position();
    chunk.clear();
  }

  private void awaitAllBut(int most) throws IOException {
    while (unanswered.size() > most) {
      Unanswered oldest = unanswered.remove();
      String problem = scope.await(oldest.problem);
      if (!problem.isEmpty()) {
        // Otherwise each new attempt would queue more behind a holder that is slow.
        unanswered.forEach(other -> scope.await(other.problem));
        throw new IOException(plan.nameOf(oldest.holder) + " cannot write: " + problem);
      }
    }
  }
}
