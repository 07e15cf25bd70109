package tessera.simulation.planted;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.lang.model.SourceVersion;

/**
 * Replaces a fragment of Java, and still finds it after it has been reformatted or some of its
 * identifiers have been renamed. The fragment matches where the tokens are the same but for a
 * one-to-one renaming, which is then applied to the replacement too.
 *
 * <p>Of all matches, only those that rename fewest identifiers count. At most half of the
 * fragment's identifiers may be renamed, so a longer fragment survives more.
 */
record SourcePatch(String original, String replacement) {
  private static final Pattern TOKEN =
      Pattern.compile("(?s)/\\*.*?\\*/|//[^\n]*|\"(?:\\\\.|[^\"\\\\\n])*+\"|'\\\\?.'|\\w+|\\S");

  /** One place where the fragment occurs, and the whole source with that place replaced. */
  record Match(int renamed, String patchedSource) {}

  /** Every place in the source where the fragment occurs. */
  List<Match> matchesIn(String source) {
    List<MatchResult> tokens = tokensOf(source);
    List<String> wanted = tokensOf(original).stream().map(MatchResult::group).toList();
    List<Match> matches = new ArrayList<>();
    for (int at = 0; at + wanted.size() <= tokens.size(); at++) {
      List<MatchResult> found = tokens.subList(at, at + wanted.size());
      renaming(wanted, found).flatMap(names -> match(source, found, names)).ifPresent(matches::add);
    }
    return matches;
  }

  /** The matches that rename fewest identifiers. The patch applies if there is exactly one. */
  static List<Match> closest(List<Match> matches) {
    int fewest = matches.stream().mapToInt(Match::renamed).min().orElse(0);
    return matches.stream().filter(match -> match.renamed == fewest).toList();
  }

  private Optional<Match> match(String source, List<MatchResult> found, Map<String, String> names) {
    int renamed = (int) names.keySet().stream().filter(old -> !old.equals(names.get(old))).count();
    if (2 * renamed > names.size()) {
      return Optional.empty();
    }
    String text =
        TOKEN
            .matcher(replacement)
            .replaceAll(
                token ->
                    Matcher.quoteReplacement(names.getOrDefault(token.group(), token.group())));
    String before = source.substring(0, found.getFirst().start());
    return Optional.of(new Match(renamed, before + text + source.substring(found.getLast().end())));
  }

  private static Optional<Map<String, String>> renaming(
      List<String> wanted, List<MatchResult> found) {
    Map<String, String> names = new HashMap<>();
    for (int i = 0; i < wanted.size(); i++) {
      String old = wanted.get(i);
      String now = found.get(i).group();
      if (SourceVersion.isName(old) && SourceVersion.isName(now) && !names.containsKey(old)) {
        if (names.containsValue(now)) {
          return Optional.empty();
        }
        names.put(old, now);
      } else if (!now.equals(names.getOrDefault(old, old))) {
        return Optional.empty();
      }
    }
    return Optional.of(names);
  }

  private static List<MatchResult> tokensOf(String code) {
    return TOKEN
        .matcher(code)
        .results()
        .filter(token -> !token.group().startsWith("/*") && !token.group().startsWith("//"))
        .toList();
  }
}
