package tessera.core.kernel.output;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.core.job.RoundCommand;
import tessera.core.job.RoundReport;
import tessera.core.spi.FileStore;
import tessera.core.stage.Stage;
import tessera.protocol.Wire;
import tessera.protocol.WireException;
import tessera.protocol.encoding.Bytes;

/**
 * Makes each partition's share of the output a task that is done once, as one worker sees it in one
 * epoch.
 *
 * <pre>
 * to do --the kernel has returned, and its files are durable--&gt; written
 * written --its commit marker is durable beside them--&gt; done
 * done --any later epoch runs the same pass on the same checkpoint--&gt; reported from the commit marker
 * </pre>
 *
 * <p>A kernel that changed a table gets no commit marker, since the changes go with its epoch.
 * Nothing rests on kernels being deterministic: a commit marker's name covers the checkpoint and
 * all else that a kernel is given, so all parts that count were made from the same data. A stale
 * worker's commit marker is thus as good as any other, and its files still win only by being named
 * in a report of the present epoch.
 */
public final class CommitMarkers {
  private static final Logger LOG = LoggerFactory.getLogger(CommitMarkers.class);

  /**
   * What one run of a kernel has made.
   *
   * @param aggregates its updates of those
   * @param parts by their numbers
   */
  public record CommitMarker(
      RoundReport aggregates, Map<Integer, PartitionParts.Committed> parts) {}

  private final FileStore files;
  private final long job;
  private final long loadEpoch;
  private final AtomicInteger count = new AtomicInteger();

  // The checkpoints that the tables equal, until a round changes them. The empty one has the id 0.
  private OptionalLong restored = OptionalLong.empty();
  private OptionalLong latest = OptionalLong.empty();

  /**
   * For a job's code and input.
   *
   * @param job a hash of its jar and options
   * @param loadEpoch the epoch whose load is recorded
   */
  public CommitMarkers(FileStore files, long job, long loadEpoch) {
    this.files = files;
    this.job = job;
    this.loadEpoch = loadEpoch;
  }

  /** This epoch's tables have been restored. */
  public void restored(long checkpoint, long epoch) {
    saved(checkpoint);
    restored = epoch == loadEpoch ? OptionalLong.empty() : latest;
  }

  /** The tables have been pinned for a checkpoint. */
  public void saved(long checkpoint) {
    latest = OptionalLong.of(checkpoint);
  }

  /** How many this epoch has found or written. Callable from any thread. */
  public int count() {
    return count.get();
  }

  /**
   * Called for every round. Empty unless it is a pass that begins at a checkpoint.
   *
   * @param unsaved a hash of what its kernels can read, and neither the checkpoint nor the load
   *     fixes
   */
  public Optional<OfPass> begin(RoundCommand command, LongSupplier unsaved) {
    Optional<OfPass> pass =
        command.numbered() || latest.isEmpty()
            ? Optional.empty()
            : Optional.of(new OfPass(command, unsaved.getAsLong(), restored, latest.getAsLong()));
    restored = OptionalLong.empty();
    latest = restored;
    return pass;
  }

  /** The commit markers of one pass. Safe for any thread. One that is lost costs only its task. */
  public final class OfPass {
    private final RoundCommand command;
    private final long unsaved;
    private final OptionalLong readUnder;
    private final long writtenUnder;

    private OfPass(RoundCommand command, long unsaved, OptionalLong readUnder, long writtenUnder) {
      this.command = command;
      this.unsaved = unsaved;
      this.readUnder = readUnder;
      this.writtenUnder = writtenUnder;
    }

    /** What an earlier epoch has made of a partition, on any worker. */
    public Optional<CommitMarker> find(int partition) {
      if (readUnder.isEmpty()) {
        return Optional.empty();
      }
      String location = locationOf(readUnder.getAsLong(), partition);
      try {
        long length = files.describe(location).map(FileStore.Entry::bytes).orElse(0L);
        byte[] bytes = length == 0 ? new byte[0] : files.read(location, 0, Math.toIntExact(length));
        int end = bytes.length - Integer.BYTES;
        if (end <= 0 || Bytes.getInt(bytes, end) != Bytes.checksum(bytes, end)) {
          return Optional.empty();
        }
        CommitMarker commitMarker = Wire.decode(CommitMarker.class, Arrays.copyOf(bytes, end));
        for (var part : commitMarker.parts.entrySet()) {
          String name =
              RoundCommand.digitsOf(part.getKey()) + part.getValue().keptSuffix().orElseThrow();
          if (files.describe(command.partPrefix() + name).isEmpty()) {
            return Optional.empty();
          }
        }
        count.incrementAndGet();
        return Optional.of(commitMarker);
      } catch (IOException | UncheckedIOException | WireException e) {
        LOG.warn("cannot read {}: {}", location, e.toString());
        return Optional.empty();
      }
    }

    /** Once these files are durable. */
    public void write(
        int partition, RoundReport aggregates, Map<Integer, PartitionParts.Committed> parts) {
      Map<Integer, PartitionParts.Committed> named = new TreeMap<>();
      parts.forEach(
          (number, part) ->
              named.put(
                  number,
                  new PartitionParts.Committed(
                      Optional.of(part.keptSuffix().orElse(command.partSuffix())),
                      part.checksum())));
      byte[] encoded = Wire.encode(CommitMarker.class, new CommitMarker(aggregates, named));
      byte[] bytes = Arrays.copyOf(encoded, encoded.length + Integer.BYTES);
      Bytes.putInt(bytes, encoded.length, Bytes.checksum(encoded, encoded.length));
      String location = locationOf(writtenUnder, partition);
      try {
        files.write(location, bytes);
        count.incrementAndGet();
      } catch (IOException | UncheckedIOException e) {
        LOG.warn("cannot write {}: {}", location, e.toString());
      }
    }

    /** It ends with an epoch, as the name of every staged file does. */
    private String locationOf(long checkpoint, int partition) {
      long key =
          LongStream.of(
                  checkpoint, unsaved, command.round(), command.kernel(), command.writingRound())
              .reduce(Stage.hash(job, command.argument()), Stage::hash);
      String staging = command.partPrefix().substring(0, command.partPrefix().lastIndexOf('/') + 1);
      return staging
          + "_done-"
          + RoundCommand.digitsOf(partition)
          + "-"
          + Long.toHexString(key)
          + "-"
          + Long.toHexString(loadEpoch);
    }
  }
}
