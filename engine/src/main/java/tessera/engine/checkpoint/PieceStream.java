package tessera.engine.checkpoint;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.zip.CRC32C;
import tessera.engine.step.Snapshot;
import tessera.engine.task.Scope;
import tessera.engine.wire.EpochMessage;
import tessera.engine.wire.Payload;
import tessera.engine.wire.PieceName;
import tessera.engine.wire.Plan;

/**
 * One attempt at writing a piece to all its holders at once, a bounded distance ahead of them. It
 * goes as {@link Stripes} if it may and is longer than one row of them, and otherwise as copies.
 */
final class PieceStream extends OutputStream {
  /** Appends that may be unanswered: 12 MiB, to all holders together. */
  private static final int CHUNKS_AHEAD = 96;

  /** Stripes may be up to 48 MiB ahead, so that one busy holder does not stop the others. */
  private static final int MOST_CHUNKS_AHEAD = 384;

  /** But by no more than this fraction of the writer's heap. */
  private static final int HEAP_FRACTION = 32;

  /** No cell is larger than a neighbour's window, which tests shrink to have small pieces cut. */
  private static final int LEAST_CELL_BYTES = 16;

  private record Unanswered(int holder, CompletableFuture<String> problem) {}

  private final Scope scope;
  private final Copies copies;
  private final Plan plan;
  private final PieceName piece;
  private final Holders holders;
  private final Stripes stripes;
  private final int stripedChunksAhead;
  private final Queue<Unanswered> unanswered = new ArrayDeque<>();
  private final CRC32C crc = new CRC32C();
  private final ByteBuffer row;
  private long sentBytes;
  private boolean striped;

  PieceStream(Scope scope, Copies copies, Plan plan, PieceName piece, Holders holders) {
    this.scope = scope;
    this.copies = copies;
    this.plan = plan;
    this.piece = piece;
    this.holders = holders;
    stripes =
        holders.striped().isEmpty()
            ? new Stripes(1, Payload.CAPACITY)
            : Stripes.across(
                holders.striped().size(),
                Math.clamp(plan.windowBytes(), LEAST_CELL_BYTES, Payload.CAPACITY));
    long heapBytes = plan.members().get(piece.writer()).heapBytes();
    stripedChunksAhead =
        Math.clamp(heapBytes / HEAP_FRACTION / Payload.CAPACITY, CHUNKS_AHEAD, MOST_CHUNKS_AHEAD);
    row = ByteBuffer.allocate(stripes.rowBytes());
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
      sendRow(true);
      awaitAllBut(0);
    }
  }

  /** Where the piece went, once it is committed. */
  EpochMessage.PieceReport report(List<EpochMessage.ChainChange> changes) {
    List<Integer> used = striped ? holders.striped() : holders.copies();
    return new EpochMessage.PieceReport(
        piece,
        plan.spec().savesOnWorkers() ? used.stream().map(plan::nameOf).toList() : List.of(),
        striped ? stripes.cellBytes() : 0,
        changes);
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    crc.update(bytes, offset, length);
    for (int done = 0; done < length; ) {
      if (!row.hasRemaining()) {
        sendRow(false);
        awaitAllBut(striped ? stripedChunksAhead : CHUNKS_AHEAD);
      }
      int part = Math.min(row.remaining(), length - done);
      row.put(bytes, offset + done, part);
      done += part;
    }
  }

  private long length() {
    return sentBytes + row.position();
  }

  private void sendRow(boolean last) {
    // The first row decides: a piece that ends within it goes as copies.
    striped |= !last && !holders.striped().isEmpty();
    if (striped) {
      sendWhole(holders.striped().getFirst(), last);
      sendCells(last);
    } else {
      holders.copies().forEach(holder -> sendWhole(holder, last));
    }
    sentBytes += row.position();
    row.clear();
  }

  private void sendWhole(int holder, boolean last) {
    for (int at = 0; at < row.position(); at += Payload.CAPACITY) {
      boolean ends = last && at + Payload.CAPACITY >= row.position();
      append(holder, sentBytes + at, partOfRow(at, Payload.CAPACITY), ends);
    }
  }

  private void sendCells(boolean last) {
    List<Payload> cells = new ArrayList<>();
    for (int stripe = 0; stripe < stripes.width(); stripe++) {
      cells.add(partOfRow(stripe * stripes.cellBytes(), stripes.cellBytes()));
    }
    cells.add(Stripes.exclusiveOr(cells, cells.getFirst().length()));
    for (int stripe = 0; stripe < cells.size(); stripe++) {
      long offset = stripes.stripeBytes(stripe, sentBytes);
      append(holders.striped().get(1 + stripe), offset, cells.get(stripe), last);
    }
  }

  private Payload partOfRow(int at, int mostBytes) {
    int bytes = Math.clamp(row.position() - at, 0, mostBytes);
    Payload part = Payload.withRoomFor(bytes);
    part.buffer().put(row.array(), at, bytes);
    return part;
  }

  private void append(int holder, long offset, Payload bytes, boolean last) {
    unanswered.add(new Unanswered(holder, copies.append(holder, piece, offset, bytes, last)));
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
