package tessera.simulation.invariant;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import tessera.core.job.RoundCommand;
import tessera.protocol.EpochMessage;
import tessera.protocol.EpochPlan;
import tessera.protocol.Frames;
import tessera.protocol.Message;
import tessera.protocol.Wire;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.world.Machine;
import tessera.testkit.world.Observer;

/**
 * A member that owns no partition sends no update in a round, whatever it has drafted or once
 * owned. It only says that it has none, and on a grid it relays those of others.
 */
public final class ReservesSendNothing extends Invariant implements Observer {
  private record Round(long epoch, long step) {}

  private final Map<Long, EpochPlan> plans = new HashMap<>();
  private final Set<Round> rounds = new HashSet<>();

  public ReservesSendNothing(Cluster cluster) {
    super(cluster.world());
  }

  @Override
  public void sent(Machine from, Machine to, ByteBuffer bytes) {
    Frames.Frame frame = Frames.decode(bytes.duplicate());
    if (!(frame.message() instanceof Message.Envelope envelope) || envelope.body().isEmpty()) {
      return;
    }
    switch (envelope.body().get()) {
      case EpochMessage.Begin begin -> plans.put(envelope.epoch(), begin.plan());
      case EpochMessage.Command command when command.kind().isRound() -> {
        if (Wire.decode(RoundCommand.class, command.common()).numbered()) {
          rounds.add(new Round(envelope.epoch(), command.step()));
        }
      }
      case EpochMessage.Batch batch
          when batch.columns() == 1
              && rounds.contains(new Round(envelope.epoch(), batch.step()))
              && isFromReserve(envelope) -> {
        world.reach("a reserve took part in a round");
        if (frame.payload().length() > 0) {
          broken("%s owns nothing, and sent updates in step %d", from, batch.step());
        }
      }
      default -> {}
    }
  }

  private boolean isFromReserve(Message.Envelope envelope) {
    EpochPlan plan = plans.get(envelope.epoch());
    return plan != null && plan.placement().partitionsOf(envelope.sender()).length == 0;
  }
}
