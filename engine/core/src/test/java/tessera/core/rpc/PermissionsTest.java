package tessera.core.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tessera.api.TableRequest;
import tessera.protocol.Frames;
import tessera.protocol.Identity;
import tessera.protocol.Message;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.Role;
import tessera.protocol.WireException;

class PermissionsTest {
  private static final byte[] GET = TableRequest.CODEC.encode(new TableRequest.Get(1));
  private static final byte[] UPDATE =
      TableRequest.CODEC.encode(new TableRequest.Update(1, 1, new TableRequest.NamedId("id")));

  @Test
  void eachRequestNeedsItsRole() {
    assertThat(leastRole(new Request.Describe())).isEqualTo(Role.READ);
    assertThat(leastRole(new Request.Watch("job", 0))).isEqualTo(Role.READ);
    assertThat(leastRole(new Request.Specify(""))).isEqualTo(Role.READ);
    assertThat(leastRole(new Request.Specify("job"))).isEqualTo(Role.SUBMIT);
    assertThat(leastRole(new Request.Cancel("job"))).isEqualTo(Role.SUBMIT);
    assertThat(leastRole(new Request.ReadJar("", 0))).isEqualTo(Role.SUBMIT);
    assertThat(leastRole(new Request.Resume("job"))).isEqualTo(Role.SUBMIT);
    assertThat(leastRole(new Request.BackUp(1, "job", Request.BackUp.Kind.ANY, "/to")))
        .isEqualTo(Role.SUBMIT);
    assertThat(leastRole(new Request.Restore(1, "job", "/from", new byte[0], false)))
        .isEqualTo(Role.SUBMIT);
    assertThat(leastRole(new Request.PollTransfer(1))).isEqualTo(Role.SUBMIT);
    assertThat(leastRole(new Request.Drain("worker"))).isEqualTo(Role.NODE);
    assertThat(leastRole(new Request.Revoke(1, false))).isEqualTo(Role.NODE);
  }

  @Test
  void callIsAReadOnlyIfAllOfItIsKnownToBe() {
    assertThat(leastRole(call("table:counts", GET, GET))).isEqualTo(Role.READ);
    assertThat(leastRole(call("table:counts", GET, UPDATE))).isEqualTo(Role.UPDATE);
    assertThat(leastRole(call("table:counts", new byte[] {9}))).isEqualTo(Role.UPDATE);
    assertThat(leastRole(call("commands", GET))).isEqualTo(Role.UPDATE);
  }

  @Test
  void clientsFramesMayOnlyAskAndGreet() {
    List<Message> forNodes =
        List.of(
            new Message.Hello("10.0.0.1:7400"),
            new Message.Envelope(1, 1, 0, 0, 0, Optional.empty()),
            new Message.Heartbeats("", List.of(), List.of()),
            new Message.ClientReply(1, new Reply.Accepted()),
            new Message.Detour("a", "b", "c", new byte[0]),
            new Message.HeartbeatProbe("a"));
    for (Message message : forNodes) {
      assertThat(Frames.decode(Frames.head(message), Role.NODE).message()).hasSameClassAs(message);
      assertThatThrownBy(() -> Frames.decode(Frames.head(message), Role.SUBMIT))
          .hasMessageContaining("only a node");
    }
    ByteBuffer hello = Frames.head(new Message.Hello(""));
    assertThat(Frames.decode(hello.duplicate(), Role.READ).message())
        .isEqualTo(new Message.Hello(""));
    ByteBuffer withPayload = ByteBuffer.allocate(hello.remaining() + 1).put(hello).clear();
    assertThatThrownBy(() -> Frames.decode(withPayload, Role.SUBMIT))
        .isInstanceOf(WireException.class);
  }

  @Test
  void clientCannotClaimAnotherIdentity() {
    var request = new Message.ClientRequest(1, new Request.Drain("worker-0"));
    ByteBuffer forged =
        Frames.head(new Message.ForwardedRequest(Identity.ANY_NODE, false, request));
    assertThatThrownBy(() -> Frames.decode(forged, Role.SUBMIT))
        .hasMessageContaining("only a node");
  }

  @Test
  void clientsFrameCannotDecodeIntoMillionsOfObjects() {
    Request many = new Request.Call("job", "service", Collections.nCopies(1 << 20, new byte[0]));
    assertThatThrownBy(
            () -> Frames.decode(Frames.head(new Message.ClientRequest(1, many)), Role.SUBMIT))
        .hasMessageContaining("too many elements");
  }

  private static Request call(String service, byte[]... requests) {
    return new Request.Call("job", service, List.of(requests));
  }

  private static Role leastRole(Request request) {
    return Stream.of(Role.values())
        .filter(role -> Permissions.refusal(role, request).isEmpty())
        .findFirst()
        .orElseThrow();
  }
}
