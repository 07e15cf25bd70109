package tessera.server.metadata;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;

/**
 * The fencing token of one term: a znode that names the term, and that every write sets on
 * condition of its version. So a write takes effect only straight after the write before it. A
 * later term's claim stops all writes of this one, and no retry or straggling request is applied
 * twice.
 */
final class Fence {
  private final String path;
  final long term;
  private int version;

  /** Counts this term's writes, so that a retry can tell its own stamp from the one before. */
  private long serial;

  /**
   * The term is over: a later one has claimed the metadata store, or this controller must stand by.
   */
  static final class Superseded extends Exception {
    private static final long serialVersionUID = 1;
  }

  private Fence(String path, long term, int version) {
    this.path = path;
    this.term = term;
    this.version = version;
  }

  /** What the fence holds before the first term. */
  static byte[] unclaimed() {
    return new Fence("", 0, 0).stamp();
  }

  /** Begins the next term. Fails if another controller is quicker. */
  static Fence claim(Session session, ZnodeLayout layout)
      throws KeeperException, InterruptedException {
    Session.Versioned last;
    try {
      last = session.read(layout.term());
    } catch (KeeperException.NoNodeException e) {
      Fence first = new Fence(layout.term(), 1, 0);
      session.apply(layout.creation(first.stamp()));
      first.serial++;
      return first;
    }
    Fence next = new Fence(layout.term(), termOf(last) + 1, last.version());
    session.apply(next.guard(List.of()));
    next.advance();
    return next;
  }

  /**
   * Applies the operations atomically. If this throws a {@link KeeperException} the outcome is
   * unknown, and the next call must repeat the same operations.
   */
  void apply(Session session, List<Op> operations)
      throws Superseded, KeeperException, InterruptedException {
    try {
      session.apply(guard(operations));
    } catch (KeeperException.BadVersionException e) {
      // Either an earlier attempt got through, or the term is over.
      Session.Versioned latest = session.read(path);
      if (termOf(latest) > term) {
        throw new Superseded();
      }
      if (!Arrays.equals(latest.data(), stamp())) {
        throw e;
      }
    }
    advance();
  }

  /** Notices a later term without writing. It may miss one, but a write never does. */
  void check(Session session) throws Superseded, KeeperException, InterruptedException {
    if (termOf(session.read(path)) > term) {
      throw new Superseded();
    }
  }

  private List<Op> guard(List<Op> operations) {
    List<Op> guarded = new ArrayList<>();
    if (version == Integer.MAX_VALUE) {
      // Versions would wrap round to -1, which matches any. A new node counts from 0 again.
      guarded.add(Op.delete(path, version));
      guarded.add(Session.create(path, stamp()));
    } else {
      guarded.add(Op.setData(path, stamp(), version));
    }
    guarded.addAll(operations);
    return guarded;
  }

  private void advance() {
    version = version == Integer.MAX_VALUE ? 0 : version + 1;
    serial++;
  }

  private byte[] stamp() {
    return ByteBuffer.allocate(2 * Long.BYTES).putLong(term).putLong(serial).array();
  }

  private static long termOf(Session.Versioned node) {
    return ByteBuffer.wrap(node.data()).getLong();
  }
}
