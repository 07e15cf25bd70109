import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import tessera.client.Client;
import tessera.net.ClusterKey;
import tessera.net.ClusterTrust;
import tessera.net.cluster.ClusterDirectory;
import tessera.protocol.Frames;
import tessera.protocol.Message;
import tessera.protocol.Request;

/**
 * Times one client's updates to the job "counters" on a cluster with one controller: alone, and
 * beside a client that floods the controller with requests and reads no answers.
 *
 * <p>HostileClient GOOD_DIRECTORY HOSTILE_DIRECTORY CONNECTIONS SECONDS
 */
void main(String[] arguments) throws Exception {
  ClusterDirectory hostile = ClusterDirectory.open(Path.of(arguments[1]));
  Duration time = Duration.ofSeconds(Long.parseLong(arguments[3]));
  List<Request> kinds =
      List.of(
          new Request.Describe(),
          new Request.Watch("counters", 0),
          new Request.Watch("counters", Long.MAX_VALUE),
          new Request.Log("controller-0", "", 10_000),
          new Request.Call("counters", "table:counts", Collections.nCopies(10_000, new byte[9])));
  try (Client client = Client.connect(Path.of(arguments[0]))) {
    IO.println("alone: " + update(client, 1, time));
    for (int i = 0; i < Integer.parseInt(arguments[2]); i++) {
      Request request = kinds.get(i % kinds.size());
      Thread.ofPlatform().daemon().start(() -> flood(hostile, request));
    }
    IO.println("beside the flood: " + update(client, 2, time));
  }
}

String update(Client client, long key, Duration time) {
  var counts = client.table("counters", "counts");
  long before = Client.await(counts.get(key)).orElse(0);
  List<Long> millis = new ArrayList<>();
  for (long end = System.nanoTime() + time.toNanos(); System.nanoTime() < end; ) {
    long start = System.nanoTime();
    Client.await(counts.update(key, 1));
    millis.add((System.nanoTime() - start) / 1_000_000);
  }
  if (Client.await(counts.get(key)).orElse(0) != before + millis.size()) {
    throw new AssertionError("the count is wrong");
  }
  Collections.sort(millis);
  return "%d updates, median %d ms, longest %d ms"
      .formatted(millis.size(), millis.get(millis.size() / 2), millis.getLast());
}

void flood(ClusterDirectory cluster, Request request) {
  ByteBuffer head = Frames.head(new Message.ClientRequest(1, request));
  byte[] frame =
      ByteBuffer.allocate(4 + head.remaining()).putInt(head.remaining()).put(head).array();
  var address = cluster.portsOf(0).rpc();
  while (true) {
    try {
      SSLContext tls = SSLContext.getInstance("TLSv1.3");
      tls.init(
          new KeyManager[] {new ClusterKey(cluster.credentials())},
          new TrustManager[] {ClusterTrust.ofNodes(cluster.credentials())},
          null);
      try (Socket socket = tls.getSocketFactory().createSocket(address.host(), address.port())) {
        OutputStream out = new BufferedOutputStream(socket.getOutputStream());
        while (true) {
          out.write(frame);
        }
      }
    } catch (IOException | GeneralSecurityException _) {
      // Disconnected, so it connects again.
    }
  }
}
