package tessera.engine.table.access;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import tessera.engine.step.Lane;
import tessera.engine.table.EncodedTable;
import tessera.engine.table.Parcels;
import tessera.engine.table.log.ObjectPartition;
import tessera.engine.table.primitive.Bytes;

/** One lane's reads of a table of objects. What other workers answer is kept for the round. */
public final class ObjectReads<K, V> implements TableAccess {
  private static final int MAX_KEYS_ASKED = 256;
  private static final int FULL_QUESTION_BYTES = 1 << 20;
  private static final byte[] NO_VALUE = {};

  private final EncodedTable<K, V> table;
  private final Outbox outbox;
  private final OpenQuestions questions;
  private final long maxBytes;
  private Map<EncodedKey, Optional<byte[]>> cache = new HashMap<>();
  private long bytes;

  ObjectReads(EncodedTable<K, V> table, Outbox outbox, long maxBytes) {
    this.table = table;
    this.outbox = outbox;
    this.maxBytes = maxBytes;
    questions = new OpenQuestions(outbox);
  }

  public Optional<V> get(K key) {
    EncodedKey encoded = new EncodedKey(table, key);
    ObjectPartition<K, V> owned = table.partitionIfOwned(encoded.partition);
    if (owned != null) {
      return Optional.ofNullable(owned.get(encoded.bytes));
    }
    if (!cache.containsKey(encoded)) {
      prefetch(List.of(key));
    }
    return Objects.requireNonNull(cache.get(encoded)).map(table.declared().valueCodec()::decode);
  }

  /** Afterwards all of these keys are at hand, even if earlier ones had to make room. */
  public void prefetch(Collection<K> keys) {
    if (bytes > maxBytes) {
      endRound();
    }
    Map<Integer, List<EncodedKey>> byOwner = new TreeMap<>();
    Set<EncodedKey> wanted = new HashSet<>();
    for (K key : keys) {
      EncodedKey encoded = new EncodedKey(table, key);
      if (table.partitionIfOwned(encoded.partition) == null
          && !cache.containsKey(encoded)
          && wanted.add(encoded)) {
        int owner = outbox.placement().ownerOf(encoded.partition);
        byOwner.computeIfAbsent(owner, _ -> new ArrayList<>()).add(encoded);
      }
    }
    // An owner answers only the first few keys of a question if their values are large.
    while (!byOwner.isEmpty()) {
      byOwner.forEach(this::askAll);
      questions.awaitAll();
      byOwner.values().forEach(asked -> asked.removeIf(cache::containsKey));
      byOwner.values().removeIf(List::isEmpty);
    }
  }

  private void askAll(int owner, List<EncodedKey> keys) {
    for (int from = 0, to = 0; from < keys.size(); from = to) {
      for (int length = 0;
          to < keys.size() && to - from < MAX_KEYS_ASKED && length < FULL_QUESTION_BYTES;
          to++) {
        length += keys.get(to).bytes.length;
      }
      ask(owner, keys.subList(from, to));
    }
  }

  private void ask(int owner, List<EncodedKey> keys) {
    int length =
        keys.stream().mapToInt(key -> EncodedTable.ENTRY_HEADER_BYTES + key.bytes.length).sum();
    ByteBuffer question = OpenQuestions.about(table, length);
    keys.forEach(key -> EncodedTable.writeEntry(question, key.partition, key.bytes, NO_VALUE));
    questions.ask(owner, question, answer -> rememberAll(keys, answer));
  }

  /** An answer has at least one value, so asking again makes headway. */
  private void rememberAll(List<EncodedKey> keys, ByteBuffer answer) {
    int next = 0;
    do {
      remember(keys.get(next++), answer);
    } while (next < keys.size() && answer.hasRemaining());
  }

  private void remember(EncodedKey key, ByteBuffer answer) {
    int length = Parcels.readBelow(answer, Integer.MAX_VALUE) - 1;
    bytes += EncodedKey.OVERHEAD_BYTES + key.bytes.length + length;
    if (length < 0) {
      cache.put(key, Optional.empty());
    } else {
      ByteBuffer value = ByteBuffer.allocate(length);
      int present = Math.min(length, answer.remaining());
      value.put(answer.array(), Parcels.skip(answer, present), present);
      while (value.hasRemaining()) {
        fetchNextChunk(key, value);
      }
      cache.put(key, Optional.of(value.array()));
    }
  }

  /** The owner's version is frozen until the round ends, so all chunks are of one value. */
  private void fetchNextChunk(EncodedKey key, ByteBuffer value) {
    byte[] offset = new byte[Integer.BYTES];
    Bytes.putInt(offset, 0, value.position());
    ByteBuffer question =
        OpenQuestions.about(
            table, EncodedTable.ENTRY_HEADER_BYTES + key.bytes.length + offset.length);
    EncodedTable.writeEntry(question, key.partition, key.bytes, offset);
    Lane lane = outbox.lane();
    byte[] answer =
        lane.await(lane.ask(outbox.placement().ownerOf(key.partition), question.array()));
    value.put(answer, Integer.BYTES, answer.length - Integer.BYTES);
  }

  @Override
  public void endRound() {
    if (!cache.isEmpty()) {
      cache = new HashMap<>();
      bytes = 0;
    }
  }

  @Override
  public long bytes() {
    return bytes;
  }
}
