package tessera.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionTimeoutException;
import tessera.net.cluster.Address;
import tessera.net.cluster.ClusterDirectory;
import tessera.server.metadata.Ensemble.Role;

/** A cluster of {@link MetadataWriter} processes, and the faults that can befall them. */
final class EnsembleProcesses implements AutoCloseable {
  final ClusterDirectory cluster;
  final List<Member> all = new ArrayList<>();
  private final List<String> transcript = new CopyOnWriteArrayList<>();

  EnsembleProcesses(Path directory, int count) throws IOException {
    cluster = ClusterDirectory.createLocal(directory, count, "");
    for (int id = 0; id < count; id++) {
      all.add(new Member(id));
    }
    all.forEach(Member::start);
  }

  /** Waits until one member leads and every running one is part of its quorum. */
  Member leader() {
    List<Member> awake = all.stream().filter(member -> member.awake).toList();
    await(
        () ->
            awake.stream().filter(Member::leads).count() == 1
                && awake.stream()
                    .allMatch(
                        member -> member.role() == (member.leads() ? Role.LEADER : Role.FOLLOWER)));
    return awake.stream().filter(Member::leads).findFirst().orElseThrow();
  }

  List<Member> except(Member one) {
    return all.stream().filter(member -> member != one).toList();
  }

  void await(Callable<Boolean> condition) {
    try {
      Awaitility.await()
          .atMost(Duration.ofSeconds(90))
          .pollInSameThread()
          .pollInterval(Duration.ofMillis(20))
          .until(condition);
    } catch (ConditionTimeoutException e) {
      throw new AssertionError("waited in vain:\n" + String.join("\n", transcript), e);
    }
  }

  @Override
  public void close() {
    all.forEach(Member::kill);
    assertThat(transcript).noneMatch(line -> line.contains("digest mismatch"));
  }

  /** One member. What it has said is forgotten when it starts again. */
  final class Member {
    final int id;
    final Path disk;
    private Process process;
    private volatile List<String> said;
    private boolean awake;
    private Path clusterDirectory = cluster.path();

    Member(int id) {
      this.id = id;
      disk = cluster.path().resolve("state-" + id).resolve("zookeeper");
    }

    void start() {
      List<String> options = List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-Xmx384m");
      process =
          launch(
              Jvm.command(options, MetadataWriter.class, clusterDirectory, disk.getParent(), id));
      List<String> lines = new CopyOnWriteArrayList<>();
      Stream<String> output = process.inputReader().lines();
      said = lines;
      awake = true;
      transcript.add(id + " starts");
      Thread.ofPlatform().daemon().start(() -> collect(output, lines));
    }

    private void collect(Stream<String> output, List<String> lines) {
      try {
        output.forEach(
            line -> {
              lines.add(line);
              if (!line.startsWith("role ")) {
                transcript.add(id + ": " + line);
              }
            });
      } catch (UncheckedIOException killed) {
        // Nothing more to collect.
      }
    }

    void kill() {
      process.destroyForcibly().onExit().join();
      awake = false;
      transcript.add(id + " is killed");
    }

    void pause() {
      run("kill", "-STOP", String.valueOf(process.pid()));
      // Its other threads go on until the one that takes the signal gets a processor.
      await(this::hasStopped);
      awake = false;
    }

    /** True where the system does not list a process's threads. */
    private boolean hasStopped() {
      File[] threads = new File("/proc/" + process.pid() + "/task").listFiles();
      try {
        for (File thread : threads == null ? new File[0] : threads) {
          if (!Files.readString(thread.toPath().resolve("status")).contains("State:\tT")) {
            return false;
          }
        }
        return true;
      } catch (IOException _) {
        // A thread has just ended.
        return false;
      }
    }

    void resume() {
      run("kill", "-CONT", String.valueOf(process.pid()));
      awake = true;
    }

    /** With a limit of 1, every write to a file fails, as on a full disk. */
    void limitFileSize(String bytes) {
      run("prlimit", "--pid", String.valueOf(process.pid()), "--fsize=" + bytes + ":");
    }

    Path backUp() {
      Path copy = disk.resolveSibling("backup-" + System.nanoTime());
      run("cp", "-R", disk.toString(), copy.toString());
      return copy;
    }

    /** From its next start on, it reaches each of these addresses through another. */
    void divert(Map<Address, Address> detours) throws IOException {
      clusterDirectory = Files.createDirectory(disk.resolveSibling("diverted"));
      run("cp", "-pR", cluster.path() + "/credentials", clusterDirectory.toString());
      String settings = Files.readString(cluster.path().resolve("cluster.properties"));
      for (Map.Entry<Address, Address> detour : detours.entrySet()) {
        settings = settings.replace(detour.getKey() + " ", detour.getValue() + " ");
      }
      Files.writeString(clusterDirectory.resolve("cluster.properties"), settings);
    }

    void wipe() {
      run("rm", "-r", disk.toString());
    }

    void restore(Path backup) {
      wipe();
      run("cp", "-R", backup.toString(), disk.toString());
    }

    void corrupt() throws IOException {
      try (Stream<Path> files = Files.list(disk.resolve("version-2"))) {
        for (Path file : files.toList()) {
          Files.writeString(file, "what a failing disk returns");
        }
      }
    }

    void tell(String command) {
      try {
        process.getOutputStream().write((command + "\n").getBytes(UTF_8));
        process.getOutputStream().flush();
      } catch (IOException e) {
        throw new AssertionError(String.join("\n", transcript), e);
      }
    }

    private Role role() {
      String prefix = "role " + System.nanoTime() + " ";
      tell(prefix);
      await(() -> !last(prefix).isEmpty());
      return Role.valueOf(last(prefix).substring(prefix.length()));
    }

    void write(String key, int bytes) {
      tell("write " + key + " " + bytes);
      await(() -> said.contains("written " + key));
    }

    /** Makes a write, and returns how many disks had it when it was done. */
    int writeAndCountDisks() {
      String key = "key-" + System.nanoTime();
      write(key, 10);
      return Integer.parseInt(last(key + " is on ").split(" ")[3]);
    }

    boolean said(String text) {
      return said.stream().anyMatch(line -> line.contains(text));
    }

    long timesSaid(String text) {
      return said.stream().filter(line -> line.contains(text)).count();
    }

    boolean leads() {
      return last("lead ", "standby").startsWith("lead ");
    }

    long term() {
      return Long.parseLong(last("lead ").split(" ")[1]);
    }

    /** The keys that it found when its latest term began. */
    List<String> keys() {
      return Arrays.stream(last("lead ").split(" ")).skip(2).toList();
    }

    private String last(String... prefixes) {
      return said.stream()
          .filter(line -> Arrays.stream(prefixes).anyMatch(line::startsWith))
          .reduce("", (_, later) -> later);
    }
  }

  private static Process launch(String... command) {
    try {
      return new ProcessBuilder(command).redirectErrorStream(true).start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void run(String... command) {
    assertThat(launch(command).onExit().join().exitValue()).as(command[0]).isZero();
  }
}
