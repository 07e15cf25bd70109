import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** A cluster of real processes on this machine, driven only by the {@code tessera} command. */
record Cluster(Path home, Path work) {
  Path directory() {
    return work.resolve("cluster");
  }

  /** Runs a command, with what it says going to commands.log, and requires that it succeeds. */
  void tessera(Object... words) throws IOException, InterruptedException {
    List<String> line =
        Stream.concat(Stream.of(home.resolve("tessera")), Stream.of(words))
            .map(Object::toString)
            .toList();
    Process process =
        new ProcessBuilder(line)
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(work.resolve("commands.log").toFile()))
            .start();
    process.waitFor(10, TimeUnit.MINUTES);
    process.destroyForcibly();
    Soak.require(process.waitFor() == 0, line + " failed or hung; see commands.log");
  }

  /** The process whose state directory has this name. */
  ProcessHandle process(String name) {
    String state = directory().resolve(name).toString();
    return ProcessHandle.allProcesses()
        .filter(
            process ->
                List.of(process.info().arguments().orElse(new String[0]))
                    .containsAll(List.of("--state", state)))
        .findFirst()
        .orElseThrow(() -> new AssertionError(name + " has ended by itself"));
  }

  /** Signals a node and its children. */
  void signal(String signal, ProcessHandle process) throws IOException, InterruptedException {
    for (ProcessHandle each : Stream.concat(Stream.of(process), process.children()).toList()) {
      new ProcessBuilder("bash", "-c", "kill -" + signal + " " + each.pid()).start().waitFor();
    }
  }
}
