package tessera.formats.records;

import static tessera.formats.records.InputKind.CSV;
import static tessera.formats.records.InputKind.JSON;
import static tessera.formats.records.InputKind.LINES;
import static tessera.formats.records.InputKind.MATRIX_MARKET;
import static tessera.formats.records.InputKind.PARQUET;
import static tessera.formats.records.InputKind.SAVED_GRAPH;
import static tessera.formats.records.InputKind.TEXT;

import java.io.IOException;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tessera.api.BadInputException;
import tessera.api.FileInput;
import tessera.core.input.Split;

/**
 * The options that say how to read an input, each with the kinds of file that it applies to. One
 * that applies to none of a job's files is refused. Kinds may be mixed, so one file is enough.
 */
public enum FormatOption {
  COLUMNS("--columns", TEXT, CSV, JSON, MATRIX_MARKET, PARQUET),
  HEADER("--header", TEXT, CSV, LINES),
  HEADER_LINE("--header-line", TEXT, CSV, LINES),
  FORCE_CSV("--csv", CSV),
  CSV_ESCAPE("--csv-escape", CSV),
  SEPARATOR("--separator", TEXT, CSV),
  LIST_SEPARATOR("--list-separator", TEXT, CSV, JSON, PARQUET),
  COMMENT("--comment", TEXT, CSV),
  ROWS("--rows", TEXT),
  SKIP_IF("--skip-if", TEXT, CSV, JSON, PARQUET),
  WHERE("--where", TEXT, CSV, JSON, PARQUET),
  LATEST_BY("--latest-by", TEXT, CSV, JSON, PARQUET),

  NORMALIZE("--normalize", TEXT, CSV, JSON, PARQUET, InputKind.GENERATED),
  REDIRECTS("--redirects", TEXT, CSV, JSON, PARQUET);

  /** Tells the kind of a split's file, for which it may open it. */
  public interface Kinds {
    InputKind of(Split split) throws IOException;
  }

  private final String spelling;

  @SuppressWarnings("ImmutableEnumChecker") // Set.of is.
  private final Set<InputKind> kinds;

  FormatOption(String spelling, InputKind... kinds) {
    this.spelling = spelling;
    this.kinds = Set.of(kinds);
  }

  /** Those that were given for an input. */
  public static Set<FormatOption> in(FileInput input) {
    Set<FormatOption> given = EnumSet.allOf(FormatOption.class);
    given.removeIf(option -> !option.isIn(input));
    return given;
  }

  private boolean isIn(FileInput input) {
    return switch (this) {
      case COLUMNS -> !input.columns().isEmpty();
      case HEADER -> input.header() == FileInput.Header.PRESENT;
      case HEADER_LINE ->
          input.header() == FileInput.Header.AFTER_COMMENTS
              || input.header() == FileInput.Header.LAST_COMMENT;
      case FORCE_CSV -> input.csv();
      case CSV_ESCAPE -> input.backslashEscapes();
      case SEPARATOR -> !input.syntax().separator().isEmpty();
      case LIST_SEPARATOR -> input.syntax().lists().isPresent();
      case COMMENT -> !input.syntax().comment().isEmpty();
      case ROWS, SKIP_IF, WHERE, LATEST_BY, NORMALIZE, REDIRECTS -> false;
    };
  }

  /**
   * Those of the options that apply to none of the files. It opens files only until none is left.
   */
  public static Set<FormatOption> unused(Set<FormatOption> given, List<Split> splits, Kinds kinds)
      throws IOException {
    Set<FormatOption> left = EnumSet.noneOf(FormatOption.class);
    left.addAll(given);
    for (int at = 0; at < splits.size() && !left.isEmpty(); at++) {
      if (splits.get(at).start() == 0) {
        InputKind kind = kinds.of(splits.get(at));
        InputKind like = kind == InputKind.ORC || kind == InputKind.WAT ? PARQUET : kind;
        left.removeIf(option -> option.kinds.contains(like));
      }
    }
    return left;
  }

  /** Throws if one of the options applies to none of the input's files. */
  public static void requireUsed(FileInput input, List<Split> splits, Kinds kinds)
      throws IOException {
    Optional<FormatOption> unused = unused(in(input), splits, kinds).stream().findFirst();
    if (unused.isPresent()) {
      throw unused.get().refusal(input.name(), kinds.of(splits.getFirst()));
    }
  }

  /** The error for an input, of this kind, that the option does not apply to. */
  public BadInputException refusal(String input, InputKind kind) {
    String applies =
        Stream.of(InputKind.values())
            .filter(each -> each != LINES && kinds.contains(each))
            .map(InputKind::toString)
            .collect(Collectors.joining(", "));
    String advice =
        kind == SAVED_GRAPH ? "give it to the import that saves the graph" : "leave it out";
    return new BadInputException(
        "%s does not apply to %s, which is %s; %s. It is for %s"
            .formatted(spelling, input, kind, advice, applies.replaceFirst(", (?!.*, )", " and ")));
  }

  @Override
  public String toString() {
    return spelling;
  }
}
