package tessera.yarn;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.io.DataOutputBuffer;
import org.apache.hadoop.security.Credentials;
import org.apache.hadoop.yarn.api.ApplicationConstants;
import org.apache.hadoop.yarn.api.records.ContainerLaunchContext;
import org.apache.hadoop.yarn.api.records.LocalResource;

/**
 * How each kind of container is started, and how its memory is divided. All run {@code
 * lib/yarn-container.sh}, which knows the archives by these names.
 */
record LaunchContexts(ClusterSpec spec, Map<String, LocalResource> archives) {
  static final String PACKAGE = "tessera";
  static final String CLUSTER = "cluster";
  static final String HADOOP = "hadoop";
  static final String JDK = "jdk";
  static final String KERBEROS = "kerberos";
  static final String KEYTAB = "keytab";

  static final String STAGING_VARIABLE = "TESSERA_STAGING";
  static final String PRINCIPAL_VARIABLE = "TESSERA_PRINCIPAL";
  static final String JAVA_OPTIONS = "TESSERA_JAVA_OPTS";

  static final long MASTER_MEGABYTES = 1024;
  static final long MIN_MEGABYTES = 1024;

  /** For the worker's own JVM, which holds no tables. */
  private static final long WORKER_MEGABYTES = 320;

  /** A worker lets an executor exceed its job's budget by a tenth and by this much. */
  private static final long EXECUTOR_OVERHEAD_MEGABYTES = 256;

  /** By default YARN limits address space too, and each JVM would reserve over 1 GiB for these. */
  private static final String SMALL_RESERVATIONS =
      "-XX:CompressedClassSpaceSize=128m -XX:ReservedCodeCacheSize=128m";

  /** What a worker's jobs may take together, so that the container stays within its limit. */
  static long jobMegabytes(long containerMegabytes) {
    return (containerMegabytes - WORKER_MEGABYTES - EXECUTOR_OVERHEAD_MEGABYTES) * 10 / 11;
  }

  ContainerLaunchContext master(String staging, Credentials tokens) throws IOException {
    Map<String, String> environment = environment("-Xmx256m -XX:ActiveProcessorCount=2");
    environment.put(STAGING_VARIABLE, staging);
    return context("master", environment, tokens);
  }

  /** The controller, each driver and each sidecar get a quarter of the container as their heap. */
  ContainerLaunchContext controller(NodeContainer node, long megabytes, Credentials tokens)
      throws IOException {
    String arguments =
        "controller %s --id %d --dashboard %s:%d"
            .formatted(node.name(), node.slot(), node.host(), spec.dashboardPort() + node.slot());
    return context(
        arguments, environment("-Xmx" + megabytes / 4 + "m -XX:ActiveProcessorCount=4"), tokens);
  }

  ContainerLaunchContext worker(NodeContainer node, String rack, long megabytes, Credentials tokens)
      throws IOException {
    Map<String, String> environment = environment("-XX:ActiveProcessorCount=" + spec.workerCores());
    environment.put("TESSERA_MEMORY", jobMegabytes(megabytes) + "m");
    String arguments =
        "worker %1$s --name %1$s --threads %2$d --rack %3$s --advertise %4$s"
            .formatted(
                node.name(), spec.workerCores(), rack.replaceAll("[^\\w./-]", "_"), node.host());
    return context(arguments, environment, tokens);
  }

  private Map<String, String> environment(String javaOptions) {
    Map<String, String> environment = new HashMap<>(spec.environment());
    // The user's options come last, and so take precedence.
    environment.put(
        JAVA_OPTIONS,
        String.join(
            " ", SMALL_RESERVATIONS, javaOptions, environment.getOrDefault(JAVA_OPTIONS, "")));
    environment.put(PRINCIPAL_VARIABLE, spec.principal());
    return environment;
  }

  private ContainerLaunchContext context(
      String arguments, Map<String, String> environment, Credentials tokens) throws IOException {
    String command =
        "bash %1$s/lib/yarn-container.sh %2$s 1>%3$s/stdout 2>%3$s/stderr"
            .formatted(PACKAGE, arguments, ApplicationConstants.LOG_DIR_EXPANSION_VAR);
    DataOutputBuffer bytes = new DataOutputBuffer();
    tokens.writeTokenStorageToStream(bytes);
    return ContainerLaunchContext.newInstance(
        archives,
        environment,
        List.of(command),
        null,
        ByteBuffer.wrap(bytes.getData(), 0, bytes.getLength()),
        null);
  }
}
