package tessera.simulation;

import java.nio.ByteBuffer;
import tessera.engine.wire.Frames;
import tessera.engine.wire.Message;
import tessera.simulation.cluster.Cluster;
import tessera.simulation.world.Machine;
import tessera.simulation.world.Observer;

/** Counts how often a run gets into the situations that only go-betweens bring about. */
record GoBetweenTraffic(Cluster cluster) implements Observer {
  @Override
  public void sent(Machine from, Machine to, ByteBuffer frame) {
    if (cluster.isWorker(from) == cluster.isWorker(to)) {
      return;
    }
    switch (Frames.decode(frame).message()) {
      case Message.Heartbeats bundle when !bundle.refusing().isEmpty() ->
          cluster.world().reach("a go-between reported a refusal");
      case Message.Directives(var all) when all.stream().anyMatch(one -> !one.route().direct()) ->
          cluster.world().reach("a worker relied on go-betweens alone");
      case Message.Summons _ -> cluster.world().reach("a worker was summoned");
      default -> {}
    }
  }
}
