package tessera.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.net.cluster.ClusterDirectory;

class TableLookupsTest {
  private static final Duration LIMIT = Duration.ofMillis(100);

  /** No controller is up, and the connection's own clock stops after the first time limit. */
  @Test
  void lookupThatWaitedForABatchGetsOnlyWhatIsLeftOfTheTimeLimit(@TempDir Path directory)
      throws IOException {
    FakeControllers controllers = new FakeControllers();
    ClusterDirectory cluster = ClusterDirectory.createLocal(directory.resolve("cluster"), 1, "");
    PublishedTable table =
        ProtocolClient.within(cluster, controllers, controllers, () -> {})
            .withTimeout(LIMIT)
            .published("ranks");
    List<CompletableFuture<?>> lookups =
        LongStream.range(0, 3).<CompletableFuture<?>>mapToObj(table::get).toList();
    new CompletableFuture<>()
        .completeOnTimeout(null, LIMIT.toMillis(), TimeUnit.MILLISECONDS)
        .join();

    controllers.advance(LIMIT.plusMillis(20));

    assertThat(lookups.get(2))
        .failsWithin(Duration.ofSeconds(30))
        .withThrowableOfType(ExecutionException.class)
        .withCauseInstanceOf(RequestException.class);
  }
}
