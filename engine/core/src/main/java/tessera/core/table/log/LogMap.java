package tessera.core.table.log;

import org.jspecify.annotations.Nullable;
import tessera.api.Partitioner;
import tessera.core.table.primitive.LongList;
import tessera.core.table.primitive.PairMap;
import tessera.protocol.encoding.Bytes;

/**
 * A map of encoded keys and values, held as a {@link Log} that is also what gets saved. Records
 * before the <em>seal</em> are in some snapshot and never change but for their state; a new value
 * for one is appended. {@link #clean} copies live records from the tail to the head, which frees
 * memory and old segments alike. Any number of threads may read while none writes.
 */
final class LogMap {
  private static final long SEED = 0x2545f4914f6cdd1fL;

  private static final int TOLERATED_GARBAGE_BYTES = 4 << 10;

  /** How many live bytes cleaning may copy for each that was written or became garbage. */
  private static final int CLEANING_RATE = 2;

  private final Log log = new Log();
  private final LogIndex index = new LogIndex(log);
  private final LongList justReplaced = new LongList();

  /** Negative until the first snapshot, and until then a removal needs no record. */
  private long seal = -1;

  private long size;
  private long liveBytes;
  private long appendedBytes;
  private long workSinceCleaning;
  private @Nullable UndoLog undo;

  /** Says where to keep what later writes replace, if anywhere. */
  void logTo(@Nullable UndoLog next) {
    undo = next;
  }

  Log log() {
    return log;
  }

  long size() {
    return size;
  }

  /** How many bytes were ever appended. */
  long appendedBytes() {
    return appendedBytes;
  }

  long bytes() {
    return log.bytes() + index.bytes() + justReplaced.bytes();
  }

  /** The part of {@link #bytes} that is in one array for each shard. */
  long indexBytes() {
    return index.bytes();
  }

  /** The address of the key's record, or {@link LogIndex#ABSENT}. */
  long find(byte[] key, int from, int length) {
    return index.find(hash(key, from, length), key, from, length);
  }

  /** As for the key's eight little-endian bytes. */
  long find(long key) {
    return index.find(hash(key), key);
  }

  /** As {@link #find} for each of some long keys, and faster. The array has one spare element. */
  long[] findAll(long[] keys, int from, int to, int width) {
    long[] found = new long[to - from + 1];
    for (int i = from; i < to; i++) {
      found[i - from] = hash(keys[i]);
    }
    index.findCandidates(found, to - from, LogRecord.sizeFor(Long.BYTES, width * Long.BYTES));
    for (int i = from; i < to; i++) {
      long address = found[i - from];
      if (address != LogIndex.ABSENT && keyAt(address) != keys[i]) {
        found[i - from] = find(keys[i]);
      }
    }
    return found;
  }

  /** The same for encoded keys, whose values are taken to be short. */
  long[] findAll(KeyBatch keys, int from, int to) {
    byte[] bytes = keys.bytes();
    long[] found = new long[to - from + 1];
    for (int i = from; i < to; i++) {
      found[i - from] = hash(bytes, keys.start(i), keys.length(i));
    }
    index.findCandidates(found, to - from, LogRecord.sizeFor(keys.length(from), Long.BYTES));
    for (int i = from; i < to; i++) {
      long address = found[i - from];
      if (address != LogIndex.ABSENT
          && !index.hasKey(address, bytes, keys.start(i), keys.length(i))) {
        found[i - from] = find(bytes, keys.start(i), keys.length(i));
      }
    }
    return found;
  }

  /** The key of a record, in a map of long keys. */
  long keyAt(long address) {
    byte[] slab = log.slab(address);
    return Bytes.getLong(slab, LogRecord.keyAt(slab, Log.offset(address)));
  }

  /**
   * As {@link #put}, and says whether that changed anything. A write that does not, such as a URL
   * found again, leaves nothing to save.
   */
  boolean putIfChanged(
      long found, byte[] key, int keyAt, int keyLength, byte[] value, int at, int length) {
    if (found != LogIndex.ABSENT
        && LogRecord.hasValue(log.slab(found), Log.offset(found), value, at, length)) {
      return false;
    }
    put(LogRecord.LIVE, found, key, keyAt, keyLength, value, at, length);
    return true;
  }

