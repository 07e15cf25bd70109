package tessera.graph.names;

import java.nio.ByteBuffer;
import java.util.function.BooleanSupplier;
import tessera.internal.ByteSink;
import tessera.internal.Varints;
import tessera.protocol.encoding.Bytes;

/**
 * A cursor in one block of the dictionary. For one thread.
 *
 * <p>A block is {@linkplain FrontCoder front-coded} keys, each after its number as a varint
 * difference. As in LevelDB, every sixteenth is a <em>restart</em>, with a whole key and number,
 * and the block ends with their offsets and their count. So any key can be reached in a fraction of
 * a microsecond.
 */
final class NameBlock {
  private static final int RESTART_KEYS = 16;

  private final ByteString key = new ByteString();
  private ByteBuffer entries = ByteBuffer.allocate(0);
  private int start;
  private int restarts;

  /** How many keys have been read, counted from the block's start. */
  private int read;

  private long number;

  void open(byte[] bytes, int from, int to) {
    start = from;
    restarts = Bytes.getInt(bytes, to - Integer.BYTES);
    entries = ByteBuffer.wrap(bytes).limit(to - Integer.BYTES * (restarts + 1)).position(from);
    read = 0;
  }

  /** Moves to the next key, unless there is none. */
  boolean next() {
    if (!entries.hasRemaining()) {
      return false;
    }
    number = (read++ % RESTART_KEYS == 0 ? 0 : number) + Varints.read(entries);
    entries.position(key.readNext(entries.array(), entries.position()));
    return true;
  }

  ByteString key() {
    return key;
  }

  long number() {
    return number;
  }

  /** Moves to the key of a number, and returns whether there is one. The next costs least. */
  boolean seek(long wanted) {
    if (read == 0
        || Long.compareUnsigned(wanted, number) < 0
        || Long.compareUnsigned(wanted - number, RESTART_KEYS) > 0) {
      restartAtLast(() -> Long.compareUnsigned(Varints.read(entries), wanted) <= 0);
    }
    while (Long.compareUnsigned(number, wanted) < 0) {
      if (!next()) {
        return false;
      }
    }
    return number == wanted;
  }

  /** Moves to a key, and returns whether it is here. */
  boolean seek(ByteString wanted) {
    restartAtLast(() -> next() && key.compareTo(wanted) <= 0);
    while (key.compareTo(wanted) < 0) {
      if (!next()) {
        return false;
      }
    }
    return key.compareTo(wanted) == 0;
  }

  /** Reads the last restart at which a test holds, or else the first. */
  private void restartAtLast(BooleanSupplier holdsHere) {
    int low = 0;
    for (int high = restarts - 1; low < high; ) {
      int middle = (low + high + 1) >>> 1;
      moveTo(middle);
      if (holdsHere.getAsBoolean()) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    moveTo(low);
    next();
  }

  private void moveTo(int restart) {
    entries.position(
        start + Bytes.getInt(entries.array(), entries.limit() + Integer.BYTES * restart));
    read = RESTART_KEYS * restart;
  }

  /**
   * Writes ascending keys into a section of a result, as blocks that are found by their numbers.
   */
  static final class Writer {
    /** A lookup reads a whole block, and each takes about a hundred bytes of its holder's heap. */
    private static final int BLOCK_BYTES = 16 << 10;

    final KeyIndex.Builder index = new KeyIndex.Builder();

    private final Packer packer;
    private final Packer.Section section;
    private final FrontCoder pending = new FrontCoder();
    private final ByteSink offsets = new ByteSink(0);
    private long first;
    private long last;

    Writer(Packer packer, Packer.Section section) {
      this.packer = packer;
      this.section = section;
    }

    void add(long number, ByteString key, int shared) {
      boolean restart = pending.count() % RESTART_KEYS == 0;
      if (restart) {
        if (pending.bytes.length() >= BLOCK_BYTES) {
          flush();
        }
        if (pending.count() == 0) {
          first = number;
          index.add(number, key.array(), 0, Cuts.deepest(shared));
        }
        offsets.writeInt(Integer.reverseBytes(pending.bytes.length()));
      }
      pending.bytes.writeVarint(restart ? number : number - last);
      pending.add(key.array(), 0, key.length(), restart ? 0 : shared);
      last = number;
    }

    void flush() {
      if (pending.count() > 0) {
        offsets.writeInt(Integer.reverseBytes(offsets.length() / Integer.BYTES));
        pending.bytes.write(offsets.array(), 0, offsets.length());
        packer.write(pending.bytes, first, last, section);
        pending.clear();
        offsets.clear();
      }
    }
  }
}
