package tessera.graph.dictionary;

import java.util.function.LongUnaryOperator;
import tessera.core.input.LocalFile;

/**
 * Maps the numbers in a saved graph to the ids of this load. Both are in the order of the keys, so
 * the map ascends, and saved rows stay sorted. It adds a <em>shift</em> that changes only where a
 * name has been added or dropped, and only those places are stored: five bytes each, with an index
 * of four bytes for 256 numbers.
 */
final class Renumbering implements LongUnaryOperator {
  private static final int BUCKET_BITS = Byte.SIZE;

  /**
   * One shard's places: the saved numbers at which the shift changes, and their keys' positions.
   */
  static final class Part {
    private final AscendingList numbers;
    private final AscendingList positions;
    private long shift = Long.MIN_VALUE;
    private int count;

    Part(LocalFile file) {
      numbers = new AscendingList(file);
      positions = new AscendingList(file);
    }

    void add(long number, long position) {
      if (position - number != shift) {
        shift = position - number;
        numbers.add(number);
        positions.add(position);
        count++;
      }
    }

    void finish() {
      numbers.finish();
      positions.finish();
    }

    int count() {
      return count;
    }

    Encoded encoded() {
      return new Encoded(count, numbers.encoded(), positions.encoded());
    }
  }

  record Encoded(int count, byte[] numbers, byte[] positions) {}

  /** For each bucket of numbers up to that of the last place, how many places lie before it. */
  private final int[] bucketStarts;

  /** Of each place, the low bits of its number. */
  private final byte[] lowBits;

  /** The shift after so many places. */
  private final int[] shifts;

  private int places;
  private int buckets;

  /** For so many places, among the numbers below a limit. */
  Renumbering(int placeCount, long numberLimit) {
    bucketStarts = new int[Math.toIntExact((numberLimit >>> BUCKET_BITS) + 2)];
    lowBits = new byte[placeCount];
    shifts = new int[placeCount + 1];
  }

  /** Adds the next shard's places. */
  void add(Encoded part, long firstId) {
    long[] numbers = new long[part.count];
    long[] ids = new long[part.count];
    AscendingList.decode(part.numbers, 0, numbers, 0);
    AscendingList.decode(part.positions, firstId, ids, 0);
    for (int i = 0; i < part.count; i++) {
      fillBuckets((int) (numbers[i] >>> BUCKET_BITS) + 1);
      lowBits[places++] = (byte) numbers[i];
      shifts[places] = Math.toIntExact(ids[i] - numbers[i]);
    }
  }

  void finish() {
    fillBuckets(bucketStarts.length);
  }

  @Override
  public long applyAsLong(long number) {
    int bucket = (int) (number >>> BUCKET_BITS);
    int place = bucketStarts[bucket];
    int end = bucketStarts[bucket + 1];
    while (place < end && (lowBits[place] & 0xff) <= (number & 0xff)) {
      place++;
    }
    return number + shifts[place];
  }

  private void fillBuckets(int end) {
    while (buckets < end) {
      bucketStarts[buckets++] = places;
    }
  }
}
