package tessera.jobs.dedup;

import tessera.api.Keys;
import tessera.api.Lifetime;
import tessera.api.Mailbox;
import tessera.api.Partition;
import tessera.api.Tables;

/**
 * A mailbox of documents' ids, which may be of any length. A message is a document's number, the
 * id's length and the offset of a piece, and that piece. So an id's pieces arrive together, in
 * order.
 */
record IdMail(Mailbox mailbox) {
  private static final int HEADER = 2;

  static IdMail declare(Tables tables, String name, Keys keys, int longsPerPiece) {
    return new IdMail(tables.mailbox(name, keys, HEADER + longsPerPiece, Lifetime.JOB));
  }

  /** The id is not empty. */
  void send(Partition partition, long key, long document, byte[] id) {
    for (int offset = 0; offset < id.length; offset += pieceBytes()) {
      long[] message = new long[mailbox.width()];
      message[0] = document;
      message[1] = ((long) offset << Integer.SIZE) | id.length;
      for (int i = 0; i < Math.min(pieceBytes(), id.length - offset); i++) {
        message[HEADER + i / Long.BYTES] |= (id[offset + i] & 0xffL) << shiftOf(i);
      }
      partition.of(mailbox).send(key, message);
    }
  }

  /** Reads the id that begins with the reader's present message. */
  byte[] read(Mailbox.Reader reader) {
    byte[] id = new byte[(int) reader.get(1)];
    int offset = 0;
    do {
      for (int i = 0; i < Math.min(pieceBytes(), id.length - offset); i++) {
        id[offset + i] = (byte) (reader.get(HEADER + i / Long.BYTES) >>> shiftOf(i));
      }
      offset += pieceBytes();
    } while (offset < id.length && reader.nextMessage());
    return id;
  }

  private int pieceBytes() {
    return (mailbox.width() - HEADER) * Long.BYTES;
  }

  private static int shiftOf(int place) {
    return (Long.BYTES - 1 - place % Long.BYTES) * Byte.SIZE;
  }
}
