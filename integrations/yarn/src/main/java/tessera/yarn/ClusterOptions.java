package tessera.yarn;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What {@code yarn up} was asked for. An empty string or list, or port 0, leaves the choice to
 * Tessera or to YARN.
 *
 * @param staging the directory under which the application's own is made
 * @param fileSystems those that jobs will use, besides the default one, for delegation tokens
 * @param validity of the nodes' credentials
 */
public record ClusterOptions(
    String name,
    String queue,
    String nodeLabel,
    int workers,
    long workerMegabytes,
    int workerCores,
    int controllers,
    List<String> controllerHosts,
    long controllerMegabytes,
    int port,
    boolean shipJdk,
    Map<String, String> environment,
    String staging,
    List<String> fileSystems,
    @Nullable Keytab keytab,
    Duration validity) {
  /** A Kerberos principal and the file with its keys. */
  public record Keytab(String principal, Path file) {}
}
