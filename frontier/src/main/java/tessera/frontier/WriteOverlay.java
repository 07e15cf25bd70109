package tessera.frontier;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import tessera.api.ObjectTable;

/** A partition of a table with this round's writes laid over it, so that a command sees them. */
final class WriteOverlay<V> {
  private final ObjectTable.View<Long, V> table;
  private final Map<Long, Optional<V>> written = new LinkedHashMap<>();

  WriteOverlay(ObjectTable.View<Long, V> table) {
    this.table = table;
  }

  Optional<V> get(long key) {
    Optional<V> value = written.get(key);
    return value != null ? value : table.get(key);
  }

  /** Sets a key that has no value. */
  void add(long key, V value) {
    written.put(key, Optional.of(value));
  }

  void replace(long key, V value) {
    table.remove(key);
    add(key, value);
  }

  void remove(long key) {
    table.remove(key);
    written.put(key, Optional.empty());
  }

  /** Visits what the previous round left. */
  void forEachSaved(BiConsumer<Long, V> visitor) {
    table.forEach(visitor);
  }

  void flush() {
    written.forEach((key, value) -> value.ifPresent(present -> table.update(key, present)));
  }
}
