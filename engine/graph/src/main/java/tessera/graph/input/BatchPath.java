package tessera.graph.input;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tessera.formats.records.TableColumns;

/**
 * The path of a file of changes, and its day. That is the first of these that it has: a directory
 * {@code day=}, {@code date=} or {@code dt=}; the outermost date with the year first; {@code year=}
 * and {@code month=}.
 */
final class BatchPath {
  /**
   * @param value orders the days
   * @param from the first of the names that give it
   * @param to the last of them
   * @param before what the first has before a date
   * @param rest what that last name has after it
   */
  record Day(String value, Source source, int from, int to, String before, String rest) {}

  /** In the order of precedence. */
  enum Source {
    DAY_KEY,
    NUMBERED_DAY,
    DATE,
    MONTH
  }

  private static final List<String> DAY_KEYS = List.of("day", "date", "dt");
  private static final List<String> CALENDAR = List.of("year", "month", "day");

  static final Pattern DATE =
      Pattern.compile(
          "(?<!\\d)((?:19|20)\\d\\d)(?:([-_./])(\\d\\d?)\\2(\\d\\d?)|(\\d\\d)(\\d\\d))(?!\\d)");

  /** A UUID or a hash, whose digits mean nothing. */
  private static final Pattern RANDOM =
      Pattern.compile(
          "(?i)[0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12}|(?=[0-9a-f]*[0-9][a-f])[0-9a-f]{16,}");

  private static final Pattern SUFFIXES = Pattern.compile("(\\.[A-Za-z][A-Za-z0-9]*)+$");

  /** Stands for a random id. No name has it. */
  static final String RANDOM_ID = "\0";

  private final String location;

  /** Without suffixes, escapes or random ids. */
  private final List<String> names;

  /** The first name that counts. Those above it hold all the changes, and say nothing. */
  private final int first;

  private final List<Day> dates;
  private final List<Day> days;

  private BatchPath(String location, List<String> names, int first) {
    this.location = location;
    this.names = names;
    this.first = first;
    String path = String.join("/", names);
    dates = DATE.matcher(path).results().flatMap(found -> dayAt(path, found).stream()).toList();
    days = bestOf(Stream.concat(dates.stream(), numberedDay().stream()).toList());
  }

  /** The components of a path or a pattern, which are at the same depth however it is spelt. */
  static List<String> componentsOf(String path) {
    return Stream.of(path.replaceFirst("^file:", "").split("/"))
        .filter(name -> !name.isEmpty() && !name.equals("."))
        .toList();
  }

  /**
   * @param shared how many directories all the files have in common
   */
  static BatchPath of(String location, int shared) {
    List<String> names = new ArrayList<>(componentsOf(location));
    names.add(SUFFIXES.matcher(names.removeLast()).replaceFirst(""));
    names.replaceAll(
        name ->
            name.contains("=")
                ? TableColumns.unescape(name).replace('/', '-')
                : RANDOM.matcher(name).replaceAll(RANDOM_ID));
    int first = Math.max(0, shared - 1);
    while (first > 0 && names.get(first).contains("=")) {
      first--;
    }
    return new BatchPath(location, names, first);
  }

  String location() {
    return location;
  }

  List<String> names() {
    return names;
  }

  /** Every date in it, the outermost first. */
  List<Day> dates() {
    return dates;
  }

  IntStream places() {
    return IntStream.range(first, names.size());
  }

  /** Empty unless the name at this place is {@code key=value}. */
  String keyAt(int place) {
    return names.get(place).substring(0, Math.max(0, names.get(place).indexOf('=')));
  }

  private String valueAt(int place) {
    return names.get(place).substring(names.get(place).indexOf('=') + 1);
  }

  /** The innermost directory of a key wins, as it does for a column. */
  Optional<String> valueOf(String key) {
    return IntStream.range(0, names.size())
        .filter(place -> keyAt(place).equalsIgnoreCase(key))
        .mapToObj(this::valueAt)
        .reduce((_, inner) -> inner);
  }

  /** The days that it names by the source of highest precedence, the outermost first. */
  List<Day> days() {
    return days;
  }

  private List<Day> bestOf(List<Day> all) {
    Optional<Source> best = all.stream().map(Day::source).min(Comparator.naturalOrder());
    List<Day> found = all.stream().filter(day -> best.equals(Optional.of(day.source))).toList();
    // Below a date that is a name of its own, a key with dates is just a column.
    return found.isEmpty() || !keyAt(found.getFirst().from).isEmpty()
        ? found
        : found.stream().filter(day -> keyAt(day.from).isEmpty()).toList();
  }

  /** Whether the name at this place is among those that give the day. */
  boolean gives(Day day, int place) {
    return (day.source == Source.NUMBERED_DAY || day.source == Source.MONTH)
        ? countsInCalendar(place)
        : (place >= day.from && place <= day.to);
  }

  boolean countsInCalendar(int place) {
    return CALENDAR.stream().anyMatch(keyAt(place)::equalsIgnoreCase)
        && valueAt(place).matches("\\d{1,6}");
  }

  private Optional<Day> numberedDay() {
    String units = "";
    long number = 0;
    int last = -1;
    for (String key : CALENDAR) {
      for (int place : places().toArray()) {
        if (keyAt(place).equalsIgnoreCase(key) && countsInCalendar(place)) {
          units += key + "=";
          number = number * 1_000_000 + Integer.parseInt(valueAt(place));
          last = place;
        }
      }
    }
    Source source = units.endsWith("day=") ? Source.NUMBERED_DAY : Source.MONTH;
    return last < 0
        ? Optional.empty()
        : Optional.of(new Day(units + number, source, last, last, "", ""));
  }

  private Optional<Day> dayAt(String path, MatchResult found) {
    String above = path.substring(0, found.start());
    int from = (int) above.chars().filter(each -> each == '/').count();
    int to = from + ("/".equals(found.group(2)) ? 2 : 0);
    String before = above.substring(above.lastIndexOf('/') + 1);
    String rest = path.substring(found.end()).split("/", 2)[0];
    String key = keyAt(from);
    // A value such as a URL may have a date in it, so it must be one as a whole, as Airflow's are.
    if (to < first
        || (to > from && before.matches(".*\\d."))
        || (!key.isEmpty() && !(before + "|" + rest).matches("[^=]*=(\\w+__)?\\|([T ].*)?"))) {
      return Optional.empty();
    }
    Source source =
        key.isEmpty()
            ? Source.DATE
            : DAY_KEYS.stream().anyMatch(key::equalsIgnoreCase) ? Source.DAY_KEY : Source.DATE;
    int month = found.group(2) == null ? 5 : 3;
    try {
      LocalDate date =
          LocalDate.of(
              Integer.parseInt(found.group(1)),
              Integer.parseInt(found.group(month)),
              Integer.parseInt(found.group(month + 1)));
      return Optional.of(new Day(date.toString(), source, from, to, before, rest));
    } catch (DateTimeException _) {
      return Optional.empty();
    }
  }
}
