package tessera.yarn;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.hadoop.yarn.api.protocolrecords.AllocateResponse;
import org.apache.hadoop.yarn.api.records.ContainerId;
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

  @Test
  void usualAnswerConcernsNobody() {
    assertThat(concerned()).isEmpty();
  }

  @Test
  void bothKindsOfPreemptionAndDecommissioningAreWarnings() {
    response.setPreemptionMessage(
        PreemptionMessage.newInstance(
            StrictPreemptionContract.newInstance(Set.of(PreemptionContainer.newInstance(id(1)))),
            PreemptionContract.newInstance(
                List.of(), Set.of(PreemptionContainer.newInstance(id(2))))));
    response.setUpdatedNodes(
        List.of(report("host-3", NodeState.DECOMMISSIONING), report("host-4", NodeState.RUNNING)));

    assertThat(concerned()).containsExactly(1, 2, 3);
  }

  private IntStream concerned() {
    Warnings warnings = Warnings.in(response);
    return IntStream.rangeClosed(1, 5)
        .filter(n -> warnings.concern(new NodeContainer(n, "", "host-" + n, id(n).toString())));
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
