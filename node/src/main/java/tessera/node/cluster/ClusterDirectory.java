package tessera.node.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Properties;
import java.util.TreeSet;
import java.util.stream.Stream;
import tessera.api.BadInputException;

/**
 * All that a process needs to find and join a cluster. Every machine has a copy of the directory.
 *
 * @param id tells this cluster from any other, at the same addresses or not
 * @param zooKeeper the connect string of an existing ensemble, or empty if it is embedded
 */
public record ClusterDirectory(
    Path path, String id, List<ControllerPorts> ports, String zooKeeper) {
  private static final String SETTINGS = "cluster.properties";
  private static final String ZOOKEEPER_SETTINGS = "zookeeper.properties";
  private static final String ZOOKEEPER_SECURE = "zookeeper.client.secure";
  private static final String CREDENTIALS = "credentials";
  private static final String FORMAT = "1";

  /** Makes a cluster whose controllers are at the given {@code HOST:PORT}s. */
  public static ClusterDirectory create(Path directory, List<String> controllers, String zooKeeper)
      throws IOException {
    List<Address> engines = controllers.stream().map(String::strip).map(Address::parse).toList();
    return write(directory, ControllerPorts.derive(engines), zooKeeper);
  }

  /** Makes a cluster on this machine's loopback interface, on ports that are free now. */
  public static ClusterDirectory createLocal(Path directory, int controllers, String zooKeeper)
      throws IOException {
    checkCount(controllers, zooKeeper);
    List<Address> free = new ArrayList<>();
    for (int port : FreePorts.take(4 * controllers)) {
      free.add(new Address(Address.LOOPBACK, port));
    }
    List<ControllerPorts> ports = new ArrayList<>();
    for (int i = 0; i < free.size(); i += 4) {
      ports.add(
          new ControllerPorts(free.get(i), free.get(i + 1), free.get(i + 2), free.get(i + 3)));
    }
    return write(directory, ports, zooKeeper);
  }

  public static boolean exists(Path directory) {
    return Files.exists(directory.resolve(SETTINGS));
  }

  public static ClusterDirectory open(Path directory) throws IOException {
    Path file = directory.resolve(SETTINGS);
    if (!exists(directory)) {
      throw new BadInputException(
          directory + " is not a cluster directory; make one with cluster up or cluster init");
    }
    if (!Files.isReadable(file)) {
      throw new BadInputException(file + " is not readable; run as the cluster's owner");
    }
    Properties settings = DurableFiles.readProperties(file);
    try {
      return parse(directory.toAbsolutePath(), settings);
    } catch (BadInputException e) {
      throw new BadInputException(file + ": " + e.getMessage());
    }
  }

  /** Each controller's {@code host:port}, in the order of their ids. */
  public List<String> controllers() {
    return ports.stream().map(controller -> controller.engine().toString()).toList();
  }

  /** Where the controller with this id listens. An id that the cluster lacks is bad input. */
  public ControllerPorts portsOf(int controller) {
    if (controller < 0 || controller >= ports.size()) {
      throw new BadInputException(
          "this cluster's controllers have ids 0 to " + (ports.size() - 1) + ", not " + controller);
    }
    return ports.get(controller);
  }

  /** Whether every controller is reached on loopback, so that all processes share one machine. */
  public boolean onLoopback() {
    return ports.stream().allMatch(controller -> controller.engine().loopback());
  }

  public Credentials credentials() throws IOException {
    return Credentials.read(path.resolve(CREDENTIALS));
  }

  /**
   * ZooKeeper's own client properties for an existing ensemble. The record holds jars that nodes
   * will run, so it leaves the machine without TLS only if these say so outright.
   */
  public Properties zooKeeperSettings() throws IOException {
    Path file = path.resolve(ZOOKEEPER_SETTINGS);
    Properties settings = Files.exists(file) ? DurableFiles.readProperties(file) : new Properties();
    String secure = settings.getProperty(ZOOKEEPER_SECURE, "").strip();
    boolean nearby = servers(zooKeeper).stream().allMatch(Address::loopback);
    if (!secure.matches(nearby ? "true|false|" : "true|false")) {
      throw new BadInputException(
          "%s would be reached without TLS; in %s, set %s=true and its key stores, or =false to allow plain text"
              .formatted(zooKeeper, file, ZOOKEEPER_SECURE));
    }
    settings.setProperty(ZOOKEEPER_SECURE, String.valueOf(secure.equals("true")));
    return settings;
  }

  private static ClusterDirectory parse(Path directory, Properties settings) {
    String format = take(settings, "format");
    if (!format.equals(FORMAT)) {
      throw new BadInputException(
          "format " + format + " is not " + FORMAT + "; use the version of Tessera that made it");
    }
    String id = take(settings, "id");
    // Earlier builds wrote this setting, which the addresses make needless.
    settings.remove("local");
    String zooKeeper = take(settings, "zookeeper");
    List<ControllerPorts> ports = new ArrayList<>();
    while (settings.containsKey("controller." + ports.size())) {
      ports.add(ControllerPorts.parse(take(settings, "controller." + ports.size())));
    }
    if (!settings.isEmpty()) {
      throw new BadInputException(
          "unknown settings " + new TreeSet<>(settings.stringPropertyNames()));
    }
    checkCount(ports.size(), zooKeeper);
    return new ClusterDirectory(directory, id, List.copyOf(ports), zooKeeper);
  }

  private static String take(Properties settings, String name) {
    if (settings.remove(name) instanceof String value) {
      return value.strip();
    }
    throw new BadInputException("the setting " + name + " is missing");
  }

  private static void checkCount(int controllers, String zooKeeper) {
    if (zooKeeper.isEmpty() && controllers != 1 && controllers != 3 && controllers != 5) {
      throw new BadInputException(
          "controllers decide by majority, so give 1, 3 or 5 of them, not " + controllers);
    }
    if (controllers < 1) {
      throw new BadInputException("a cluster needs at least one controller");
    }
  }

  /** The servers of a connect string, which may end in a path that is their root. */
  private static List<Address> servers(String zooKeeper) {
    int root = zooKeeper.indexOf('/');
    if (root >= 0 && !zooKeeper.substring(root).matches("/|(/[^/\\\\]+)+")) {
      throw new BadInputException("expected HOST:PORT,...[/PATH], found \"" + zooKeeper + "\"");
    }
    String list = root < 0 ? zooKeeper : zooKeeper.substring(0, root);
    return Stream.of(list.split(",", -1)).map(Address::parse).toList();
  }

  private static ClusterDirectory write(
      Path directory, List<ControllerPorts> ports, String zooKeeper) throws IOException {
    checkCount(ports.size(), zooKeeper);
    if (!zooKeeper.isEmpty()) {
      var _ = servers(zooKeeper);
    }
    if (exists(directory)) {
      throw new BadInputException(directory + " already holds a cluster; choose another directory");
    }
    if (Files.exists(directory) && !Files.isDirectory(directory)) {
      throw new BadInputException(directory + " is not a directory");
    }
    String id = HexFormat.of().toHexDigits(new SecureRandom().nextLong());
    Files.createDirectories(directory);
    Credentials.create(directory.resolve(CREDENTIALS), "tessera-" + id);
    StringBuilder text = new StringBuilder("# Keep this file the same on every machine.\n");
    text.append("format=").append(FORMAT).append("\nid=").append(id);
    text.append("\nzookeeper=").append(zooKeeper);
    text.append("\n# For workers and clients; then replication, election and witness.\n");
    for (int i = 0; i < ports.size(); i++) {
      text.append("controller.").append(i).append('=').append(ports.get(i)).append('\n');
    }
    // Last, so that a directory with settings always has its credentials.
    DurableFiles.write(directory.resolve(SETTINGS), text.toString());
    return new ClusterDirectory(directory.toAbsolutePath(), id, List.copyOf(ports), zooKeeper);
  }
}
