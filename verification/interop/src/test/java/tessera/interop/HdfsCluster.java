package tessera.interop;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * A NameNode and three DataNodes with Hadoop's own timeouts, shared by all tests in this JVM. The
 * servers have a user of their own, so the tests run as an ordinary one.
 */
final class HdfsCluster {
  static final int DATA_NODES = 3;
  static final int BLOCK_BYTES = 1 << 20;

  private static final Path SCRIPT = Machine.ROOT.resolve("bench/hdfs");
  private static final Path JARS = Machine.TARGET.resolve("hdfs");
  private static final int PORT = Machine.freePorts(3 * (1 + DATA_NODES));
  private static final String NAME_NODE = "127.0.0.1:" + PORT;
  private static final Path STATE = start();

  private HdfsCluster() {}

  static String freshLocation() {
    return "hdfs://" + NAME_NODE + "/" + UUID.randomUUID();
  }

  /** The same place by way of the NameNode's web server. */
  static String overHttp(String location) {
    return location.replace("hdfs://" + NAME_NODE, "webhdfs://127.0.0.1:" + (PORT + 1));
  }

  /** Runs Hadoop's own shell. */
  static String shell(Object... words) {
    ProcessBuilder command = Machine.command(SCRIPT, "dfs", JARS, NAME_NODE);
    for (Object word : words) {
      command.command().add(word.toString());
    }
    return Machine.run(command);
  }

  /** How many DataNodes hold a file's first block. */
  static int copies(String location) throws IOException {
    String path = location.substring(location.indexOf('/', "hdfs://".length()));
    URI fsck =
        URI.create(
            "http://127.0.0.1:%d/fsck?user.name=superuser&files=1&blocks=1&path=%s"
                .formatted(PORT + 1, path));
    try (InputStream report = fsck.toURL().openStream()) {
      Matcher live =
          Pattern.compile("Live_repl=(\\d+)").matcher(new String(report.readAllBytes(), UTF_8));
      return live.find() ? Integer.parseInt(live.group(1)) : 0;
    }
  }

  /** Makes a DataNode silent, with its connections left open, until the result is closed. */
  static AutoCloseable silence(int dataNode) throws IOException {
    String pid = Files.readString(STATE.resolve("data-" + dataNode + "/pid")).strip();
    Machine.run("bash", "-c", "kill -STOP " + pid);
    return () -> Machine.run("bash", "-c", "kill -CONT " + pid);
  }

  /** Ends a DataNode's process, and starts it again when the result is closed. */
  static AutoCloseable takeDown(int dataNode) {
    Machine.run(SCRIPT, "stop", STATE.resolve("data-" + dataNode));
    return () -> startDataNode(STATE, dataNode).waitFor();
  }

  private static Path start() {
    try {
      Path state = Machine.scratch("hdfs-state");
      Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(state)));
      Machine.run(
          asSuperuser(
              "namenode", JARS, state.resolve("name"), NAME_NODE, "dfs.permissions.enabled=true"));
      for (Process starting :
          IntStream.range(0, DATA_NODES).mapToObj(node -> startDataNode(state, node)).toList()) {
        starting.onExit().join();
      }
      Machine.run(asSuperuser("wait", JARS, NAME_NODE, DATA_NODES));
      Machine.run(asSuperuser("dfs", JARS, NAME_NODE, "-chmod", "1777", "/"));
      return state;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Process startDataNode(Path state, int node) {
    String address = "127.0.0.1:" + (PORT + 3 * (1 + node));
    try {
      return asSuperuser("datanode", JARS, state.resolve("data-" + node), address, NAME_NODE)
          .redirectOutput(state.resolve("start-" + node + ".log").toFile())
          .start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static ProcessBuilder asSuperuser(Object... words) {
    ProcessBuilder command = Machine.command(words);
    command.command().addFirst(SCRIPT.toString());
    command.environment().put("HADOOP_USER_NAME", "superuser");
    return command;
  }

  private static void stop(Path state) {
    for (String server : new String[] {"name", "data-0", "data-1", "data-2"}) {
      Machine.run(SCRIPT, "stop", state.resolve(server));
    }
    Machine.run("rm", "-rf", state);
  }
}
