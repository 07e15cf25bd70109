package tessera.testkit.world;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tessera.testkit.world.EventQueue.SECOND;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tessera.core.spi.FileStore;
import tessera.core.spi.MetadataStore;
import tessera.protocol.spi.Network;

/** The fakes must be as harsh as they claim, or passing seeds would mean little. */
class WorldTest {
  private final World world = new World(new SeededRandom(1), Latencies.USUAL);
  private final SimulatedProcess one = world.addMachine("one").boot();
  private final SimulatedProcess other = world.addMachine("other").boot();
  private final List<Integer> heard = new ArrayList<>();
  private final Network.Receiver listener =
      new Network.Receiver() {
        @Override
        public void received(Network.Connection connection, ByteBuffer frame) {
          heard.add((int) frame.get());
        }

        @Override
        public void closed(Network.Connection connection) {
          heard.add(-1);
        }
      };

  @Test
  void aCutHoldsFramesUpAndKeepsTheirOrder() {
    Network.Connection connection = connect();
    Runnable heal = world.cut((from, _) -> from.equals(one.machine()));
    IntStream.range(0, 50).forEach(number -> send(connection, number));
    world.eventQueue().runFor(SECOND);
    assertThat(heard).isEmpty();

    heal.run();
    world.eventQueue().runFor(10 * SECOND);
    assertThat(heard).isEqualTo(IntStream.range(0, 50).boxed().toList());
  }

  @Test
  void killClosesConnectionsButPowerLossLeavesThemSilent() {
    connect();
    one.machine().kill();
    world.eventQueue().runFor(SECOND);
    assertThat(heard).containsExactly(-1);

    SimulatedProcess third = world.addMachine("third").boot();
    third.network().connect(other.machine().address(), listener);
    world.eventQueue().runFor(SECOND);
    third.machine().cutPower();
    world.eventQueue().runFor(100 * SECOND);
    assertThat(heard).containsExactly(-1);
  }

  @Test
  void aTaskWaitsForASlowProcessorOnlyWhileItIsSlow() {
    one.machine().setSlowness(Integer.MAX_VALUE);
    one.start("starved", () -> heard.add(1));
    world.eventQueue().runFor(10 * SECOND);
    assertThat(heard).isEmpty();

    one.machine().setSlowness(1);
    world.eventQueue().runFor(2 * SECOND);
    assertThat(heard).containsExactly(1);
  }

  @Test
  void aPausedTaskFinishesItsWriteOnWaking() {
    one.start("write", () -> write(one, "/shared/late", true));
    one.pause();
    world.eventQueue().runFor(100 * SECOND);
    assertThat(world.shared().read("/shared/late")).isEmpty();

    one.resume();
    world.eventQueue().runFor(SECOND);
    assertThat(world.shared().durable("/shared/late")).isTrue();
  }

  @Test
  void aLossOfPowerDamagesOnlyWhatWasNotCommitted() {
    for (int i = 0; i < 20; i++) {
      String name = Integer.toString(i);
      one.start("write", () -> write(one, "/committed-" + name, true));
      one.start("write", () -> write(one, "/unsynced-" + name, false));
    }
    world.eventQueue().runFor(SECOND);
    one.machine().cutPower();

    Set<String> committed = new HashSet<>();
    Set<String> unsynced = new HashSet<>();
    for (int i = 0; i < 20; i++) {
      committed.add(contentOf("/committed-" + i));
      unsynced.add(contentOf("/unsynced-" + i));
    }
    assertThat(committed).containsExactly("content");
    assertThat(unsynced).contains("missing").hasSizeGreaterThan(3);
  }

  @Test
  void theLoopMayNotUseFiles() {
    one.post(() -> write(one, "/file", true));

    assertThatThrownBy(() -> world.eventQueue().runFor(SECOND)).hasMessageContaining("only a task");
  }

  @Test
  void deposedLeaderCannotWriteMetadata() {
    SimulatedEnsemble ensemble = new SimulatedEnsemble(world, SECOND);
    List<MetadataStore> terms = new ArrayList<>();
    ensemble.stand(one, terms::add, () -> heard.add(-1));
    world.eventQueue().runFor(SECOND);
    ensemble.stand(other, terms::add, () -> {});
    ensemble.depose(100 * SECOND);
    world.eventQueue().runFor(SECOND);

    terms.get(0).write(Map.of("old", new byte[1]), Set.of(), () -> heard.add(0));
    terms.get(1).write(Map.of("new", new byte[1]), Set.of(), () -> heard.add(1));
    world.eventQueue().runFor(10 * SECOND);

    assertThat(ensemble.metadata()).containsOnlyKeys("new");
    assertThat(heard).containsExactly(1);
  }

  private Network.Connection connect() {
    other.network().accept(listener);
    Network.Connection connection = one.network().connect(other.machine().address(), listener);
    world.eventQueue().runFor(SECOND);
    return connection;
  }

  private static void send(Network.Connection connection, int number) {
    connection.send(ByteBuffer.wrap(new byte[] {(byte) number}), ByteBuffer.allocate(0));
  }

  private String contentOf(String location) {
    return one.machine().disk().read(location).map(String::new).orElse("missing");
  }

  private static void write(SimulatedProcess process, String location, boolean commit) {
    try (FileStore.Writer writer = process.files().create(location)) {
      writer.write("content".getBytes());
      if (commit) {
        writer.commit();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
