package tessera.graph.input;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.ToIntFunction;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What the names in a file's path say about when it is from. */
final class TimesInNames {
  private static final String UNIT =
      "(?:[a-z]+_)?(?:year|month|week|day|date|dt|ds|night|hour|hr|minute|time|timestamp|ts|batch|run|version|snapshot|crawl|fetched|segment)";

  private static final String DATE =
      "(?:19|20)[0-9]{2}[-_.]?[01][0-9](?:[-_.]?[0-3][0-9](?:[-_t ]?[0-9:]+z?)?)?";

  /** The name of a directory, or of a file without its suffixes, that says when it is from. */
  private static final Pattern TIME =
      Pattern.compile(
          "(?i)"
              + UNIT
              + "(?:=.*|[-_]?[0-9]+)|(?:(?!part|shard|chunk)[a-z]+[-_.])*(?:"
              + DATE
              + "|"
              + UNIT
              + "[-_]?[0-9]+)");

  /** A date anywhere in a name, with any time of day. */
  private static final Pattern DATED =
      Pattern.compile(
          "(?i)(?<![0-9])(?<day>(?:19|20)[0-9]{2}"
              + "(?:([-_.])(?:0?[1-9]|1[0-2])\\2(?:0?[1-9]|[12][0-9]|3[01])|(?:0[1-9]|1[0-2])(?:0[1-9]|[12][0-9]|3[01]))"
              + ")(?:[-_t ]?[012][0-9](?:[-_:.h]?[0-5][0-9]){0,2})?(?![0-9])");

  private static final String MONTH_NAME =
      "(?:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]{0,6}";

  /** A date with its year last, whose day and month may be in either order. */
  private static final Pattern YEAR_LAST =
      Pattern.compile(
          "(?i)(?:(?<![0-9])(?:[0-3]?[0-9]([-_.])[0-3]?[0-9]\\1|(?:0[1-9]|[12][0-9]|3[01]){2})"
              + "|(?:[0-3]?[0-9][-_. ]?)?(?<![a-z])"
              + MONTH_NAME
              + "[-_. ]?(?:[0-3]?[0-9][-_. ])?)(?:19|20)[0-9]{2}(?![0-9])");

  /** After a date, no time of day has three or five digits, or over nine. */
  private static final Pattern DATE_AND_PART =
      Pattern.compile(
          "((?:19|20)[0-9]{2}[-_.]?[01][0-9][-_.]?[0-3][0-9])[-_](?:[0-9]{3}|[0-9]{5}|0[0-9]{9,})$");

  private static final Pattern PART_WORD =
      Pattern.compile("(?i)(?<![a-z])(?:part|shard|chunk|bucket)(?![a-z])");

  /** As in {@code _01_of_02}, or Redshift's slice in {@code _0001_part_00}. */
  private static final Pattern PART_NUMBER =
      Pattern.compile("(?i)[-_][0-9]+[-_]?of[-_]?[0-9]|_?00[0-9]{2}_part_[0-9]");

  /** This may number a part, or be just after midnight. */
  private static final Pattern TIME_OR_PART = Pattern.compile(".*[-_](?:00)?0001");

  /** A year, or the seconds or milliseconds since 1970. */
  private static final Pattern MAY_BE_TIME =
      Pattern.compile(
          "(?<![0-9])(?:(?:19|20)[0-9]{2}(?:[01][0-9])?|1[0-9]{9}(?:[0-9]{3})?)(?![0-9])");

  /** Names that give a time only together, as in {@code 2027/01/04}. An hour is a directory. */
  private static final Pattern NESTED_DATE =
      Pattern.compile(
          "(?<=[/=])(?:19|20)[0-9]{2}(?:/[01]?[0-9]/[0-3]?[0-9]|[-/]?[01][0-9][-/]?[0-3][0-9])(?:/[012][0-9](?=/))?(?=/|$)");

  private static final Pattern ENDS_IN_DATE = Pattern.compile(NESTED_DATE.pattern() + "$");

