package tessera.simulation.invariant;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.testkit.world.EventQueue.SECOND;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import tessera.core.shuffle.ShuffleSettings;
import tessera.protocol.Frames;
import tessera.protocol.Message;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.ClusterShape;
import tessera.testkit.world.Latencies;
import tessera.testkit.world.Machine;
import tessera.testkit.world.Observer;
import tessera.testkit.world.SeededRandom;
import tessera.testkit.world.World;

class LeaderContactsTest {
  @AutoClose private final World world = new World(new SeededRandom(1), Latencies.USUAL);

  @Test
  void answerToAProcessThatHasEndedIsNoContactWithItsSuccessor() {
    Cluster cluster =
        new Cluster(world, new ClusterShape(1, 1, 1, 0, 2 * SECOND, ShuffleSettings.DEFAULT));
    Machine leader = cluster.controllers().getFirst();
    Machine worker = cluster.workers().getFirst();
    List<ByteBuffer> answers = new ArrayList<>();
    world.addObserver(
        new Observer() {
          @Override
          public void sent(Machine from, Machine to, ByteBuffer frame) {
            ByteBuffer copy = ByteBuffer.allocate(frame.remaining()).order(frame.order());
            copy.put(frame.duplicate()).flip();
            if (Frames.decode(copy.duplicate().order(frame.order())).message()
                instanceof Message.Directive) {
              answers.add(copy);
            }
          }
        });
    world.eventQueue().runFor(10 * SECOND);
    LeaderContacts contacts = new LeaderContacts(cluster);
    worker.kill();
    cluster.start(worker);

    contacts.sent(leader, worker, answers.getLast());
    assertThat(contacts.isUnbrokenSince(world.eventQueue().now(), leader, worker)).isFalse();

    world.addObserver(contacts);
    world.eventQueue().runFor(10 * SECOND);
    assertThat(contacts.isUnbrokenSince(world.eventQueue().now(), leader, worker)).isTrue();
  }

  @Test
  void echoOfAnOldHeartbeatIsNoContact() {
    Cluster cluster =
        new Cluster(world, new ClusterShape(1, 1, 1, 0, 2 * SECOND, ShuffleSettings.DEFAULT));
    Machine leader = cluster.controllers().getFirst();
    Machine worker = cluster.workers().getFirst();
    LeaderContacts contacts = new LeaderContacts(cluster);
    List<ByteBuffer> answers = new ArrayList<>();
    world.addObserver(
        new Observer() {
          @Override
          public void sent(Machine from, Machine to, ByteBuffer frame) {
            ByteBuffer copy = ByteBuffer.allocate(frame.remaining()).order(frame.order());
            copy.put(frame.duplicate()).flip();
            if (from.equals(worker)) {
              contacts.arrived(from, to, copy);
            } else if (Frames.decode(copy.duplicate().order(frame.order())).message()
                instanceof Message.Directive) {
              answers.add(copy);
            }
          }
        });
    world.eventQueue().runFor(5 * SECOND);
    ByteBuffer old = answers.getLast();
    world.eventQueue().runFor(3 * SECOND);

    contacts.sent(leader, worker, old);
    assertThat(contacts.isUnbrokenSince(world.eventQueue().now(), leader, worker)).isFalse();

    contacts.sent(leader, worker, answers.getLast());
    assertThat(contacts.isUnbrokenSince(world.eventQueue().now(), leader, worker)).isTrue();
  }
}
