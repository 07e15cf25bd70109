package tessera.core.kernel.view;

import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import tessera.api.ObjectTable;
import tessera.api.PendingRead;
import tessera.core.table.access.ObjectReads;
import tessera.core.table.access.ObjectUpdates;
import tessera.core.table.log.ObjectPartition;
import tessera.core.table.log.WriteBuffer;

/** A table of objects, as one kernel sees it. */
public final class ObjectView<K, V> implements ObjectTable.View<K, V> {
  private final KernelRun run;
  private final ObjectPartition<K, V> own;
  private final ObjectUpdates<K, V> updates;
  private final ObjectReads<K, V> reads;

  public ObjectView(KernelRun run, ObjectTable<K, V> table) {
    this.run = run;
    own = run.tables().objects(table).partition(run.partition());
    updates = run.threadContext.objectUpdates(table);
    reads = run.threadContext.objectReads(table);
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
    run.beginEffect();
    updates.add(WriteBuffer.UPDATE, key, value);
  }

  @Override
  public void put(K key, V value) {
    run.beginEffect();
    updates.add(WriteBuffer.PUT, key, value);
  }

  @Override
  public PendingRead<List<Optional<V>>> fetch(List<K> keys) {
    checkRunning();
    ObjectReads<K, V>.Batch batch = reads.fetch(keys);
    return () -> {
      checkRunning();
      return batch.await();
    };
  }

  @Override
  public void remove(K key) {
    checkRunning();
    run.beginEffect();
    updates.add(WriteBuffer.REMOVE, key, null);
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
    run.checkRunning();
    run.thread().checkAborted();
  }
}
