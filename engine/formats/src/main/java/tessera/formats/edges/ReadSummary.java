package tessera.formats.edges;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import tessera.api.BadInputException;
import tessera.api.Row;
import tessera.core.input.BadRecords;
import tessera.formats.records.ChosenColumns;
import tessera.formats.records.RecordFiles;

/**
 * What reading some splits found besides their edges. A loader adds up the summaries of its first
 * read of every split, in any order, and calls {@link #check}.
 *
 * @param checksum of one split: a later read that gives another has found changed content
 * @param columnTypes a bit for each {@link Row.Type} that a Parquet column of ids had
 * @param textBits the bitwise or of the ids in text and CSV, with negative ones complemented
 * @param negativeIn a file that has a negative id
 * @param largeIn a file that has an id of 2^63 or more
 * @param unusedWeightsIn a file that has weights, which were not read
 * @param doubtfulCommentsIn a file of text ids with a comment that may have been meant as a record
 * @param missingEntries how many more entries files of Matrix Market announce than they have
 * @param parquetColumns a note on the columns that were read of a Parquet file
 * @param byPosition what positions chose in files of edges whose columns have names
 */
public record ReadSummary(
    BadRecords badRecords,
    int checksum,
    int columnTypes,
    long textBits,
    Optional<String> negativeIn,
    Optional<String> largeIn,
    Optional<String> unusedWeightsIn,
    Optional<String> doubtfulCommentsIn,
    long missingEntries,
    Optional<String> parquetColumns,
    RuleCounts ruleCounts,
    List<ChosenColumns> byPosition) {
  public static final ReadSummary EMPTY = ofIds(Row.Type.UINT64, 0, "");

  /** For ids that were read before, in a known type. {@code idBits} is their bitwise or. */
  public static ReadSummary ofIds(Row.Type type, long idBits, String location) {
    SeenIds seen = new SeenIds();
    if (type == Row.Type.UINT64) {
      seen.addUnsignedText(idBits);
    } else {
      seen.add(type, idBits);
    }
    return seen.summary(location, new RecordFiles.Result(BadRecords.NONE, 0));
  }

  public ReadSummary with(ReadSummary other) {
    return new ReadSummary(
        badRecords.with(other.badRecords),
        checksum ^ other.checksum,
        columnTypes | other.columnTypes,
        textBits | other.textBits,
        first(negativeIn, other.negativeIn),
        first(largeIn, other.largeIn),
        first(unusedWeightsIn, other.unusedWeightsIn),
        first(doubtfulCommentsIn, other.doubtfulCommentsIn),
        missingEntries + other.missingEntries,
        first(parquetColumns, other.parquetColumns),
        ruleCounts.with(other.ruleCounts),
        other.byPosition.isEmpty()
            ? byPosition
            : ChosenColumns.distinct(
                Stream.concat(byPosition.stream(), other.byPosition.stream())));
  }

  /** For a loader that passes a split's bad records on by another way. */
  public ReadSummary withoutBadRecords() {
    return new ReadSummary(
        BadRecords.NONE,
        checksum,
        columnTypes,
        textBits,
        negativeIn,
        largeIn,
        unusedWeightsIn,
        doubtfulCommentsIn,
        missingEntries,
        parquetColumns,
        ruleCounts,
        byPosition);
  }

  /** For a file that has ids of the graph, but none of its edges. */
  public ReadSummary ofIdsAlone() {
    return new ReadSummary(
        badRecords,
        checksum,
        columnTypes,
        textBits,
        negativeIn,
        largeIn,
        Optional.empty(),
        doubtfulCommentsIn,
        missingEntries,
        Optional.empty(),
        RuleCounts.NONE,
        List.of());
  }

  /**
   * Throws if the whole input has ids that no one type can hold, lacks entries, or has its columns
   * in several orders.
   */
  public void check() {
    ChosenColumns.requireSameOrder(byPosition);
    if (missingEntries != 0) {
      throw new BadInputException(
          "the Matrix Market input has %d entries %s than its line of sizes says%s"
              .formatted(
                  Math.abs(missingEntries),
                  missingEntries > 0 ? "fewer" : "more",
                  missingEntries > 0 ? "; is it cut short?" : ""));
    }
    if (negativeIn.isPresent() && largeIn.isPresent()) {
      throw new BadInputException(
          ("%s has negative ids and %s has ids of 2^63 or more, and no 64-bit type holds both;"
                  + " --ids text accepts them")
              .formatted(negativeIn.get(), largeIn.get()));
    }
    if (negativeIn.isPresent() && !has(Row.Type.INT32) && !has(Row.Type.INT64)) {
      throw new BadInputException(
          negativeIn.get()
              + " has negative ids, but the edges' ids are unsigned; --ids text accepts both");
    }
  }

  /** The type of the Parquet columns, widened if they differ or text has ids that do not fit it. */
  public Row.Type idType() {
    if (columnTypes == 0 || largeIn.isPresent()) {
      return Row.Type.UINT64;
    } else if (columnTypes == bit(Row.Type.INT32) && textBits >>> (Integer.SIZE - 1) == 0) {
      return Row.Type.INT32;
    } else if (columnTypes == bit(Row.Type.UINT32) && textBits >>> Integer.SIZE == 0) {
      return Row.Type.UINT32;
    }
    return has(Row.Type.INT32) || has(Row.Type.INT64) ? Row.Type.INT64 : Row.Type.UINT64;
  }

  /** What a load records and reports of the ids' type. {@link #idTypeIn} reads it back. */
  public Map<String, Long> counts() {
    Map<String, Long> counts = new TreeMap<>(ruleCounts.byName());
    Row.Type type = idType();
    if (type != Row.Type.UINT64) {
      counts.put("id_bits", type == Row.Type.INT64 ? 64L : 32L);
      counts.put("signed_ids", type.isUnsigned() ? 0L : 1L);
    }
    return counts;
  }

  /**
   * The type of the ids, from a load's counts. Numbers in text are {@code UINT64}, unless one is
   * negative.
   */
  public static Row.Type idTypeIn(Map<String, Long> counts) {
    boolean signed = counts.getOrDefault("signed_ids", 0L) == 1;
    if (counts.getOrDefault("id_bits", 64L) == 32) {
      return signed ? Row.Type.INT32 : Row.Type.UINT32;
    }
    return signed ? Row.Type.INT64 : Row.Type.UINT64;
  }

  /**
   * What to tell the user about the columns, and about weights and lines that the job did not use.
   */
  public Stream<String> notes() {
    String weights =
        "This run ignores the weights (the third column, or the one called weight) in %s; pagerank"
            + " uses them with --weighted, and --columns must name them third";
    String comments =
        "This run skips the lines of %s that start with #, as comments; if they start with an id,"
            + " put a space before it, or use CSV or Parquet";
    return Stream.concat(
        Stream.of(
                parquetColumns,
                unusedWeightsIn.map(weights::formatted),
                doubtfulCommentsIn.map(comments::formatted))
            .flatMap(Optional::stream),
        ruleCounts.notes());
  }

  static int bit(Row.Type type) {
    return 1 << type.ordinal();
  }

  private boolean has(Row.Type type) {
    return (columnTypes & bit(type)) != 0;
  }

  private static Optional<String> first(Optional<String> one, Optional<String> other) {
    return Stream.concat(one.stream(), other.stream()).min(String::compareTo);
  }
}
