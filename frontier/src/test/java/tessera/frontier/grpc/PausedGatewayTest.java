package tessera.frontier.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import crawlercommons.urlfrontier.Urlfrontier.URLItem;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import tessera.frontier.protocol.Command;

/** A gateway that stands still after it has passed on the first URL of an answer. */
class PausedGatewayTest {
  private static final Duration TERM = Duration.ofSeconds(20);
  private static final List<String> URLS =
      IntStream.range(0, 12).mapToObj(i -> "http://host" + i % 4 + "/" + i).toList();

  private final FakeFrontier frontier = new FakeFrontier(3);
  @AutoClose private final Stubs stubs = new Stubs(frontier);

  PausedGatewayTest() throws IOException {}

  @Test
  void urlsWhoseLeasesHaveEndedAreLeftToTheNextCall() throws Exception {
    assertThat(leaseWithAPauseOf(TERM.multipliedBy(3))).hasSize(1);
    assertThat(stubs.get()).containsExactlyInAnyOrderElementsOf(URLS);
  }

  @Test
  void urlsThatAreOnlyLateStillHaveTheirWholeTerm() throws Exception {
    assertThat(leaseWithAPauseOf(TERM.dividedBy(2))).containsExactlyInAnyOrderElementsOf(URLS);
    frontier.advance(TERM.minusSeconds(1));
    assertThat(stubs.get()).isEmpty();
  }

  private List<String> leaseWithAPauseOf(Duration pause) throws Exception {
    stubs.put(URLS.stream().map(Stubs::discovered).toArray(URLItem[]::new));
    var wanted =
        new Command.Wanted(Optional.empty(), Optional.empty(), URLS.size(), TERM.toMillis());
    List<String> leased = new ArrayList<>();
    new Leasing(new Partitions(frontier), frontier::nanoTime)
        .lease(
            wanted,
            URLS.size(),
            () -> !leased.isEmpty(),
            (url, _) -> {
              frontier.advance(leased.isEmpty() ? pause : Duration.ZERO);
              leased.add(url.text());
            });
    return leased;
  }
}