  private static final Pattern BARE_YEAR =
      Pattern.compile("(?i)(?<=/)(?:19|20)[0-9]{2}(?=/(?:month|week)=)");

  /** The units of the calendar, the longest first. */
  private static final List<Pattern> CALENDAR =
      Stream.of("year", "month", "week", "day|date|dt|ds|night", "hour|hr", "minute")
          .map(unit -> Pattern.compile("(?i)(?:[a-z]+_)?(?:" + unit + ")(?![a-z]).*"))
          .toList();

  private static final int YEAR = 0;
  private static final int MONTH = 1;
  private static final int WEEK = 2;
  private static final int DAY = 3;

  /** A UUID or a hash, whose digits mean nothing. */
  private static final Pattern RANDOM =
      Pattern.compile(
          "(?i)[0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12}|(?=[0-9a-f]*[0-9][a-f])[0-9a-f]{16,}");

  /** Its numbers, from the first to the last, tell which is the later. */
  private static final Pattern ORDERED = Pattern.compile("[^0-9]*([0-9]+|[0-9]{4}.*)");

  /** What writers call the pieces of one table. */
  private static final Pattern PART =
      Pattern.compile("(?i).*(part|shard|chunk|bucket|data_|=|[0-9]{3}|[0-9a-f]{16}).*");

  /** Marks a time such as 01-02-2027. No name has it. */
  private static final String UNORDERED = "//";

  private static final Pattern NUMBER = Pattern.compile("[0-9]+");

  /** A date in any layout, as in {@code y=2027/m=1} or {@code 2027-W01}. */
  private static final Pattern MAY_BE_DATE =
      Pattern.compile(
          DATED.pattern()
              + "|(?<![0-9a-z])[23][0-9](?:0[1-9]|1[0-2])(?:0[1-9]|[12][0-9]|3[01])(?![0-9a-z])"
              + "|(?<![a-z])(?:day|night)[-_]?[0-9]{1,3}(?![0-9])|(?<![0-9])(?:19|20)[0-9]{2}"
              + "(?:[-_./]?"
              + MONTH_NAME
              + "[-_./]?[0-9]{1,2}|/doy=[0-9]+|(?:[-_.][0-9]{1,2}){1,2}|(?:/[0-9]{2}){1,2}|[-_]?[wqm][0-9]{1,2}|(?:/[a-z]{1,4}=[0-9]{1,2})+)(?![0-9])");

  /** The end of a file's path, with a number that may be its hour or that of a part. */
  private static final Pattern MAY_NUMBER_PART =
      Pattern.compile(
          "(?i)((?:19|20)[0-9]{2}(?:[0-9]{4}|(?:[-_.][0-9]{1,2}){2})[-_ ](?![0-9]{3})|(?:batch|segment)[-_]?)[0-9]++(?![-_:.h][0-9])(?=[^/]*$)");

  /** As pandas and Airflow write it too. */
  private static final Pattern WHOLE_DATE =
      Pattern.compile("(?:[a-z_]+__)?" + DATED.pattern() + "(?:\\.0+)?(?:Z|\\+00:?00)?");

  private static final Pattern MAY_BE_MONTH =
      Pattern.compile("(?i)(?:m|mm|mo|mon|mth)=.*|jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec");

  /** As in {@code region=us-east-1}. */
  private static final Pattern NUMBERED_WORD = Pattern.compile("(?i).*=[a-z][-a-z]{4,}[0-9][a-z]?");

  private TimesInNames() {}

  /** Whether these results of {@link #timeOf} are in the order of their times. */
  static boolean areOrdered(Collection<String> times) {
    long shapes =
        times.stream().map(time -> NUMBER.matcher(time).replaceAll("0")).distinct().count();
    return times.size() < 2
        || (shapes == 1 && times.stream().noneMatch(time -> time.contains(UNORDERED)));
  }

