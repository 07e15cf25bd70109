package tessera.server.metadata;

import java.util.List;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.data.Stat;
import org.apache.zookeeper.proto.CreateRequest;

/**
 * A session through ZooKeeper's client. Opening a new one is quicker than waiting for the client to
 * reconnect, before which it sleeps for up to two seconds.
 *
 * @param access is given to every node that it makes. The server would otherwise admit each of the
 *     session's identities, such as a certificate's subject, which other programs may have too
 */
record ClientSession(ZooKeeper client, List<ACL> access) implements Session {
  @Override
  public void apply(List<Op> operations) throws KeeperException, InterruptedException {
    client.multi(operations.stream().map(this::withAccess).toList());
  }

  private Op withAccess(Op operation) {
    return operation.toRequestRecord() instanceof CreateRequest create
        ? Op.create(create.getPath(), create.getData(), access, create.getFlags())
        : operation;
  }

  @Override
  public Versioned read(String path) throws KeeperException, InterruptedException {
    Stat stat = new Stat();
    return new Versioned(client.getData(path, false, stat), stat.getVersion());
  }

  @Override
  public List<String> children(String path) throws KeeperException, InterruptedException {
    return client.getChildren(path, false);
  }

  /** Returns at once; saying goodbye to a server that is gone takes seconds. */
  @Override
  public void close() {
    Thread.ofPlatform().daemon().name("close-session").start(this::closeClient);
  }

  private void closeClient() {
    try {
      client.close();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
