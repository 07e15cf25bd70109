package tessera.yarn;

import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;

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
  private static final String VARIABLE = "environment.";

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

  Properties toProperties() {
    Properties properties = new Properties();
    properties.setProperty("workers", String.valueOf(workers));
    properties.setProperty("worker.megabytes", String.valueOf(workerMegabytes));
    properties.setProperty("worker.cores", String.valueOf(workerCores));
    properties.setProperty("controller.hosts", String.join(",", controllerHosts));
    properties.setProperty("controller.megabytes", String.valueOf(controllerMegabytes));
    properties.setProperty("dashboard.port", String.valueOf(dashboardPort));
    properties.setProperty("node.label", nodeLabel);
    properties.setProperty("by.rack", String.valueOf(byRack));
    properties.setProperty("principal", principal);
    environment.forEach((name, value) -> properties.setProperty(VARIABLE + name, value));
    return properties;
  }

  static ClusterSpec from(Properties properties) {
    Map<String, String> environment = new TreeMap<>();
    for (String key : properties.stringPropertyNames()) {
      if (key.startsWith(VARIABLE)) {
        environment.put(key.substring(VARIABLE.length()), properties.getProperty(key));
      }
    }
    return new ClusterSpec(
        Integer.parseInt(properties.getProperty("workers")),
        Long.parseLong(properties.getProperty("worker.megabytes")),
        Integer.parseInt(properties.getProperty("worker.cores")),
        List.of(properties.getProperty("controller.hosts").split(",", -1)),
        Long.parseLong(properties.getProperty("controller.megabytes")),
        Integer.parseInt(properties.getProperty("dashboard.port")),
        properties.getProperty("node.label"),
        Boolean.parseBoolean(properties.getProperty("by.rack")),
        properties.getProperty("principal"),
        environment);
  }
}
