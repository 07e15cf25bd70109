package tessera.graph.exchange;

/** Reads the values of one message, in order. */
@FunctionalInterface
public interface Decoder {
  /**
   * Puts the next values at the start of the array, which has room for a multiple of eight. Only
   * the last call may ask for a count that is not such a multiple.
   */
  void next(long[] values, int count);
}
