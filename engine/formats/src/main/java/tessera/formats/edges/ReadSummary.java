package tessera.formats.edges;

import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import tessera.api.BadInputException;
import tessera.core.input.BadRecords;

/**
 * What reading some splits found besides their edges. A loader adds up the summaries of its first
 * read of every split, in any order, and calls {@link #check}.
 *
 * @param checksum of one split: a later read that gives another has found changed content
 * @param columnTypes a bit for each {@link IdType} that a Parquet column of ids had
 * @param textBits the bitwise or of the ids in text and CSV, with negative ones complemented
 * @param negativeIn a file that has a negative id
 * @param largeIn a file that has an id of 2^63 or more
 * @param unusedWeightsIn a file that has weights, although none were asked for
 */
public record ReadSummary(
    BadRecords badRecords,
    int checksum,
    int columnTypes,
    long textBits,
    Optional<String> negativeIn,
    Optional<String> largeIn,
    Optional<String> unusedWeightsIn) {
  public static final ReadSummary EMPTY =
      new ReadSummary(
          BadRecords.NONE, 0, 0, 0, Optional.empty(), Optional.empty(), Optional.empty());

  /** For ids that were read before, in a known type. {@code idBits} is their bitwise or. */
  public static ReadSummary ofIds(IdType type, long idBits, String location) {
    Optional<String> highBitIn = idBits < 0 ? Optional.of(location) : Optional.empty();
    Optional<String> none = Optional.empty();
    return type == IdType.UINT64
        ? new ReadSummary(BadRecords.NONE, 0, 0, idBits, none, highBitIn, none)
        : new ReadSummary(BadRecords.NONE, 0, bit(type), 0, highBitIn, none, none);
  }

  public ReadSummary with(ReadSummary other) {
    return new ReadSummary(
        badRecords.with(other.badRecords),
        checksum ^ other.checksum,
        columnTypes | other.columnTypes,
        textBits | other.textBits,
        first(negativeIn, other.negativeIn),
        first(largeIn, other.largeIn),
        first(unusedWeightsIn, other.unusedWeightsIn));
  }

  /** Throws if the whole input has ids that no one type can hold. */
  public void check() {
    if (negativeIn.isPresent() && largeIn.isPresent()) {
      throw new BadInputException(
          ("%s has negative ids and %s has ids of 2^63 or more, and no 64-bit type holds both;"
                  + " --ids text accepts them")
              .formatted(negativeIn.get(), largeIn.get()));
    }
    if (negativeIn.isPresent() && !has(IdType.INT32) && !has(IdType.INT64)) {
      throw new BadInputException(
          negativeIn.get()
              + " has negative ids, but the edges' ids are unsigned; --ids text accepts both");
    }
  }

  /** The type of the Parquet columns, widened if they differ or text has ids that do not fit it. */
  public IdType idType() {
    if (columnTypes == 0 || largeIn.isPresent()) {
      return IdType.UINT64;
    } else if (columnTypes == bit(IdType.INT32) && textBits >>> (Integer.SIZE - 1) == 0) {
      return IdType.INT32;
    } else if (columnTypes == bit(IdType.UINT32) && textBits >>> Integer.SIZE == 0) {
      return IdType.UINT32;
    }
    return has(IdType.INT32) || has(IdType.INT64) ? IdType.INT64 : IdType.UINT64;
  }

  /** What a load records and reports of it. {@link IdType#recordedIn} reads the type back. */
  public Map<String, Long> counts() {
    Map<String, Long> counts = new TreeMap<>(idType().toCounts());
    counts.put("bad_records", badRecords.count());
    return counts;
  }

  /** What to tell the user about weights that the job did not use. */
  public Optional<String> note() {
    return unusedWeightsIn.map(
        file ->
            "This run ignores the weights (the third column, or the one called weight) in "
                + file
                + "; pagerank uses them with --weighted");
  }

  static int bit(IdType type) {
    return 1 << type.ordinal();
  }

  private boolean has(IdType type) {
    return (columnTypes & bit(type)) != 0;
  }

  private static Optional<String> first(Optional<String> one, Optional<String> other) {
    return Stream.concat(one.stream(), other.stream()).min(String::compareTo);
  }
}
