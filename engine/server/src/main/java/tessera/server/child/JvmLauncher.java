package tessera.server.child;

import java.io.DataInputStream;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.core.spi.Launcher;
import tessera.protocol.Frames;
import tessera.protocol.ProcessExit;
import tessera.protocol.ProcessExit.Cause;
import tessera.protocol.Wire;
import tessera.protocol.WireException;
import tessera.protocol.spi.Scheduler;

/**
 * Starts drivers, executors and sidecars as JVMs, through the {@code tessera} script.
 *
 * <p>A child halts when its pipe closes, which the system sees to however the node ends. On Linux
 * the script also asks the kernel to kill it then, which ends even one that is paused. Processes
 * that a child has started are killed by the node when the child ends, and by a small script that
 * outlives the node when the node does.
 */
public final class JvmLauncher implements Launcher {
  /** Every process that a child starts inherits this variable, and so can be found afterwards. */
  private static final String MARKER = "TESSERA_CHILD";

  /**
   * If a node has this variable, its children start with a debugger agent, and print to files in
   * the folder that it names. Only {@code run --debug} sets it.
   */
  public static final String DEBUG_VARIABLE = "TESSERA_DEBUG_FOLDER";

  private static final String LAST_CRASH = "last-crash.log";
  private static final Path SETPRIV = Path.of("/usr/bin/setpriv");
  private static final int SIGNAL_BASE = 128;

  /** The status of a JVM that could not start, or that crashed and could not write its report. */
  private static final int JVM_FAILURE = 1;

  /** From here on, a status is the shell's or a signal's. */
  private static final int FIRST_RESERVED_STATUS = 126;

  /** Bounds what a child can queue on its node's loop: 256 messages or 16 MiB, or one large one. */
  private static final int QUEUE_SLOTS = 256;

  private static final int SLOT_BYTES = 64 << 10;

