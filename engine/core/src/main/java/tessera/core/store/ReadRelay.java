package tessera.core.store;

import java.util.function.BiConsumer;
import tessera.core.rpc.Peers;
import tessera.core.rpc.RequestClient;
import tessera.protocol.Message;
import tessera.protocol.Payload;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.spi.Network.Connection;

/**
 * Passes a read of a saved file on to its holder, and the answer back. Executors do that for their
 * neighbours in the grid. The leader does it for a worker that reaches no holder, so every worker
 * that is alive can be given a copy. Runs on the event loop.
 */
public final class ReadRelay {
  private final RequestClient requests;
  private final int mostOpen;
  private int open;

  /** Beyond so many open reads, the asker is told that the relay is busy. */
  public ReadRelay(RequestClient requests, int mostOpen) {
    this.requests = requests;
    this.mostOpen = mostOpen;
  }

  public void serve(Connection asker, long id, Request.ReadRange read) {
    BiConsumer<Reply, Payload> answer = answering(asker, id);
    if (open == mostOpen) {
      answer.accept(new Reply.Busy(), Payload.NONE);
      return;
    }
    open++;
    requests.askForPayload(read.onward(), read.direct(), answer.andThen((_, _) -> open--));
  }

  static BiConsumer<Reply, Payload> answering(Connection asker, long id) {
    return (reply, bytes) -> {
      Peers.reply(asker, new Message.ClientReply(id, reply), bytes);
      bytes.recycle();
    };
  }
}
