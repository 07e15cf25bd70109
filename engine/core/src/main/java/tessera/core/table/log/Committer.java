package tessera.core.table.log;

import org.jspecify.annotations.Nullable;

/**
 * Changes a partition's frozen version, one key at a time: {@link #seek} a key and {@link #put} its
 * value, or {@link #remove} it. If the partition has runs, the keys must ascend.
 */
final class Committer {
  /** After a {@link #seek} that has succeeded, the key's record is in this array, at this place. */
  byte[] bytes = RecordCursor.NO_BYTES;

  int at;

  private final LogMap recent;
  private final Runs.@Nullable Lookup runs;
  private final @Nullable RunWriter newRun;

  // The present key.
  private byte[] key = RecordCursor.NO_BYTES;
  private int keyAt;
  private int keyLength;
  private long address;
  private boolean present;

  private long growth;
  private long puts;

  /** For a partition without runs. */
  Committer(LogMap recent) {
    this(recent, null, null);
  }

  /** The changes go to the new run if there is one, and then the map must be empty. */
  Committer(LogMap recent, Runs.@Nullable Lookup runs, @Nullable RunWriter newRun) {
    this.recent = recent;
    this.runs = runs;
    this.newRun = newRun;
  }

  /** By how many entries it has made a partition with runs grow. */
  long growth() {
    return growth;
  }

  /** How many values it has changed or added. */
  long puts() {
    return puts;
  }

  /** Says whether a key has a value. The array must not change while this is the present key. */
  boolean seek(byte[] keyBytes, int from, int length) {
    key = keyBytes;
    keyAt = from;
    keyLength = length;
    address = newRun == null ? recent.find(key, from, length) : LogIndex.ABSENT;
    present = false;
    if (address != LogIndex.ABSENT) {
      bytes = recent.log().slab(address);
      at = Log.offset(address);
      present = !LogRecord.isTombstone(bytes, at);
    } else if (runs != null && runs.find(key, from, length)) {
      bytes = runs.bytes;
      at = runs.at;
      present = true;
    }
    return present;
  }

  /** Sets the present key's value, and says whether that changed anything. */
  boolean put(byte[] value, int from, int length) {
    if (present && LogRecord.hasValue(bytes, at, value, from, length)) {
      return false;
    }
    growth += present ? 0 : 1;
    puts++;
    write(LogRecord.LIVE, value, from, length);
    return true;
  }

  void remove(byte[] keyBytes, int from, int length) {
    if (runs == null) {
      recent.remove(keyBytes, from, length);
    } else if (seek(keyBytes, from, length)) {
      growth--;
      write(LogRecord.TOMBSTONE, keyBytes, 0, 0);
    }
  }

  /** Does what a record of a saved log says. */
  void apply(byte[] record, int from) {
    int length = LogRecord.keyLength(record, from);
    if (LogRecord.state(record, from) == LogRecord.REMOVAL) {
      remove(record, LogRecord.keyAt(record, from), length);
    } else {
      var _ = seek(record, LogRecord.keyAt(record, from), length);
      var _ = put(record, LogRecord.valueAt(record, from), LogRecord.valueLength(record, from));
    }
  }

  private void write(int state, byte[] value, int from, int length) {
    if (newRun == null) {
      recent.put(state, address, key, keyAt, keyLength, value, from, length);
    } else {
      newRun.add(state, key, keyAt, keyLength, value, from, length);
    }
  }
}
