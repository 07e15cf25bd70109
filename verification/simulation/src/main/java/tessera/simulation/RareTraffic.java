package tessera.simulation;

import java.nio.ByteBuffer;
import tessera.protocol.EpochMessage;
import tessera.protocol.Frames;
import tessera.protocol.Message;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.world.Machine;
import tessera.testkit.world.Observer;

/** Counts how often a run gets into the situations that only its messages show. */
record RareTraffic(Cluster cluster) implements Observer {
  /** Only frames this short can be verdicts; decoding all would slow every run. */
  private static final int SHORT_BYTES = 40;

  @Override
  public void sent(Machine from, Machine to, ByteBuffer frame) {
    if (cluster.isWorker(from) == cluster.isWorker(to) && frame.remaining() > SHORT_BYTES) {
      return;
    }
    switch (Frames.decode(frame).message()) {
      case Message.Heartbeats batch when !batch.refusing().isEmpty() ->
          cluster.world().reach("a heartbeat relay reported a refusal");
      case Message.Directives(var all) when all.stream().anyMatch(one -> !one.route().direct()) ->
          cluster.world().reach("a worker relied on heartbeat relays alone");
      case Message.HeartbeatProbe _ -> cluster.world().reach("a worker was probed");
      case Message.Envelope envelope
          when envelope.body().orElse(null) instanceof EpochMessage.Verdict(boolean sent) ->
          cluster
              .world()
              .reach(
                  sent ? "a quiet round had messages after all" : "a quiet round ended by a vote");
      case Message.Envelope envelope
          when envelope.body().orElse(null) instanceof EpochMessage.Save save
              && !save.laggards().isEmpty() ->
          cluster.world().reach("a checkpoint was kept off members that lag");
      case Message.Envelope envelope
          when envelope.body().orElse(null) instanceof EpochMessage.FilesDurable durable
              && durable.readsInPlace() ->
          cluster.world().reach("a checkpoint was taken while runs were read in place");
      default -> {}
    }
  }
}
