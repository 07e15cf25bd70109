package tessera.core.table.mail;

/** A stream of unpacked messages, some at a time. */
public interface MessageBatches {
  /** The most longs in a batch, and in a packed run. */
  int MAX_LONGS = 2048;

  /** Moves to the next batch, and returns how many longs it has; 0 at the end. */
  int next();

  /** The array that each batch begins. It must not be changed. */
  long[] messages();
}
