package tessera.simulation.invariant;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tessera.protocol.EpochMessage;
import tessera.protocol.Member;
import tessera.protocol.Message;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.world.Machine;
import tessera.testkit.world.Observer;

/**
 * Pausing the controller, or everyone, evicts nobody: in a run with no other faults, each epoch of
 * a job has every member of the one before.
 */
public final class NobodyIsEvicted extends Invariant implements Observer {
  private final Cluster cluster;
  private final Map<Long, Epoch> latest = new HashMap<>();

  private record Epoch(long number, List<String> members) {}

  public NobodyIsEvicted(Cluster cluster) {
    super(cluster.world());
    this.cluster = cluster;
  }

  @Override
  public void sent(Machine from, Machine to, ByteBuffer frame) {
    boolean toWorker = cluster.isWorker(to) && !cluster.isWorker(from);
    Message.Envelope envelope = toWorker ? Envelopes.sentBy(from, frame) : null;
    if (envelope != null && envelope.body().orElse(null) instanceof EpochMessage.Begin begin) {
      List<String> members = begin.plan().members().stream().map(Member::name).toList();
      Epoch before = latest.getOrDefault(envelope.job(), new Epoch(0, List.of()));
      if (envelope.epoch() > before.number) {
        latest.put(envelope.job(), new Epoch(envelope.epoch(), members));
        if (!members.containsAll(before.members)) {
          broken("%s went from %s to %s", begin.plan().spec().name(), before.members, members);
        }
      }
    }
  }
}
