package tessera.yarn;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.hadoop.yarn.api.protocolrecords.AllocateResponse;
import org.apache.hadoop.yarn.api.records.ContainerExitStatus;
import org.apache.hadoop.yarn.api.records.ContainerId;
import org.apache.hadoop.yarn.api.records.ContainerStatus;
import org.apache.hadoop.yarn.api.records.NodeId;
import org.apache.hadoop.yarn.api.records.NodeReport;
import org.apache.hadoop.yarn.api.records.NodeState;
import org.apache.hadoop.yarn.api.records.PreemptionContainer;
import org.apache.hadoop.yarn.api.records.PreemptionContract;
import org.apache.hadoop.yarn.api.records.PreemptionMessage;
import org.apache.hadoop.yarn.api.records.StrictPreemptionContract;
import org.apache.hadoop.yarn.util.Records;
import org.junit.jupiter.api.Test;

class WarningsTest {
  private final AllocateResponse response = Records.newRecord(AllocateResponse.class);

  private final List<Runnable> background = new ArrayList<>();
  private final List<String> calls = new ArrayList<>();
  private final List<String> replaced = new ArrayList<>();
  private final Warnings warnings =
      new Warnings(
          background::add, this::giveNotice, worker -> replaced.add(worker.name()), this::giveBack);
  private boolean leaderAnswers = true;

  @Test
  void usualAnswerConcernsNobody() {
    heartbeat();

    assertThat(background).isEmpty();
  }

  @Test
  void workerThatIsPreemptedOrDecommissionedHandsOverBeforeItsContainerIsGivenBack() {
    response.setPreemptionMessage(
        PreemptionMessage.newInstance(
            StrictPreemptionContract.newInstance(Set.of(PreemptionContainer.newInstance(id(1)))),
            PreemptionContract.newInstance(
                List.of(), Set.of(PreemptionContainer.newInstance(id(2))))));
    response.setUpdatedNodes(
        List.of(report("host-3", NodeState.DECOMMISSIONING), report("host-4", NodeState.RUNNING)));

    heartbeat();

    assertThat(calls).as("what the heartbeat waited for").isEmpty();
    background.forEach(Runnable::run);
    assertThat(calls)
        .containsExactly(
            "notice to w1", "back: 1", "notice to w2", "back: 2", "notice to w3", "back: 3");
  }

  @Test
  void repeatedWarningGivesOneNotice() {
    response.setUpdatedNodes(List.of(report("host-3", NodeState.DECOMMISSIONING)));

    heartbeat();
    heartbeat();

    background.forEach(Runnable::run);
    assertThat(calls).containsExactly("notice to w3", "back: 3");
  }

  @Test
  void containerIsKeptUntilALeaderSaysThatItHasHandedOver() {
    leaderAnswers = false;
    response.setUpdatedNodes(List.of(report("host-5", NodeState.DECOMMISSIONING)));

    heartbeat();

    background.forEach(Runnable::run);
    assertThat(calls).isEmpty();
    assertThat(replaced).containsExactly("w5");

    background.clear();
    response.setUpdatedNodes(List.of());
    leaderAnswers = true;
    heartbeat();

    background.forEach(Runnable::run);
    assertThat(calls).containsExactly("notice to w5", "back: 5");
  }

  @Test
  void preemptedWorkerIsReplacedOnlyIfItLingers() {
    leaderAnswers = false;
    response.setPreemptionMessage(
        PreemptionMessage.newInstance(
            StrictPreemptionContract.newInstance(Set.of(PreemptionContainer.newInstance(id(1)))),
            PreemptionContract.newInstance(List.of(), Set.of())));
    for (int notice = 0; notice < Warnings.NOTICES_TO_REPLACE; notice++) {
      heartbeat();
      background.removeFirst().run();
    }
    assertThat(replaced).isEmpty();

    heartbeat();

    assertThat(replaced).containsExactly("w1");
  }

  @Test
  void nextMasterGoesOnWithAHandOverThoughYarnDoesNotWarnAgain() {
    warnings.heed(response, List.of(new NodeContainer(1, "w1", "host-1", id(1).toString(), true)));

    background.forEach(Runnable::run);
    assertThat(calls).containsExactly("notice to w1", "back: 1");
  }

  private void heartbeat() {
    warnings.heed(
        response,
        IntStream.rangeClosed(1, 5)
            .mapToObj(n -> new NodeContainer(n, "w" + n, "host-" + n, id(n).toString()))
            .toList());
  }

  private void giveNotice(String worker) {
    if (!leaderAnswers) {
      throw new IllegalStateException("no leader answered");
    }
    calls.add("notice to " + worker);
  }

  /** With any other status, the worker's successor would be asked for on the same machine. */
  private void giveBack(ContainerStatus status) {
    assertThat(status.getExitStatus()).isEqualTo(ContainerExitStatus.ABORTED);
    calls.add("back: " + status.getContainerId().getContainerId());
  }

  private static ContainerId id(int number) {
    return ContainerId.fromString("container_1_0001_01_00000" + number);
  }

  private static NodeReport report(String host, NodeState state) {
    NodeReport report = Records.newRecord(NodeReport.class);
    report.setNodeId(NodeId.newInstance(host, 1));
    report.setNodeState(state);
    return report;
  }
}
