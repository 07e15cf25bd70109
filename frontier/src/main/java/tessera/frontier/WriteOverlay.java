package tessera.frontier;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import tessera.api.ObjectTable;

/** A partition of a table with this round's writes laid over it, so that a command sees them. */
final class WriteOverlay<V> {
  /** The value is empty for a removal. */
  private record Write<V>(Optional<V> value, boolean replaces) {}

  private final ObjectTable.View<Long, V> table;
  private final Map<Long, Write<V>> written = new LinkedHashMap<>();
  private final Map<Long, Optional<V>> kept = new HashMap<>();

  WriteOverlay(ObjectTable.View<Long, V> table) {
    this.table = table;
  }

  Optional<V> get(long key) {
    Write<V> write = written.get(key);
    return write != null ? write.value : table.get(key);
  }

  /** For small values that a round reads again and again, and that nobody changes in place. */
  Optional<V> getAndKeep(long key) {
    Write<V> write = written.get(key);
    return write != null ? write.value : kept.computeIfAbsent(key, table::get);
  }

  /** Has these keys read together, so that a disk works on many at once. */
  void prefetch(Stream<Long> keys) {
    if (table.size() > 0) {
      List<Long> unread =
          keys.filter(key -> !written.containsKey(key) && !kept.containsKey(key)).toList();
      if (unread.size() > 1) {
        table.prefetch(unread);
      }
    }
  }

  /** Sets a key that has no value. */
  void add(long key, V value) {
    written.merge(
        key,
        new Write<>(Optional.of(value), /* replaces= */ false),
        (before, now) -> new Write<>(now.value, before.replaces));
  }

  void replace(long key, V value) {
    written.put(key, new Write<>(Optional.of(value), /* replaces= */ true));
  }

  void remove(long key) {
    written.put(key, new Write<>(Optional.empty(), /* replaces= */ true));
  }

  /** Visits what the previous round left. */
  void forEachSaved(BiConsumer<Long, V> visitor) {
    table.forEach(visitor);
  }

  /** The commit looks up each key that is replaced, one after another unless they are at hand. */
  void flush() {
    if (written.size() > 1) {
      table.prefetch(
          written.entrySet().stream()
              .filter(each -> each.getValue().replaces)
              .map(Map.Entry::getKey)
              .toList());
    }
    written.forEach(
        (key, write) -> {
          if (write.value.isEmpty()) {
            table.remove(key);
          } else if (write.replaces) {
            table.put(key, write.value.get());
          } else {
            table.update(key, write.value.get());
          }
        });
  }
}
