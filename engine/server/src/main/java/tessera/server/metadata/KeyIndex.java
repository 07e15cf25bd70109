package tessera.server.metadata;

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
import tessera.server.metadata.ZnodeLayout.Chunked;
import tessera.server.metadata.ZnodeLayout.Stored;

/** Which keys and chunks exist, for one term. Turns changes into ZooKeeper's operations. */
final class KeyIndex {
  private static final int DELETIONS_AT_ONCE = 500;

  /** What one atomic request may carry. Values beyond that are chunked, however small. */
  private static final int INLINE_BYTES = 2 * ZnodeLayout.CHUNK_BYTES;

  /** No longer than the name of its chunks would be. */
  private static final int ALWAYS_INLINE_BYTES = 32;

  /** Above a page of events, which would keep its deltas for as long as its job runs. */
  private static final int LEAST_DELTA_VALUE_BYTES = 128 << 10;

  /** The next leader reads and applies them one by one. */
  private static final int MOST_DELTAS = 256;

  /** A large value that this term has written in place of another, and so is likely to change. */
  private record Changing(byte[] value, List<Chunked> parts) {
    /** Deltas may take as much as the value, so a whole one at most doubles what is written. */
    Optional<byte[]> deltaTo(byte[] next) {
      if (parts.size() > MOST_DELTAS) {
        return Optional.empty();
      }
      long earlierBytes = parts.stream().skip(1).mapToLong(Chunked::bytes).sum();
      return Optional.of(Delta.between(value, next))
          .filter(delta -> earlierBytes + 2L * delta.length <= next.length);
    }
  }

  private final ZnodeLayout layout;
  private final long term;
  private final Map<String, List<String>> chunksByKey = new HashMap<>();
  private final Map<String, Changing> changing = new HashMap<>();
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
      Stored stored = Stored.decode(session.read(layout.value(key)).data());
      values.put(key, upgrade.apply(key, read(session, stored)));
      chunksByKey.put(key, stored.chunks());
      stored.chunks().forEach(orphans::remove);
    }
    return values;
  }

  private byte[] read(Session session, Stored stored) throws KeeperException, InterruptedException {
    Map<String, byte[]> contents = new HashMap<>();
    for (String chunk : stored.chunks()) {
      contents.put(chunk, session.read(layout.chunk(chunk)).data());
    }
    return stored.value(contents);
  }

  /**
   * The requests that make the changes, in order. Only the last changes what a reader sees. The
   * caller applies them all, or ends the term.
   *
   * @param changes each key's new value, or none to delete it
   */
  List<List<Op>> plan(Map<String, Optional<byte[]>> changes) {
    Plan plan = new Plan();
    changes.forEach(plan::add);
    plan.requests.add(plan.last);
    return plan.requests;
  }

  /** The requests of one write, while they are being gathered. */
  private final class Plan {
    private final List<List<Op>> requests = new ArrayList<>();
    private final List<Op> last = new ArrayList<>();
    private int roomBytes = INLINE_BYTES;

    void add(String key, Optional<byte[]> value) {
      String path = layout.value(key);
      Optional<Changing> earlier = Optional.ofNullable(changing.remove(key));
      List<String> replaced = chunksByKey.remove(key);
      if (replaced != null) {
        orphans.addAll(replaced);
      }
      if (value.isPresent()) {
        boolean changes = replaced != null && value.get().length >= LEAST_DELTA_VALUE_BYTES;
        Stored stored = changes ? storeChange(key, earlier, value.get()) : store(value.get());
        byte[] node = stored.encode();
        roomBytes -= node.length;
        last.add(replaced == null ? Session.create(path, node) : Op.setData(path, node, -1));
        List<String> chunks = stored.chunks();
        chunksByKey.put(key, chunks);
        chunks.forEach(orphans::remove);
      } else if (replaced != null) {
        last.add(Op.delete(path, -1));
      }
    }

    private Stored store(byte[] value) {
      boolean inline = value.length <= Math.clamp(roomBytes, ALWAYS_INLINE_BYTES, INLINE_BYTES);
      return inline ? new ZnodeLayout.Inline(value) : chunk(value);
    }

    private Stored storeChange(String key, Optional<Changing> earlier, byte[] value) {
      // Each such node names all its parts, and very many of them would not fit in one request.
      Optional<byte[]> delta = earlier.filter(_ -> roomBytes > 0).flatMap(it -> it.deltaTo(value));
      List<Chunked> parts = new ArrayList<>();
      delta.ifPresent(_ -> parts.addAll(earlier.orElseThrow().parts));
      parts.add(chunk(delta.orElse(value)));
      changing.put(key, new Changing(value, parts));
      return delta.isPresent() ? new ZnodeLayout.WithDeltas(parts) : parts.getFirst();
    }

    /** Chunks that fit go with the last request, which spares a round trip. */
    private Chunked chunk(byte[] value) {
      Chunked chunked = new Chunked(term, chunkedValues++, value.length);
      boolean fits = value.length <= roomBytes;
      roomBytes -= fits ? value.length : 0;
      int start = 0;
      for (String name : chunked.chunks()) {
        int end = Math.min(value.length, start + ZnodeLayout.CHUNK_BYTES);
        Op create = Session.create(layout.chunk(name), Arrays.copyOfRange(value, start, end));
        if (fits) {
          last.add(create);
        } else {
          requests.add(List.of(create));
        }
        start = end;
      }
      return chunked;
    }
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
