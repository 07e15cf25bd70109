package tessera.cli.operate;

import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import picocli.CommandLine.Option;
import tessera.cli.command.Numbers;
import tessera.client.Client;
import tessera.client.ProtocolClient;
import tessera.core.backup.BackupClient;
import tessera.core.backup.BackupDirectory;
import tessera.core.job.Arguments;
import tessera.formats.Storage;
import tessera.protocol.Reply;
import tessera.protocol.Request;

/** What {@code backup} and {@code restore} share. */
final class TransferOptions {
  private static final long REPORT_INTERVAL_NANOS = Duration.ofSeconds(5).toNanos();

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "Gives up once a fault has stopped all progress for so long. Default: 300.")
  Duration timeout = Duration.ofMinutes(5);

  /** A relative path starts from the current directory. */
  static String resolve(String location) {
    return Arguments.resolve(Path.of("").toAbsolutePath().toString(), location);
  }

  static BackupDirectory directoryAt(String location) {
    return new BackupDirectory(Storage.files(), resolve(location));
  }

  /** One that reports its progress on standard error every few seconds. */
  BackupClient clientFor(BackupDirectory directory, ProtocolClient client) {
    BackupClient.Session session =
        new BackupClient.Session() {
          private long reportedNanos = System.nanoTime();

          @Override
          public Reply ask(Request request) {
            return Client.await(client.withTimeout(timeout).send(request));
          }

          @Override
          public void sleep(Duration delay) {
            LockSupport.parkNanos(delay.toNanos());
          }

          @Override
          public long nowNanos() {
            return System.nanoTime();
          }

          @Override
          public void progress(Reply.Transferring progress) {
            if (System.nanoTime() - reportedNanos >= REPORT_INTERVAL_NANOS) {
              reportedNanos = System.nanoTime();
              if (progress.totalBytes() == 0 && !progress.problem().isEmpty()) {
                System.err.println(progress.problem());
                return;
              }
              System.err.printf(
                  "Copied %s of %s%s%n",
                  Numbers.bytes(progress.copiedBytes()),
                  Numbers.bytes(progress.totalBytes()),
                  progress.problem().isEmpty() ? "" : "; " + progress.problem());
            }
          }
        };
    return new BackupClient(directory, session, timeout);
  }
}
