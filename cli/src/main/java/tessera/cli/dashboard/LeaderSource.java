package tessera.cli.dashboard;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tessera.cli.operate.Logs;
import tessera.client.Client;
import tessera.client.ProtocolClient;
import tessera.core.coordinator.ControllerView;
import tessera.frontier.Frontier;
import tessera.frontier.protocol.Answer;
import tessera.frontier.protocol.Command;
import tessera.frontier.protocol.Envelope;
import tessera.protocol.KeptInfo;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.Status;
import tessera.protocol.TableInfo;
import tessera.server.ControllerProcess;

/**
 * Asks whichever controller leads, so that a standby shows the same. It asks only while somebody is
 * looking, and however many look, the leader describes its workers about once a second at most.
 */
final class LeaderSource implements ClusterSource {
  static final Duration PATIENCE = Duration.ofSeconds(3);
  private static final long LEAST_AGE_NANOS = Duration.ofMillis(500).toNanos();
  private static final long AGE_NANOS_EACH_WORKER = Duration.ofMillis(2).toNanos();

  private final ProtocolClient client;
  private final String id;
  private final ControllerProcess.Started own;
  private @Nullable CompletableFuture<Status> latest;
  private long askedNanos;

  LeaderSource(ProtocolClient client, String id, ControllerProcess.Started own) {
    this.own = own;
    this.id = id;
    this.client = client.withTimeout(PATIENCE);
  }

  @Override
  public Status status() {
    return Client.await(fresh());
  }

  @Override
  public String id() {
    return id;
  }

  @Override
  public List<TableInfo> publishedTables() {
    return client.publishedTables();
  }

  @Override
  public List<KeptInfo> keptGraphs() {
    return client.kept();
  }

  @Override
  public Answer.Totals frontierTotals(String job) {
    // It answers a wrong number of partitions with the right one.
    int partitions = ((Answer.Resized) askForTotals(job, 0).getFirst()).partitions();
    return askForTotals(job, partitions).stream()
        .map(Answer.Totals.class::cast)
        .reduce(Answer.Totals.NONE, Answer.Totals::plus);
  }

  private List<Answer> askForTotals(String job, int partitions) {
    List<byte[]> questions =
        IntStream.range(0, Math.max(1, partitions))
            .mapToObj(partition -> Envelope.of(partition, partitions, new Command.TotalOfAll()))
            .map(Envelope.CODEC::encode)
            .toList();
    var call =
        new Request.Call(job, Optional.empty(), Frontier.SERVICE, questions, /* isQuery= */ true);
    var reply = (Reply.Served) Client.await(client.send(call));
    return reply.replies().stream().map(Answer.CODEC::decode).toList();
  }

  @Override
  public ControllerView controllers() {
    return own.view();
  }

  @Override
  public Reply.Progress events(String job, long afterSerial) {
    return client.watch(job, afterSerial);
  }

  @Override
  public List<String> log(String name) {
    List<String> lines = new CopyOnWriteArrayList<>();
    lines.addAll(new Logs(client, Logs.USUAL_ENTRIES, lines::add).of(name));
    return lines;
  }

  @Override
  public void probe() {
    client.jobs();
  }

  @Override
  public boolean isVoting() {
    return own.member().isVoting();
  }

  private synchronized CompletableFuture<Status> fresh() {
    if (latest == null || isStale(latest)) {
      askedNanos = System.nanoTime();
      latest = client.statusAsync();
    }
    return latest;
  }

  private boolean isStale(CompletableFuture<Status> answer) {
    if (!answer.isDone() || answer.isCompletedExceptionally()) {
      return answer.isDone();
    }
    long keptNanos =
        Math.max(LEAST_AGE_NANOS, AGE_NANOS_EACH_WORKER * answer.resultNow().workers().size());
    return System.nanoTime() - askedNanos > keptNanos;
  }
}