  /** What looks like dates in a path that does not surely name its day. */
  static List<String> doubtfulDatesIn(String file, int shared) {
    if (hasDay(file, shared)) {
      return List.of();
    }
    String path =
        namesIn(file).stream()
            .map(name -> PART_WORD.split(name, 2)[0])
            .map(name -> RANDOM.matcher(plain(name)).replaceAll("x"))
            .collect(Collectors.joining("/"));
    return MAY_BE_DATE.matcher(path).results().map(MatchResult::group).toList();
  }

  /**
   * The names above a bare {@code day=7} that may tell its month or week, but are no part of the
   * file's time.
   */
  static List<String> unreadAboveDay(String file, int shared) {
    List<String> names = namesIn(BARE_YEAR.matcher(file).replaceAll("year=$0"));
    List<String> unread = new ArrayList<>();
    boolean belowYear = false;
    for (String name : names.subList(tableIn(names, shared), names.size())) {
      belowYear |= MAY_BE_TIME.matcher(name).find();
      if (timeIn(name).isEmpty()) {
        boolean mayCount =
            name.matches("(?i)" + MONTH_NAME)
                || (NUMBER.matcher(name).find()
                    && !PART_WORD.matcher(name).find()
                    && !NUMBERED_WORD.matcher(name).matches());
        if ((belowYear && mayCount) || MAY_BE_MONTH.matcher(name).matches()) {
          unread.add(name);
        }
      } else if (unitOf(name) == DAY) {
        return DATED.matcher(name).find() ? List.of() : unread;
      }
    }
    return List.of();
  }

  /** The same for all files that may be the numbered parts of one day. */
  static String withoutPartNumber(String file, int shared) {
    Matcher number = MAY_NUMBER_PART.matcher(file);
    return number.find() && hasDay(file, shared) ? number.replaceAll("$1") : file;
  }

  private static boolean hasDay(String file, int shared) {
    List<String> names = namesIn(file);
    return IntStream.range(tableIn(names, shared), names.size())
        .anyMatch(
            at ->
                (unitOf(names.get(at)) == DAY && !timeIn(names.get(at)).isEmpty())
                    || endsInDate(names, at));
  }

  private static boolean endsInDate(List<String> names, int last) {
    return ENDS_IN_DATE.matcher(String.join("/", names.subList(0, last + 1))).find();
  }

  /** The innermost of the shared directories that is no column. Those above it say nothing. */
  private static int tableIn(List<String> names, int shared) {
    int table = Math.max(0, shared - 1);
    while (table > 0 && names.get(table).contains("=")) {
      table--;
    }
    return table;
  }

  /**
   * Such that the order of these texts is that of the times, if they differ only in their numbers.
   */
  static String timeOf(String file, int shared, boolean withInnerDates) {
    List<String> names = namesIn(BARE_YEAR.matcher(file).replaceAll("year=$0"));
    StringBuilder time = new StringBuilder();
    NESTED_DATE
        .matcher(String.join("/", names))
        .results()
        .map(MatchResult::group)
        .filter(date -> date.contains("/"))
        .map(date -> date.replace('/', '-'))
        .filter(date -> Stream.of(date, date.replace("-", "")).anyMatch(DATED.asMatchPredicate()))
        .forEach(date -> time.append(sortable(date)));
    List<String> own = timesAmong(names, shared, withInnerDates);
    // Without a date, day=1 may count within the directory above it.
    boolean hasDate = own.stream().anyMatch(DATED.asPredicate());
    boolean dated = hasDate || own.stream().anyMatch(name -> unitOf(name) <= MONTH);
    // Weeks start again at about New Year, and so do months that have no year.
    int firstCyclic = names.stream().anyMatch(name -> unitOf(name) == YEAR) ? WEEK : MONTH;
    ToIntFunction<String> rank =
        name -> {
          int unit = dated ? unitOf(name) : YEAR;
          return hasDate && unit >= firstCyclic && unit < DAY ? CALENDAR.size() : unit;
        };
    own.stream().sorted(Comparator.comparingInt(rank)).forEach(name -> time.append(timeIn(name)));
    return time.toString();
  }

