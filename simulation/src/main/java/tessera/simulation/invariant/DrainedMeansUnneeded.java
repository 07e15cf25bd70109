package tessera.simulation.invariant;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tessera.engine.checkpoint.Manifest;
import tessera.engine.wire.Frames;
import tessera.engine.wire.Message;
import tessera.engine.wire.Reply;
import tessera.engine.wire.Request;
import tessera.engine.wire.Wire;
import tessera.simulation.cluster.Cluster;
import tessera.simulation.world.Life;
import tessera.simulation.world.Machine;
import tessera.simulation.world.Observer;

/**
 * From when a drain is confirmed until that worker's process ends, no recorded checkpoint has a
 * piece on it, whoever leads and whatever state the checkpoint's job is in.
 */
public final class DrainedMeansUnneeded extends Invariant implements Observer {
  private final Cluster cluster;

  /** The process that ran when each operator first asked. A later one may not have been drained. */
  private final Map<Machine, Drain> byOperator = new HashMap<>();

  private final Set<Drain> confirmed = new LinkedHashSet<>();

  private record Drain(String name, Machine worker, Life process) {}

  public DrainedMeansUnneeded(Cluster cluster) {
    super(cluster.world());
    this.cluster = cluster;
  }

  @Override
  public void sent(Machine from, Machine to, ByteBuffer frame) {
    if (cluster.isWorker(from) || cluster.isWorker(to)) {
      return;
    }
    Message message = Frames.decode(frame).message();
    if (message instanceof Message.Ask ask && ask.request() instanceof Request.Drain(String name)) {
      for (Machine worker : cluster.workers()) {
        if (cluster.nameOf(worker).equals(name) && !mayBeMistakenForItsPredecessor(worker)) {
          worker
              .life()
              .ifPresent(life -> byOperator.putIfAbsent(from, new Drain(name, worker, life)));
        }
      }
    } else if (message instanceof Message.Answer answer
        && answer.reply() instanceof Reply.Accepted
        && byOperator.containsKey(to)) {
      confirmed.add(byOperator.get(to));
      check(cluster.ensemble().record());
    }
  }

  /** A leader that has not yet heard of a restart drains the process that it knows. */
  private boolean mayBeMistakenForItsPredecessor(Machine worker) {
    return worker.boots() > 1;
  }

  @Override
  public void recorded(Machine leader, Map<String, byte[]> puts, Set<String> deletes) {
    check(puts);
  }

  private void check(Map<String, byte[]> entries) {
    confirmed.removeIf(drain -> drain.worker.life().filter(drain.process::equals).isEmpty());
    for (Drain drain : confirmed) {
      entries.forEach(
          (key, value) -> {
            if (key.startsWith("checkpoint-") && holdersOf(value).contains(drain.name)) {
              broken("%s was drained, but %s has a piece on it", drain.name, key);
            }
          });
    }
  }

  private static List<String> holdersOf(byte[] manifest) {
    return Wire.decode(Manifest.class, manifest).pieces().stream()
        .flatMap(piece -> piece.holders().stream())
        .toList();
  }
}
