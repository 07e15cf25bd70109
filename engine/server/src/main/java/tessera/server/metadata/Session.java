package tessera.server.metadata;

import java.util.List;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.ZooDefs;

/** A ZooKeeper session, for one thread. It is thrown away after any failure. */
public interface Session extends AutoCloseable {
  /** A node's content, and how often it has been set. */
  record Versioned(byte[] data, int version) {}

  /** Only those who authenticated as this session did can read or change the node. */
  static Op create(String path, byte[] data) {
    return Op.create(path, data, ZooDefs.Ids.CREATOR_ALL_ACL, CreateMode.PERSISTENT);
  }

  /** Returns once all of the operations are committed, or throws because none is or may be. */
  void apply(List<Op> operations) throws KeeperException, InterruptedException;

  /** Sees at least what was committed before this session's last request, even a refused one. */
  Versioned read(String path) throws KeeperException, InterruptedException;

  List<String> children(String path) throws KeeperException, InterruptedException;

  @Override
  void close();
}
