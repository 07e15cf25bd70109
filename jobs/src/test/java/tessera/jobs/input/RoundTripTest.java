package tessera.jobs.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tessera.jobs.input.RandomLinks.pick;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.BadInputException;
import tessera.api.Job;
import tessera.api.Options;
import tessera.api.Output;
import tessera.api.Program;
import tessera.api.Tables;
import tessera.graph.Graph;
import tessera.graph.GraphInput;
import tessera.jobs.input.RandomLinks.Link;
import tessera.testkit.JobResult;
import tessera.testkit.JobTester;

/**
 * A random graph reads back as it was written. A refusal must name an option, and a true answer to
 * it must lead on. {@code -Dseeds=N} tries more graphs, from {@code -Dfirst.seed}.
 */
@Tag("slow")
class RoundTripTest {
  private static final int SEEDS = Integer.getInteger("seeds", 40);
  private static final int FIRST_SEED = Integer.getInteger("first.seed", 1);
  private static final List<List<String>> HEADERS =
      List.of(
          List.of("src", "dst"),
          List.of("Source", "Target"),
          List.of("url", "link"),
          List.of("buyer", "seller"));

  @ParameterizedTest
  @EnumSource
  void linksReadBackOrAreRefusedUntilTheirFormatIsStated(Writer writer) {
    forEachSeed(
        writer.name(),
        random -> {
          RandomLinks graph = RandomLinks.draw(random, writer::canWrite);
          List<String> given = new ArrayList<>(writer.required(graph));
          List<String> facts = new ArrayList<>(writer.facts());
          boolean numbered = random.nextInt(5) == 0;
          facts.add(numbered ? "--columns=1,2" : "--columns=0,1");
          StringBuilder text = new StringBuilder();
          if (random.nextBoolean()) {
            text.append(writer.line(after(numbered ? "row" : "", pick(random, HEADERS))));
            (random.nextInt(4) == 0 && writer.hasItsHeaderDoubted() ? facts : given)
                .add("--header");
          } else {
            facts.add("--no-header");
          }
          int row = 0;
          for (Link link : graph.links()) {
            row += 1 + random.nextInt(2);
            text.append(
                writer.line(
                    after(numbered ? "" + row : "", List.of(link.source(), link.target()))));
          }
          check(graph, writer.fileName, save(random, text.toString()), given, facts);
        });
  }

  @Test
  void rowsReadBackOrAreRefusedUntilTheirSeparatorIsStated() {
    forEachSeed(
        "rows",
        random -> {
          RandomLinks graph =
              RandomLinks.draw(
                  random, id -> Writer.SPACES.canWrite(id) && Writer.HIVE.canWrite(id));
          StringBuilder text = new StringBuilder();
          List<String> facts = List.of("--separator=space", "--comment=!", "--no-header");
          String source = "";
          for (Link link : graph.links()) {
            if (!link.source().equals(source)) {
              text.append(source.isEmpty() ? "" : "\n").append(link.source());
              source = link.source();
            }
            text.append(' ').append(link.target());
          }
          check(
              graph,
              "rows",
              save(random, text + "\n"),
              after("--rows", Writer.SPACES.required(graph)),
              facts);
        });
  }

  @Test
  void jsonLinesReadBackWithoutOptions() {
    forEachSeed(
        "json",
        random -> {
          RandomLinks graph = RandomLinks.draw(random, _ -> true);
          check(graph, "links.jsonl", save(random, json(graph)), List.of(), List.of());
        });
  }

  /** A format may refuse an id that it cannot hold, if it names the option that chooses another. */
  @ParameterizedTest
  @ValueSource(strings = {"text", "tsv", "parquet"})
  void outputOfAJobReadsBackWithoutOptions(String format) {
    forEachSeed(
        format,
        random -> {
          RandomLinks graph = RandomLinks.draw(random, _ -> true);
          List<String> options = new ArrayList<>(List.of("--output-format=" + format));
          if (!format.equals("parquet") && random.nextBoolean()) {
            options.add("--output-compression=" + pick(random, List.of("zstd", "gzip")));
          }
          JobResult written;
          try {
            written =
                tester()
                    .file("links.jsonl", json(graph))
                    .run(WriteLinks::new, arguments(graph, "links.jsonl", options));
          } catch (BadInputException e) {
            assertThat(format).as(e.getMessage()).isNotEqualTo("parquet");
            assertThat(e).hasMessageContaining("--output-format");
            return;
          }
          List<String> columns = format.equals("parquet") ? List.of("--columns=0,1") : List.of();
          JobTester reader = tester();
          written.fileNames().forEach(name -> reader.file("written/" + name, written.file(name)));
          String[] arguments = arguments(graph, "written", columns);
          if (format.equals("text") && graph.graph().toString().contains("tab\\there")) {
            assertThatThrownBy(() -> reader.run(PrintGraph::new, arguments))
                .hasMessageContaining("--output-format parquet");
          } else {
            requireSame(graph, reader.run(PrintGraph::new, arguments), format);
          }
        });
  }

