package tessera.formats.edges;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tessera.api.BadInputException;
import tessera.core.input.Dialect;
import tessera.core.input.Split;
import tessera.formats.records.Printable;

/**
 * The first links of an input, in any format, as they were parsed. A right reading accounts for
 * every byte, so an id that still holds a second URL or a list's brackets shows a wrong one.
 */
record FirstLinks(List<String> sources, List<String> targets) {
  /** How many links are worth gathering. */
  static final int WANTED = 128;

  /**
   * What JSON, Python, Spark and PostgreSQL make of a list, which is not {@code [::1]} or a GUID.
   */
  static final Pattern LIST =
      Pattern.compile("(?s)\\[]|\\{}|[\\[{](?![\\[{]\\w)([\"'].*|.*(,|://).*[\\]}]|[0-9]+[,\\]}])");

  /** How far down a list is looked for. */
  private static final int JUDGED = 64;

  /**
   * The group is what joins two URLs. It may be anything but what leads to a URL within another, as
   * in {@code ?next=http://}, which is a sign of a URL's own syntax, a quote, a bracket or a
   * letter.
   */
  private static final Pattern SECOND_URL =
      Pattern.compile(
          "(?s)://.*?((?:<\\w+/?>|[^\\w\\P{ASCII}\"'<\\[{=/?#*:+(&.%!-]|([#*:+&!-])\\2)++)[\"']?https?://");

  private static final Pattern HIVE_LIST = Pattern.compile("(\002)");

  /** Throws unless an option has said what the ids may hold. */
  void judge(Split split) {
    if (split.dialect().isPresent()
        && split.settings().syntax().separator().isEmpty()
        && 2 * sources.stream().distinct().filter(SECOND_URL.asPredicate()).count()
            > Math.max(2, sources.stream().distinct().count())) {
      throw refusal(
          split, "its sources hold several URLs; name what separates the fields with --separator");
    } else if (!split.settings().syntax().listSeparator().isEmpty()) {
      return;
    } else if (2 * targets.stream().filter(LIST.asMatchPredicate()).count() > targets.size()) {
      throw refusal(
          split,
          "its targets are lists that are written as text, such as %s; store them as lists, or add --list-separator none if each is one id"
              .formatted(
                  Printable.of(
                      targets.stream().filter(LIST.asMatchPredicate()).findFirst().orElseThrow())));
    }
    boolean hive = split.dialect().filter(each -> each.separator() == Dialect.HIVE).isPresent();
    Pattern several = hive ? HIVE_LIST : SECOND_URL;
    Predicate<Integer> isJoined = at -> several.matcher(targets.get(at)).find();
    // A page that has another record with one target has one link in each. So have all, if more
    // pages have several such records than seem to have a list.
    Map<String, Set<String>> plain =
        IntStream.range(0, targets.size())
            .boxed()
            .filter(isJoined.negate())
            .collect(
                Collectors.groupingBy(
                    sources::get, Collectors.mapping(targets::get, Collectors.toSet())));
    List<Integer> lists =
        IntStream.range(0, Math.min(targets.size(), JUDGED))
            .boxed()
            .filter(isJoined.and(at -> !plain.containsKey(sources.get(at))))
            .toList();
    if (!lists.isEmpty()
        && lists.size() >= plain.values().stream().filter(links -> links.size() > 1).count()) {
      String target = targets.get(lists.getFirst());
      Matcher joint = several.matcher(target);
      String sign =
          joint.find() && !joint.group(1).matches(" +") ? joint.group(1).replace(" ", "") : "space";
      throw refusal(
          split,
          "the target %s may be several; add --list-separator %s if its fields hold lists of URLs, or --list-separator none if each holds one"
              .formatted(
                  Printable.of(target),
                  sign.equals("space")
                      ? sign
                      : "'"
                          + sign.replace("\002", "\\002").replace("\t", "\\t").replace("\n", "\\n")
                          + "'"));
    }
  }

  private static BadInputException refusal(Split split, String reason) {
    return new BadInputException(split.location() + ": " + reason);
  }
}
