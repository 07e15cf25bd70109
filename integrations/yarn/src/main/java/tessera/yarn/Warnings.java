package tessera.yarn;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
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
 * there is given notice, and its container is given back once it has handed over, and never before.
 * There may be nobody to hand over to, so its successor is asked for while it still runs.
 */
final class Warnings {
  private static final Logger LOG = LoggerFactory.getLogger(Warnings.class);

  /**
   * After this many notices, a preempted worker is replaced too. YARN usually kills it sooner, and
   * then it does better to return to its files, which a successor would have had no time to copy.
   */
  static final int NOTICES_TO_REPLACE = 20;

  private final Executor background;
  private final Consumer<String> giveNotice;
  private final Consumer<NodeContainer> replace;
  private final Consumer<ContainerStatus> giveBack;

  /** How many notices each container has been given, and those for which one is under way. */
  private final Map<String, Integer> notices = new HashMap<>();

  private final Set<String> underWay = ConcurrentHashMap.newKeySet();

  /**
   * {@code giveNotice} takes a worker's name, and returns once that has handed over. It throws if
   * that takes a while, and is then called again.
   */
  Warnings(
      Executor background,
      Consumer<String> giveNotice,
      Consumer<NodeContainer> replace,
      Consumer<ContainerStatus> giveBack) {
    this.background = background;
    this.giveNotice = giveNotice;
    this.replace = replace;
    this.giveBack = giveBack;
  }

  /** Takes the answer to a heartbeat, and the workers that run. It does not wait for any worker. */
  void heed(AllocateResponse response, List<NodeContainer> workers) {
    Set<String> containers = preemptedIn(response);
    Set<String> hosts =
        response.getUpdatedNodes().stream()
            .filter(node -> node.getNodeState() == NodeState.DECOMMISSIONING)
            .map(node -> node.getNodeId().getHost())
            .collect(Collectors.toSet());
    for (NodeContainer worker : workers) {
      String container = worker.container();
      int given = notices.getOrDefault(container, 0);
      boolean moves = worker.replaced() || hosts.contains(worker.host());
      if (!worker.replaced() && (moves || given >= NOTICES_TO_REPLACE)) {
        replace.accept(worker);
      }
      if ((moves || given > 0 || containers.contains(container)) && underWay.add(container)) {
        if (notices.merge(container, 1, Integer::sum) == 1) {
          LOG.info("YARN is about to take {} away", worker.name());
        }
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
    try {
      giveNotice.accept(worker.name());
    } catch (RuntimeException e) {
      LOG.debug("{} has not handed everything over: {}", worker.name(), e.getMessage());
      underWay.remove(worker.container());
      return;
    }
    giveBack.accept(
        ContainerStatus.newInstance(
            ContainerId.fromString(worker.container()),
            ContainerState.COMPLETE,
            "given back after YARN's warning",
            ContainerExitStatus.ABORTED));
  }
}
