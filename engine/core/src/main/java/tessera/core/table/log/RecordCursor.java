package tessera.core.table.log;

/** Goes through {@link LogRecord}s. Each is valid until the cursor moves. */
abstract class RecordCursor {
  static final byte[] NO_BYTES = {};

  /** The present record is in this array, at this place. */
  byte[] bytes = NO_BYTES;

  int at;

  /** Moves to the first record or the next, and says whether there is one. */
  abstract boolean next();

  final int keyAt() {
    return LogRecord.keyAt(bytes, at);
  }

  final int keyLength() {
    return LogRecord.keyLength(bytes, at);
  }
}
