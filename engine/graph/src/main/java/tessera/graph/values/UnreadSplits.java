package tessera.graph.values;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tessera.api.FileInput;
import tessera.core.input.LocalFiles;
import tessera.core.input.Scan;
import tessera.core.input.Split;
import tessera.core.kernel.KernelInput;
import tessera.core.stage.OwnedSplits;
import tessera.core.stage.OwnedSplits.Layout;
import tessera.core.step.Step;
import tessera.core.step.Steps;
import tessera.formats.edges.EdgeReader;
import tessera.protocol.Placement;

/** An input whose load only deals out the splits. Kernels read them when they ask. */
abstract class UnreadSplits implements KernelInput {
  final EdgeReader source;
  final OwnedSplits<Split> splits;
  private final String name;
  private final FileInput input;

  UnreadSplits(String name, FileInput input, EdgeReader source, LocalFiles files) {
    splits =
        new OwnedSplits<>(
            files, (_, _, _) -> (read, _) -> OwnedSplits.Read.deferred(read.split(), read));
    this.name = name;
    this.input = input;
    this.source = source;
  }

  /** Throws if the files cannot be what was meant. */
  void check(List<Split> listed) {}

  /** Those of a partition that this worker owns. */
  public List<Split> splitsOf(int partition) {
    return splits.of(partition).stream().map(OwnedSplits.Held::split).toList();
  }

  @Override
  public Loaded load(Steps steps, Optional<Loaded> recorded) throws IOException {
    Scan.Source files =
        splitBytes -> {
          List<Split> listed = source.split(input, splitBytes);
          if (recorded.isEmpty()) {
            check(listed);
          }
          return List.of(listed);
        };
    if (recorded.isPresent()) {
      Layout layout = Layout.decode(recorded.get().layout());
      OwnedSplits.reload(steps, files, layout, input.name());
      return recorded.get();
    }
    Scan scan = Scan.list(files, steps.placement());
    int[] partitions = scan.assignToPartitions(steps.placement());
    Layout layout = OwnedSplits.load(steps, scan, partitions, new byte[0]).layout();
    return new Loaded(Map.of(), layout.encode());
  }

  @Override
  public Step step(Placement placement, int worker, byte[] common, byte[] own) {
    return splits.step(placement, worker, common, own);
  }

  @Override
  public long bytes() {
    return 0;
  }

  @Override
  public String name() {
    return name;
  }
}
