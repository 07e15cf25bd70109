package tessera.core.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import tessera.api.BadInputException;
import tessera.core.spi.FileStore;
import tessera.internal.volume.Mounts;
import tessera.protocol.Fault;
import tessera.protocol.Reply;
import tessera.protocol.Request;

/** An empty store, whose failures each take 10 s. */
class BackupClientTest implements BackupClient.Session {
  private Duration now = Duration.ZERO;
  private Mounts mounts = Mounts.NONE;

  @Test
  void backupAndRestoreWaitForAStoreThatIsDownAsTheyBegin() {
    IOException down = new IOException("503");
    assertThatThrownBy(() -> clientFor(down, 40).backUp(1, "job", Request.BackUp.Kind.ANY))
        .hasMessage("the cluster was asked");
    assertThatThrownBy(clientFor(down, 80)::open).hasMessageContaining("there is no backup");
  }

  @Test
  void timeoutIncludesTheTimeThatFailuresTake() {
    assertThatThrownBy(clientFor(new IOException("503"), 9999)::open).hasMessage("503");
    assertThat(now.toSeconds()).isBetween(300L, 311L);
  }

  @Test
  void refusalIsNotWaitedFor() {
    assertThatThrownBy(clientFor(new AccessDeniedException("saved"), 40)::open).hasMessage("saved");
    assertThat(now).hasSeconds(10);
  }

  @Test
  void mistypedBucketIsBadInputAndIsNotWaitedFor() {
    IOException denial = new FileSystemException("s3://a/b", null, "no such bucket");
    denial.initCause(new NoSuchFileException("s3://a/b"));
    assertThatThrownBy(clientFor(denial, 9999)::open)
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("no such bucket");
    assertThat(now).hasSeconds(10);
  }

  @Test
  void missingCredentialsAreNotWaitedFor() {
    IOException missing = new Fault.UnknownStore("s3://a/b").tag(new IOException("no credentials"));
    assertThatThrownBy(clientFor(missing, 40)::open).isSameAs(missing);
  }

  @Test
  void backupWritesNothingBelowAMountPointThatIsKnownToBeBare() {
    mounts =
        (Mounts)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Mounts.class},
                (_, _, _) -> {
                  throw new IOException("/saved is not mounted");
                });

    assertThatThrownBy(
            () -> clientFor(new IOException(), 0).backUp(1, "job", Request.BackUp.Kind.ANY))
        .hasMessage("/saved is not mounted");
  }

  private BackupClient clientFor(IOException failure, long untilSeconds) {
    Object files =
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {FileStore.class},
            (_, method, _) -> {
              if (now.toSeconds() < untilSeconds) {
                sleep(Duration.ofSeconds(10));
                throw failure;
              }
              return switch (method.getName()) {
                case "list" -> List.of();
                case "mounts" -> mounts;
                default -> Optional.empty();
              };
            });
    BackupDirectory directory = new BackupDirectory((FileStore) files, "/saved");
    return new BackupClient(directory, this, Duration.ofMinutes(5));
  }

  @Override
  public Reply ask(Request request) {
    throw new IllegalStateException("the cluster was asked");
  }

  @Override
  public void sleep(Duration delay) {
    now = now.plus(delay);
  }

  @Override
  public long nowNanos() {
    return now.toNanos();
  }
}
