package tessera.jobs.input;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.jobs.input.RandomLinks.pick;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tessera.api.BadInputException;
import tessera.testkit.JobTester;

/**
 * A crawl is cut into parts at any lines, and has one odd line anywhere. Its graph is right, or the
 * job is refused with the file and an option. Below the first lines an odd URL never fails it, and
 * a bad record costs only itself. {@code -Dseeds=N} tries more crawls, from {@code -Dfirst.seed}.
 */
@Tag("slow")
class CutCrawlTest {
  private static final int SEEDS = Integer.getInteger("seeds", 60);
  private static final int FIRST_SEED = Integer.getInteger("first.seed", 1);
  private static final int SAMPLED_LINES = 64;
  private static final List<String> ODD_URLS =
      List.of(
          "https://m.example/at/48.1,11.5",
          "https://m.example/c_fill,h_576,576",
          "https://m.example/x;jsessionid=7",
          "https://m.example/?in=a|b",
          "https://m.example/annual report.pdf",
          "https://m.example/?q=a\001b",
          "https://m.example/?u=1,https://n.example/",
          "https://m.example/?q=\"x\"",
          "ftp://m.example/#top",
          "mailto:ann@m.example");
  private static final List<String> ODD_TARGETS =
      List.of("{0}", "[URL=https://m.example/]", "about");

  /** How a crawl is written. */
  enum Layout {
    TABS("\t", ""),
    TSV("\t", ".tsv"),
    TABS_BY_SPARK("\t", ".csv"),
    SPACES(" ", ".txt"),
    CSV(",", ".csv"),
    COMMAS(",", ""),
    SEMICOLONS(";", ".csv"),
    HIVE("\001", ""),
    JOINED("\t", "", "--list-separator=@@"),
    JOINED_IN_CSV(",", ".csv", "--list-separator=@@"),
    ROWS(" ", "", "--rows"),
    ROWS_IN_TSV("\t", ".tsv", "--rows");

    @SuppressWarnings("ImmutableEnumChecker") // List.of gives it.
    final List<String> options;

    final String separator;
    final String suffix;

    Layout(String separator, String suffix, String... options) {
      this.separator = separator;
      this.suffix = suffix;
      this.options = List.of(options);
    }

    boolean hasLists() {
      return !options.isEmpty();
    }

    boolean hasRows() {
      return options.contains("--rows");
    }

    boolean quotes() {
      return suffix.equals(".csv") || separator.equals(",");
    }

    boolean canWrite(String id) {
      return quotes() || !(id.contains(separator) || (hasRows() && id.contains(" ")));
    }

    String line(String source, List<String> targets) {
      String end = targets.isEmpty() && hasRows() ? "" : separator;
      return field(source) + end + field(String.join(hasRows() ? separator : "@@", targets));
    }

    String field(String text) {
      return quotes() && (text.contains(separator) || text.contains("\""))
          ? '"' + text.replace("\"", "\"\"") + '"'
          : text;
    }
  }

  /** A line, and what it adds to the graph. */
  private record Line(String text, List<String> graph, boolean isBad) {
    static Line of(Layout layout, String source, List<String> targets) {
      String page = Escapes.encode(source);
      Stream<String> links = targets.stream().map(target -> page + ">" + Escapes.encode(target));
      return new Line(
          layout.line(source, targets), targets.isEmpty() ? List.of(page) : links.toList(), false);
    }

    static Line bad(String text) {
      return new Line(text, List.of(), true);
    }
  }

  @ParameterizedTest
  @EnumSource
  void graphIsRightOrTheJobIsRefusedWithTheCause(Layout layout) {
    List<String> failures = new ArrayList<>();
    for (int seed = FIRST_SEED; seed < FIRST_SEED + SEEDS; seed++) {
      try {
        check(
            layout,
            new Random(new Random(seed * 1_000_003L + layout.name().hashCode()).nextLong()));
      } catch (AssertionError e) {
        failures.add("%s seed %d: %s".formatted(layout, seed, e.getMessage()));
      }
    }
    if (!failures.isEmpty()) {
      throw new AssertionError("\n" + String.join("\n", failures));
    }
  }

