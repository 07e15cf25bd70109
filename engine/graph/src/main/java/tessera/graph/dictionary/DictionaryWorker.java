package tessera.graph.dictionary;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import tessera.core.step.Step;
import tessera.graph.source.SplitQueue;
import tessera.protocol.Placement;
import tessera.protocol.Wire;

/**
 * A worker's side of the dictionary: makes the step for each command, and keeps what they leave.
 */
final class DictionaryWorker {
  private final TextInput input;

  /** The splits that this worker has read, as numbers. Only whole ones are ever here. */
  private final Map<Integer, EncodedEdges> splits = new ConcurrentHashMap<>();

  /** Whole shards, all of {@link #layout}. */
  private volatile Map<Integer, Shard> shards = new ConcurrentHashMap<>();

  private volatile @Nullable ShardLayout layout;
  private volatile @Nullable Dictionary dictionary;

  /** The last step, if the very next one is to continue its work. */
  private volatile @Nullable Step unfinished;

  DictionaryWorker(TextInput input) {
    this.input = input;
  }

  Step step(Placement placement, int worker, byte[] common, byte[] own) {
    Step previous = unfinished;
    unfinished = null;
    Placement.Machine machine = placement.machines().get(worker);
    switch (Wire.decode(DictionaryCommand.class, common)) {
      case DictionaryCommand.Scan scan -> {
        splits.clear();
        adopt(null);
        return keep(
            new ScanStep(
                encoding(worker, own, machine, scan.hashSeed()),
                scan.samples(),
                placement.workers()));
      }
      case DictionaryCommand.Collect collect -> {
        EncodingPass encoding =
            previous instanceof ScanStep scan
                ? scan.encoding()
                : encoding(worker, own, machine, collect.hashSeed());
        // New shards are not surveyed until they have a layout.
        Map<Integer, Shard> target = collect.build() ? new ConcurrentHashMap<>() : shards;
        return keep(new CollectStep(collect, encoding, worker, target));
      }
      case DictionaryCommand.Resolve resolve -> {
        CollectStep collected = (CollectStep) Objects.requireNonNull(previous);
        adopt(resolve.layout());
        shards.putAll(collected.builtShards());
        return new ResolveStep(collected, resolve.layout(), splits);
      }
      case DictionaryCommand.Survey _ -> {
        return new ShardInventoryStep(survey(worker));
      }
      case DictionaryCommand.Replicate replicate -> {
        adopt(replicate.layout());
        dictionary = new Dictionary(replicate.layout(), replicate.servers(), shards);
        return new ReplicateStep(Wire.decode(Replicas.Instructions.class, own), shards);
      }
    }
  }

  /** The dictionary of the current epoch. */
  Dictionary dictionary() {
    return Objects.requireNonNull(dictionary, "the dictionary has not been loaded");
  }

  EncodedEdges split(int index) {
    return Objects.requireNonNull(splits.get(index), "a split that another worker has read");
  }

  /** Callable from any thread. */
  long bytes() {
    return splits.values().stream().mapToLong(EncodedEdges::bytes).sum()
        + shards.values().stream().mapToLong(Shard::bytes).sum();
  }

  private Step keep(Step step) {
    unfinished = step;
    return step;
  }

  private EncodingPass encoding(int worker, byte[] own, Placement.Machine machine, long hashSeed) {
    return new EncodingPass(
        input, new SplitQueue(worker, own, machine.threads()), machine, hashSeed);
  }

  /** Drops the shards if they were cut for another layout. */
  private void adopt(@Nullable ShardLayout next) {
    ShardLayout current = layout;
    if (current == null || next == null || current.fingerprint() != next.fingerprint()) {
      shards = new ConcurrentHashMap<>();
      dictionary = null;
    }
    layout = next;
  }

  private ShardInventoryStep.Report survey(int worker) {
    ShardLayout current = layout;
    long fingerprint = current == null ? 0 : current.fingerprint();
    return new ShardInventoryStep.Report(
        current == null ? Map.of() : Map.of(fingerprint, current),
        List.of(
            new ShardInventoryStep.Inventory(worker, fingerprint, sorted(shards), sorted(splits))));
  }

  private static List<Integer> sorted(Map<Integer, ?> held) {
    return held.keySet().stream().sorted().toList();
  }
}
