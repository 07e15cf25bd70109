package tessera.engine.kernel;

import java.util.Collection;
import java.util.Optional;
import java.util.function.BiConsumer;
import tessera.api.ObjectTable;
import tessera.engine.table.ObjectPartition;
import tessera.engine.table.ObjectReads;
import tessera.engine.table.ObjectUpdates;

/** A table of objects, as one kernel sees it. */
final class ObjectView<K, V> implements ObjectTable.View<K, V> {
  private final KernelPartition kernel;
  private final ObjectPartition<K, V> own;
  private final ObjectUpdates<K, V> updates;
  private final ObjectReads<K, V> reads;

  ObjectView(KernelPartition kernel, ObjectTable<K, V> table) {
    this.kernel = kernel;
    own = kernel.tables().objects(table).partition(kernel.index());
    updates = kernel.bench().objectUpdates(table);
    reads = kernel.bench().objectReads(table);
  }

  @Override
  public Optional<V> get(K key) {
    checkRunning();
    return reads.get(key);
  }

  @Override
  public void prefetch(Collection<K> keys) {
    checkRunning();
    reads.prefetch(keys);
  }

  @Override
  public void update(K key, V value) {
    checkRunning();
    updates.update(key, value);
  }

  @Override
  public void remove(K key) {
    checkRunning();
    updates.remove(key);
  }

  @Override
  public void forEach(BiConsumer<K, V> visitor) {
    own.forEach(
        (key, value) -> {
          checkRunning();
          visitor.accept(key, value);
        });
  }

  @Override
  public long size() {
    checkRunning();
    return own.size();
  }

  private void checkRunning() {
    kernel.checkRunning();
    kernel.lane().checkAborted();
  }
}
