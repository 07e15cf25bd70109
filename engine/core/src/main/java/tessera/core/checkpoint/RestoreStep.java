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
import tessera.core.checkpoint.RestorePlan.BadCopy;
import tessera.core.checkpoint.RestorePlan.Result;
import tessera.core.shuffle.EpochContext;
import tessera.core.step.Step;
import tessera.core.step.TableState;
import tessera.core.step.TaskThreads;
import tessera.protocol.CheckpointFileName;
import tessera.protocol.Wire;

/**
 * One worker's part in a restore: it finds each segment of its chains, and applies them in order.
 */
public final class RestoreStep implements Step {
  private final TableState tableState;
  private final RestorePlan.Command command;
  private final CheckpointReader reader;
  private final Map<CheckpointFileName, Manifest.CheckpointFile> checkpointFiles = new HashMap<>();
  private final Queue<BadCopy> bad = new ConcurrentLinkedQueue<>();
  private final Queue<CheckpointFileName> lost = new ConcurrentLinkedQueue<>();
  private final Queue<CheckpointFileName> unavailable = new ConcurrentLinkedQueue<>();

  /** An empty command restores nothing. */
  public RestoreStep(
      EpochContext context, CheckpointStore store, TableState tableState, byte[] command) {
    this.tableState = tableState;
    this.command =
        command.length == 0
            ? new RestorePlan.Command(List.of(), List.of(), Map.of())
            : Wire.decode(RestorePlan.Command.class, command);
    reader = CheckpointReader.inEpoch(context, store, this.command.addresses());
    this.command
        .checkpointFiles()
        .forEach(checkpointFile -> checkpointFiles.put(checkpointFile.name(), checkpointFile));
  }

  @Override
  public void send(TaskThreads threads) throws IOException {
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
    Result both = Wire.decode(Result.class, report).plus(Wire.decode(Result.class, other));
    return Wire.encode(Result.class, both);
  }

  /** Returns whether the segment was found. */
  private boolean restore(Manifest.Chain chain, Manifest.Segment segment) throws IOException {
    Manifest.CheckpointFile checkpointFile =
        Objects.requireNonNull(checkpointFiles.get(segment.checkpointFile()));
    SegmentSearch search = new SegmentSearch(reader, checkpointFile, segment, bad::add);
    Optional<InputStream> bytes = search.find();
    if (bytes.isEmpty()) {
      (search.hasSilentHolders() ? unavailable : lost).add(checkpointFile.name());
      return false;
    }
    tableState.restore(chain.table(), chain.partition(), bytes.get());
    search.release();
    return true;
  }
}