  /** Prepares for so many writes to one part of the index. */
  void expectWrites(int shard, int count) {
    index.warm(shard, count);
  }

  /** The part of the index that has a key. */
  static int shardOf(long key) {
    return LogIndex.shard(hash(key));
  }

  private static long hash(long key) {
    return PairMap.hash(key);
  }

  /**
   * Sets a key's value.
   *
   * @param state {@link LogRecord#LIVE} or {@link LogRecord#TOMBSTONE}
   * @param found what {@link #find} has just returned for the key
   */
  void put(
      int state,
      long found,
      byte[] key,
      int keyAt,
      int keyLength,
      byte[] value,
      int valueAt,
      int valueLength) {
    if (undo != null && found == LogIndex.ABSENT) {
      undo.adding(this, key, keyAt, keyLength);
    } else if (undo != null) {
      undo.replacing(this, log.slab(found), Log.offset(found));
    }
    if (found != LogIndex.ABSENT && found >= seal) {
      byte[] slab = log.slab(found);
      int at = Log.offset(found);
      if (LogRecord.valueLength(slab, at) == valueLength
          && LogRecord.isTombstone(slab, at) == (state == LogRecord.TOMBSTONE)) {
        copy(value, valueAt, slab, LogRecord.valueAt(slab, at), valueLength);
        return;
      }
    }
    long address = append(state, key, keyAt, keyLength, valueLength);
    byte[] slab = log.slab(address);
    copy(value, valueAt, slab, LogRecord.valueAt(slab, Log.offset(address)), valueLength);
    liveBytes += LogRecord.sizeFor(keyLength, valueLength);
    if (found == LogIndex.ABSENT) {
      index.insert(hash(key, keyAt, keyLength), address);
      size++;
    } else {
      index.move(hash(key, keyAt, keyLength), found, address);
      retire(found);
    }
  }

  /** Does what a record of another log says. */
  void apply(byte[] record, int at) {
    int keyAt = LogRecord.keyAt(record, at);
    int keyLength = LogRecord.keyLength(record, at);
    if (LogRecord.state(record, at) == LogRecord.REMOVAL) {
      remove(record, keyAt, keyLength);
    } else {
      put(
          LogRecord.isTombstone(record, at) ? LogRecord.TOMBSTONE : LogRecord.LIVE,
          find(record, keyAt, keyLength),
          record,
          keyAt,
          keyLength,
          record,
          keyAt + keyLength,
          LogRecord.valueLength(record, at));
    }
  }

  void remove(byte[] key, int keyAt, int keyLength) {
    long found = find(key, keyAt, keyLength);
    if (found == LogIndex.ABSENT) {
      return;
    }
    if (undo != null) {
      undo.replacing(this, log.slab(found), Log.offset(found));
    }
    index.remove(hash(key, keyAt, keyLength), found);
    size--;
    retire(found);
    if (seal >= 0) {
      append(LogRecord.REMOVAL, key, keyAt, keyLength, 0);
    }
  }

  private long append(int state, byte[] key, int keyAt, int keyLength, int valueLength) {
    int recordSize = LogRecord.sizeFor(keyLength, valueLength);
    long address = log.append(recordSize);
    byte[] slab = log.slab(address);
    LogRecord.writeHeader(slab, Log.offset(address), state, keyLength, valueLength);
    copy(key, keyAt, slab, LogRecord.keyAt(slab, Log.offset(address)), keyLength);
    appendedBytes += recordSize;
    workSinceCleaning += recordSize;
    return address;
  }

  /** Most keys and values are one long, which is not worth a call of {@code arraycopy}. */
  private static void copy(byte[] bytes, int from, byte[] into, int at, int length) {
    if (length == Long.BYTES) {
      Bytes.putLong(into, at, Bytes.getLong(bytes, from));
    } else {
      System.arraycopy(bytes, from, into, at, length);
    }
  }

