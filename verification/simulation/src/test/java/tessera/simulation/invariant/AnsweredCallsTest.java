package tessera.simulation.invariant;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.testkit.world.EventQueue.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import tessera.api.ServedTable;
import tessera.api.TableRequest;
import tessera.core.shuffle.ShuffleSettings;
import tessera.protocol.Frames;
import tessera.protocol.Message;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.ClusterShape;
import tessera.testkit.world.Latencies;
import tessera.testkit.world.Machine;
import tessera.testkit.world.SeededRandom;
import tessera.testkit.world.World;

class AnsweredCallsTest {
  private static final String JOB = "job";
  private static final long FIRST = 7;

  @AutoClose private final World world = new World(new SeededRandom(1), Latencies.USUAL);
  private final Cluster cluster =
      new Cluster(world, new ClusterShape(3, 1, 1, 0, 2 * SECOND, ShuffleSettings.DEFAULT));
  private long recorded = FIRST;
  private final List<Long> acknowledgedAfter = new ArrayList<>();
  private final AnsweredCalls answered =
      new AnsweredCalls(cluster, _ -> recorded, (_, after) -> acknowledgedAfter.add(after));

  @Test
  void queryWithoutANewCheckpointShowsTheOneBeforeIt() {
    serve(new TableRequest.Get(1), FIRST);

    assertThat(answered.anyIsLaterThan(JOB, FIRST)).isFalse();
    assertThat(answered.anyIsLaterThan(JOB, FIRST - 1)).isTrue();
  }

  @Test
  void queryMayShowACheckpointThatWasRecordedMeanwhile() {
    serve(new TableRequest.Get(1), FIRST + 1);

    assertThat(answered.anyIsLaterThan(JOB, FIRST)).isTrue();
  }

  @Test
  void updateAlwaysNeedsALaterCheckpoint() {
    serve(new TableRequest.Update(1, 1, new TableRequest.NamedId("id")), FIRST);

    assertThat(answered.anyIsLaterThan(JOB, FIRST)).isTrue();
  }

  @Test
  void stampAlwaysNeedsALaterCheckpoint() {
    serve(new TableRequest.GetStamp(), FIRST);

    assertThat(answered.anyIsLaterThan(JOB, FIRST)).isTrue();
  }

  @Test
  void callToAJobsOwnServiceIsAnUpdateUnlessItIsSentAsAQuery() {
    List<byte[]> requests = List.of(new byte[1]);
    serve(new Request.Call(JOB, Optional.empty(), "own", requests, /* isQuery= */ true), FIRST);
    assertThat(acknowledgedAfter).isEmpty();

    serve(new Request.Call(JOB, "own", requests), FIRST + 1);
    assertThat(acknowledgedAfter).containsExactly(FIRST);
  }

  private void serve(TableRequest request, long recordedAtReply) {
    List<byte[]> requests = List.of(TableRequest.CODEC.encode(request));
    serve(new Request.Call(JOB, ServedTable.serviceName("counts"), requests), recordedAtReply);
  }

  private void serve(Request.Call call, long recordedAtReply) {
    Machine leader = cluster.controllers().getFirst();
    Machine client = cluster.controllers().getLast();
    answered.sent(client, leader, Frames.head(new Message.ClientRequest(1, call)));
    recorded = recordedAtReply;
    answered.sent(
        leader, client, Frames.head(new Message.ClientReply(1, new Reply.Served(List.of()))));
  }
}
