import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;

/**
 * One machine's plain connections to others, on one thread. A message is a tag, a length, and that
 * many bytes which nobody looks at. The caller's tags are positive.
 */
final class Mesh {
  /** Less the index of the machine that dialled. */
  private static final int HELLO = -1_000_000;

  private static final int USED = -1;
  private static final int UNUSED = -2;
  private static final int HEADER_BYTES = 8;
  private static final long CONNECT_NANOS = 35_000_000_000L;

  private final int me;
  private final String[] hosts;
  private final int port;
  private final Peer[] peers;
  private final Selector selector = Selector.open();
  private final Queue<Dialled> dialled = new ConcurrentLinkedQueue<>();
  private final Map<Integer, Integer> arrivedByTag = new HashMap<>();
  private final ByteBuffer scratch = ByteBuffer.allocateDirect(1 << 20);
  private final ByteBuffer payload = ByteBuffer.allocateDirect(64 << 20);

  /** Whether it is too late for a path to be used. */
  private boolean settled;

  private record Dialled(int machine, SocketChannel channel) {}

  private static final class Peer {
    final ArrayDeque<ByteBuffer> unsent = new ArrayDeque<>();
    final ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
    SelectionKey key;

    /** Of the message that is arriving, or -1 until its header is whole. */
    int bytesLeft = -1;

    /** USED or UNUSED, once the other end has said. */
    int verdict;
  }

  Mesh(int me, String[] hosts, int port) throws IOException {
    this.me = me;
    this.hosts = hosts;
    this.port = port;
    peers = new Peer[hosts.length];
    ServerSocketChannel server = ServerSocketChannel.open().bind(new InetSocketAddress(port), 4096);
    server.configureBlocking(false).register(selector, SelectionKey.OP_ACCEPT);
  }

  /**
   * Returns the machines that were not reached in time. The higher index dials. A path is used only
   * if both ends say so, so that neither waits on one that the other gave up.
   */
  List<Integer> connect(List<Integer> machines) throws IOException {
    long deadline = System.nanoTime() + CONNECT_NANOS;
    for (int machine : machines) {
      if (machine < me) {
        Thread.startVirtualThread(() -> dial(machine, deadline));
      }
    }
    while (System.nanoTime() < deadline && machines.stream().anyMatch(i -> peers[i] == null)) {
      pump();
    }
    settled = true;
    List<Integer> open = machines.stream().filter(i -> peers[i] != null).toList();
    for (int machine : open) {
      send(machine, USED, 0);
    }
    while (open.stream().anyMatch(i -> peers[i].verdict == 0)) {
      pump();
    }
    return machines.stream().filter(i -> !open.contains(i) || peers[i].verdict != USED).toList();
  }

  void send(int to, int tag, int bytes) throws IOException {
    peers[to].unsent.add(ByteBuffer.allocate(HEADER_BYTES).putInt(tag).putInt(bytes).flip());
    if (bytes > 0) {
      peers[to].unsent.add(payload.slice(0, bytes));
    }
    flush(peers[to]);
  }

  void await(int tag, int messages) throws IOException {
    while (arrivedByTag.getOrDefault(tag, 0) < messages) {
      pump();
    }
  }

  private void dial(int machine, long deadline) {
    while (System.nanoTime() < deadline) {
      try {
        SocketChannel channel = SocketChannel.open(new InetSocketAddress(hosts[machine], port));
        dialled.add(new Dialled(machine, channel));
        selector.wakeup();
        return;
      } catch (IOException notUpYet) {
        LockSupport.parkNanos(500_000_000);
      }
    }
  }

  private void opened(int machine, Peer peer) throws IOException {
    peers[machine] = peer;
    if (machine < me) {
      send(machine, HELLO - me, 0);
    }
    if (settled) {
      send(machine, UNUSED, 0);
    }
  }

  private Peer adopt(SocketChannel channel) throws IOException {
    Peer peer = new Peer();
    channel.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false);
    peer.key = channel.register(selector, SelectionKey.OP_READ, peer);
    return peer;
  }

  private void pump() throws IOException {
    selector.select(1000);
    for (Dialled next; (next = dialled.poll()) != null; ) {
      opened(next.machine, adopt(next.channel));
    }
    for (SelectionKey key : selector.selectedKeys()) {
      if (key.isAcceptable()) {
        ServerSocketChannel server = (ServerSocketChannel) key.channel();
        for (SocketChannel channel; (channel = server.accept()) != null; ) {
          adopt(channel);
        }
        continue;
      }
      if (key.isWritable()) {
        flush((Peer) key.attachment());
      }
      if (key.isReadable()) {
        read((Peer) key.attachment());
      }
    }
    selector.selectedKeys().clear();
  }

  private static void flush(Peer peer) throws IOException {
    ((SocketChannel) peer.key.channel()).write(peer.unsent.toArray(ByteBuffer[]::new));
    while (!peer.unsent.isEmpty() && !peer.unsent.peek().hasRemaining()) {
      peer.unsent.poll();
    }
    peer.key.interestOps(
        SelectionKey.OP_READ | (peer.unsent.isEmpty() ? 0 : SelectionKey.OP_WRITE));
  }

  private void read(Peer peer) throws IOException {
    if (((SocketChannel) peer.key.channel()).read(scratch.clear()) < 0) {
      peer.key.cancel();
    }
    for (scratch.flip(); scratch.hasRemaining(); ) {
      if (peer.bytesLeft < 0) {
        while (peer.header.hasRemaining() && scratch.hasRemaining()) {
          peer.header.put(scratch.get());
        }
        if (peer.header.hasRemaining()) {
          return;
        }
        peer.bytesLeft = peer.header.getInt(4);
      }
      int skipped = Math.min(peer.bytesLeft, scratch.remaining());
      scratch.position(scratch.position() + skipped);
      peer.bytesLeft -= skipped;
      if (peer.bytesLeft > 0) {
        return;
      }
      arrived(peer, peer.header.getInt(0));
      peer.header.clear();
      peer.bytesLeft = -1;
    }
  }

  private void arrived(Peer from, int tag) throws IOException {
    if (tag <= HELLO) {
      opened(HELLO - tag, from);
    } else if (tag < 0) {
      from.verdict = tag;
    } else {
      arrivedByTag.merge(tag, 1, Integer::sum);
    }
  }
}
