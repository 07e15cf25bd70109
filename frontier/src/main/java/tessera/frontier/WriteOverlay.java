package tessera.frontier;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import tessera.api.ObjectTable;
import tessera.api.Partitioner;

/** A partition of a table with this round's writes laid over it, so that a command sees them. */
final class WriteOverlay<V> {
  /** The value is empty for a removal. */
  private record Write<V>(long key, Optional<V> value, boolean replaces) {}

  private final ObjectTable.View<Long, V> table;
  private final Map<Long, Write<V>> written = new LinkedHashMap<>();
  private final Map<Long, Optional<V>> kept = new HashMap<>();

  WriteOverlay(ObjectTable.View<Long, V> table) {
    this.table = table;
  }

  Optional<V> get(long key) {
    Write<V> write = written.get(spread(key));
    return write != null ? write.value : table.get(key);
  }

  /** For small values that a round reads again and again, and that nobody changes in place. */
  Optional<V> getAndKeep(long key) {
    Write<V> write = written.get(spread(key));
    return write != null ? write.value : kept.computeIfAbsent(spread(key), _ -> table.get(key));
  }

  /** Has these keys read together, so that a disk works on many at once. */
  void prefetch(Stream<Long> keys) {
    if (table.size() > 0) {
      List<Long> unread =
          keys.filter(key -> !written.containsKey(spread(key)) && !kept.containsKey(spread(key)))
              .toList();
      if (unread.size() > 1) {
        table.prefetch(unread);
      }
    }
  }

  /** Sets a key that has no value. */
  void add(long key, V value) {
    written.merge(
        spread(key),
        new Write<>(key, Optional.of(value), /* replaces= */ false),
        (before, now) -> new Write<>(key, now.value, before.replaces));
  }

  void replace(long key, V value) {
    written.put(spread(key), new Write<>(key, Optional.of(value), /* replaces= */ true));
  }

  void remove(long key) {
    written.put(spread(key), new Write<>(key, Optional.empty(), /* replaces= */ true));
  }

  /** Visits what the previous round left. */
  void forEachSaved(BiConsumer<Long, V> visitor) {
    table.forEach(visitor);
  }

  /** The commit looks up each key that is replaced, one after another unless they are at hand. */
  void flush() {
    if (written.size() > 1) {
      table.prefetch(written.values().stream().filter(Write::replaces).map(Write::key).toList());
    }
    for (Write<V> write : written.values()) {
      if (write.value.isEmpty()) {
        table.remove(write.key);
      } else if (write.replaces) {
        table.put(write.key, write.value.get());
      } else {
        table.update(write.key, write.value.get());
      }
    }
  }

  /** One to one. A partition's keys share their low bits, and would crowd a hash map. */
  private static long spread(long key) {
    return Partitioner.mix(key);
  }
}
