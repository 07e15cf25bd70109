package tessera.jobs.input;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tessera.api.Job;
import tessera.api.Options;
import tessera.api.Output;
import tessera.api.Program;
import tessera.api.Tables;
import tessera.graph.Graph;
import tessera.graph.GraphInput;
import tessera.testkit.JobResult;

/** Writes the graph that the input options give, with its weights if it is {@code --weighted}. */
final class PrintGraph implements Job {
  @Override
  public Program declare(Tables tables, Options options) {
    boolean weighted = options.flag("--weighted");
    GraphInput input = GraphInput.from(options, GraphInput.Use.FOLLOW);
    Graph links = Graph.declare(tables, "links", weighted ? input.withWeights() : input);
    Output output = tables.output();
    var write =
        tables.kernel(
            "write",
            partition -> {
              Graph.View own = partition.of(links);
              Output.Lines lines = partition.of(output);
              own.forEachVertex(
                  page -> {
                    String source = Escapes.encode(own.ids().format(page.id()));
                    lines.add("page:" + source).endLine();
                    page.forEachEdge(
                        (target, weight) -> {
                          String link = source + ">" + Escapes.encode(own.ids().format(target));
                          lines.add("link:" + link + (weighted ? ">" + weight : "")).endLine();
                        });
                  });
            });
    return controller -> controller.pass(write);
  }

  /** {@code source>target[>weight]} for each link, and the id of each page that is in none. */
  static List<String> graphOf(JobResult result) {
    List<String> links = after("link:", result).toList();
    Set<String> linked =
        links.stream()
            .flatMap(link -> Stream.of(link.split(">", -1)).limit(2))
            .collect(Collectors.toSet());
    return Stream.concat(links.stream(), after("page:", result).filter(id -> !linked.contains(id)))
        .sorted()
        .toList();
  }

  private static Stream<String> after(String prefix, JobResult result) {
    return result.lines().stream()
        .filter(line -> line.startsWith(prefix))
        .map(line -> line.substring(prefix.length()));
  }
}
