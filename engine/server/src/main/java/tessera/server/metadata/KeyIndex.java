package tessera.server.metadata;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;

/** Which keys and chunks exist, for one term. Turns changes into ZooKeeper's operations. */
final class KeyIndex {
  private static final int DELETIONS_AT_ONCE = 500;

  /** What one atomic request may carry. Values beyond that are chunked, however small. */
  private static final int INLINE_BYTES = 2 * ZnodeLayout.CHUNK_BYTES;

  /** No longer than the name of its chunks would be. */
  private static final int ALWAYS_INLINE_BYTES = 32;

  private final ZnodeLayout layout;
  private final long term;
  private final Map<String, List<String>> chunksByKey = new HashMap<>();
  private final Set<String> orphans = new TreeSet<>();
  private long chunkedValues;

  KeyIndex(ZnodeLayout layout, long term) {
    this.layout = layout;
    this.term = term;
  }

  /** Reads the whole store, and notes the chunks that an unfinished write left behind. */
  Map<String, byte[]> load(Session session, BiFunction<String, byte[], byte[]> upgrade)
      throws KeeperException, InterruptedException {
    Map<String, byte[]> values = new TreeMap<>();
    orphans.addAll(session.children(layout.chunks()));
    for (String key : session.children(layout.values())) {
      ZnodeLayout.Stored stored = ZnodeLayout.Stored.decode(session.read(layout.value(key)).data());
      values.put(key, upgrade.apply(key, read(session, stored)));
      chunksByKey.put(key, stored.chunks());
      stored.chunks().forEach(orphans::remove);
    }
    return values;
  }

  private byte[] read(Session session, ZnodeLayout.Stored stored)
      throws KeeperException, InterruptedException {
    return switch (stored) {
      case ZnodeLayout.Inline inline -> inline.value();
      case ZnodeLayout.Chunked chunked -> {
        ByteBuffer value = ByteBuffer.allocate(chunked.bytes());
        for (String chunk : chunked.chunks()) {
          value.put(session.read(layout.chunk(chunk)).data());
        }
        yield value.array();
      }
    };
  }

  /**
   * The requests that make the changes, in order. Only the last changes what a reader sees. The
   * caller applies them all, or ends the term.
   *
   * @param changes each key's new value, or none to delete it
   */
  List<List<Op>> plan(Map<String, Optional<byte[]>> changes) {
    List<List<Op>> requests = new ArrayList<>();
    List<Op> last = new ArrayList<>();
    int room = INLINE_BYTES;
    for (Map.Entry<String, Optional<byte[]>> change : changes.entrySet()) {
      String path = layout.value(change.getKey());
      List<String> replaced = chunksByKey.remove(change.getKey());
      if (replaced != null) {
        orphans.addAll(replaced);
      }
      if (change.getValue().isPresent()) {
        byte[] value = change.getValue().get();
        boolean inline = value.length <= Math.clamp(room, ALWAYS_INLINE_BYTES, INLINE_BYTES);
        ZnodeLayout.Stored stored = inline ? new ZnodeLayout.Inline(value) : chunk(value, requests);
        byte[] node = stored.encode();
        room -= node.length;
        last.add(replaced == null ? Session.create(path, node) : Op.setData(path, node, -1));
        chunksByKey.put(change.getKey(), stored.chunks());
      } else if (replaced != null) {
        last.add(Op.delete(path, -1));
      }
    }
    requests.add(last);
    return requests;
  }

  private ZnodeLayout.Stored chunk(byte[] value, List<List<Op>> requests) {
    ZnodeLayout.Chunked chunked = new ZnodeLayout.Chunked(term, chunkedValues++, value.length);
    int start = 0;
    for (String name : chunked.chunks()) {
      int end = Math.min(value.length, start + ZnodeLayout.CHUNK_BYTES);
      byte[] part = Arrays.copyOfRange(value, start, end);
      requests.add(List.of(Session.create(layout.chunk(name), part)));
      start = end;
    }
    return chunked;
  }

  boolean hasOrphans() {
    return !orphans.isEmpty();
  }

  /** One request that deletes chunks which no value names. */
  List<Op> planCollection() {
    List<String> chosen = orphans.stream().limit(DELETIONS_AT_ONCE).toList();
    chosen.forEach(orphans::remove);
    return chosen.stream().map(name -> Op.delete(layout.chunk(name), -1)).toList();
  }
}
