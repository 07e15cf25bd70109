package tessera.graph.names;

import java.nio.ByteBuffer;
import tessera.core.stage.Block;
import tessera.formats.records.ShortStrings;
import tessera.protocol.encoding.Bytes;

/**
 * Spells the names of one {@linkplain NameBlock#unpack unpacked} block, in any order. For one
 * thread.
 *
 * <pre>
 * the block's plain page, and padding
 * for each name, and once more: how much it shares with the one before, and where its rest begins
 * each name's number less the first's, unless the numbers are consecutive
 * where those entries begin, and how many names there are
 * </pre>
 */
final class NameCursor {
  static final int ENTRY_BYTES = 2 * Integer.BYTES;
  static final int FOOTER_BYTES = 2 * Integer.BYTES;

  private final ByteString name = new ByteString();
  private byte[] stored = {};
  private byte[] own = {};
  private byte[] bytes = {};
  private int entries;
  private int count;
  private boolean hasGaps;

  /** The index of {@link #name}, or -1. */
  private int spelt;

  /** Opens a block of a result, in arrays that the next call reuses. */
  void open(Block block, Packer packer) {
    int length = block.bytes().length();
    stored = stored.length < length ? new byte[length + length / 8] : stored;
    var read =
        new NameBlock(
            ByteBuffer.wrap(block.bytes().read(stored), 0, length),
            block.last() - block.first(),
            (int) block.tag());
    own = read.unpack(packer, own);
    open(own, read.unpackedBytes());
  }

  void open(byte[] unpacked, int length) {
    bytes = unpacked;
    entries = Bytes.getInt(bytes, length - FOOTER_BYTES);
    count = Bytes.getInt(bytes, length - Integer.BYTES);
    hasGaps = numbers() < length - FOOTER_BYTES;
    spelt = -1;
  }

  int count() {
    return count;
  }

  /** The index of the name whose number is so far above the first's, or -1. */
  int indexOf(long offset) {
    if (!hasGaps) {
      return Long.compareUnsigned(offset, count) < 0 ? (int) offset : -1;
    } else if (spelt + 1 < count && offsetAt(spelt + 1) == offset) {
      return spelt + 1;
    }
    int low = 0;
    for (int high = count - 1; low < high; ) {
      int middle = (low + high) >>> 1;
      if (Long.compareUnsigned(offsetAt(middle), offset) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return offsetAt(low) == offset ? low : -1;
  }

  /** How far a name's number is above the first's. */
  long offsetAt(int index) {
    return hasGaps ? Bytes.getLong(bytes, numbers() + Long.BYTES * index) : index;
  }

  /** The result is overwritten by the next call. */
  ByteString nameAt(int index) {
    int shared = sharedAt(index);
    int rest = startAt(index + 1) - startAt(index);
    byte[] into = name.resize(shared + rest);
    if (index != spelt + 1) {
      spellPrefix(index, into);
    }
    ShortStrings.copy(bytes, startAt(index), into, shared, rest);
    spelt = index;
    return name;
  }

  /** The index of the name that has a key, or -1. It costs least if that is the next name. */
  int indexOf(ByteString key, SortKeys sortKeys) {
    int low = 0;
    int high = count - 1;
    for (int tried = Math.min(spelt + 1, high); low <= high; tried = (low + high) >>> 1) {
      int order = sortKeys.toKey(nameAt(tried)).compareTo(key);
      if (order == 0) {
        return tried;
      } else if (order < 0) {
        low = tried + 1;
      } else {
        high = tried - 1;
      }
    }
    return -1;
  }

  /** Each byte is in the rest of the nearest name before that shares too little to have it. */
  private void spellPrefix(int index, byte[] into) {
    int known = spelt <= index ? spelt : -1;
    int missing = sharedAt(index);
    for (int earlier = index - 1; earlier > known && missing > 0; earlier--) {
      int shared = sharedAt(earlier);
      if (shared < missing) {
        System.arraycopy(bytes, startAt(earlier), into, shared, missing - shared);
        missing = shared;
      }
    }
  }

  private int sharedAt(int index) {
    return Bytes.getInt(bytes, entries + ENTRY_BYTES * index);
  }

  private int startAt(int index) {
    return Bytes.getInt(bytes, entries + ENTRY_BYTES * index + Integer.BYTES);
  }

  private int numbers() {
    return entries + ENTRY_BYTES * (count + 1);
  }
}