  /**
   * Those of a file's own names that tell its time. A column with a date, but not named like a
   * time, does so only if nothing else names the day.
   *
   * @param withInnerDates whether such a column counts below a counter or another such column
   */
  private static List<String> timesAmong(List<String> names, int shared, boolean withInnerDates) {
    int table = tableIn(names, shared);
    boolean hasDay =
        names.stream()
            .skip(table)
            .filter(TIME.asMatchPredicate())
            .anyMatch(CALENDAR.get(DAY).asMatchPredicate());
    boolean isInner = false;
    List<String> times = new ArrayList<>();
    for (int at = table; at < names.size(); at++) {
      String name = names.get(at);
      boolean isOther = isDateOfColumn(name) && !TIME.matcher(name).matches();
      boolean isTime = !timeIn(name).isEmpty();
      if (at >= shared && isTime && !(isOther && (hasDay || (isInner && !withInnerDates)))) {
        times.add(name);
      }
      isInner |= isTime && unitOf(name) >= DAY;
      hasDay |= !isOther && ((isTime && DATED.matcher(name).find()) || endsInDate(names, at));
    }
    return times;
  }

  /** Any other value, such as a URL, may have a date in it, so it must be one as a whole. */
  private static boolean isDateOfColumn(String name) {
    String value = plain(name).substring(plain(name).indexOf('=') + 1);
    return name.contains("=") && WHOLE_DATE.matcher(value).matches();
  }

  private static String plain(String name) {
    return DATE_AND_PART
        .matcher(name)
        .replaceFirst("$1")
        .replace("%3A", ":")
        .replace("%20", " ")
        .replace("%2B", "+");
  }

  /** Its place in the {@link #CALENDAR}. Counters, such as {@code segment=2}, come last. */
  private static int unitOf(String name) {
    return DATED.matcher(name).find()
        ? DAY
        : (int) CALENDAR.stream().takeWhile(unit -> !unit.matcher(name).matches()).count();
  }

  private static String timeIn(String name) {
    String spelt = plain(name);
    if (isDateOfColumn(name)) {
      return sortable(spelt);
    }
    String bare = spelt.contains("=") ? "" : RANDOM.matcher(spelt).replaceAll("x");
    // A writer that adds a random id, as Trino does, stamps each part of a day with its own time.
    Optional<String> date =
        DATED
            .matcher(bare)
            .results()
            .map(
                found ->
                    bare.equals(spelt) && !isOfPart(bare, found)
                        ? found.group()
                        : found.group("day"))
            .findFirst();
    if (date.filter(TIME_OR_PART.asMatchPredicate()).isPresent()) {
      return date.get() + UNORDERED;
    } else if (TIME.matcher(spelt).matches()) {
      return sortable(spelt);
    }
    return date.map(TimesInNames::sortable)
        .or(
            () ->
                YEAR_LAST
                    .matcher(bare)
                    .results()
                    .map(found -> found.group() + UNORDERED)
                    .findFirst())
        .orElse("");
  }

  /** Whether what follows a date in a name is one part's number or time, and not its batch's. */
  private static boolean isOfPart(String name, MatchResult date) {
    return PART_WORD.matcher(name.substring(0, date.start())).find()
        || PART_NUMBER.matcher(name.substring(date.end("day"))).lookingAt();
  }

  private static String sortable(String time) {
    return NUMBER
            .matcher(time)
            .replaceAll(
                number -> "0".repeat(Math.max(0, 20 - number.group().length())) + number.group())
        + (ORDERED.matcher(time).matches() ? "/" : UNORDERED);
  }

  /** The digits of a time do not make a name a part's, though a part may have a year's number. */
  static boolean areParts(List<String> names) {
    return names.stream().allMatch(PART.asMatchPredicate())
        && names.stream()
            .map(name -> MAY_BE_TIME.matcher(DATED.matcher(name).replaceAll("x")).replaceAll("x"))
            .anyMatch(PART.asMatchPredicate());
  }

  static List<String> namesIn(String file) {
    return List.of(file.replaceFirst("(\\.[A-Za-z][A-Za-z0-9]*)+$", "").split("/"));
  }
}
