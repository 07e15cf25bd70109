package tessera.jobs.dedup;

import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.Arrays;
import tessera.api.Keys;
import tessera.api.Lifetime;
import tessera.api.Mailbox;
import tessera.api.Partition;
import tessera.api.Tables;

/**
 * A mailbox of documents' ids or vectors, as bytes of any length. A message is a document's number,
 * the length and the offset of a piece, and that piece. So the pieces arrive together, in order.
 */
record ByteMail(Mailbox mailbox) {
  private static final int HEADER = 2;

  static ByteMail declare(Tables tables, String name, Keys keys, int longsPerPiece) {
    return new ByteMail(tables.mailbox(name, keys, HEADER + longsPerPiece, Lifetime.JOB));
  }

  void send(Partition partition, long key, long document, byte[] bytes) {
    LongBuffer pieces = ByteBuffer.wrap(Arrays.copyOf(bytes, padded(bytes.length))).asLongBuffer();
    long[] message = new long[mailbox.width()];
    message[0] = document;
    for (long offset = 0; pieces.hasRemaining(); offset += pieceBytes()) {
      message[1] = (offset << Integer.SIZE) | bytes.length;
      pieces.get(message, HEADER, longsPerPiece());
      partition.of(mailbox).send(key, message);
    }
  }

  /** Reads the bytes that begin with the reader's present message. */
  byte[] read(Mailbox.Reader reader) {
    int length = (int) reader.get(1);
    ByteBuffer pieces = ByteBuffer.allocate(padded(length));
    do {
      for (int at = HEADER; at < mailbox.width(); at++) {
        pieces.putLong(reader.get(at));
      }
    } while (pieces.hasRemaining() && reader.nextMessage());
    return length == pieces.limit() ? pieces.array() : Arrays.copyOf(pieces.array(), length);
  }

  int longsPerPiece() {
    return mailbox.width() - HEADER;
  }

  private int padded(int length) {
    return Math.max(1, Math.ceilDiv(length, pieceBytes())) * pieceBytes();
  }

  private int pieceBytes() {
    return longsPerPiece() * Long.BYTES;
  }
}