  private static void check(Layout layout, Random random) {
    List<Line> lines = new ArrayList<>();
    for (int left = pick(random, List.of(3, 10, 200, 200)); left > 0; left--) {
      int targets = layout.hasLists() ? random.nextInt(1, 4) : 1;
      lines.add(
          Line.of(
              layout,
              page(left),
              Stream.generate(() -> page(random.nextInt(200))).limit(targets).toList()));
    }
    int place = random.nextInt(4) == 0 ? 0 : random.nextInt(lines.size() + 1);
    Line odd = oddLine(layout, random);
    lines.add(place, odd);
    NavigableSet<Integer> cuts = new TreeSet<>(List.of(0, lines.size()));
    IntStream.of(place, place + 1, random.nextInt(lines.size()), random.nextInt(lines.size()))
        .filter(_ -> random.nextInt(3) > 0)
        .forEach(cuts::add);
    String header = random.nextInt(4) == 0 ? "url" + layout.separator + "link\n" : "";

    JobTester tester = new JobTester().crashRuns(0).workers(2).partitions(2);
    for (int start : cuts.headSet(lines.size())) {
      StringBuilder text = new StringBuilder(header);
      lines
          .subList(start, cuts.tailSet(start + 1).first())
          .forEach(line -> text.append(line.text).append('\n'));
      tester.file("crawl/part-%05d%s".formatted(start, layout.suffix), text.toString());
    }
    List<String> options = new ArrayList<>(layout.options);
    options.addAll(
        List.of("--input=crawl", "--ids=text", "--max-bad-records=" + (odd.isBad ? 1000 : 0)));
    if (!header.isEmpty()) {
      options.add("--header");
    }
    String trial =
        "%s in line %d, cuts %s, %s".formatted(Escapes.encode(odd.text), place, cuts, options);
    try {
      List<String> found =
          PrintGraph.graphOf(tester.run(PrintGraph::new, options.toArray(String[]::new)));
      List<String> expected = lines.stream().flatMap(line -> line.graph.stream()).sorted().toList();
      if (!found.equals(expected)) {
        throw new AssertionError(
            "%s: %d of %d, with %s"
                .formatted(
                    trial,
                    found.size(),
                    expected.size(),
                    found.stream().filter(link -> !expected.contains(link)).limit(2).toList()));
      }
    } catch (BadInputException e) {
      if (place >= SAMPLED_LINES) {
        throw new AssertionError(trial + ": " + e.getMessage(), e);
      }
      assertThat(e.getMessage()).as(trial).contains("crawl/part-", " --");
    }
  }

  private static Line oddLine(Layout layout, Random random) {
    String url = pick(random, ODD_URLS.stream().filter(layout::canWrite).toList());
    return switch (random.nextInt(7)) {
      case 0, 1 -> Line.of(layout, url, List.of(page(1)));
      case 2 ->
          Line.of(layout, page(1), List.of(random.nextBoolean() ? url : pick(random, ODD_TARGETS)));
      case 3 ->
          layout.hasLists()
              ? Line.of(layout, url, List.of())
              : Line.bad(layout.line(url, List.of()));
      case 4 ->
          layout.hasLists()
              ? new Line(
                  layout.field(url) + (layout.quotes() ? "," : ""),
                  List.of(Escapes.encode(url)),
                  false)
              : Line.bad(layout.field(url));
      case 5 ->
          new Line(
              layout.line(url, List.of(pick(random, List.of("NA", "NULL")))),
              List.of(Escapes.encode(url)),
              false);
      default ->
          Line.bad(
              pick(random, List.of("buyer,seller", "source,target", "---,---", "(200 rows)"))
                  .replace(",", layout.separator));
    };
  }

  private static String page(int number) {
    return "https://s%d.example/p/%d".formatted(number % 7, number);
  }
}
