package tessera.graph.values;

import java.io.IOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tessera.api.FileInput;
import tessera.core.input.BadRecords;
import tessera.core.input.LocalFiles;
import tessera.core.input.Scan;
import tessera.core.input.Split;
import tessera.core.input.SplitRead;
import tessera.core.kernel.KernelInput;
import tessera.core.spi.FileStore;
import tessera.core.stage.OwnedSplits;
import tessera.core.stage.OwnedSplits.Layout;
import tessera.core.step.Step;
import tessera.core.step.Steps;
import tessera.core.step.TaskThread;
import tessera.formats.edges.EdgeReader;
import tessera.protocol.Placement;

/**
 * An input whose load deals out the splits, and keeps nothing of them. Kernels read them when they
 * ask. An edit may keep a local file's version, so the first load takes their checksums.
 *
 * <p>A checksum covers the bytes that were read, which depend on how a kernel will ask. So the load
 * lists all splits once for each {@link Reading}.
 */
abstract class UnreadSplits implements KernelInput {
  /** One way in which kernels may read a split. */
  interface Reading {
    long checksumOf(Split split, TaskThread thread) throws IOException;
  }

  final EdgeReader source;

  /** Each with the number of its reading. */
  private final OwnedSplits<Integer> splits;

  private final String name;
  private final FileInput input;
  private final Optional<FileStore> store;
  private final List<Reading> readings;

  /** Without a store and readings, it takes no checksums. */
  UnreadSplits(
      String name,
      FileInput input,
      EdgeReader source,
      Optional<FileStore> store,
      List<Reading> readings,
      LocalFiles files) {
    this.name = name;
    this.input = input;
    this.source = source;
    this.store = store;
    this.readings = readings;
    splits = new OwnedSplits<>(files, (_, _, _) -> this::loadSplit);
  }

  private OwnedSplits.Read<Integer> loadSplit(SplitRead task, TaskThread thread)
      throws IOException {
    if (!task.isFirstRead() || !task.split().isLocal() || readings.isEmpty()) {
      return OwnedSplits.Read.deferred(task.input(), task);
    }
    long checksum =
        readings.get(task.input()).checksumOf(task.split().skippingBadRecords(), thread);
    return new OwnedSplits.Read<>(
        task.input(), new SplitRead.Outcome(checksum, BadRecords.NONE, new byte[0]));
  }

  private List<Split> list(Steps steps, long splitBytes) throws IOException {
    return bind(steps, input, source.split(input, splitBytes));
  }

  /** In the driver: the splits with their dialects, if every reading has the same. */
  List<Split> bind(Steps steps, FileInput files, List<Split> listed) throws IOException {
    return listed;
  }

  /** Throws if the files cannot be what was meant. */
  void check(List<Split> listed) {}

  /** Those of a partition that this worker owns. */
  public List<Split> splitsOf(int partition) {
    return splits.of(partition).stream()
        .filter(held -> held.contents() == 0)
        .map(OwnedSplits.Held::split)
        .toList();
  }

  /** Takes the checksums of a read of all the {@link #splitsOf}, and throws if one has changed. */
  public void verify(int partition, List<Integer> checksums) {
    List<OwnedSplits.Held<Integer>> all = splits.of(partition);
    for (int split = 0; split < checksums.size(); split++) {
      int at = split;
      while (!all.get(at).has(checksums.get(split)) && at + checksums.size() < all.size()) {
        at += checksums.size();
      }
      all.get(at).verify(checksums.get(split));
    }
  }

  @Override
  public Loaded load(Steps steps, Optional<Loaded> recorded) throws IOException {
    if (recorded.isPresent()) {
      Layout layout = Layout.decode(recorded.get().layout());
      OwnedSplits.reload(steps, bytes -> forEachReading(list(steps, bytes)), layout, input.name());
      return recorded.get();
    }
    Scan once = Scan.list(bytes -> List.of(list(steps, bytes)), steps.placement());
    check(once.splits());
    Scan.Source all = _ -> forEachReading(once.splits());
    Scan scan =
        Scan.list(
            store.map(files -> Scan.Source.watching(once.splits(), files, all)).orElse(all),
            once.splitBytes());
    int[] dealt = once.assignToPartitions(steps.placement());
    int[] partitions = new int[scan.splits().size()];
    Arrays.setAll(partitions, split -> dealt[split % dealt.length]);
    Layout layout = OwnedSplits.load(steps, scan, partitions, new byte[0]).layout();
    return new Loaded(Map.of(), layout.encode());
  }

  private List<List<Split>> forEachReading(List<Split> listed) {
    boolean summed = !readings.isEmpty() && listed.stream().anyMatch(Split::isLocal);
    return Collections.nCopies(summed ? readings.size() : 1, listed);
  }

  @Override
  public Step step(Placement placement, int worker, byte[] common, byte[] own) {
    return splits.step(placement, worker, common, own);
  }

  @Override
  public boolean isReadByKernels() {
    return !readings.isEmpty();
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
