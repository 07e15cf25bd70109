package tessera.graph.input;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import tessera.graph.input.BatchPath.Day;
import tessera.graph.input.BatchPath.Source;

/**
 * Finds the names in a path that may tell batches apart, though they are not its day. Files that
 * differ in one are refused until {@code --batch-by} says what is meant. Nothing is ever ordered or
 * added up on account of these patterns.
 */
final class BatchDoubts {
  /** What is doubtful about the name at a place. */
  record Doubt(int place, String text) {}

  private static final String UNIT =
      "(?<![a-z])(?:year|month|week|(?:week)?day|doy|date|dt|ds|night|hour|hr|hh|h(?==|$)|minute|min|time|timestamp|ts|batch|run|version|snapshot|crawl|fetched|segment)";

  private static final Pattern KEY_OF_TIME = Pattern.compile("(?i)" + UNIT + "(?![a-z])");

  static final Pattern MONTH_OR_WEEKDAY =
      Pattern.compile(
          "(?i)(?<![a-z])(?:(?:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)(?:r?uary|ch|il|e|y|ust|t|tember|ober|ember)?"
              + "|(?:mon|tues?|wed(?:nes)?|thu(?:rs)?|fri|sat(?:ur)?|sun)(?:day)?)(?![a-z])");

  /** A numbered unit, a year, a long number such as the seconds since 1970, or a name of either. */
  private static final Pattern MAY_BE_TIME =
      Pattern.compile(
          "(?i)"
              + UNIT
              + "[-_]?\\d|(?<!\\d)(?:(?:19|20)\\d\\d|[1-3]\\d{5})|(?:19|20)\\d\\d(?!\\d)(?<=\\d{8})|(?<![a-z\\d])[wq]\\d\\d?(?![a-z\\d])|"
              + "(?<!\\d)\\d\\d?([-_.])\\d\\d?\\1\\d\\d(?!\\d)|"
              + MONTH_OR_WEEKDAY.pattern());

  private static final Pattern TIME_OF_DAY =
      Pattern.compile("(?i)[-_t ]?\\d+(?:[-_:.h]\\d\\d(?!\\d))*(?:\\.\\d+)?");

  /** Writers number the pieces of one table after such a word. */
  private static final Pattern PART =
      Pattern.compile(
          "(?i)(?<![a-z])(?:part|shard|chunk|bucket)(?![a-z]|[-_]?1\\d{9})|^data_(?=\\d{1,5}$)");

  private static final Pattern NUMBERED_WORD = Pattern.compile("\\p{L}+\\d+");

  private BatchDoubts() {}

  /**
   * Those that must be the same in all files of one day.
   *
   * @param isMatched whether a pattern picked the file's own name, as it might pick batches
   */
  static List<Doubt> within(BatchPath file, Optional<Day> day, boolean isMatched) {
    return file.places()
        .mapToObj(place -> new Doubt(place, doubtAt(file, place, day, isMatched)))
        .filter(doubt -> !doubt.text.isEmpty())
        .toList();
  }

  /**
   * Those that must be the same on all days. Only a date in a name or under a key for days is sure
   * to outrank what is above it: {@code day=1} may count within {@code mon=2}.
   */
  static List<Doubt> across(BatchPath file, Day day) {
    if (day.source() == Source.DAY_KEY || file.keyAt(day.from()).isEmpty()) {
      return List.of();
    }
    return file.places()
        .filter(place -> place < day.from() && !file.gives(day, place))
        .filter(place -> mayBeTime(file, place) || mayCount(file.names().get(place)))
        .mapToObj(place -> new Doubt(place, file.names().get(place)))
        .toList();
  }

  /**
   * The place of a name such as {@code batch=1} or {@code night4}, beside which a key with dates,
   * such as {@code expires=}, may be just a column.
   */
  static Optional<Integer> rivalOf(BatchPath file, Day day) {
    if (day.source() != Source.DATE || file.keyAt(day.from()).isEmpty()) {
      return Optional.empty();
    }
    return file.places()
        .filter(place -> place != day.from() && !file.countsInCalendar(place))
        .filter(
            place -> {
              String name = file.names().get(place);
              boolean isDate = BatchPath.DATE.matcher(name).find();
              return file.keyAt(place).isEmpty()
                  ? !isDate
                      && (mayBeTime(file, place) || (place < day.from() && name.matches("\\d+")))
                  : mayBeTime(file, place) && (isDate || place < day.from());
            })
        .boxed()
        .findFirst();
  }

  /** The dates that must not descend from day to day. Those of a mere column may. */
  static List<Day> rivalDatesOf(BatchPath file) {
    return file.dates().stream()
        .filter(
            date ->
                file.keyAt(date.from()).isEmpty()
                    || mayBeTime(file, date.from())
                    || file.days().contains(date))
        .toList();
  }

