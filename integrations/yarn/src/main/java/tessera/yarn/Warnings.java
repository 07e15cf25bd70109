package tessera.yarn;

import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.hadoop.yarn.api.protocolrecords.AllocateResponse;
import org.apache.hadoop.yarn.api.records.NodeState;
import org.apache.hadoop.yarn.api.records.PreemptionContainer;
import org.apache.hadoop.yarn.api.records.PreemptionMessage;

/** What one answer of YARN's says is about to be taken away: containers, and whole machines. */
record Warnings(Set<String> preempted, Set<String> decommissioning) {
  static Warnings in(AllocateResponse response) {
    Optional<PreemptionMessage> message = Optional.ofNullable(response.getPreemptionMessage());
    Set<PreemptionContainer> containers = new HashSet<>();
    message
        .map(PreemptionMessage::getStrictContract)
        .ifPresent(contract -> containers.addAll(contract.getContainers()));
    message
        .map(PreemptionMessage::getContract)
        .ifPresent(contract -> containers.addAll(contract.getContainers()));
    return new Warnings(
        containers.stream().map(each -> each.getId().toString()).collect(Collectors.toSet()),
        response.getUpdatedNodes().stream()
            .filter(node -> node.getNodeState() == NodeState.DECOMMISSIONING)
            .map(node -> node.getNodeId().getHost())
            .collect(Collectors.toSet()));
  }

  boolean concern(NodeContainer node) {
    return preempted.contains(node.container()) || decommissioning.contains(node.host());
  }
}
