package tessera.engine.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tessera.engine.port.FakeConnection;
import tessera.engine.port.FileStore;
import tessera.engine.port.ImmediateScheduler;
import tessera.engine.port.Ports;
import tessera.engine.wire.Message;
import tessera.engine.wire.PieceName;

class PieceStoreTest {
  private final FakeConnection asker = new FakeConnection();
  private boolean heapIsFull;

  @Test
  void piecesAreServedAgainOnceAKernelNoLongerFillsTheHeap() {
    Ports ports = new Ports(new ImmediateScheduler(), null, disk(), null, null);
    PieceStore store = new PieceStore(ports, null, "/state");

    heapIsFull = true;
    IntStream.range(0, 20).forEach(id -> store.received(asker, fetch(id)));
    heapIsFull = false;
    store.received(asker, fetch(20));

    // Those before get no answer: "not found" would have a good copy taken for a bad one.
    assertThat(asker.takeSent()).containsExactly(new Message.Fetched(20, true));
  }

  private static Message.Fetch fetch(long id) {
    return new Message.Fetch(id, "", 1, new PieceName(1, 0), 0, 100);
  }

  /** It can only open files, and they are endless. */
  private FileStore disk() {
    return (FileStore)
        Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {FileStore.class}, (_, _, _) -> open());
  }

  private FileStore.Reader open() {
    if (heapIsFull) {
      throw new OutOfMemoryError();
    }
    return new FileStore.Reader() {
      @Override
      public int read(long position, byte[] into, int offset, int length) {
        return length;
      }

      @Override
      public void close() {}
    };
  }
}
