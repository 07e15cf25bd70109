package tessera.core.checkpoint;

import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import tessera.core.checkpoint.RestorePlan.Result;
import tessera.core.shuffle.EpochContext;
import tessera.core.step.Step;
import tessera.core.step.TaskThreads;
import tessera.core.store.Manifest;
import tessera.core.store.SavedFileReader;
import tessera.core.store.SegmentSearch;
import tessera.core.store.SegmentSearch.BadCopy;
import tessera.core.store.WorkerStore;
import tessera.protocol.SavedFileName;
import tessera.protocol.Wire;

/**
 * One worker's part in a restore: it finds each segment of its chains, and applies them in order.
 */
public final class RestoreStep implements Step {
  /** Takes the next segment of a chain, whose checksum was good. */
  @FunctionalInterface
  public interface Target {
    void restore(int table, int partition, InputStream segment) throws IOException;
  }

  private final Target tables;
  private final RestorePlan.Command command;
  private final SavedFileReader reader;
  private final Map<SavedFileName, Manifest.SavedFile> files = new HashMap<>();
  private final Queue<BadCopy> bad = new ConcurrentLinkedQueue<>();
  private final Queue<SavedFileName> lost = new ConcurrentLinkedQueue<>();
  private final Queue<SavedFileName> unavailable = new ConcurrentLinkedQueue<>();

  /** An empty command restores nothing. */
  public RestoreStep(EpochContext context, WorkerStore store, Target tables, byte[] command) {
    this.tables = tables;
    this.command =
        command.length == 0
            ? new RestorePlan.Command(List.of(), List.of(), Map.of())
            : Wire.decode(RestorePlan.Command.class, command);
    reader = SavedFileReader.inEpoch(context, store, this.command.addresses());
    this.command.files().forEach(file -> files.put(file.name(), file));
  }

  @Override
  public void run(TaskThreads threads) throws IOException {
    List<List<Manifest.Chain>> partitions =
        List.copyOf(
            command.chains().stream()
                .collect(Collectors.groupingBy(Manifest.Chain::partition))
                .values());
    threads.forEach(
        partitions.size(),
        (thread, item) -> {
          for (Manifest.Chain chain : partitions.get(item)) {
            for (Manifest.Segment segment : chain.segments()) {
              thread.checkAborted();
              if (!restore(chain, segment)) {
                return;
              }
            }
          }
        });
  }

  @Override
  public byte[] finish(TaskThreads threads) {
    return Wire.encode(
        Result.class,
        new Result(bad.stream().distinct().toList(), List.copyOf(lost), List.copyOf(unavailable)));
  }

  @Override
  public byte[] combine(byte[] report, byte[] other) {
    return Wire.combine(Result.class, report, other, Result::plus);
  }

  /** Returns whether the segment was found. */
  private boolean restore(Manifest.Chain chain, Manifest.Segment segment) throws IOException {
    Manifest.SavedFile file = Objects.requireNonNull(files.get(segment.file()));
    SegmentSearch search = new SegmentSearch(reader, file, segment, bad::add);
    Optional<InputStream> bytes = search.find();
    if (bytes.isEmpty()) {
      (search.hasSilentHolders() ? unavailable : lost).add(file.name());
      return false;
    }
    tables.restore(chain.table(), chain.partition(), bytes.get());
    search.release();
    return true;
  }
}