  private void retire(long address) {
    byte[] slab = log.slab(address);
    int at = Log.offset(address);
    liveBytes -= LogRecord.size(slab, at);
    workSinceCleaning += LogRecord.size(slab, at);
    LogRecord.setState(slab, at, address < seal ? LogRecord.JUST_REPLACED : LogRecord.REPLACED);
    if (address < seal) {
      justReplaced.add(address);
    }
  }

  /** Visits each live record. */
  void forEachRecord(boolean withTombstones, LogRecord.Visitor visitor) {
    for (long address = log.firstFrom(log.tail());
        address < log.head();
        address = log.after(address)) {
      byte[] slab = log.slab(address);
      int at = Log.offset(address);
      if (LogRecord.state(slab, at) == LogRecord.LIVE
          && (withTombstones || !LogRecord.isTombstone(slab, at))) {
        visitor.visit(slab, at);
      }
    }
  }

  void clear() {
    if (undo != null) {
      undo.clearing(this);
    }
    if (log.recordBytes() > 0) {
      log.clear();
      index.clear();
      size = 0;
      liveBytes = 0;
      workSinceCleaning = 0;
    }
  }

  /**
   * Moves the tail on while a third of the log is garbage. It works only in proportion to the
   * writes since it last did, so no round pays for the whole map.
   */
  void clean() {
    long budget = CLEANING_RATE * workSinceCleaning;
    long head = log.head();
    workSinceCleaning = 0;
    while (budget > 0
        && log.firstFrom(log.tail()) < head
        && log.recordBytes() - liveBytes > liveBytes / 2 + TOLERATED_GARBAGE_BYTES) {
      long oldest = log.firstFrom(log.tail());
      byte[] slab = log.slab(oldest);
      int at = Log.offset(oldest);
      int recordSize = LogRecord.size(slab, at);
      if (LogRecord.state(slab, at) == LogRecord.LIVE) {
        long moved = log.append(recordSize);
        System.arraycopy(slab, at, log.slab(moved), Log.offset(moved), recordSize);
        index.move(
            hash(slab, LogRecord.keyAt(slab, at), LogRecord.keyLength(slab, at)), oldest, moved);
        appendedBytes += recordSize;
        budget -= recordSize;
      }
      log.dropOldest();
    }
  }

  /** Keeps the writes so far from counting towards the next {@link #clean}. */
  void forgetWork() {
    workSinceCleaning = 0;
  }

  /** Seals all that is in the log now. The previous snapshot must have been written. */
  void seal() {
    for (int i = 0; i < justReplaced.size(); i++) {
      long address = justReplaced.get(i);
      if (address >= log.tail()) {
        LogRecord.setState(log.slab(address), Log.offset(address), LogRecord.REPLACED);
      }
    }
    justReplaced.clear();
    seal = log.head();
  }

  /**
   * Sixteen bytes for each multiplication, as in wyhash. The last words may overlap earlier ones.
   * Saved {@link KeyFilter}s depend on it.
   */
  static long hash(byte[] key, int from, int length) {
    int end = from + length;
    long hash = SEED * length;
    if (length == Long.BYTES) {
      return hash(Bytes.getLong(key, from));
    } else if (length < Long.BYTES) {
      for (int at = from; at < end; at++) {
        hash = Long.rotateLeft(hash, Byte.SIZE) ^ (key[at] & 0xff);
      }
      return Partitioner.mix(hash);
    }
    int last = Math.max(from, end - 2 * Long.BYTES);
    for (int at = from; at < last; at += 2 * Long.BYTES) {
      hash = fold(hash, Bytes.getLong(key, at), Bytes.getLong(key, at + Long.BYTES));
    }
    return Partitioner.mix(
        fold(hash, Bytes.getLong(key, last), Bytes.getLong(key, end - Long.BYTES)));
  }

  private static long fold(long hash, long word, long next) {
    long one = word ^ SEED;
    long other = next ^ hash;
    return (Math.multiplyHigh(one, other) ^ (one * other)) + other;
  }
}
