package tessera.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tessera.core.spi.FakeConnection;
import tessera.protocol.Identity;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.Role;

class OpenRequestsTest {
  private static final Identity HOSTILE = new Identity(Role.UPDATE, 1, 0);
  private static final Identity OTHER = new Identity(Role.UPDATE, 2, 0);
  private static final Request WATCH = new Request.Watch("job", 0);
  private static final Request CALL = new Request.Call("job", "", List.of(new byte[1 << 20]));

  private final OpenRequests open = new OpenRequests(name -> name.startsWith("job"));
  private final List<Consumer<Reply>> unanswered = new ArrayList<>();

  @Test
  void oneCertificateTakesHalfHoweverManyConnectionsItOpens() {
    assertThat(admitted(HOSTILE, WATCH, 10_000)).isEqualTo(128);
    assertThat(admitted(HOSTILE, CALL, 1000)).isEqualTo(7);
    assertThat(admitted(HOSTILE, new Request.Log("worker", "", 1), 1000)).isEqualTo(8);
    assertThat(admitted(OTHER, WATCH, 50)).isEqualTo(50);
    assertThat(admitted(OTHER, CALL, 4)).isEqualTo(4);
  }

  @Test
  void watchersDoNotHoldUpTheSameClientsOtherRequests() {
    admitted(HOSTILE, WATCH, 1000);
    assertThat(admitted(HOSTILE, new Request.Describe(), 1)).isOne();
  }

  @Test
  void callsToAStuckJobDoNotHoldUpTheSameClientsCallsToAnother() {
    admitted(HOSTILE, new Request.Call("job", "", List.of()), 10_000);
    assertThat(admitted(HOSTILE, new Request.Call("job-2", "", List.of()), 500)).isEqualTo(500);
  }

  @Test
  void inventedJobNamesGainAClientNothing() {
    admitted(HOSTILE, new Request.Call("none", "", List.of()), 10_000);
    assertThat(admitted(HOSTILE, new Request.Call("other", "", List.of()), 1)).isZero();
  }

  @Test
  void requestsWithLongNamesAreNotTaken() {
    String name = "x".repeat(1 << 20);
    for (Request request :
        List.of(
            new Request.Call("job", name, List.of()),
            new Request.Watch(name, 0),
            new Request.Log("worker", name, 1),
            new Request.DescribeTable(name))) {
      assertThat(admitted(HOSTILE, request, 1)).as(request.getClass().getName()).isZero();
    }
  }

  @Test
  void answeringMakesRoom() {
    admitted(HOSTILE, WATCH, 1000);
    unanswered.forEach(client -> client.accept(new Reply.Accepted()));
    assertThat(admitted(HOSTILE, WATCH, 1000)).isEqualTo(128);
  }

  /** Sends each on a connection of its own, and counts those that were taken. */
  private int admitted(Identity asker, Request request, int times) {
    int before = unanswered.size();
    IntStream.range(0, times)
        .forEach(_ -> open.admit(new FakeConnection(), asker, request, _ -> {}, unanswered::add));
    return unanswered.size() - before;
  }
}
