package tessera.cli.dashboard;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import tessera.cli.operate.Logs;
import tessera.client.Client;
import tessera.client.ProtocolClient;
import tessera.protocol.KeptInfo;
import tessera.protocol.Reply;
import tessera.protocol.Status;
import tessera.protocol.TableInfo;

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
  private final BooleanSupplier voting;
  private @Nullable CompletableFuture<Status> latest;
  private long askedNanos;

  LeaderSource(ProtocolClient client, String id, BooleanSupplier voting) {
    this.voting = voting;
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
    return voting.getAsBoolean();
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
