package tessera.simulation.invariant;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tessera.core.store.Manifest;
import tessera.core.store.Membership;
import tessera.protocol.Frames;
import tessera.protocol.Message;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.Wire;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.world.Machine;
import tessera.testkit.world.Observer;
import tessera.testkit.world.SimulatedProcess;

/**
 * From when a drain is confirmed until that worker's process ends, no recorded checkpoint or
 * published table has a checkpoint file on it, whoever leads and whatever state the checkpoint's
 * job is in. The process is the one that ran when the operator asked, whether or not the leader had
 * heard of it. The drain of a worker that the leader has recorded as lost promises none of that.
 */
public final class DrainedMeansUnneeded extends Invariant implements Observer {
  private final Cluster cluster;

  private final Map<Attempt, Asked> attempts = new HashMap<>();
  private final Set<Drain> confirmed = new LinkedHashSet<>();

  /** Those that the leader has recorded as drained while they were lost. */
  private List<String> givenUp = List.of();

  private record Attempt(Machine operator, long id) {}

  /** {@code boot} numbers the process that ran at the time, or else the next to start. */
  private record Asked(String name, Machine worker, int boot) {}

  private record Drain(String name, Machine worker, SimulatedProcess process) {}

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
    if (message instanceof Message.ClientRequest ask
        && ask.request() instanceof Request.Drain(String name)) {
      for (Machine worker : cluster.workers()) {
        if (cluster.nameOf(worker).equals(name)) {
          int boot = worker.boots() + (worker.process().isPresent() ? 0 : 1);
          attempts.put(new Attempt(from, ask.id()), new Asked(name, worker, boot));
        }
      }
    } else if (message instanceof Message.ClientReply answer) {
      Asked asked = attempts.remove(new Attempt(to, answer.id()));
      if (asked != null
          && answer.reply() instanceof Reply.Accepted
          && !givenUp.contains(asked.name)) {
        confirm(asked);
      }
    }
  }

  private void confirm(Asked asked) {
    Machine worker = asked.worker;
    if (worker.boots() < asked.boot) {
      broken("%s was drained, but has not run since that was asked for", asked.name);
    } else if (worker.boots() == asked.boot) {
      world.reach("a restarted worker was drained", asked.boot > 1 ? 1 : 0);
      worker.process().ifPresent(process -> confirmed.add(new Drain(asked.name, worker, process)));
      check(cluster.ensemble().metadata());
    }
  }

  @Override
  public void recorded(Machine leader, Map<String, byte[]> puts, Set<String> deletes) {
    if (puts.containsKey(Membership.KEY)) {
      givenUp = Wire.decode(Membership.Recorded.class, puts.get(Membership.KEY)).givenUp();
      attempts.values().removeIf(asked -> givenUp.contains(asked.name));
    }
    check(puts);
  }

  private void check(Map<String, byte[]> entries) {
    confirmed.removeIf(drain -> drain.worker.process().filter(drain.process::equals).isEmpty());
    for (Drain drain : confirmed) {
      entries.forEach(
          (key, value) -> {
            if ((key.startsWith("checkpoint-") || key.startsWith(PublishedMeansDurable.MANIFEST))
                && holdersOf(value).contains(drain.name)) {
              broken("%s was drained, but %s has a checkpoint file on it", drain.name, key);
            }
          });
    }
  }

  private static List<String> holdersOf(byte[] manifest) {
    return Wire.decode(Manifest.class, manifest).files().stream()
        .flatMap(checkpointFile -> checkpointFile.holders().stream())
        .toList();
  }
}
