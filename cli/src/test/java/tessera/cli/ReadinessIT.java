package tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.protocol.Status;

/** What Kubernetes asks before it evicts another controller. */
class ReadinessIT {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  @Test
  void controllerIsReadyOnlyWhileItVotes(@TempDir Path work) throws IOException {
    try (TestCluster cluster = new TestCluster(work, 1, 3)) {
      List<Status.ControllerInfo> controllers = cluster.client().status().controllers();
      String health = controllers.getFirst().dashboard() + "/health";
      await().atMost(PATIENCE).until(() -> statusOf(health + "/ready") == 200);

      controllers.stream().skip(1).forEach(other -> TestCluster.kill(other.pid()));

      await().atMost(PATIENCE).until(() -> statusOf(health + "/ready") == 503);
      assertThat(statusOf(health + "/live")).isEqualTo(200);
    }
  }

  private static int statusOf(String url) throws IOException {
    var connection = (HttpURLConnection) URI.create(url).toURL().openConnection();
    try {
      return connection.getResponseCode();
    } finally {
      connection.disconnect();
    }
  }
}
