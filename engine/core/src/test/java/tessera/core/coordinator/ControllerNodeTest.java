package tessera.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tessera.core.spi.FakeConnection;
import tessera.protocol.Message;
import tessera.protocol.Reply;
import tessera.protocol.spi.Network;

class ControllerNodeTest {
  @Test
  void answerThatOutgrowsAFrameFailsOnlyItsRequest() {
    FakeConnection client = new FakeConnection();

    ControllerNode.answer(client, 7, new Reply.Rows(new byte[Network.MAX_FRAME_BYTES]));

    Message.ClientReply sent = (Message.ClientReply) client.takeSent().getFirst();
    assertThat(sent.id()).isEqualTo(7);
    assertThat(sent.reply()).isInstanceOf(Reply.OutcomeUnknown.class);
  }
}
