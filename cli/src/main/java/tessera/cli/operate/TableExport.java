package tessera.cli.operate;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import tessera.api.Output;
import tessera.cli.command.Exit;
import tessera.cli.command.Interruption;
import tessera.client.ProtocolClient;
import tessera.client.PublishedTable;
import tessera.client.TableSnapshot;
import tessera.core.job.RoundCommand;
import tessera.core.kernel.output.PartFile;
import tessera.core.output.Claims;
import tessera.core.output.Lease;
import tessera.core.output.OutputDirectory;
import tessera.core.output.Publication;
import tessera.core.spi.FileStore;
import tessera.formats.Storage;
import tessera.net.LoopScheduler;
import tessera.protocol.Volumes;

/**
 * Writes one version of a published table to a directory, by the protocol that a job's output
 * follows: claim the directory, stage the files, and publish them with {@code _SUCCESS} last.
 */
final class TableExport {
  private final FileStore files;
  private final Output output;

  /** Counts from where a job's epochs begin, so that staged names look alike. */
  private long attempts = 1L << 38;

  private boolean keepsStaging;
  private boolean done;

  TableExport(FileStore files, Output output) {
    this.files = files;
    this.output = output;
  }

  void write(PublishedTable table) throws IOException {
    // A missing table is refused before the directory is made.
    String owner = "export-of-" + ProtocolClient.infoOf(table.snapshot()).name();
    Volumes.NONE.requireMounted(output.location(), files.mounts());
    Claims.Known none = new Claims.Known(Map.of(), List.of());
    Claims claims = new Claims(files, none, TableExport::sleep);
    long seed = new SecureRandom().nextLong();
    long claim = claims.acquire(output.location(), output.overwrite(), owner, seed, _ -> {});
    OutputDirectory directory = new OutputDirectory(files, output.location(), claim);
    try (LoopScheduler scheduler = new LoopScheduler(_ -> {});
        Interruption _ = new Interruption(() -> interrupt(directory))) {
      Lease lease = Lease.start(scheduler, directory, Volumes.NONE, 0, _ -> {});
      try {
        Map<String, String> winners = table.readLatest(version -> stage(version, directory));
        lease.close();
        commit(directory, directory.prepare(winners, output.overwrite(), attempts));
      } finally {
        lease.close();
        clearUp(directory);
      }
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private synchronized void commit(OutputDirectory directory, Publication publication)
      throws IOException {
    // If this fails, the staged files may be all that is left of either output.
    keepsStaging = true;
    directory.publishPatiently(publication, TableExport::sleep);
    keepsStaging = false;
    done = true;
  }

  /** Waits for a commit that has begun. */
  private synchronized int interrupt(OutputDirectory directory) {
    clearUp(directory);
    System.err.println(
        done
            ? "The export had finished already."
            : keepsStaging
                ? "Interrupted. The new files are kept; repeat the command to finish the commit."
                : "Interrupted.");
    return done ? Exit.SUCCESS : Exit.FAILURE;
  }

  private synchronized void clearUp(OutputDirectory directory) {
    try {
      if (!keepsStaging) {
        files.delete(directory.staging());
      }
    } catch (IOException | UncheckedIOException _) {
      // Whoever commits there next removes it.
    }
  }

  private static void sleep(Duration delay) {
    LockSupport.parkNanos(delay.toNanos());
  }

  /** Returns each file's staged name by its final name. A shard becomes a part. */
  private Map<String, String> stage(TableSnapshot version, OutputDirectory directory) {
    attempts++;
    String extension = output.format().extension() + output.compression().extension();
    Map<String, String> winners = new TreeMap<>();
    Map<String, Integer> checksums = new TreeMap<>();

    Output declared =
        new Output(
            output.location(),
            output.overwrite(),
            output.format(),
            output.compression(),
            0,
            "",
            ProtocolClient.infoOf(version).declaredColumns());
    try {
      for (Map.Entry<String, byte[]> file : version.files().entrySet()) {
        winners.put(file.getKey(), directory.stage(file.getKey(), file.getValue(), attempts));
      }
      for (int shard = 0; shard < version.shards(); shard++) {
        String part = "part-" + RoundCommand.digitsOf(shard);
        String staged = part + "-" + Long.toHexString(attempts);
        String path = directory.staging() + "/" + staged;
        try (PartFile lines = PartFile.of(files, path, declared, Storage.output())) {
          Output.Lines checked = lines.checked();
          version.scanShard(shard, row -> row.writeTo(checked));
          if (lines.commit()) {
            winners.put(part + extension, staged);
            checksums.put(staged, lines.checksum());
          }
        }
      }
      directory.recordChecksums(checksums, attempts);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return winners;
  }
}
