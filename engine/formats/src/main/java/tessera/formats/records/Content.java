package tessera.formats.records;

import java.util.List;
import tessera.core.spi.InputRules;

/**
 * What a sink takes the lines of a text file for. How they are bound and read follows from this.
 *
 * @param numericIds whether a line of words cannot be a record
 * @param chosen the columns that options name, ids first; empty if a line has just the usual ones
 * @param fields how many a usual line has, apart from a weight
 */
public record Content(
    Kind kind, boolean numericIds, List<String> chosen, int fields, InputRules rules) {

  /** What a line holds. */
  public enum Kind {
    /** Anything. It is not split, even if the file is named as CSV or JSON. */
    LINES,
    /** The fields of a job's own record. */
    RECORDS,
    /** The same, with whole texts among them, so that spaces cannot separate them. */
    PROSE,
    /** The same, and a quote in TSV is a character like any other. */
    LITERAL_PROSE,
    /** A source, a target, and perhaps a weight that the job has not asked for. */
    LINKS,
    /** A source, a target, and perhaps a weight that the job uses. */
    WEIGHTED_LINKS,
    /** A source and all its targets, which are read as a list is. */
    ROWS,
    /** An id, and the one that replaces it. */
    REDIRECTS,
    /** An id that is to be a vertex. */
    VERTICES,
    /** An id that is only looked up, and perhaps a weight. */
    IDS,
    /** An id and a number, as graph jobs write them. */
    VALUES,
    /** A number, and a name that may have spaces if a tab sets it off. */
    NAMES,
    /** Numbers, perhaps after an id. */
    VECTORS
  }

  /** In the usual columns. */
  public static Content of(Kind kind, int fields) {
    boolean numeric = kind == Kind.NAMES || kind == Kind.VECTORS;
    return new Content(kind, numeric, List.of(), fields, InputRules.CURRENT);
  }

  /** The positions of the columns that are read, as far as they are known without a header. */
  List<Integer> positions() {
    return !chosen.isEmpty() && chosen.stream().allMatch(column -> column.matches("[0-9]{1,6}"))
        ? chosen.stream().map(Integer::valueOf).toList()
        : List.of(0, 1).subList(0, Math.min(2, Math.max(fields, chosen.size())));
  }

  /** Those of them that hold ids. */
  List<Integer> idPositions() {
    return positions().stream().limit(areLinks() ? 2 : 1).toList();
  }

  /** The fields of a line that are there, each empty if the line lacks it. */
  List<String> idsIn(List<String> line) {
    return FirstLines.at(line, idPositions());
  }

  boolean choosesColumns() {
    return !chosen.isEmpty();
  }

  /** Whether a line that is one field cannot be a record. */
  boolean needsSeveralFields() {
    return fields > 1 || positions().stream().anyMatch(position -> position > 0);
  }

  boolean areLinks() {
    return switch (kind) {
      case LINKS, WEIGHTED_LINKS, ROWS, REDIRECTS -> true;
      default -> false;
    };
  }

  /** Whether it is a list beside the links, which has a header only if its first line shows so. */
  boolean isList() {
    return kind == Kind.VERTICES || kind == Kind.IDS || kind == Kind.VALUES;
  }

  boolean hasProse() {
    return kind == Kind.PROSE || kind == Kind.LITERAL_PROSE;
  }

  /** Whether a tab-separated file is never split at spaces. */
  boolean hasPhrases() {
    return kind == Kind.RECORDS || hasProse();
  }

  /**
   * Whether {@code \N} without quotes is a null, as in the exports of Hive and databases, and any
   * line may start with a byte-order mark, as when files were joined. In a job's results, both may
   * be part of an id.
   */
  boolean hasMarkers() {
    return (areLinks() || kind == Kind.VERTICES || kind == Kind.IDS) && !rules.isEarlier();
  }

  /** Whether spaces next to a tab belong to the field, as in what a job wrote. */
  boolean keepsSpaces() {
    return kind == Kind.VALUES && !numericIds && !rules.isFirst();
  }

  /**
   * Whether a field of CSV that has spaces at its ends, and no quotes, is a bad record. A list of
   * ids is typed or pasted, and a space that names another page would go unnoticed.
   */
  boolean refusesBareSpaces() {
    return kind == Kind.IDS && !numericIds && !rules.isEarlier();
  }

  /** Whether {@code --header} and {@code --max-bad-records} apply, and so are worth advising. */
  public boolean takesOptions() {
    return kind != Kind.IDS && kind != Kind.VALUES;
  }
}
