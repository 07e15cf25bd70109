package tessera.cli.cluster;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tessera.api.BadInputException;
import tessera.formats.Storage;
import tessera.net.cluster.ClusterDirectory;
import tessera.server.WorkerMemory;
import tessera.server.child.JvmLauncher;

/**
 * A cluster's processes on this machine, and how each is started: by the same launcher and commands
 * as on a machine of its own. A process's name is also its state directory within the cluster's.
 *
 * @param tied whether the processes end when this one does
 */
record LocalCluster(Path directory, int controllers, ClusterSize size, boolean tied) {
  static final String LOCK = ".lock";
  private static final String CONTROLLER = "controller-";

  private static final int LAST_WORDS_LINES = 12;

  static void requireLocal(ClusterDirectory cluster) {
    if (!cluster.onLoopback()) {
      throw new BadInputException(
          "%s is a cluster of several machines; start and stop \"tessera controller\" and \"tessera worker\" on each"
              .formatted(cluster.path()));
    }
  }

  /** One "up" or "down" at a time, so that no process is started twice. Closing unlocks. */
  static FileChannel lock(Path directory) throws IOException {
    FileChannel file = FileChannel.open(directory.resolve(LOCK), CREATE, WRITE);
    file.lock();
    return file;
  }

  List<String> names() {
    return Stream.concat(
            IntStream.range(0, controllers).mapToObj(id -> CONTROLLER + id),
            IntStream.range(0, size.workers()).mapToObj(id -> "worker-" + id))
        .toList();
  }

  Path state(String name) {
    return directory.resolve(name);
  }

  Process start(String name) throws IOException {
    Storage.files().tryMakePrivate(Files.createDirectories(console(name).getParent()).toString());
    ProcessBuilder builder =
        new ProcessBuilder(command(name))
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(console(name).toFile())
            .redirectInput(tied ? Redirect.PIPE : Redirect.from(Path.of("/dev/null").toFile()));
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    Path debugFolder = directory.resolve(ThrowawayCluster.DEBUG_FOLDER);
    boolean debugging = tied && Files.isDirectory(debugFolder);
    builder.environment().put(JvmLauncher.DEBUG_VARIABLE, debugging ? debugFolder.toString() : "");
    if (!name.startsWith(CONTROLLER)) {
      // A worker gets its part of the memory and the cores. The user's own settings win.
      shareMemory(builder.environment());
      String cores = "-XX:ActiveProcessorCount=" + size.threads();
      builder.environment().merge("TESSERA_JAVA_OPTS", cores, (own, _) -> cores + " " + own);
    }
    return builder.start();
  }

  private void shareMemory(Map<String, String> environment) {
    double percent = WorkerMemory.DEFAULT_PERCENT / size.workers();
    environment.putIfAbsent("TESSERA_MEMORY", String.format(Locale.ROOT, "%.3f%%", percent));
  }

  /** What each worker will have for its jobs. */
  long memoryBytes() {
    Map<String, String> environment = new HashMap<>(System.getenv());
    shareMemory(environment);
    return WorkerMemory.of(environment).totalBytes();
  }

  private List<String> command(String name) {
    List<String> command = new ArrayList<>();
    // A session of its own keeps the terminal's Ctrl-C and hang-up away from it.
    Stream.of("/usr/bin/setsid", "/bin/setsid")
        .filter(path -> Files.isExecutable(Path.of(path)))
        .findFirst()
        .ifPresent(command::add);
    command.addAll(List.of("bash", System.getProperty("tessera.home") + "/tessera"));
    command.addAll(
        name.startsWith(CONTROLLER)
            ? List.of("controller", "--id", name.substring(CONTROLLER.length()))
            : List.of("worker", "--threads", String.valueOf(size.threads())));
    command.addAll(List.of("--cluster", directory.toString(), "--state", state(name).toString()));
    if (tied) {
      command.add("--tied");
    }
    if (tied && !name.startsWith(CONTROLLER)) {
      // The whole cluster stops at once, so nobody could take over.
      command.addAll(List.of("--grace", "0.1"));
    }
    return command;
  }

  /** Why a process may have ended, as far as its console says. */
  String exitDiagnostics(String name, Process process) throws IOException {
    List<String> lines =
        new String(Files.readAllBytes(console(name)), StandardCharsets.UTF_8).lines().toList();
    List<String> last = lines.subList(Math.max(0, lines.size() - LAST_WORDS_LINES), lines.size());
    return name + " ended with status " + process.exitValue() + ":\n  " + String.join("\n  ", last);
  }

  private Path console(String name) {
    return directory.resolve("console").resolve(name + ".txt");
  }
}
