package tessera.formats.edges;

import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What the {@link LinkRules} did to some of an input, by the names that the {@code loaded} event
 * has.
 */
public record RuleCounts(Map<String, Long> byName) {
  public static final RuleCounts NONE = new RuleCounts(Map.of());

  /** In the order of the rules. */
  public enum Count {
    REMOVED_BY_WHERE("--where removed %,d links"),
    REMOVED_BY_NORMALIZE("--normalize removed %,d links that are no URLs"),
    REMOVED_BY_LATEST("--latest-by removed %,d links"),
    REMOVED_BY_SKIP_IF("--skip-if removed %,d links"),
    REDIRECTED("--redirects changed the targets of %,d links"),
    REMOVED_BY_GROUPING("--by removed %,d links"),
    REMOVED_BY_DISTINCT("--distinct removed %,d links"),
    REMOVED_AS_INTERNAL("--internal-weight removed %,d links"),
    WEIGHED_AS_INTERNAL("--internal-weight changed the weights of %,d links");

    private final String sentence;

    Count(String sentence) {
      this.sentence = sentence;
    }

    private String key() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** These and one more, unless that is 0. */
  public RuleCounts with(Count count, long links) {
    return links > 0 ? with(new RuleCounts(Map.of(count.key(), links))) : this;
  }

  public RuleCounts with(RuleCounts other) {
    Map<String, Long> sums = new TreeMap<>(byName);
    other.byName.forEach((name, links) -> sums.merge(name, links, Long::sum));
    return new RuleCounts(sums);
  }

  /** What to tell the user. */
  public Stream<String> notes() {
    return Stream.of(Count.values())
        .filter(count -> byName.getOrDefault(count.key(), 0L) > 0)
        .map(count -> String.format(Locale.ROOT, count.sentence, byName.get(count.key())));
  }
}
