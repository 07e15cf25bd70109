package tessera.core.kernel;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import tessera.api.Input;
import tessera.api.Keys;
import tessera.api.ObjectTable;
import tessera.api.Partitioner;
import tessera.api.Table;
import tessera.core.step.Snapshot;
import tessera.core.table.OwnedTables;
import tessera.core.table.partition.Segment;
import tessera.core.table.partition.TablePartition;

/**
 * A worker's tables on the keys of {@link BuiltInput}s, in one epoch. A dense one cannot be
 * restored until its keys are known, which takes other tables to be restored first. So its segments
 * wait here until its input is attached.
 */
final class BuiltTables {
  private final List<Table> declared;

  /** By table and partition. Restoring threads each add to their own partitions' lists. */
  private final Map<Integer, Map<Integer, List<byte[]>>> waiting = new TreeMap<>();

  BuiltTables(List<Table> declared, List<KernelInput> inputs) {
    this.declared = declared;
    for (Table table : declared) {
      if (table.keys() instanceof Keys.Dense(Input<?> input)
          && inputs.get(input.index()) instanceof BuiltInput
          && !(table instanceof ObjectTable<?, ?>)) {
        waiting.put(table.index(), new ConcurrentSkipListMap<>());
      }
    }
  }

  boolean isWaiting(int table) {
    return waiting.containsKey(table);
  }

  void hold(int table, int partition, InputStream segment) throws IOException {
    Objects.requireNonNull(waiting.get(table))
        .computeIfAbsent(partition, _ -> new ArrayList<>())
        .add(segment.readAllBytes());
  }

  /** A checkpoint that has lost a file may be taken again before the first round. */
  List<Snapshot> snapshots(int table, int partition) {
    List<Snapshot> all = new ArrayList<>();
    for (byte[] bytes :
        Objects.requireNonNull(waiting.get(table)).getOrDefault(partition, List.of())) {
      int dropped = all.isEmpty() ? Integer.MAX_VALUE : 0;
      all.add(
          new Segment(dropped, 0, out -> out.write(bytes), () -> {}).asSnapshot(table, partition));
    }
    return all;
  }

  /**
   * The tables have just been made on an input's keys.
   *
   * @param fresh whether that was built anew, so that they start empty
   */
  void attached(int input, boolean fresh, OwnedTables tables, int[] partitions) throws IOException {
    for (Table table : declared) {
      if (!isPlacedBy(table, input)) {
        continue;
      }
      Map<Integer, List<byte[]>> held =
          Objects.requireNonNullElse(waiting.remove(table.index()), Map.of());
      for (int index : partitions) {
        TablePartition partition = tables.all().get(table.index()).partition(index);
        if (fresh) {
          partition.clear();
          partition.commit();
        } else {
          for (byte[] segment : held.getOrDefault(index, List.of())) {
            partition.restore(new ByteArrayInputStream(segment));
          }
        }
      }
    }
  }

  private static boolean isPlacedBy(Table table, int input) {
    return switch (table.keys()) {
      case Keys.Dense dense -> dense.input().index() == input;
      case Keys.Colocated colocated -> colocated.input().index() == input;
      case Partitioner _ -> false;
    };
  }
}
