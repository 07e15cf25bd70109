package tessera.node.record;

import java.io.IOException;
import java.util.List;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.client.ZKClientConfig;
import org.apache.zookeeper.data.Stat;

/**
 * A session that is thrown away after any failure. ZooKeeper's client sleeps for up to two seconds
 * before it reconnects, and nothing that is written through a session depends on its staying alive.
 */
public final class Session implements AutoCloseable {
  private final ZooKeeper client;

  /** A node's content, and how often it has been set. */
  record Versioned(byte[] data, int version) {}

  public Session(String servers, int timeoutMillis, ZKClientConfig config) throws IOException {
    client = new ZooKeeper(servers, timeoutMillis, _ -> {}, config);
  }

  ZooKeeper client() {
    return client;
  }

  /** Only those who authenticated as this session did can read or change the node. */
  static Op create(String path, byte[] data) {
    return Op.create(path, data, ZooDefs.Ids.CREATOR_ALL_ACL, CreateMode.PERSISTENT);
  }

  void apply(List<Op> operations) throws KeeperException, InterruptedException {
    client.multi(operations);
  }

  Versioned read(String path) throws KeeperException, InterruptedException {
    Stat stat = new Stat();
    return new Versioned(client.getData(path, false, stat), stat.getVersion());
  }

  /** Reads no older a state than the ensemble had when this was called. */
  Versioned readLatest(String path) throws KeeperException, InterruptedException {
    // Requests are served in order, so the read waits for the sync.
    client.sync(path, (_, _, _) -> {}, null);
    return read(path);
  }

  List<String> children(String path) throws KeeperException, InterruptedException {
    return client.getChildren(path, false);
  }

  /** Returns at once; saying goodbye to a server that is gone takes seconds. */
  @Override
  public void close() {
    Thread.ofPlatform()
        .daemon()
        .name("close-session")
        .start(
            () -> {
              try {
                client.close();
              } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
              }
            });
  }
}
