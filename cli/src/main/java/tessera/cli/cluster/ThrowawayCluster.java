package tessera.cli.cluster;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import tessera.api.BadInputException;
import tessera.client.ProtocolClient;
import tessera.client.RequestException;
import tessera.formats.Storage;
import tessera.net.cluster.ClusterDirectory;
import tessera.protocol.Reply;

/**
 * Local processes for one job, removed afterwards with all their state.
 *
 * <p>One that dies is started again, a few times. If their owner is killed they notice: the workers
 * halt, and the controller clears up.
 */
public final class ThrowawayCluster implements AutoCloseable {
  /** An empty file, without which no controller removes its cluster's directory. */
  private static final String MARKER = "throwaway";

  /** If its owner makes this in the cluster's private directory, jobs wait for a debugger. */
  public static final String DEBUG_FOLDER = "throwaway-debug";

  private static final int MOST_LIVES = 6;
  private static final Duration CANCEL_PATIENCE = Duration.ofSeconds(5);

  private static final Duration COMMIT_POLL = Duration.ofMillis(100);

  /** Long enough for a controller that dies in a commit to be started again. */
  private static final Duration RESTART_PATIENCE = Duration.ofSeconds(60);

  private final Path home;
  private final ClusterDirectory directory;
  private final LocalCluster local;

  private final Map<String, Process> processes = new LinkedHashMap<>();
  private final Map<String, Integer> lives = new HashMap<>();
  private Optional<String> collapse = Optional.empty();
  private boolean closed;

  /** Makes the directory and starts nothing. A size of 0 is chosen to fit the machine. */
  public ThrowawayCluster(int workers, int threads, int fewestWorkers) throws IOException {

    ClusterSize size = ClusterSize.fitting(workers, threads, fewestWorkers);
    String temporary = System.getenv().getOrDefault("TMPDIR", "");
    Path parent = Path.of(temporary.isEmpty() ? System.getProperty("java.io.tmpdir") : temporary);
    home = Files.createTempDirectory(parent, "tessera-").toRealPath();
    directory = ClusterDirectory.createThrowaway(home);
    Files.createFile(home.resolve(MARKER));
    local = new LocalCluster(home, 1, size, true);
  }

  public ClusterDirectory directory() {
    return directory;
  }

  public int workers() {
    return local.size().workers();
  }

  /** Refuses a budget that no worker here could ever grant, and then removes the cluster. */
  public void checkMemory(long budgetBytes) throws IOException {
    if (budgetBytes > 0 && budgetBytes > local.memoryBytes()) {
      close();
      throw new BadInputException(
          "--memory is more than the %d MiB that each of %d workers can have on this machine"
              .formatted(local.memoryBytes() >> 20, workers()));
    }
  }

  /** Returns without waiting for the processes to join. */
  public void start() throws IOException {
    for (String name : local.names()) {
      start(name);
    }
  }

  private synchronized void start(String name) throws IOException {
    if (!closed) {
      Process process = local.start(name);
      processes.put(name, process);
      lives.merge(name, 1, Integer::sum);
      var _ = process.onExit().thenRun(() -> ended(name, process));
    }
  }

  private synchronized void ended(String name, Process process) {
    if (closed || !processes.containsKey(name)) {
      return;
    }
    try {
      if (lives.getOrDefault(name, 0) < MOST_LIVES) {
        start(name);
      } else {
        collapse =
            Optional.of("for the last of several times, " + local.exitDiagnostics(name, process));
      }
    } catch (IOException e) {
      collapse = Optional.of("cannot start " + name + " again: " + e.getMessage());
    }
  }

  /** Why the cluster is beyond repair, if it is. */
  public synchronized Optional<String> collapse() {
    return collapse;
  }

  /** Kills a process for good, with no warning. */
  public synchronized void kill(String name) {
    Process process = processes.remove(name);
    if (process != null) {
      process.destroyForcibly().onExit().join();
    }
  }

  /** Lets every JVM exit in good order, as it must to write a start-up cache. */
  public synchronized void retire() throws IOException {
    end(ProcessHandle::destroy);
  }

  /**
   * Stops a job, which makes the controller remove its unfinished output. Says how it ended.
   *
   * @param onWaiting runs now and then if that takes long, as it does in the job's commit
   */
  public Optional<Reply.Progress> cancel(String job, Runnable onWaiting) throws IOException {
    try (ProtocolClient client = ProtocolClient.connect(directory).withTimeout(CANCEL_PATIENCE)) {
      cancel(client, job, onWaiting);
      return Optional.of(client.watch(job, Long.MAX_VALUE));
    } catch (RequestException _) {
      // It was never accepted, or the controller is gone. The processes must end regardless.
      return Optional.empty();
    }
  }

  /** A commit that has begun cannot be cancelled, and is given as long as it takes. */
  private static void cancel(ProtocolClient client, String job, Runnable onWaiting) {
    ProtocolClient patient = client;
    for (long attempt = 0; ; attempt++) {
      try {
        patient.cancel(job);
        return;
      } catch (RequestException e) {
        if (e.reason() == RequestException.Reason.BAD_REQUEST
            || patient.jobs().stream()
                .noneMatch(each -> each.name().equals(job) && !each.state().stopped())) {
          return;
        }
        if (!e.reason().refused() || attempt % CANCEL_PATIENCE.dividedBy(COMMIT_POLL) == 0) {
          onWaiting.run();
        }
        LockSupport.parkNanos(COMMIT_POLL.toNanos());
        patient = client.withTimeout(RESTART_PATIENCE);
      }
    }
  }

  /** What the controller does when the owner has died. */
  public static void clearAfterOwner(ClusterDirectory cluster) {
    if (Files.notExists(cluster.path().resolve(MARKER))) {
      return;
    }
    try (ProtocolClient client = ProtocolClient.connect(cluster).withTimeout(CANCEL_PATIENCE)) {
      new LocalProcesses(cluster.path()).killAll();
      try {
        client.status().jobs().forEach(job -> cancel(client, job.name(), () -> {}));
      } finally {
        Storage.files().delete(cluster.path().toString());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    if (closed) {
      return;
    }
    closed = true;
    end(ProcessHandle::destroyForcibly);
    new LocalProcesses(home).killAll();
    Storage.files().delete(home.toString());
  }

  /** Signals every process, and waits until they and their children are gone. */
  private void end(Consumer<ProcessHandle> signal) throws IOException {
    List<Process> ending = List.copyOf(processes.values());
    processes.clear();
    List<ProcessHandle> children = ending.stream().flatMap(Process::children).toList();
    ending.forEach(process -> signal.accept(process.toHandle()));
    try {
      for (Process process : ending) {
        process.waitFor();
      }
    } catch (InterruptedException _) {
      throw new InterruptedIOException("interrupted while the local processes were ending");
    }
    LocalProcesses.awaitEnd(children);
  }
}
