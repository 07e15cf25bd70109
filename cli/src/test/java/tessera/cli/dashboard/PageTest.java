package tessera.cli.dashboard;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tessera.cli.Browser;
import tessera.net.SocketOwners;
import tessera.protocol.JobState;

/** What an open page says when the cluster behind it changes. */
@Tag("slow")
class PageTest {
  private static final String STANDBY = "http://standby.invalid";

  private final ThousandWorkers cluster = new ThousandWorkers();
  @AutoClose private Browser browser;
  private EventLoopGroup server;

  @BeforeEach
  void open() throws IOException {
    cluster.standbysPage = STANDBY;
    Dashboard dashboard = Dashboard.onLoopback(0);
    server =
        dashboard.serve(
            cluster, () -> "secret", Optional.of(SocketOwners.under(SocketOwners.OWN_PROC)));
    browser = new Browser();
    browser.open(dashboard.url());
    browser.awaitText("barrier", "worker-617");
  }

  @AfterEach
  void stopServer() {
    server.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
  }

  @Test
  void anotherClusterAtThePagesPortIsNotShownAndDoesNotChangeTheLinks() {
    cluster.id = "theirs";
    browser.awaitText("trouble", "out of date", "something other than this cluster");
    cluster.standbysPage = "http://theirs.invalid";
    assertThat(links()).isEqualTo(STANDBY + "/");

    stopServer();
    browser.awaitText("trouble", "its controller does not answer");
    assertThat(links()).isEqualTo(STANDBY + "/");
  }

  @Test
  void controllerThatFindsNoLeaderDoesNotSendTheReaderToTheOthers() {
    cluster.hasLeader = false;
    browser.awaitText("trouble", "out of date", "no controller leads");
    assertThat(links()).isEmpty();
  }

  @Test
  void nobodyHoldsUpAStepInWhichAllAreStillBusy() {
    cluster.waitsForAll = true;
    browser.awaitText("barrier", "Nothing is holding up the barrier");
    browser.awaitText("step", "93%");
  }

  @Test
  void jobWithoutACheckpointIsNotSaidToRecoverFromOne() {
    cluster.state = JobState.RECOVERING;
    cluster.waitsForAll = true;
    browser.awaitText("barrier", "Recovering. There is no checkpoint yet.");
  }

  @Test
  void workersThatTheShownJobDoesNotUseAreNotCalledIdle() {
    var _ = browser.evaluate("location.hash = 'another'");
    browser.awaitText("title", "No such job");
    assertThat(browser.evaluate("document.querySelector('.heat div').title").asText())
        .contains("no part in this job");
  }

  @Test
  void workerThatHasNoTablesYetHasAPartInItsJob() {
    cluster.restartFirstWorker();
    browser.awaitText("workers", "worker-0 has a slow disk");
    assertThat(browser.evaluate("document.querySelector('.heat div').title").asText())
        .startsWith("worker-0 ")
        .doesNotContain("no part in this job");
  }

  private String links() {
    return browser
        .evaluate("[...document.querySelectorAll('#trouble a')].map(link => link.href).join()")
        .asText();
  }
}
