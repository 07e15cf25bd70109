package tessera.core.table;

import java.nio.ByteBuffer;
import tessera.protocol.WireException;

/** How a round's messages begin, and how to read their parts without trusting them. */
public final class ShuffleMessages {
  /** A kind, then the index of the table that the message is for. */
  public static final int HEADER_BYTES = 1 + Integer.BYTES;

  private static final Kind[] KINDS = Kind.values();

  private ShuffleMessages() {}

  /** What a message holds. */
  public enum Kind {
    UPDATES,
    REMOVALS,
    /** Values without their keys, of an input table's prepared exchange. */
    PREPARED,
    /** Part of a message that one huge value made too long; see {@link Fragments}. */
    FRAGMENT,
    PUTS,
    /** Whether workers that repeat a kernel go on. In place of a table it has an aggregate. */
    VOTE,
    /** Updates to single elements of vectors. */
    ELEMENTS;

    /** Writes the header. */
    public ByteBuffer begin(ByteBuffer message, int index) {
      return message.put((byte) ordinal()).putInt(index);
    }
  }

  public static Kind readKind(ByteBuffer in) {
    int code = in.remaining() < HEADER_BYTES ? -1 : in.get();
    if (code < 0 || code >= KINDS.length) {
      throw new WireException("a message has no known kind");
    }
    return KINDS[code];
  }

  /** Reads an int that is not negative. */
  public static int readCount(ByteBuffer in) {
    return readBelow(in, Long.MAX_VALUE);
  }

  /** Reads an int from 0 to just under the limit. */
  public static int readBelow(ByteBuffer in, long limit) {
    if (in.remaining() < Integer.BYTES) {
      throw new WireException("a message was cut short");
    }
    int value = in.getInt();
    if (value < 0 || value >= limit) {
      throw new WireException("expected a number below " + limit + " in a message, found " + value);
    }
    return value;
  }

  /** Passes over some bytes, and returns where they start in the buffer's array. */
  public static int skip(ByteBuffer in, long bytes) {
    if (bytes > in.remaining()) {
      throw new WireException("a message was cut short");
    }
    int start = in.arrayOffset() + in.position();
    in.position(in.position() + (int) bytes);
    return start;
  }
}
