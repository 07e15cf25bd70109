package tessera.server.ensemble;

import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.MultiOperationRecord;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.data.Id;
import org.apache.zookeeper.data.Stat;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.RequestRecord;
import org.apache.zookeeper.server.ZooKeeperServer;
import org.apache.zookeeper.txn.TxnHeader;
import tessera.server.metadata.Session;

/**
 * Hands requests straight to the leading server in this process, which therefore needs no port for
 * clients. The session ends with that server's lead.
 */
final class LocalSession implements Session {
  private static final List<Id> IDENTITY = List.of(new Id("digest", "tessera:local"));
  private static final long POLL_MILLIS = 20;

  private final ZooKeeperServer server;
  private final ObservedDatabase database;
  private final Acknowledgements acknowledgements;
  private final long id;
  private final BlockingQueue<KeeperException.Code> outcomes = new LinkedBlockingQueue<>();
  private volatile long committed;
  private int requests;

  LocalSession(ZooKeeperServer server, Acknowledgements acknowledgements) {
    this.acknowledgements = acknowledgements;
    this.server = server;
    database = (ObservedDatabase) server.getZKDatabase();
    id = server.getSessionTracker().createSession(Integer.MAX_VALUE);
    database.listener = this::applied;
  }

  private void applied(TxnHeader header, KeeperException.Code outcome) {
    // A running server applies only what is committed. While its successor catches up, the same
    // tree is given transactions that may yet be lost.
    if (header.getClientId() == id
        && header.getType() != ZooDefs.OpCode.closeSession
        && server.isRunning()) {
      committed = header.getZxid();
      outcomes.add(outcome);
    }
  }

  @Override
  public void apply(List<Op> operations) throws KeeperException, InterruptedException {
    checkRunning();
    RequestRecord body = RequestRecord.fromRecord(new MultiOperationRecord(operations));
    server.submitRequest(new Request(null, id, ++requests, ZooDefs.OpCode.multi, body, IDENTITY));
    KeeperException.Code outcome;
    while ((outcome = outcomes.poll(POLL_MILLIS, TimeUnit.MILLISECONDS)) == null) {
      checkRunning();
    }
    if (outcome != KeeperException.Code.OK) {
      throw KeeperException.create(outcome);
    }
    while (!acknowledgements.await(committed, Acknowledgements.PATIENCE)) {
      checkRunning();
    }
  }

  @Override
  public Versioned read(String path) throws KeeperException {
    // A server that stops clears its tree or replays its log into it, which no reader may see. It
    // holds this lock throughout.
    synchronized (server) {
      checkRunning();
      Stat stat = new Stat();
      return new Versioned(database.getData(path, stat, null), stat.getVersion());
    }
  }

  @Override
  public List<String> children(String path) throws KeeperException {
    synchronized (server) {
      checkRunning();
      return database.getChildren(path, null, null);
    }
  }

  private void checkRunning() throws KeeperException {
    if (!server.isRunning()) {
      throw new KeeperException.ConnectionLossException();
    }
  }

  @Override
  public void close() {
    server.getSessionTracker().removeSession(id);
  }
}