  /** The kernel kills a child when the thread that started it ends, so this thread never does. */
  private final Executor starter =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name("launcher").factory());

  /** Begins the marker of every child. A restarted node may have the same pid. */
  private final String nodeMarker = ProcessHandle.current().pid() + "-" + System.nanoTime() + "-";

  private final long driverHeapBytes;
  private final Scheduler scheduler;
  private final Path state;
  private final List<String> arguments;
  private final String debugFolder = System.getenv().getOrDefault(DEBUG_VARIABLE, "");
  private long children;

  /** Belongs to the starter's thread. */
  private @Nullable Process cleaner;

  /** The arguments are given to every child, after its role. */
  public JvmLauncher(
      Scheduler scheduler, Path state, List<String> arguments, long driverHeapBytes) {
    this.driverHeapBytes = driverHeapBytes;
    this.scheduler = scheduler;
    this.state = state;
    this.arguments = arguments;
  }

  @Override
  public Map<String, Long> profile(long pid, Duration duration) throws IOException {
    return FlightRecording.sample(pid, duration);
  }

  @Override
  public boolean isDebugging() {
    return !debugFolder.isEmpty();
  }

  /** Whether {@code tessera train} is running, when each JVM writes a cache as it exits. */
  static boolean isTraining() {
    return System.getenv("TESSERA_TRAINING") != null;
  }

  @Override
  public Child launch(Options options, Listener listener) {
    boolean defaultDriver = options.role() == Role.DRIVER && options.heapBytes() == 0;
    Jvm jvm = new Jvm(listener, defaultDriver ? driverHeapBytes : options.heapBytes());
    starter.execute(() -> jvm.start(options));
    return jvm;
  }

  /**
   * Starts the script that kills jobs' processes after this node has ended, unless it is running.
   */
  private void startCleaner() throws IOException {
    if ((cleaner != null && cleaner.isAlive())
        || isTraining()
        || !Files.exists(Path.of("/proc/self/environ"))) {
      return;
    }
    List<String> command = new ArrayList<>();
    if (Files.isExecutable(SETPRIV)) {
      // It may have been paused along with the node.
      command.addAll(List.of(SETPRIV.toString(), "--pdeathsig", "CONT"));
    }
    command.addAll(List.of("bash", home() + "/lib/kill-descendants.sh", MARKER + "=" + nodeMarker));
    ProcessBuilder script = new ProcessBuilder(command);
    cleaner = script.redirectOutput(Redirect.DISCARD).redirectError(Redirect.DISCARD).start();
  }

  private static String home() {
    return System.getProperty("tessera.home");
  }

  private static void daemon(String name, Runnable body) {
    Thread.ofPlatform().daemon().name(name).start(body);
  }

  /** The text of a file under {@code /proc}; empty if the process is gone, or this is not Linux. */
  private static String procFile(long pid, String name) {
    try {
      return Files.readString(Path.of("/proc", "" + pid, name), StandardCharsets.ISO_8859_1);
    } catch (IOException _) {
      return "";
    }
  }

  private final class Jvm implements Child {
    private final Listener listener;
    private final Pipe pipe = new Pipe();
    private final Semaphore queue = new Semaphore(QUEUE_SLOTS);
    private final String marker = nodeMarker + ++children;
    private final long heapBytes;
    private final ChildLog childLog = new ChildLog();
    private volatile @Nullable Process process;
    private String sampledStacks = "";

    Jvm(Listener listener, long heapBytes) {
      this.heapBytes = heapBytes;
      this.listener = listener;
    }

    void start(Options options) {
      List<String> command = new ArrayList<>(List.of("bash", home() + "/tessera", "child"));
      command.add(options.role().name().toLowerCase(Locale.ROOT));
      command.addAll(arguments);
      ProcessBuilder builder = new ProcessBuilder(command);
      Map<String, String> variables = builder.environment();
      variables.put("JAVA_HOME", System.getProperty("java.home"));
      variables.put(MARKER, marker);
      variables.put(MARKER + "_HEAP", String.valueOf(heapBytes));
      variables.put(MARKER + "_VECTOR_API", String.valueOf(options.vectorApi()));
      variables.put(MARKER + "_CRASH_LOG", crashLog().toString());
      variables.put(MARKER + "_DEBUG", debugFolder);
      try {
        startCleaner();
        Process started = builder.start();
        process = started;
        daemon("to-child", () -> pipe.writeTo(started.getOutputStream()));
        daemon("child-log", () -> childLog.copy(started.getErrorStream()));
        daemon("from-child", () -> follow(started));
      } catch (IOException e) {
        ProcessExit exit =
            new ProcessExit(Cause.CRASHED, "could not be started: " + e.getMessage());
        scheduler.post(() -> listener.exited(exit));
      }
    }

    @Override
    public long pid() {
      Process started = process;
      return started == null ? 0 : started.pid();
    }

    @Override
    public void send(byte[] message) {
      pipe.send(Pipe.Kind.MESSAGE, message);
    }

    @Override
    public void logAs(String job) {
      childLog.job = job;
    }

    @Override
    public long heapBytes() {
      return heapBytes;
    }

    @Override
    public long residentBytes() {
      return procFile(pid(), "status")
          .lines()
          .filter(line -> line.startsWith("RssAnon:"))
          .mapToLong(line -> Long.parseLong(line.substring(8, line.length() - 2).strip()) << 10)
          .sum();
    }

    @Override
    public long cpuNanos() {
      Process started = process;
      return started == null
          ? 0
          : started.info().totalCpuDuration().map(Duration::toNanos).orElse(0L);
    }

    @Override
    public void kill() {
      // After the start, which may still be queued there.
      starter.execute(() -> Optional.ofNullable(process).ifPresent(this::destroy));
    }

    private void destroy(Process started) {
      if (isTraining()) {
        pipe.close();
      } else {
        started.toHandle().destroyForcibly();
      }
    }

    private void follow(Process started) {
      Optional<ProcessExit> said = Optional.empty();
      try {
        said = Optional.of(readUntilExit(Pipe.reader(started.getInputStream())));
      } catch (IOException | WireException _) {
        // It ended without a word, or is beyond understanding.
      }
      // The job's shutdown hooks, or the JVM's crash handler, could keep it alive for ever.
      destroy(started);
      int status = started.onExit().join().exitValue();
      pipe.close();
      ProcessExit exit = said.or(this::readCrashLog).orElseGet(() -> exitWith(status));
      scheduler.post(() -> listener.exited(exit));
      killDescendants();
    }

    private ProcessExit readUntilExit(DataInputStream in) throws IOException {
      while (true) {
        Pipe.Frame frame = pipe.read(in);
        switch (frame.kind()) {
          case MESSAGE -> deliver(frame.bytes());
          case STACKS -> sampledStacks = new String(frame.bytes(), StandardCharsets.UTF_8);
          case BUILD -> {
            if (Wire.decode(Integer.class, frame.bytes()) != Frames.BUILD) {
              return new ProcessExit(
                  Cause.CRASHED, "is of another build of Tessera than its node; restart the node");
            }
          }
          case EXIT -> {
            return Wire.decode(ProcessExit.class, frame.bytes());
          }
        }
      }
    }

    private void deliver(byte[] message) {
      int slots = Math.min(QUEUE_SLOTS, 1 + message.length / SLOT_BYTES);
      queue.acquireUninterruptibly(slots);
      scheduler.post(
          () -> {
            queue.release(slots);
            listener.received(message);
          });
    }

    private Path crashLog() {
      return state.resolve("crash-" + marker + ".log");
    }

    /** Only the latest is kept. */
    private Optional<ProcessExit> readCrashLog() {
      try {
        String log = Files.readString(crashLog(), StandardCharsets.ISO_8859_1);
        Path kept = state.resolve(LAST_CRASH);
        Files.move(crashLog(), kept, StandardCopyOption.REPLACE_EXISTING);
        return Optional.of(CrashReport.parse(log, kept.toString(), sampledStacks));
      } catch (IOException _) {
        return Optional.empty();
      }
    }

    private static ProcessExit exitWith(int status) {
      int signal = status - SIGNAL_BASE;
      // SIGHUP, SIGINT, SIGKILL and SIGTERM. The kernel's out-of-memory killer uses SIGKILL.
      if (List.of(1, 2, 9, 15).contains(signal)) {
        return new ProcessExit(Cause.KILLED, "was killed by signal " + signal);
      }
      // Any other status was chosen by the job's code, which would choose it again.
      boolean crashed = status == JVM_FAILURE || status >= FIRST_RESERVED_STATUS;
      return new ProcessExit(
          crashed ? Cause.CRASHED : Cause.EXITED, "halted with status " + status);
    }

    /** They have a new parent by now, so only their environment shows whose they were. */
    private void killDescendants() {
      String variable = MARKER + "=" + marker + "\0";
      try (Stream<ProcessHandle> all = ProcessHandle.allProcesses()) {
        all.filter(other -> procFile(other.pid(), "environ").contains(variable))
            .forEach(ProcessHandle::destroyForcibly);
      }
    }
  }
}
