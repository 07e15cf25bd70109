package tessera.formats.edges;

import java.util.List;
import java.util.Optional;
import tessera.api.Row;
import tessera.formats.records.ChosenColumns;
import tessera.formats.records.RecordFiles;

/**
 * Notes the types and signs of the numeric ids in one split, and any weight that goes unused, for
 * its {@link ReadSummary}.
 */
final class SeenIds {
  private int columnTypes;
  private long textBits;
  private boolean negative;
  private boolean large;
  boolean unusedWeights;
  RuleCounts ruleCounts = RuleCounts.NONE;

  /** See {@link ReadSummary#missingEntries}. */
  long missingEntries;

  Optional<String> parquetColumns = Optional.empty();

  List<ChosenColumns> byPosition = List.of();

  /** Whether a line that was skipped as a comment may start with an id. */
  boolean doubtfulComments;

  /** Takes a typed id. */
  void add(Row.Type type, long id) {
    columnTypes |= ReadSummary.bit(type);
    if (id < 0) {
      negative |= !type.isUnsigned();
      large |= type.isUnsigned();
    }
  }

  /** Takes an id from text without a minus sign, or the bitwise or of several. */
  void addUnsignedText(long bits) {
    textBits |= bits;
  }

  void addNegativeText(long id) {
    textBits |= ~id;
    negative = true;
  }

  ReadSummary summary(String location, RecordFiles.Result read) {
    return new ReadSummary(
        read.badRecords(),
        read.checksum(),
        columnTypes,
        textBits,
        negative ? Optional.of(location) : Optional.empty(),
        large || textBits < 0 ? Optional.of(location) : Optional.empty(),
        unusedWeights ? Optional.of(location) : Optional.empty(),
        doubtfulComments ? Optional.of(location) : Optional.empty(),
        missingEntries,
        parquetColumns,
        ruleCounts,
        byPosition);
  }
}