  /**
   * Files of one batch and directory whose names differ in a number that is no count of parts, as
   * with {@code links-0104} and {@code links-0105}. A count starts at 0 or 1, or is padded to five
   * digits.
   */
  static Optional<List<BatchPath>> uncountedAmong(List<BatchPath> batch) {
    Map<List<String>, List<BatchPath>> byShape = new LinkedHashMap<>();
    for (BatchPath file : batch) {
      List<String> shape = new ArrayList<>(file.names());
      String name = shape.removeLast();
      if (!name.contains(BatchPath.RANDOM_ID) && !PART.matcher(name).find()) {
        shape.add(BatchOrder.shapeOf(name));
        byShape.computeIfAbsent(shape, _ -> new ArrayList<>()).add(file);
      }
    }
    return byShape.values().stream().filter(alike -> !areCounted(alike)).findFirst();
  }

  /**
   * Two files of one batch and directory that differ in a word with a number joined to it, as
   * {@code links_v2} does from {@code links_v1} and {@code links}. Such a number need not count
   * parts.
   */
  static Optional<List<BatchPath>> numberedAmong(List<BatchPath> batch) {
    Map<List<String>, BatchPath> firstOfDirectory = new HashMap<>();
    for (BatchPath file : batch) {
      List<String> names = file.names();
      if (!names.getLast().contains(BatchPath.RANDOM_ID)) {
        BatchPath first =
            firstOfDirectory.computeIfAbsent(names.subList(0, names.size() - 1), _ -> file);
        if (!numberedWordsOf(first).equals(numberedWordsOf(file))) {
          return Optional.of(List.of(first, file));
        }
      }
    }
    return Optional.empty();
  }

  private static List<String> numberedWordsOf(BatchPath file) {
    return NUMBERED_WORD
        .matcher(beforePart(file.names().getLast()))
        .results()
        .map(MatchResult::group)
        .toList();
  }

  private static boolean areCounted(List<BatchPath> alike) {
    List<List<String>> numbers =
        alike.stream().map(file -> BatchOrder.numbersIn(file.names().getLast())).toList();
    return IntStream.range(0, numbers.getFirst().size())
        .mapToObj(at -> numbers.stream().map(each -> each.get(at)).distinct().toList())
        .filter(values -> values.size() > 1)
        .limit(1)
        .allMatch(values -> values.stream().anyMatch(value -> value.matches("0*[01]|00\\d{3,}")));
  }

  /** As {@code 01} and {@code mon=Jan} may, but not {@code region=us-east-1}. */
  private static boolean mayCount(String name) {
    return name.matches("[^=]*\\d[^=]*|[^=]*=\\d.*") || MAY_BE_TIME.matcher(name).find();
  }

  private static String doubtAt(BatchPath file, int place, Optional<Day> day, boolean isMatched) {
    String name = file.names().get(place);
    if (day.isPresent() && file.gives(day.get(), place)) {
      return place == day.get().to() ? besideDate(day.get()) : "";
    }
    boolean isDirectory = place < file.names().size() - 1;
    boolean hasDay = day.filter(each -> each.source() != Source.MONTH).isPresent();
    boolean isLaterDate =
        file.days().stream().anyMatch(each -> each.source() == Source.DATE && each.from() == place);
    if (mayBeTime(file, place) || (isLaterDate && !file.keyAt(place).isEmpty())) {
      return file.keyAt(place).isEmpty() ? beforePart(name) : name;
    } else if (PART.matcher(name).find()) {
      return BatchPath.DATE.matcher(name).results().map(MatchResult::group).findFirst().orElse("");
    } else if (hasDay) {
      return isDirectory && name.matches("\\d\\d(\\d\\d)?") ? name : "";
    } else if (isDirectory) {
      return file.keyAt(place).isEmpty() || hasDigit(name) ? name : "";
    }
    boolean belowTime = place > 0 && MAY_BE_TIME.matcher(file.names().get(place - 1)).find();
    boolean isNumbered = name.contains(BatchPath.RANDOM_ID) || name.matches(".*\\d{3}.*");
    return (belowTime && name.matches("\\d\\d(\\d\\d)?(\\D.*)?")) || (isMatched && !isNumbered)
        ? name
        : "";
  }

  /** A number after a date may be an hour or a part. */
  private static String besideDate(Day day) {
    if (PART.matcher(day.before()).find()) {
      return "";
    }
    Matcher time = TIME_OF_DAY.matcher(day.rest());
    String others = day.before().contains("=") ? "" : day.before() + "/" + beforePart(day.rest());
    return MAY_BE_TIME.matcher(others).find() && !time.lookingAt()
        ? others
        : time.lookingAt() ? time.group() : "";
  }

  private static boolean mayBeTime(BatchPath file, int place) {
    return file.keyAt(place).isEmpty()
        ? MAY_BE_TIME.matcher(beforePart(file.names().get(place))).find()
        : KEY_OF_TIME.matcher(file.keyAt(place)).find();
  }

  private static String beforePart(String name) {
    return PART.split(name, 2)[0];
  }

  private static boolean hasDigit(String name) {
    return name.chars().anyMatch(Character::isDigit);
  }
}
