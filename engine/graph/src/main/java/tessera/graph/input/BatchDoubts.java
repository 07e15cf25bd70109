package tessera.graph.input;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import tessera.graph.input.BatchPath.Day;
import tessera.graph.input.BatchPath.Source;

/**
 * Finds the names in a path that may tell batches apart, though they are not its day. Files that
 * differ in one are refused until {@code --batch-by} says what is meant. Those of one batch may
 * differ only in a part's number, and within a day in the value of a mere column.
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

  /** What writers put into the names of one table's files, to tell them apart. */
  private static final Pattern PART_NUMBER =
      Pattern.compile(
          "(?i)(?<=(?<![a-z])(?:part|shard|chunk|bucket|split)(?:-[mr])?[-_.=]?)(?:\\d{1,5}|0\\d+)(?![-_.]\\d\\d?[-_.]\\d\\d?(?!\\d)|\\d)"
              + "|(?<=part-(?:\\d{8}|\\d{4}-\\d\\d-\\d\\d)-)\\d{1,5}$"
              // Spark, Iceberg and pyarrow number tasks and files beside a random id.
              + "|(?:^\\d{5}-\\d+-)?(?:tid-\\d+|"
              + BatchPath.RANDOM_ID
              + ")(?:(?:[-_]\\d+)*[-_]c\\d+|(?:[-_](?:\\d{5}|0|[1-9]\\d{0,2})(?!\\d))*)"
              // Hive, BigQuery and TensorFlow pad their counts. The rest are of DuckDB, Snowflake,
              // Redshift and split.
              + "|(?<![\\da-z]|(?<!\\d)\\d{4}[-_.]?\\d\\d[-_.]?\\d\\d.)(?:00\\d{4,}|0\\d{4}(?!\\d))(?:_\\d$)?"
              + "|(?<=^data)_(?:0|[1-9]\\d{0,2})$|(?<!\\d)_0_\\d_\\d+$|^0\\d{3}(?=_part_\\d)|(?<=^x)(?:\\d+|[a-z]{2})$");

  /** Stands for such a number. No name has it. */
  private static final String ANY_PART = "\1";

  /** One that is not joined to a word, as that of {@code v2} is. */
  private static final Pattern BARE_NUMBER = Pattern.compile("(?<![\\p{L}\\d])\\d+(?![\\p{L}\\d])");

  private BatchDoubts() {}

  /** Those that must be the same in all files of one day. */
  static List<Doubt> within(BatchPath file, Optional<Day> day) {
    return file.places().mapToObj(place -> new Doubt(place, doubtAt(file, place, day))).toList();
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
   * Files of one batch and directory, which have the same doubts, but are no parts. They differ in
   * a bare number that does not count up from 0, as with {@code 01} and {@code 02}, or only in
   * their suffixes.
   */
  static Optional<List<BatchPath>> uncountedAmong(List<BatchPath> batch) {
    Map<List<String>, List<BatchPath>> byDirectory = new LinkedHashMap<>();
    for (BatchPath file : batch) {
      List<String> directory = file.names().subList(0, file.names().size() - 1);
      byDirectory.computeIfAbsent(directory, _ -> new ArrayList<>()).add(file);
    }
    return byDirectory.values().stream().filter(files -> !areCounted(files)).findFirst();
  }

  private static boolean areCounted(List<BatchPath> files) {
    List<String> names = files.stream().map(file -> file.names().getLast()).toList();
    if (!names.getFirst().contains(BatchPath.RANDOM_ID)
        && Set.copyOf(names).size() < names.size()) {
      return false;
    }
    List<List<String>> numbers =
        names.stream().map(name -> BatchOrder.numbersIn(withoutParts(name))).toList();
    return IntStream.range(0, numbers.getFirst().size())
        .mapToObj(at -> numbers.stream().map(each -> each.get(at)).distinct().toList())
        .allMatch(values -> values.size() == 1 || countUp(values));
  }

  /** Hours, too, count from 00. */
  private static boolean countUp(List<String> numbers) {
    BigInteger count = BigInteger.valueOf(numbers.size());
    return !numbers.contains("00")
        && numbers.stream()
                .map(BigInteger::new)
                .distinct()
                .filter(each -> each.compareTo(count) < 0)
                .count()
            == numbers.size();
  }

  /** As {@code 01} and {@code mon=Jan} may, but not {@code region=us-east-1}. */
  private static boolean mayCount(String name) {
    return name.matches("[^=]*\\d[^=]*|[^=]*=\\d.*") || MAY_BE_TIME.matcher(name).find();
  }

  private static String doubtAt(BatchPath file, int place, Optional<Day> day) {
    String name = withoutParts(file.names().get(place));
    String key = file.keyAt(place);
    if (key.isEmpty()) {
      boolean mayCountParts =
          place == file.names().size() - 1
              && !MAY_BE_TIME.matcher(name).find()
              && day.filter(each -> file.gives(each, place)).isEmpty();
      return mayCountParts ? BARE_NUMBER.matcher(name).replaceAll(ANY_PART) : name;
    }
    return day.filter(
                each ->
                    file.gives(each, place)
                        ? each.rest().isEmpty()
                        : isMereColumn(file, place, each))
            .isPresent()
        ? key
        : name;
  }

  /**
   * As {@code tld=de} and {@code first_seen=2026-03-01} are beside a day, but not {@code try=2}.
   */
  private static boolean isMereColumn(BatchPath file, int place, Day day) {
    boolean isDate = file.dates().stream().anyMatch(each -> each.from() == place);
    return day.source() != Source.MONTH
        && !mayBeTime(file, place)
        && (isDate
            ? file.days().stream().noneMatch(each -> each.from() == place)
            : !file.names().get(place).matches("[^=]*=\\p{L}*\\d.*"));
  }

  private static boolean mayBeTime(BatchPath file, int place) {
    return file.keyAt(place).isEmpty()
        ? MAY_BE_TIME.matcher(withoutParts(file.names().get(place))).find()
        : KEY_OF_TIME.matcher(file.keyAt(place)).find();
  }

  private static String withoutParts(String name) {
    return PART_NUMBER.matcher(name).replaceAll(ANY_PART);
  }
}
