package tessera.core.input;

import java.util.List;
import java.util.Optional;
import tessera.protocol.Since;

/**
 * How the lines of a text file are cut into fields. It is bound once for an input, and its splits
 * carry it to their readers.
 *
 * @param separator between fields; a space stands for any blanks, unless this is CSV
 * @param comment starts a comment, or is {@link #NO_COMMENT}
 * @param quotes whether any field of CSV, or of rows between tabs, may be in quotes
 * @param padded whether spaces around a field, and quotes that a writer of TSV added, are no part
 *     of it
 * @param firstLine the header of the file which it was bound from, or else its first usual record.
 *     Empty if the files' writer stated it, so that nothing in them is in doubt
 * @param ids those of the input's first records
 */
public record Dialect(
    Splitting splitting,
    int separator,
    int comment,
    boolean quotes,
    boolean padded,
    Optional<Shape> firstLine,
    Ids ids) {
  /** No byte equals it. */
  public static final int NO_COMMENT = 1 << 8;

  /** What Hive puts between fields by default. Between the elements of a list it puts the next. */
  public static final char HIVE = '\001';

  /** Where a line is split. */
  public enum Splitting {
    /** At runs of spaces and tabs. */
    BLANKS,
    /** At single tabs, so that a field may be empty or have spaces in it. */
    TABS,
    /** At single tabs in a line that has any, and otherwise at spaces. */
    TABS_IF_ANY,
    /** As in release 0.1.0: at single tabs in a line that has enough, and otherwise at blanks. */
    TABS_IF_ENOUGH,
    /** At each separator outside quotes, as RFC 4180 says. */
    CSV,
    /** Nowhere, since its writer put blanks into fields of text, where they pass for separators. */
    @Since(11)
    AMBIGUOUS
  }

  /** What the first records of an input have as ids. It tells which later lines are in doubt. */
  public enum Ids {
    /** Their links have a URL, at either end. */
    URLS,
    /** Some have a number. */
    NUMBERS,
    OTHER,
    /** Their links lead from URLs to URLs. */
    @Since(12)
    ONLY_URLS;

    /** Whether the input is taken for a crawl. */
    public boolean haveUrls() {
      return this == URLS || this == ONLY_URLS;
    }
  }

  /**
   * What the first lines of files have in common if one writer wrote them.
   *
   * @param names those that a stated header gives the ids, in lower case; otherwise none
   */
  public record Shape(int fields, List<Trait> traits, @Since(12) List<String> names) {}

  /** Something about a line on which a binding depends. */
  public enum Trait {
    QUOTED,
    TABS,
    PADDED,
    /** Its ids are plain words, as the names in a header are. */
    WORDS,
    URLS,
    /** It has the very names of the columns that are looked for. */
    NAMES,
    /** It is a header, in a file that need not have one. */
    HEADER
  }

  /** As a manifest states it: every line is a record, and every byte of a field counts. */
  public static Dialect stated(Splitting splitting, char separator) {
    return new Dialect(
        splitting,
        separator,
        NO_COMMENT,
        splitting == Splitting.CSV,
        false,
        Optional.empty(),
        Ids.OTHER);
  }

  /** The same, as it was bound from such lines. */
  public Dialect boundFrom(Shape line, Ids found) {
    return new Dialect(splitting, separator, comment, quotes, padded, Optional.of(line), found);
  }

  /** Whether the line that it was bound from has this trait. */
  public boolean has(Trait trait) {
    return firstLine.filter(shape -> shape.traits().contains(trait)).isPresent();
  }

  /** How many fields that line has, or 0. */
  public int fields() {
    return firstLine.map(Shape::fields).orElse(0);
  }

  /** Whether it is {@link #stated}. */
  public boolean isStated() {
    return firstLine.isEmpty() && !padded;
  }

  public boolean isCsv() {
    return splitting == Splitting.CSV;
  }
}
