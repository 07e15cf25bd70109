package tessera.simulation;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import tessera.core.shuffle.ShuffleSettings;
import tessera.jobs.ledger.Ledger;
import tessera.protocol.Event;
import tessera.protocol.Frames;
import tessera.protocol.Message;
import tessera.simulation.workload.LedgerWorkload;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.Lines;
import tessera.testkit.cluster.SingleJobRun;
import tessera.testkit.world.EventQueue;
import tessera.testkit.world.Machine;
import tessera.testkit.world.Observer;

/**
 * The ledger on a large cluster with the default shuffle settings, one of whose workers dies
 * silently halfway. It counts what must not grow with the cluster. Times are simulated, and say
 * nothing of speed.
 *
 * @param controllerConnections the most that it has from when the cluster has settled
 * @param roundMessages the controller's messages for each round and its checkpoint, sent and
 *     received, in the median
 * @param heartbeatsPerSecond the heartbeats and batches of them that the controller receives
 */
public record LargeClusterRun(
    int workers,
    boolean exact,
    long recoveries,
    int mostWorkerConnections,
    int controllerConnections,
    long roundMessages,
    long heartbeatsPerSecond) {
  private static final int ROUNDS = 8;
  private static final int FATAL_ROUND = 4;
  private static final long SETTLING = 30 * EventQueue.SECOND;

  public static LargeClusterRun run(int workers) {
    LedgerWorkload.Size size = new LedgerWorkload.Size(ROUNDS, workers, 20, 10 * workers);
    AtomicReference<Counter> counting = new AtomicReference<>();
    SingleJobRun.Ending ending =
        new SingleJobRun(Ledger::new, size.options(), Map.of())
            .run(workers, workers, 1, stage -> counting.set(Counter.onceSettled(stage)))
            .requireDone();
    Counter counter = Objects.requireNonNull(counting.get());
    Cluster cluster = counter.cluster;
    // The heartbeat relays, and a few: the client, the root, a dead worker's port.
    long allowed =
        Math.max(ShuffleSettings.DEFAULT.mostHeardDirectly(), 2 * Math.round(Math.sqrt(workers)))
            + 8;
    if (counter.connections > allowed) {
      throw new AssertionError("the controller had " + counter.connections + " connections");
    }
    List<Long> byRound = counter.byRound.stream().sorted().toList();
    return new LargeClusterRun(
        workers,
        Lines.ofParts(ending.files()).equals(size.lines()),
        ending.events().stream().filter(event -> event.kind().equals("recovery")).count(),
        cluster.workers().stream().mapToInt(Machine::mostConnections).max().orElseThrow(),
        counter.connections,
        byRound.get(byRound.size() / 2),
        counter.heartbeats * EventQueue.SECOND / (cluster.world().eventQueue().now() - SETTLING));
  }

  /** Counts the controller's traffic, and kills a worker when its round has come. */
  private static final class Counter implements Observer {
    final Cluster cluster;
    final List<Long> byRound = new ArrayList<>();
    long heartbeats;
    long envelopes;
    int connections;

    private Counter(Cluster cluster) {
      this.cluster = cluster;
    }

    static Counter onceSettled(SingleJobRun.Stage stage) {
      Counter counter = new Counter(stage.cluster());
      stage.cluster().world().eventQueue().runFor(SETTLING);
      stage.cluster().world().addObserver(counter);
      stage.submission().onEvent(counter::noteRound);
      return counter;
    }

    private void noteRound(Event event) {
      if (event.kind().equals("round")) {
        byRound.add(envelopes);
        envelopes = 0;
        if (byRound.size() == FATAL_ROUND) {
          List<Machine> workers = cluster.workers();
          workers.get(workers.size() / 2).cutPower();
        }
      }
    }

    @Override
    public void sent(Machine from, Machine to, ByteBuffer frame) {
      List<Machine> controllers = cluster.controllers();
      if (controllers.contains(from) || controllers.contains(to)) {
        Message message = Frames.decode(frame).message();
        heartbeats +=
            message instanceof Message.Heartbeat || message instanceof Message.Heartbeats ? 1 : 0;
        connections =
            Math.max(
                connections,
                controllers.getFirst().process().orElseThrow().network().sockets().size());
        envelopes += message instanceof Message.Envelope ? 1 : 0;
      }
    }
  }
}
