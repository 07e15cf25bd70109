package tessera.cli.operate;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import tessera.api.BadInputException;
import tessera.client.Client;
import tessera.client.ProtocolClient;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.Status;

/** Fetches the log of a job, a worker or a controller through the cluster. */
public final class Logs {
  public static final int USUAL_ENTRIES = 200;

  private static final int NODES_AT_ONCE = 32;

  private final ProtocolClient client;
  private final int tail;
  private final Consumer<String> warnings;

  /** Takes the last {@code tail} entries, and warns of each node that does not answer. */
  public Logs(ProtocolClient client, int tail, Consumer<String> warnings) {
    this.client = client.withTimeout(Duration.ofSeconds(15));
    this.tail = tail;
    this.warnings = warnings;
  }

  /** A job's log is what every node logged about it, in order of time. */
  public List<String> of(String name) {
    Status status = client.status();
    List<String> nodes = List.copyOf(status.identities().keySet());
    if (nodes.contains(name)) {
      return Client.await(fetch(name, ""));
    }
    if (status.job(name).isEmpty()) {
      throw new BadInputException(
          "no job or answering node is named %s; status lists them. A dead node's log is in its state directory"
              .formatted(name));
    }
    List<String> entries = new ArrayList<>();
    for (List<String> some : nodes.stream().gather(Gatherers.windowFixed(NODES_AT_ONCE)).toList()) {
      var answers = some.stream().map(node -> fetchSigned(node, name)).toList();
      answers.forEach(each -> entries.addAll(each.join()));
    }
    // A time that falls on a whole second has no fraction, so the text alone would not sort.
    entries.sort(Comparator.comparing(entry -> entry.substring(0, entry.indexOf(' ') - 1)));
    return entries.stream().skip(Math.max(0, entries.size() - tail)).toList();
  }

  /** One node's entries about a job, with the node's name after each time. */
  private CompletableFuture<List<String>> fetchSigned(String node, String job) {
    return fetch(node, job)
        .thenApply(all -> all.stream().map(one -> one.replaceFirst(" ", " " + node + " ")).toList())
        .exceptionally(
            _ -> {
              warnings.accept(node + " did not answer, so its entries are missing");
              return List.of();
            });
  }

  private CompletableFuture<List<String>> fetch(String node, String job) {
    return client
        .send(new Request.Log(node, job, tail))
        .thenApply(reply -> ((Reply.Logged) reply).entries());
  }
}
