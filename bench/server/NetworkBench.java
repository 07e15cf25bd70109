import java.util.concurrent.Semaphore;
import tessera.net.LoopScheduler;
import tessera.net.NettyNetwork;
import tessera.net.Tls;
import tessera.net.cluster.Address;
import tessera.net.cluster.ClusterDirectory;
import tessera.protocol.spi.Network;

/**
 * Both ends of the network in one process, over loopback: NetworkBench CLUSTER THREADS. Pin it to
 * one core to see what a core pays for sending and receiving together.
 */
final ByteBuffer nothing = ByteBuffer.allocate(0);

final Semaphore answers = new Semaphore(0);

void main(String[] arguments) throws Exception {
  Tls tls = new Tls(ClusterDirectory.open(Path.of(arguments[0])).credentials());
  int threads = Integer.parseInt(arguments[1]);
  NettyNetwork server =
      new NettyNetwork(new LoopScheduler(Throwable::printStackTrace), tls, threads);
  NettyNetwork client =
      new NettyNetwork(new LoopScheduler(Throwable::printStackTrace), tls, threads);
  server.listen(new Address(Address.LOOPBACK, 0), Address.LOOPBACK);
  server.accept(receiver(connection -> connection.send(nothing, nothing)));

  long start = System.nanoTime();
  List<Network.Connection> connections = new ArrayList<>();
  for (int i = 0; i < 1_000; i++) {
    connections.add(client.connect(server.address(), receiver(_ -> answers.release())));
    connections.getLast().send(nothing, nothing);
  }
  answers.acquire(1_000);
  System.out.printf(
      "1,000 cold handshakes, both ends: %.2f s%n", (System.nanoTime() - start) / 1e9);

  for (int pass = 0; pass < 3; pass++) {
    double small = stream(connections.subList(0, 1), 30, 20_000, 1);
    double large = stream(connections.subList(0, 8), 128 << 10, 16_384, 64);
    System.out.printf(
        "round trip of 30 B: %.0f us; frames of 128 KiB: %.2f GB/s%n",
        small / 20_000 * 1e6, 16_384.0 * (128 << 10) / large / 1e9);
  }
}

double stream(List<Network.Connection> connections, int bytes, int frames, int window)
    throws InterruptedException {
  ByteBuffer body = ByteBuffer.allocate(bytes);
  long start = System.nanoTime();
  answers.release(window);
  for (int i = 0; i < frames; i++) {
    answers.acquire();
    connections.get(i % connections.size()).send(nothing, body);
  }
  answers.acquire(window);
  return (System.nanoTime() - start) / 1e9;
}

Network.Receiver receiver(Consumer<Network.Connection> onFrame) {
  return new Network.Receiver() {
    @Override
    public void received(Network.Connection connection, ByteBuffer frame) {
      onFrame.accept(connection);
    }

    @Override
    public void closed(Network.Connection connection) {
      IO.println("a connection closed");
    }
  };
}
