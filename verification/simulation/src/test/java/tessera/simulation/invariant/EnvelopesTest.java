package tessera.simulation.invariant;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.testkit.world.EventQueue.SECOND;

import java.nio.ByteBuffer;
import java.util.Optional;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import tessera.core.shuffle.ShuffleSettings;
import tessera.protocol.EpochMessage;
import tessera.protocol.EpochPlan;
import tessera.protocol.Frames;
import tessera.protocol.Message;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.ClusterShape;
import tessera.testkit.world.Latencies;
import tessera.testkit.world.Machine;
import tessera.testkit.world.SeededRandom;
import tessera.testkit.world.World;

class EnvelopesTest {
  @AutoClose private final World world = new World(new SeededRandom(1), Latencies.USUAL);

  @Test
  void envelopeOnADetourCountsForItsSenderAndNotForTheRelay() {
    Cluster cluster =
        new Cluster(world, new ClusterShape(1, 2, 1, 0, 2 * SECOND, ShuffleSettings.DEFAULT));
    Machine leader = cluster.controllers().getFirst();
    Machine relay = cluster.workers().getFirst();
    Machine root = cluster.workers().getLast();
    var envelope =
        new Message.Envelope(1, 2, EpochPlan.LEADER, 1, 0, Optional.of(new EpochMessage.Measure()));
    ByteBuffer direct = Frames.head(envelope);
    byte[] bytes = new byte[direct.remaining()];
    direct.duplicate().get(bytes);
    ByteBuffer detour =
        Frames.head(new Message.Detour(leader.address(), relay.address(), root.address(), bytes));

    assertThat(Envelopes.sentBy(leader, direct)).isEqualTo(envelope);
    assertThat(Envelopes.sentBy(leader, detour)).isEqualTo(envelope);
    assertThat(Envelopes.sentBy(relay, detour)).isNull();
  }
}
