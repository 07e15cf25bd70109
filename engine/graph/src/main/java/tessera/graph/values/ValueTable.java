package tessera.graph.values;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import tessera.api.BadInputException;
import tessera.core.input.Split;
import tessera.core.kernel.KernelInput;
import tessera.core.step.Step;
import tessera.core.step.Steps;
import tessera.core.step.TaskThread;
import tessera.core.table.OwnedTables;
import tessera.formats.edges.EdgeReader;
import tessera.graph.VertexValues;
import tessera.graph.dictionary.TextIds;
import tessera.graph.names.NamedIds;
import tessera.protocol.Failure;
import tessera.protocol.Placement;
import tessera.protocol.Wire;

/** An earlier job's results. Loading only deals out the splits; kernels read them when they ask. */
public final class ValueTable implements KernelInput {
  private static final long SPLIT_BYTES = 8 << 20;

  /** One worker's splits, by partition. */
  private record Dealt(Map<Integer, List<Split>> splits) {}

  private final VertexValues values;
  private final EdgeReader source;
  private volatile Dealt dealt = new Dealt(Map.of());

  public ValueTable(VertexValues values, EdgeReader source) {
    this.values = values;
    this.source = source;
  }

  @Override
  public Views attach(OwnedTables tables, Placement placement, int worker) {
    return run -> view(run.partition(), run.thread());
  }

  private VertexValues.View view(int partition, TaskThread thread) {
    return (graphIds, visitor) -> {
      if (graphIds instanceof NamedIds) {
        throw new BadInputException(
            values.location()
                + ": earlier results cannot be read when the list of vertices gives them names");
      }
      for (Split split : dealt.splits.getOrDefault(partition, List.of())) {
        try {
          if (graphIds instanceof TextIds text) {
            text.readValues(source, split, visitor);
            continue;
          }
          source.read(
              split,
              EdgeReader.Columns.VALUES,
              (ids, _, numbers, count) -> {
                thread.checkAborted();
                for (int i = 0; i < count; i++) {
                  visitor.visit(ids[i], numbers[i]);
                }
              });
        } catch (IOException e) {
          // Placed, so that it counts as a fault of storage and not as a bug in the kernel.
          throw new Failure.At("reading " + split.location(), e);
        }
      }
    };
  }

  @Override
  public Loaded load(Steps steps, Optional<Loaded> recorded) throws IOException {
    List<Split> splits = source.split(values.location(), SPLIT_BYTES);
    List<String> files =
        splits.stream().map(split -> split.location() + '\n' + split.version()).toList();
    byte[] fingerprint = Wire.encode(Integer.class, files.hashCode());
    if (recorded.filter(before -> !Arrays.equals(before.layout(), fingerprint)).isPresent()) {
      throw new BadInputException(
          values.location() + ": changed since the job began, so the job must start anew");
    }
    Placement placement = steps.placement();
    Map<Integer, Dealt> byWorker = new TreeMap<>();
    for (int worker = 0; worker < placement.workers(); worker++) {
      byWorker.put(worker, new Dealt(new TreeMap<>()));
    }
    for (int i = 0; i < splits.size(); i++) {
      int partition = (int) ((long) i * placement.partitions() / splits.size());
      Objects.requireNonNull(byWorker.get(placement.ownerOf(partition)))
          .splits
          .computeIfAbsent(partition, _ -> new ArrayList<>())
          .add(splits.get(i));
    }
    Map<Integer, byte[]> own = new TreeMap<>();
    byWorker.forEach((worker, its) -> own.put(worker, Wire.encode(Dealt.class, its)));
    steps.run(new byte[0], own);
    return new Loaded(Map.of(), fingerprint);
  }

  @Override
  public Step step(Placement placement, int worker, byte[] common, byte[] own) {
    dealt = Wire.decode(Dealt.class, own);
    return Step.reporting(new byte[0]);
  }

  @Override
  public long bytes() {
    return 0;
  }

  @Override
  public String name() {
    return values.name();
  }
}
