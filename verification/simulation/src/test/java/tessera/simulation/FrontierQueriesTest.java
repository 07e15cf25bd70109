package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.testkit.world.EventQueue.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.frontier.Frontier;
import tessera.frontier.protocol.Answer;
import tessera.frontier.protocol.Command;
import tessera.frontier.protocol.Envelope;
import tessera.frontier.protocol.QueueName;
import tessera.frontier.protocol.Url;
import tessera.protocol.Reply;
import tessera.protocol.Request;

/** A frontier's queries go on while its updates wait for a disk. */
class FrontierQueriesTest extends ServingCluster {
  private static final QueueName HOST = new QueueName("crawl", "host");
  private static final int PARTITIONS = 3;

  /** Whatever the program ran after the recovery would have to be saved first. */
  @ParameterizedTest
  @ValueSource(strings = {"--port=1", "--port=1 --order-by=table"})
  void urlsAreCountedAfterARecoveryWithNoThirdDisk(String options) {
    cluster.offer("job", Frontier::new);
    submit(spec(List.of(options.split(" "))));
    ask(put("a"));
    ask(put("b"));
    cluster.controllers().getFirst().disk().health().setFreeBytes(0);
    List<Reply> updates = new ArrayList<>();

    cluster.workers().getLast().kill();
    client.ask(put("c"), updates::add);
    world.eventQueue().runFor(30 * SECOND);

    assertThat(count()).isEqualTo(2);
    assertThat(updates).isEmpty();

    cluster.start(cluster.workers().getLast());
    await(() -> !updates.isEmpty());
    assertThat(count()).isEqualTo(3);
  }

  private long count() {
    Reply reply = ask(callOf(new Command.Total(HOST.crawl(), Optional.empty())));
    return ((Answer.Totals) Answer.CODEC.decode(((Reply.Served) reply).replies().getFirst()))
        .open();
  }

  private static Request put(String url) {
    var item = new Command.Item(new Url(HOST, url, new byte[0]), Optional.empty());
    return callOf(new Command.Put(List.of(item), 1));
  }

  private static Request callOf(Command command) {
    byte[] request =
        Envelope.CODEC.encode(Envelope.of(HOST.partition(PARTITIONS), PARTITIONS, command));
    return new Request.Call(
        "job", Optional.empty(), Frontier.SERVICE, List.of(request), command.isQuery());
  }
}
