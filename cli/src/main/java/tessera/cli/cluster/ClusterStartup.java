package tessera.cli.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import tessera.cli.command.CommandFailure;
import tessera.client.ProtocolClient;
import tessera.net.cluster.ClusterDirectory;
import tessera.protocol.Status;

/** Starts whichever processes of a local cluster are missing, until the leader lists them all. */
final class ClusterStartup {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final Duration POLL = Duration.ofMillis(20);
  private static final int MOST_STARTS = 3;

  private final LocalCluster local;

  private final Map<String, List<Process>> started = new HashMap<>();

  ClusterStartup(LocalCluster local) {
    this.local = local;
  }

  /** A cluster that was down and does not come up is stopped again. */
  Status complete(ClusterDirectory cluster) throws IOException {
    boolean wasDown = new LocalProcesses(local.directory()).call().isEmpty();
    try {
      startMissing();
      try (ProtocolClient client = ProtocolClient.connect(cluster)) {
        return awaitAll(client.withTimeout(Duration.ofSeconds(2)));
      }
    } catch (IOException | RuntimeException e) {
      if (wasDown) {
        started.values().forEach(lives -> lives.getLast().destroyForcibly());
      }
      throw e;
    }
  }

  private Status awaitAll(ProtocolClient client) throws IOException {
    int fewestAbsent = Integer.MAX_VALUE;
    long progressNanos = 0;
    while (true) {
      Optional<Status> status = client.tryStatus();
      // After the answer, so that a process that has just died is not counted.
      Map<String, Long> pids = startMissing();
      Set<Long> listed = status.map(ClusterStartup::pids).orElse(Set.of());
      List<String> absent =
          local.names().stream()
              .filter(name -> !listed.contains(pids.getOrDefault(name, -1L)))
              .toList();
      if (absent.isEmpty()) {
        return status.orElseThrow();
      } else if (absent.size() < fewestAbsent) {
        fewestAbsent = absent.size();
        progressNanos = System.nanoTime();
      } else if (System.nanoTime() - progressNanos > PATIENCE.toNanos()) {
        throw new CommandFailure(
            String.join(", ", absent) + " did not join; see the logs in " + local.directory());
      }
      LockSupport.parkNanos(POLL.toNanos());
    }
  }

  private static Set<Long> pids(Status status) {
    Set<Long> pids = new HashSet<>();
    status.controllers().forEach(controller -> pids.add(controller.pid()));
    status.workers().forEach(worker -> pids.add(worker.pid()));
    return pids;
  }

  /** Returns the pid of each process that is running. */
  private Map<String, Long> startMissing() throws IOException {
    Map<Path, LocalProcesses.Entry> alive = new HashMap<>();
    new LocalProcesses(local.directory())
        .call()
        .forEach(entry -> alive.putIfAbsent(entry.state(), entry));
    Map<String, Long> pids = new HashMap<>();
    for (String name : local.names()) {
      Path state = local.state(name);
      LocalProcesses.Entry entry = alive.get(Files.exists(state) ? state.toRealPath() : state);
      if (entry == null) {
        startUnlessStarting(name);
      } else if (!entry.dying()) {
        pids.put(name, entry.pid());
      }
    }
    return pids;
  }

  private void startUnlessStarting(String name) throws IOException {
    List<Process> lives = started.getOrDefault(name, List.of());
    if (!lives.isEmpty() && lives.getLast().isAlive()) {
      return;
    }
    if (lives.size() == MOST_STARTS) {
      throw new CommandFailure(local.exitDiagnostics(name, lives.getLast()));
    }
    Process process = local.start(name);
    started.computeIfAbsent(name, _ -> new ArrayList<>()).add(process);
  }
}
