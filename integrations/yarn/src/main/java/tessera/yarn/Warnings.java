package tessera.yarn;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.hadoop.yarn.api.protocolrecords.AllocateResponse;
import org.apache.hadoop.yarn.api.records.ContainerExitStatus;
import org.apache.hadoop.yarn.api.records.ContainerId;
import org.apache.hadoop.yarn.api.records.ContainerState;
import org.apache.hadoop.yarn.api.records.ContainerStatus;
import org.apache.hadoop.yarn.api.records.NodeState;
import org.apache.hadoop.yarn.api.records.PreemptionContainer;
import org.apache.hadoop.yarn.api.records.PreemptionMessage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Acts on YARN's warnings that it will preempt containers, or decommission machines. Each worker
 * there is given notice, and its container is given back once it has handed over.
 */
final class Warnings {
  private static final Logger LOG = LoggerFactory.getLogger(Warnings.class);

  private final Executor background;
  private final Consumer<String> giveNotice;
  private final Consumer<ContainerStatus> giveBack;
  private final Set<String> warned = new HashSet<>();

  /** {@code giveNotice} takes a worker's name, and returns once that has handed over. */
  Warnings(Executor background, Consumer<String> giveNotice, Consumer<ContainerStatus> giveBack) {
    this.background = background;
    this.giveNotice = giveNotice;
    this.giveBack = giveBack;
  }

  /** Takes the answer to a heartbeat. It does not wait for any worker. */
  void heed(AllocateResponse response, List<NodeContainer> workers) {
    Set<String> containers = preemptedIn(response);
    Set<String> hosts =
        response.getUpdatedNodes().stream()
            .filter(node -> node.getNodeState() == NodeState.DECOMMISSIONING)
            .map(node -> node.getNodeId().getHost())
            .collect(Collectors.toSet());
    for (NodeContainer worker : workers) {
      if ((containers.contains(worker.container()) || hosts.contains(worker.host()))
          && warned.add(worker.container())) {
        background.execute(() -> handOver(worker));
      }
    }
  }

  private static Set<String> preemptedIn(AllocateResponse response) {
    Optional<PreemptionMessage> message = Optional.ofNullable(response.getPreemptionMessage());
    Set<PreemptionContainer> containers = new HashSet<>();
    message
        .map(PreemptionMessage::getStrictContract)
        .ifPresent(contract -> containers.addAll(contract.getContainers()));
    message
        .map(PreemptionMessage::getContract)
        .ifPresent(contract -> containers.addAll(contract.getContainers()));
    return containers.stream().map(each -> each.getId().toString()).collect(Collectors.toSet());
  }

  private void handOver(NodeContainer worker) {
    LOG.info("YARN is about to take {} away", worker.name());
    try {
      giveNotice.accept(worker.name());
    } catch (RuntimeException e) {
      LOG.warn("{} has not handed everything over: {}", worker.name(), e.getMessage());
    }
    giveBack.accept(
        ContainerStatus.newInstance(
            ContainerId.fromString(worker.container()),
            ContainerState.COMPLETE,
            "given back after YARN's warning",
            ContainerExitStatus.ABORTED));
  }
}
