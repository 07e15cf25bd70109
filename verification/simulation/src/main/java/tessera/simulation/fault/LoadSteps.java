package tessera.simulation.fault;

import java.nio.ByteBuffer;
import tessera.protocol.EpochMessage;
import tessera.protocol.Frames;
import tessera.protocol.Message;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.world.Machine;

/** Recognises the leader's commands for the steps of a load. */
public final class LoadSteps {
  private LoadSteps() {}

  /** Whether a frame orders such a step. */
  public static boolean begins(Cluster cluster, Machine from, Machine to, ByteBuffer frame) {
    return cluster.controllers().contains(from)
        && cluster.isWorker(to)
        && Frames.decode(frame.duplicate()).message() instanceof Message.Envelope envelope
        && envelope.body().orElse(null) instanceof EpochMessage.Command command
        && command.kind().isLoad();
  }
}
