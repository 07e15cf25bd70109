package tessera.api;

import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.BinaryOperator;
import java.util.function.ToLongFunction;

/** A table of any keys and values. Made by {@link Tables#objects}. */
public record ObjectTable<K, V>(
    int index,
    String name,
    Codec<K> keyCodec,
    Codec<V> valueCodec,
    ToLongFunction<K> placement,
    Keys keys,
    BinaryOperator<V> merge,
    Lifetime lifetime)
    implements Table {
  /** The table as one kernel sees it, by the rules of {@link LongKeyed}. Values are copies. */
  public interface View<K, V> {
    /** The key's value, if it has one. */
    Optional<V> get(K key);

    /**
     * Fetches keys with one request to each owner, so that reading them does not wait. Those of
     * this worker that have spilled to its disk are read together.
     */
    void prefetch(Collection<K> keys);

    /** Sends an update, which is merged into the key's value by the next round. */
    void update(K key, V value);

    /**
     * Replaces the key's value by the next round. Of several puts in a round, the one with the
     * greatest encoding wins, compared as unsigned bytes.
     */
    void put(K key, V value);

    /** Starts to read many keys, as {@link #get} would. The list may be reused at once. */
    PendingRead<List<Optional<V>>> fetch(List<K> keys);

    /** Removes the key's present value; see {@link LongKeyed#remove}. */
    void remove(K key);

    /** Visits this partition's entries, in no particular order. */
    void forEach(BiConsumer<K, V> visitor);

    /** How many entries this partition holds. */
    long size();
  }
}
