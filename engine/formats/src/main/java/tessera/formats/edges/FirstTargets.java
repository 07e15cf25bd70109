package tessera.formats.edges;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import tessera.api.BadInputException;
import tessera.core.input.Dialect;
import tessera.core.input.Split;
import tessera.formats.records.Printable;

/** The first links of a file, which show whether its targets may be lists that are joined. */
record FirstTargets(List<String> sources, List<String> targets) {
  /** How many links are worth gathering. */
  static final int WANTED = 128;

  /** How far down a list is looked for. */
  private static final int JUDGED = 64;

  private static final Pattern SEVERAL_IDS = Pattern.compile("://.*?([,;| ]|@@) ?https?://");
  private static final Pattern HIVE_LIST = Pattern.compile("(\002)");

  /** A page that has another record with one target has one link in each. */
  void refuseLists(Split split) {
    if (!split.settings().syntax().listSeparator().isEmpty()) {
      return;
    }
    boolean hive = split.dialect().filter(each -> each.separator() == Dialect.HIVE).isPresent();
    for (int at = 0; at < Math.min(targets.size(), JUDGED); at++) {
      Matcher joint = (hive ? HIVE_LIST : SEVERAL_IDS).matcher(targets.get(at));
      String source = sources.get(at);
      if (joint.find()
          && IntStream.range(0, targets.size())
              .filter(other -> sources.get(other).equals(source))
              .allMatch(other -> joint.pattern().matcher(targets.get(other)).find())) {
        String sign = hive ? "\\002" : joint.group(1);
        throw new BadInputException(
            "%s: the target %s may be several; add --list-separator %s if its fields hold lists of URLs, or --list-separator none if each holds one"
                .formatted(
                    split.location(),
                    Printable.of(targets.get(at)),
                    sign.equals(" ") ? "space" : "'" + sign + "'"));
      }
    }
  }
}
