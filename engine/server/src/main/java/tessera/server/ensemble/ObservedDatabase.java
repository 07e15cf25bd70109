package tessera.server.ensemble;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.function.BiConsumer;
import org.apache.jute.OutputArchive;
import org.apache.jute.Record;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.txn.TxnDigest;
import org.apache.zookeeper.txn.TxnHeader;
import tessera.core.metadata.Ancestry;
import tessera.server.metadata.TreeEntries;

/** A server's tree, which says how each transaction turned out as it is applied. */
final class ObservedDatabase extends ZKDatabase {
  volatile BiConsumer<TxnHeader, KeeperException.Code> listener = (_, _) -> {};

  /** When a part of a snapshot was last sent to another member. */
  volatile long sentNanos = System.nanoTime();

  ObservedDatabase(FileTxnSnapLog files) {
    super(files);
  }

  /** Follows the tree as it changes. */
  Ancestry ancestry() {
    return new Ancestry(key -> TreeEntries.read(getDataTree(), key));
  }

  @Override
  public DataTree.ProcessTxnResult processTxn(TxnHeader header, Record change, TxnDigest digest) {
    DataTree.ProcessTxnResult result = super.processTxn(header, change, digest);
    listener.accept(header, KeeperException.Code.get(result.err));
    return result;
  }

  @Override
  public void serializeSnapshot(OutputArchive to) throws IOException, InterruptedException {
    InvocationHandler timed =
        (_, method, arguments) -> {
          try {
            return method.invoke(to, arguments);
          } catch (InvocationTargetException e) {
            throw e.getCause();
          } finally {
            sentNanos = System.nanoTime();
          }
        };
    Class<?>[] type = {OutputArchive.class};
    super.serializeSnapshot(
        (OutputArchive) Proxy.newProxyInstance(OutputArchive.class.getClassLoader(), type, timed));
  }
}
