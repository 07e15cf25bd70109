package tessera.cli.operate;

import java.io.IOException;
import java.io.OutputStream;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import one.convert.Arguments;
import one.convert.FlameGraph;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tessera.api.BadInputException;
import tessera.cli.command.ClusterAction;
import tessera.cli.command.CommandFailure;
import tessera.client.ProtocolClient;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.Status;

/** {@code tessera profile}. */
@Command(
    name = "profile",
    description = "Draws a flame graph of where a running job's workers spend processor time.",
    footer = {"%nExample:", "  tessera profile nightly --cluster prod --output flames.html"})
public final class ProfileCommand extends ClusterAction {
  /** More would add bytes, and little knowledge. */
  private static final int MOST_WORKERS = 16;

  /** For starting and ending a recording on a busy machine. */
  private static final int SLACK_SECONDS = 90;

  @Parameters(paramLabel = "JOB", description = "As \"status\" lists it.")
  String name = "";

  @Option(names = "--seconds", paramLabel = "N", description = "How long to sample. Default: 10.")
  int seconds = 10;

  @Option(
      names = "--worker",
      paramLabel = "NAME",
      description = "Sample this worker; may be repeated. Default: up to 16 of the job's.")
  List<String> workers = new ArrayList<>();

  @Option(names = "--output", paramLabel = "FILE", required = true, description = "The HTML page.")
  Path output = Path.of("");

  @Override
  protected void perform(ProtocolClient connection) throws IOException {
    if (seconds < 1 || seconds > Request.Profile.MOST_SECONDS) {
      throw new BadInputException("--seconds takes 1 to " + Request.Profile.MOST_SECONDS);
    }
    Status status = connection.status();
    long job =
        status
            .job(name)
            .filter(each -> !each.state().stopped())
            .orElseThrow(() -> new BadInputException("no job named " + name + " is running"))
            .id();
    ProtocolClient client = connection.withTimeout(Duration.ofSeconds(seconds + SLACK_SECONDS));
    List<CompletableFuture<String>> answers =
        (workers.isEmpty() ? someWorkersOf(job, status) : workers)
            .stream().distinct().map(worker -> sample(client, worker, job)).toList();
    String stacks = answers.stream().map(CompletableFuture::join).collect(Collectors.joining());
    if (stacks.isEmpty()) {
      throw new CommandFailure(
          "no worker was seen computing for " + name + "; status says what it waits for");
    }
    FlameGraph graph = new FlameGraph(new Arguments("--title", name));
    graph.parseCollapsed(new StringReader(stacks));
    try (OutputStream file = Files.newOutputStream(output)) {
      graph.dump(file);
    }
    System.err.println("Open " + output + " in a browser.");
  }

  private static List<String> someWorkersOf(long job, Status status) {
    return status.workers().stream()
        .filter(worker -> worker.jobs().stream().anyMatch(each -> each.job() == job))
        .map(worker -> worker.member().name())
        .limit(MOST_WORKERS)
        .toList();
  }

  /** One worker's stacks, each on a line with its count. */
  private CompletableFuture<String> sample(ProtocolClient client, String worker, long job) {
    return client
        .send(new Request.Profile(worker, job, ThreadLocalRandom.current().nextLong(), seconds))
        .handle(
            (reply, failure) -> {
              if (!(reply instanceof Reply.Profiled profiled)) {
                System.err.println(worker + " is left out: " + failure.getMessage());
                return "";
              }
              return profiled.samples().entrySet().stream()
                  .map(stack -> stack.getKey() + " " + stack.getValue() + "\n")
                  .collect(Collectors.joining());
            });
  }
}
