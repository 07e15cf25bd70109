package tessera.formats.records;

import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tessera.api.BadInputException;

/**
 * Decides whether only tabs split text whose columns were chosen, when no name, header or option
 * says so. Such a line may have any number of fields, so a wrong split would go unnoticed.
 */
final class TabsOrBlanks {
  private static final Pattern WORD_AND_NUMBERS = Pattern.compile("\\S+ [-+.0-9eE ]+");
  private static final Pattern NUMBER_OR_URL =
      Pattern.compile("[-+]?[.0-9]+([eE][-+]?[0-9]+)?|\\w+://\\S*");

  /** Its fields between tabs, and between any blanks. */
  private record Line(List<String> fields, List<String> words) {
    Line(String text) {
      this(
          Stream.of(text.split("\t", -1)).map(String::trim).toList(),
          List.of(text.trim().split("[ \t]+", -1)));
    }

    /** Whether it may be Hadoop's key and value, which hold two URLs and some text. */
    boolean hasTextBesideUrls(List<Integer> ids) {
      return fields.size() == 2
          && ids.stream().allMatch(id -> at(words, id).contains("://"))
          && ids.stream().anyMatch(this::differsIn);
    }

    boolean differsIn(int column) {
      return !at(fields, column).equals(at(words, column));
    }
  }

  private TabsOrBlanks() {}

  /** Goes by the first lines of a file, and throws if they can well be read in both ways. */
  static boolean areTabs(
      String location, List<String> sample, Selection selection, boolean numericIds) {
    List<Line> lines =
        sample.stream()
            .map(Line::new)
            .filter(line -> line.fields.size() >= Math.max(2, selection.fewestFields()))
            .toList();
    // Numbers with nothing beside them are split as they are when no columns are chosen.
    boolean usual =
        numericIds
            && selection.fewestFields() <= 2
            && lines.stream().allMatch(line -> line.words.size() <= 3);
    if (usual || lines.isEmpty() || lines.size() < TextDialect.NEARLY_ALL * sample.size()) {
      return false;
    } else if (lines.stream()
        .noneMatch(line -> selection.columns().stream().anyMatch(line::differsIn))) {
      return true;
    }
    List<Integer> ids = selection.columns().stream().limit(2).toList();
    boolean lacksIds =
        lines.stream()
            .allMatch(
                line ->
                    ids.stream()
                        .map(column -> at(line.fields, column))
                        .anyMatch(id -> id.isEmpty() || (numericIds && id.contains(" "))));
    boolean evenFields = isEven(lines, Line::fields);
    boolean evenWords = isEven(lines, Line::words);
    long besideUrls = lines.stream().filter(line -> line.hasTextBesideUrls(ids)).count();
    if (lacksIds || besideUrls == lines.size() || (evenWords && !evenFields)) {
      return false;
    }
    List<String> spaced =
        lines.stream()
            .flatMap(line -> line.fields.stream())
            .filter(field -> field.contains(" "))
            .toList();
    // Hadoop puts a tab after the key, and a job may then write a target and its weight.
    boolean mayBeWeights =
        !spaced.isEmpty() && spaced.stream().allMatch(WORD_AND_NUMBERS.asMatchPredicate());
    if (!evenWords && !mayBeWeights && besideUrls == 0 && (evenFields || !spaced.isEmpty())) {
      return true;
    }
    throw new BadInputException(
        location
            + ": its columns depend on what separates them; add --separator tab if only single tabs do, or --separator space if any blanks do");
  }

  static int width(List<String> sample) {
    return sample.stream().mapToInt(text -> new Line(text).fields.size()).max().orElse(0);
  }

  /** Whether the spaces of a line that has too few tabs all lie between numbers or URLs. */
  static boolean hasSpacesForTabs(String text) {
    return new Line(text)
        .fields.stream()
            .allMatch(
                field ->
                    field.contains(" ")
                        ? Stream.of(field.split(" +", -1))
                            .allMatch(NUMBER_OR_URL.asMatchPredicate())
                        : !field.isEmpty());
  }

  private static boolean isEven(List<Line> lines, Function<Line, List<String>> parts) {
    return lines.stream().map(parts).map(List::size).distinct().count() == 1;
  }

  private static String at(List<String> parts, int column) {
    return column < parts.size() ? parts.get(column) : "";
  }
}