  private static void check(
      RandomLinks graph, String name, String text, List<String> given, List<String> facts) {
    List<String> options = new ArrayList<>(given);
    while (true) {
      String trial = "%s %s of %s".formatted(name, options, outline(text));
      try {
        JobTester tester = tester().file(name, text);
        requireSame(graph, tester.run(PrintGraph::new, arguments(graph, name, options)), trial);
        return;
      } catch (BadInputException e) {
        String message = String.valueOf(e.getMessage());
        Optional<String> answer =
            facts.stream()
                .filter(fact -> !options.contains(fact) && names(message, fact))
                .findFirst();
        options.add(
            answer.orElseThrow(
                () -> new AssertionError("no true option is named: " + trial + ": " + message)));
      }
    }
  }

  private static boolean names(String message, String option) {
    return Pattern.compile(option.split("=", 2)[0] + "(?![a-z-])").matcher(message).find();
  }

  private static void requireSame(RandomLinks graph, JobResult result, String trial) {
    List<String> missing = new ArrayList<>(graph.graph());
    List<String> invented = new ArrayList<>();
    for (String link : PrintGraph.graphOf(result)) {
      if (!missing.remove(link)) {
        invented.add(link);
      }
    }
    if (!missing.isEmpty() || !invented.isEmpty()) {
      throw new AssertionError(
          "another graph: %s: it lacks %s, and has %s"
              .formatted(
                  trial, missing.stream().limit(3).toList(), invented.stream().limit(3).toList()));
    }
  }

  /** Reports every seed that fails, and not only the first. */
  private static void forEachSeed(String salt, Consumer<Random> trial) {
    List<String> failures = new ArrayList<>();
    for (int seed = FIRST_SEED; seed < FIRST_SEED + SEEDS; seed++) {
      try {
        trial.accept(new Random(new Random(seed * 1_000_003L + salt.hashCode()).nextLong()));
      } catch (AssertionError | BadInputException e) {
        failures.add("%s seed %d: %s".formatted(salt, seed, e.getMessage()));
      }
    }
    if (!failures.isEmpty()) {
      throw new AssertionError("\n" + String.join("\n", failures));
    }
  }

  private static JobTester tester() {
    return new JobTester().crashRuns(0).workers(2).partitions(2);
  }

  private static String[] arguments(RandomLinks graph, String input, List<String> options) {
    return Stream.concat(
            Stream.of("--input=" + input, graph.areNumbers() ? "--ids=numbers" : "--ids=text"),
            options.stream())
        .toArray(String[]::new);
  }

  private static List<String> after(String first, List<String> fields) {
    return first.isEmpty() ? fields : Stream.concat(Stream.of(first), fields.stream()).toList();
  }

  /** Windows would change a line break within an id too. */
  private static String save(Random random, String text) {
    Saving saving = pick(random, List.of(Saving.AS_WRITTEN, Saving.AS_WRITTEN, Saving.NOTEPAD));
    return text.contains("two\nlines")
        ? text
        : new String(saving.save("", text.getBytes(UTF_8)), UTF_8);
  }

  private static String json(RandomLinks graph) {
    return graph.links().stream()
        .map(
            link -> "{\"src\":%s,\"dst\":%s}\n".formatted(json(link.source()), json(link.target())))
        .collect(joining());
  }

  private static String json(String id) {
    return id.chars()
        .mapToObj(c -> c < ' ' || c == '"' || c == '\\' ? "\\u%04x".formatted(c) : "" + (char) c)
        .collect(joining("", "\"", "\""));
  }

  /** Its first and last lines, in the notation of the tables. */
  private static String outline(String text) {
    List<String> lines = Stream.of(text.split("(?<=\n)", -1)).map(Escapes::encode).toList();
    return lines.size() < 20
        ? String.join("", lines)
        : String.join("", lines.subList(0, 2))
            + "..."
            + String.join("", lines.subList(lines.size() - 9, lines.size()));
  }

  /** Writes the links as any job writes ids. */
  private static final class WriteLinks implements Job {
    @Override
    public Program declare(Tables tables, Options options) {
      Output output = tables.output();
      GraphInput input = GraphInput.from(options, GraphInput.Use.FOLLOW).writtenTo(output);
      Graph links = Graph.declare(tables, "links", input);
      var write =
          tables.kernel(
              "write",
              partition -> {
                Graph.View own = partition.of(links);
                Output.Lines lines = partition.of(output);
                own.forEachVertex(
                    page ->
                        page.forEachEdge(
                            (target, _) ->
                                own.ids()
                                    .write(own.ids().write(lines, page.id()), target)
                                    .endLine()));
              });
      return controller -> controller.pass(write);
    }
  }
}
