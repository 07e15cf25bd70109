package tessera.core.table.access;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import tessera.core.table.EncodedTable;
import tessera.core.table.ShuffleMessages;
import tessera.core.table.log.KeyBatch;
import tessera.core.table.log.ObjectPartition;
import tessera.core.table.log.TableCodecs;
import tessera.internal.ByteSink;

/** One thread's reads of a table of objects. What other workers answer is kept for the round. */
public final class ObjectReads<K, V> implements TableAccess {
  private static final int MAX_KEYS_ASKED = 4096;
  private static final int MAX_COPIED_BYTES = 64;
  private static final int FULL_QUESTION_BYTES = 96 << 10;

  /** Under half of the collector's smallest region, so that an answer is an ordinary object. */
  private static final int WANTED_ANSWER_BYTES = 200 << 10;

  private final EncodedTable<K, V> table;
  private final Outbox outbox;
  private final PendingReads pendingReads;
  private final long maxBytes;
  private Map<EncodedKey, Optional<byte[]>> cache = new HashMap<>();
  private long bytes;

  /** Of the last answer. Large values are asked for a few at a time, so that all come at once. */
  private int bytesPerValue = 1;

  /** Of the last batch, with a margin. */
  private int bytesPerKey;

  ObjectReads(EncodedTable<K, V> table, Outbox outbox, PendingReads pendingReads, long maxBytes) {
    this.table = table;
    this.outbox = outbox;
    this.maxBytes = maxBytes;
    this.pendingReads = pendingReads;
  }

  public Optional<V> get(K key) {
    EncodedKey encoded = new EncodedKey(table, key);
    ObjectPartition<K, V> owned = table.partitionIfOwned(encoded.partition);
    if (owned != null) {
      return Optional.ofNullable(owned.get(encoded.bytes));
    }
    if (!cache.containsKey(encoded)) {
      table.countSingleRead();
      prefetch(List.of(key));
    }
    return Objects.requireNonNull(cache.get(encoded)).map(value -> decode(value, 0, value.length));
  }

  /**
   * Afterwards all of these keys that others own are at hand, even if earlier ones had to make
   * room. Of its own that are on the disk, as many are as fit.
   */
  public void prefetch(Collection<K> keys) {
    if (bytes > maxBytes) {
      clearCache();
    }
    Set<EncodedKey> missing = new LinkedHashSet<>();
    Map<Integer, List<byte[]>> spilled = new TreeMap<>();
    for (K key : keys) {
      EncodedKey encoded = new EncodedKey(table, key);
      ObjectPartition<K, V> owned = table.partitionIfOwned(encoded.partition);
      if (owned == null && !cache.containsKey(encoded)) {
        missing.add(encoded);
      } else if (owned != null && owned.hasRuns()) {
        spilled.computeIfAbsent(encoded.partition, _ -> new ArrayList<>()).add(encoded.bytes);
      }
    }
    spilled.forEach((partition, own) -> table.partition(partition).prefetch(own));
    if (missing.isEmpty()) {
      return;
    }
    List<EncodedKey> asked = List.copyOf(missing);
    Batch batch = start(asked, (key, sink) -> sink.write(key.bytes));
    batch.awaitAnswers();
    for (int i = 0; i < asked.size(); i++) {
      byte[] value = batch.copyOf(i);
      cache.put(asked.get(i), Optional.ofNullable(value));
      bytes += EncodedKey.OVERHEAD_BYTES + asked.get(i).bytes.length;
      bytes += value == null ? 0 : value.length;
    }
  }

  /** Asks the other owners, without using the cache. */
  public Batch fetch(List<K> keys) {
    return start(keys, (key, sink) -> TableCodecs.writeKey(table.declared(), key, sink));
  }

  private <T> Batch start(List<T> wanted, BiConsumer<T, ByteSink> encoder) {
    ByteSink sink = new ByteSink((int) Math.min(1 << 20, (long) wanted.size() * bytesPerKey));
    KeyBatch keys = new KeyBatch(wanted.size());

    for (T key : wanted) {
      int start = sink.length();
      encoder.accept(key, sink);

      keys.add(start, sink.length() - start);
    }
    bytesPerKey = 2 + sink.length() / Math.max(1, keys.size());
    keys.setBytes(sink.array());
    Batch batch = new Batch(keys, table.partitionsOf(keys));
    batch.askAll(0, keys.size());
    batch.readOwn();
    return batch;
  }

  /**
   * Reads that are under way. A value stays in its answer, or in this worker's own partition, until
   * it is decoded.
   */
  public final class Batch {
    private final KeyBatch keys;
    private final int[] partitions;

    /** The keys by owner and partition. The methods take ranges of this. */
    private final int[] order;

    // By key: where its value is, if it has one.
    private final byte[] @Nullable [] arrays;
    private final int[] starts;
    private final int[] lengths;
    private int unanswered;

    private Batch(KeyBatch keys, int[] partitions) {
      this.keys = keys;
      this.partitions = partitions;
      order = outbox.sorter().orderOf(partitions, keys.size());
      arrays = new byte[keys.size()][];
      starts = new int[keys.size()];
      lengths = new int[keys.size()];
    }

