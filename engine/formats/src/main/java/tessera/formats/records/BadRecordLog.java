package tessera.formats.records;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tessera.api.BadInputException;
import tessera.core.input.BadRecords;
import tessera.core.input.Split;

/** Collects the bad records of one split, in order, and ends the read at one too many. */
public final class BadRecordLog {
  private final Split split;
  private final List<BadRecords.Example> examples = new ArrayList<>();
  private long count;

  /** Ends a read. The format that catches it knows how to name the place. */
  public static final class LimitExceeded extends RuntimeException {
    private static final long serialVersionUID = 1;

    public final long position;

    /** The record as it is shown. */
    final String found;

    private final long limit;

    private LimitExceeded(long position, String problem, String found, long limit) {
      super(problem, null, false, false);
      this.position = position;
      this.found = found;
      this.limit = limit;
    }

    /** The error for the user, with ways to get the record accepted. */
    public BadInputException at(String place, List<String> advice, boolean maySkip) {
      String skipping =
          limit == 0
              ? "--max-bad-records N skips up to N bad records"
              : "there are more bad records than the %d that --max-bad-records allows"
                  .formatted(limit);
      Stream<String> remedies =
          Stream.concat(advice.stream(), Stream.of(skipping).filter(_ -> maySkip));
      return new BadInputException(
          place
              + ": "
              + getMessage()
              + remedies.map(each -> "; " + each).collect(Collectors.joining()));
    }
  }

  BadRecordLog(Split split) {
    this.split = split;
  }

  /** Logs the record in a range of text, which begins at {@code position} in the whole text. */
  public void addText(long position, String expected, byte[] text, int start, int end) {
    if (count >= BadRecords.MOST_EXAMPLES && count < split.settings().maxBadRecords()) {
      // It will not be shown.
      count++;
    } else {
      add(position, "byte", expected, Printable.quotedLine(text, start, end));
    }
  }

  long count() {
    return count;
  }

  BadRecords result() {
    return new BadRecords(count, List.copyOf(examples));
  }

  /** Logs a record at a position in bytes, or in rows from 1. */
  void add(long position, String unit, String expected, String found) {
    String problem = "expected " + expected + ", found " + found;
    if (++count > split.settings().maxBadRecords()) {
      throw new LimitExceeded(position, problem, found, split.settings().maxBadRecords());
    }
    if (examples.size() < BadRecords.MOST_EXAMPLES) {
      String description = "%s: %s %d: %s".formatted(split.location(), unit, position, problem);
      examples.add(new BadRecords.Example(split.location(), position, description));
    }
  }
}
