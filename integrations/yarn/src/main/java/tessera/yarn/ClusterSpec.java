package tessera.yarn;

import java.util.List;
import java.util.Map;

/**
 * What the application master is to run. Only the number of workers can change after submission.
 *
 * @param controllerHosts each controller's machine, in the order of their ids
 * @param dashboardPort the first controller's; the others take the ports that follow
 * @param nodeLabel the YARN partition to run in, or empty for the queue's default
 * @param byRack whether copies of saved data are spread over racks, and not just over machines
 * @param principal whom the staged keytab is for, or empty if there is no keytab
 * @param environment variables for every container
 */
record ClusterSpec(
    int workers,
    long workerMegabytes,
    int workerCores,
    List<String> controllerHosts,
    long controllerMegabytes,
    int dashboardPort,
    String nodeLabel,
    boolean byRack,
    String principal,
    Map<String, String> environment) {

  ClusterSpec withWorkers(int count) {
    return new ClusterSpec(
        count,
        workerMegabytes,
        workerCores,
        controllerHosts,
        controllerMegabytes,
        dashboardPort,
        nodeLabel,
        byRack,
        principal,
        environment);
  }
}
