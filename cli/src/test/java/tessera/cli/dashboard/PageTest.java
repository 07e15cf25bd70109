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
  private final ThousandWorkers cluster = new ThousandWorkers();
  @AutoClose private Browser browser;
  private final ThousandWorkers behindStandby = new ThousandWorkers();
  private EventLoopGroup server;
  private EventLoopGroup standby;

  @BeforeEach
  void open() throws IOException {
    Dashboard own = Dashboard.onLoopback(0);
    Dashboard other = Dashboard.onLoopback(0);
    cluster.leadersPage = own.url();
    cluster.standbysPage = other.url();
    var owners = Optional.of(SocketOwners.under(SocketOwners.OWN_PROC));
    server = own.serve(cluster, () -> "secret", owners);
    standby = other.serve(behindStandby, () -> "secret", owners);
    browser = new Browser();
    // Not the name by which the controller knows its page.
    browser.open(own.url().replace("127.0.0.1", "localhost"));
    browser.awaitText("barrier", "worker-617");
  }

  @AfterEach
  void stopServers() {
    stop(server);
    stop(standby);
  }

  private static void stop(EventLoopGroup listener) {
    listener.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
  }

  @Test
  void onlyControllersOfThisClusterThatAnswerNowAreOffered() {
    stop(server);
    browser.awaitText("trouble", "These controllers answer");
    assertThat(links()).isEqualTo(cluster.standbysPage + "/");

    behindStandby.id = "theirs";
    browser.awaitText("trouble", "reaches no other controller");
    behindStandby.id = "ours";
    browser.awaitText("trouble", "These controllers answer");
    stop(standby);
    browser.awaitText("trouble", "reaches no other controller");
    assertThat(links()).isEmpty();
  }

  @Test
  void jobThatDoesNotExistShowsNothingOfTheJobBefore() {
    browser.awaitText("figures", "30 of 40");
    var _ = browser.evaluate("location.hash = 'another'");
    browser.awaitText("title", "No such job");
    assertThat(browser.evaluate("document.querySelector('main').innerText").asText())
        .contains("Published tables")
        .doesNotContain("30 of 40", "Running time", "The whole job", "barrier", "Timeline");
  }

  @Test
  void anotherClusterAtThePagesPortIsNotShownAndDoesNotChangeTheLinks() {
    String ours = cluster.standbysPage;
    cluster.id = "theirs";
    browser.awaitText("trouble", "out of date", "something other than this cluster");
    cluster.standbysPage = cluster.leadersPage + "/theirs";
    assertThat(links()).isEqualTo(ours + "/");

    stop(server);
    browser.awaitText("trouble", "its controller does not answer");
    assertThat(links()).isEqualTo(ours + "/");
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
    return String.join(",", browser.each("#trouble a", "href"));
  }
}
