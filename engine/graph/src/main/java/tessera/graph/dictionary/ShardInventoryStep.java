package tessera.graph.dictionary;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import tessera.core.step.Step;
import tessera.core.step.TaskThreads;
import tessera.protocol.Wire;

/** A worker's part in {@link DictionaryCommand.Survey}. */
record ShardInventoryStep(Report own) implements Step {
  /**
   * What one worker holds.
   *
   * @param layout the fingerprint of the layout that its shards belong to
   */
  record Inventory(int worker, long layout, List<Integer> shards, List<Integer> splits) {}

  /** There is more than one layout only if a worker missed an epoch that loaded the input anew. */
  record Report(Map<Long, ShardLayout> layouts, List<Inventory> inventories) {}

  @Override
  public void send(TaskThreads threads) {}

  @Override
  public byte[] finish(TaskThreads threads) {
    return Wire.encode(Report.class, own);
  }

  @Override
  public byte[] combine(byte[] report, byte[] other) {
    Report one = Wire.decode(Report.class, report);
    Report two = Wire.decode(Report.class, other);
    Map<Long, ShardLayout> layouts = new TreeMap<>(one.layouts);
    layouts.putAll(two.layouts);
    return Wire.encode(
        Report.class,
        new Report(
            layouts, Stream.concat(one.inventories.stream(), two.inventories.stream()).toList()));
  }
}