    public List<Optional<V>> await() {
      awaitAnswers();
      List<Optional<V>> found = new ArrayList<>(keys.size());
      for (int key = 0; key < keys.size(); key++) {
        byte[] array = arrays[key];
        found.add(
            Optional.ofNullable(array == null ? null : decode(array, starts[key], lengths[key])));
      }
      return found;
    }

    private void awaitAnswers() {
      pendingReads.awaitUntil(() -> unanswered == 0);
    }

    private byte @Nullable [] copyOf(int key) {
      byte[] array = arrays[key];
      return array == null
          ? null
          : Arrays.copyOfRange(array, starts[key], starts[key] + lengths[key]);
    }

    private void setValue(int key, byte @Nullable [] array, int at, int length) {
      arrays[key] = array;
      starts[key] = at;
      lengths[key] = length;
    }

    /** Where the keys of one partition end. */
    private int endOfRun(int from, int limit) {
      int to = from + 1;
      while (to < limit && partitions[order[to]] == partitions[order[from]]) {
        to++;
      }
      return to;
    }

    private void readOwn() {
      for (int from = 0, to; from < order.length; from = to) {
        to = endOfRun(from, order.length);
        ObjectPartition<K, V> owned = table.partitionIfOwned(partitions[order[from]]);
        if (owned != null) {
          readOwn(owned, from, to);
        }
      }
    }

    private void readOwn(ObjectPartition<K, V> owned, int from, int to) {
      KeyBatch run = new KeyBatch(to - from);
      run.setBytes(keys.bytes());
      for (int i = from; i < to; i++) {
        run.add(keys.start(order[i]), keys.length(order[i]));
      }
      // A short value is copied while it is in the cache.
      ByteSink copies = new ByteSink((to - from) * Long.BYTES);
      owned.getAll(
          run,
          (i, array, at, length) -> {
            if (array != null && length <= MAX_COPIED_BYTES) {
              copies.write(array, at, length);
              setValue(order[from + i], copies.array(), copies.length() - length, length);
            } else {
              setValue(order[from + i], array, at, length);
            }
          });
    }

    private void askAll(int first, int end) {
      for (int from = first, to; from < end; from = to) {
        int most = Math.clamp(WANTED_ANSWER_BYTES / bytesPerValue, 1, MAX_KEYS_ASKED);
        to = outbox.sorter().endOfOwner(partitions, order, from, Math.min(most, end - from));
        if (table.partitionIfOwned(partitions[order[from]]) == null) {
          to = endOfQuestion(from, to);
          ask(from, to);
        }
      }
    }

    private int endOfQuestion(int from, int limit) {
      int to = from;
      for (int length = 0; to < limit && length < FULL_QUESTION_BYTES; to++) {
        length += Integer.BYTES + keys.length(order[to]);
      }
      return to;
    }

    private void ask(int from, int to) {
      unanswered++;
      pendingReads.ask(
          ownerAt(from),
          question(from, to, 0),
          (long) (to - from) * bytesPerValue,
          answer -> readAnswer(from, to, answer));
    }

    private int ownerAt(int place) {
      return outbox.placement().ownerOf(partitions[order[place]]);
    }

    private ByteBuffer question(int first, int end, int offset) {
      int length = 0;
      for (int from = first; from < end; from = endOfRun(from, end)) {
        length += EncodedTable.RUN_HEADER_BYTES;
      }
      for (int i = first; i < end; i++) {
        length += Integer.BYTES + keys.length(order[i]);
      }
      ByteBuffer question = PendingReads.about(table, length);
      for (int from = first, to; from < end; from = to) {
        to = endOfRun(from, end);
        question.putInt(partitions[order[from]]).putInt(offset).putInt(to - from);
        for (int i = from; i < to; i++) {
          int key = order[i];
          question.putInt(keys.length(key)).put(keys.bytes(), keys.start(key), keys.length(key));
        }
      }
      return question;
    }

    /** An answer may have only the first few values, but has at least one. */
    private void readAnswer(int from, int to, ByteBuffer answer) {
      int next = from;
      do {
        readValue(next++, answer);
      } while (next < to && answer.hasRemaining());
      bytesPerValue = Math.max(1, answer.position() / (next - from));
      askAll(next, to);
      unanswered--;
    }

    private void readValue(int place, ByteBuffer answer) {
      int length = ShuffleMessages.readCount(answer) - 1;
      if (length > answer.remaining()) {
        setValue(
            order[place], fetchRest(place, ByteBuffer.allocate(length).put(answer)), 0, length);
      } else if (length >= 0) {
        setValue(order[place], answer.array(), ShuffleMessages.skip(answer, length), length);
      }
    }

    /** The owner's version is frozen until the round ends, so all chunks are of one value. */
    private byte[] fetchRest(int place, ByteBuffer value) {
      while (value.hasRemaining()) {
        ByteBuffer question = question(place, place + 1, value.position());
        byte[] answer = pendingReads.askAndAwait(ownerAt(place), question, value.remaining());
        value.put(answer, Integer.BYTES, answer.length - Integer.BYTES);
      }
      return value.array();
    }
  }

  private V decode(byte[] array, int at, int length) {
    return TableCodecs.readValue(
        table.declared(), table.declared().valueCodec(), array, at, length);
  }

  @Override
  public void endRound() {
    pendingReads.awaitAll();
    clearCache();
  }

  private void clearCache() {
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
