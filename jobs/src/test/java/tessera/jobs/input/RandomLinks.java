package tessera.jobs.input;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** A small random graph, some of whose ids could be taken for something else. */
record RandomLinks(List<Link> links, boolean areNumbers) {
  record Link(String source, String target) {}

  private static final List<List<String>> ODD =
      List.of(
          List.of("New York", "Apollo 11", "a b c", " lead", "trail ", "tab\there", "two\nlines"),
          List.of("\"Heroes\"", "\"#1\"", "5\"", "\"open", "say \"hi\"", "\"\"", "it's", "'a'"),
          List.of("a,b", "Paris, Texas", "a;b", "a|b", "a:b", "0,5", "a\u0001b", ",", "a@@b"),
          List.of("#", "#1041", "#python", "C#", "a # b", "%20", "//host/", "--x", ";a"),
          List.of("2027-01-05", "2027/1/5", "2027-01-05 10:00:00", "10:00", "Jan 5 2027"),
          List.of("007", "7", "7.0", "-0", "1e3", "0x1f", "NaN", "inf", "18446744073709551616"),
          List.of("src", "dst", "source", "target", "from", "to", "url", "id", "weight", "null"),
          List.of("möbel", "東京", "😀", "a\u00a0b", "e\u0301", "\u00e9", "a\u2028b", "\u200fא"),
          List.of("a\\b", "a\\", "\\n", "a\\\"b", "(a)", "f(x)", "[::1]", "<a>", "a=b"),
          List.of(
              "http://a/?u=http://b/",
              "http://a/1,2",
              "http://a/#top",
              "http://a/x;y|z",
              "http://a/a b",
              "http://a/?q=\"x\""));

  /** Half the graphs are long enough for odd ids to come after the lines that a reader samples. */
  static RandomLinks draw(Random random, Predicate<String> writable) {
    int kind = random.nextInt(5);
    List<String> odd =
        kind == 0
            ? List.of()
            : Stream.generate(() -> pick(random, ODD))
                .limit(2)
                .flatMap(List::stream)
                .filter(writable)
                .toList();
    int plainLinks = random.nextInt(3) == 0 ? 150 : 0;
    int size = plainLinks + 1 + random.nextInt(8);
    double share = pick(random, List.of(0.2, 0.5, 1.0));
    String prefix = kind < 2 ? "" : kind == 2 ? "page" : "https://a.example/";
    List<Link> links = new ArrayList<>();
    while (links.size() < size) {
      List<String> ends = new ArrayList<>();
      while (ends.size() < 2) {
        boolean isOdd = !odd.isEmpty() && links.size() >= plainLinks && random.nextDouble() < share;
        ends.add(isOdd ? pick(random, odd) : prefix + random.nextInt(20));
      }
      links.add(new Link(ends.getFirst(), ends.getLast()));
    }
    return new RandomLinks(links, kind == 0);
  }

  static <T> T pick(Random random, List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  /** As {@link PrintGraph#graphOf} gives it. */
  List<String> graph() {
    return links.stream()
        .map(link -> Escapes.encode(link.source()) + ">" + Escapes.encode(link.target()))
        .sorted()
        .toList();
  }
}
