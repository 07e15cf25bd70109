package tessera.server;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.logging.ConsoleHandler;
import java.util.logging.FileHandler;
import java.util.logging.Formatter;
import java.util.logging.Handler;
import java.util.logging.Level;
import java.util.logging.LogRecord;
import java.util.logging.Logger;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;
import tessera.core.process.LogFile;
import tessera.server.child.ChildLog;
import tessera.server.warmup.IdleWarmup;

/** Where SLF4J's messages go. The property {@code tessera.log} is warn, info or debug. */
final class Logs {
  private static final long FILE_BYTES = 16 << 20;
  private static final int FILES = 2;

  /** The JDK holds loggers weakly, and would forget their levels. */
  private static final List<Logger> CONFIGURED = new ArrayList<>();

  private Logs() {}

  /** For a command: only warnings, to standard error. */
  static synchronized void toConsole() {
    if (CONFIGURED.isEmpty()) {
      System.setProperty("slf4j.internal.verbosity", "ERROR");
      sendOnlyTo(new ConsoleHandler(), "warn");
    }
  }

  /** For a driver, an executor or a sidecar: to its node, and nowhere else. */
  static synchronized void toParent() {
    Handler parent = ChildLog.handler();
    parent.setFilter(_ -> !IdleWarmup.ownsThread());
    sendOnlyTo(parent, "info");
  }

  private static void sendOnlyTo(Handler handler, String level) {
    Logger root = Logger.getLogger("");
    Stream.of(root.getHandlers()).forEach(root::removeHandler);
    Logger.getLogger("").addHandler(formatted(handler));
    setLevels(level);
    // SLF4J can fail for good if two threads are the first to use it.
    LoggerFactory.getILoggerFactory();
  }

  /**
   * For a node: also to {@code tessera.log.0} in its state directory, and one older file. Neither
   * holds up the thread that logs.
   */
  static synchronized void toConsoleAnd(Path directory) throws IOException {
    toConsole();
    setLevels("info");
    String pattern = directory.resolve(LogFile.NAME).toString().replace("%", "%%");
    Handler file = new FileHandler(pattern, FILE_BYTES, FILES, true);
    file.setEncoding(StandardCharsets.UTF_8.name());
    Logger root = Logger.getLogger("");
    for (Handler console : root.getHandlers()) {
      if (console instanceof ConsoleHandler) {
        root.addHandler(new BackgroundLog(console));
        root.removeHandler(console);
      }
    }
    root.addHandler(new BackgroundLog(formatted(file)));
  }

  /** Waits a little for what has been logged, before the process halts. */
  static void flush() {
    Stream.of(Logger.getLogger("").getHandlers()).forEach(Handler::flush);
  }

  private static Handler formatted(Handler handler) {
    handler.setLevel(Level.ALL);
    handler.setFormatter(new Line());
    return handler;
  }

  private static void setLevels(String fallback) {
    String choice = System.getProperty("tessera.log", fallback);
    // "debug" adds Tessera's details, and what gRPC and ZooKeeper log. Off because those two then
    // let any broken peer fill the log; neither gain nor cost was measured. Turn it on while
    // tracing a fault. It has no journal entry of its own; see journal/decisions/client-limits.md
    // for such
    // peers.
    boolean debug = choice.equals("debug");
    setLevel("", Level.WARNING);
    setLevel(LogFile.PRINTED, Level.INFO);
    // Logs each health sample, which shows why a machine was judged slow. Off because every
    // executor sends two a second; the cost was not measured. Turn it on to explain a verdict, or
    // to record a run for RecordedSamplesTest. See journal/decisions/slow-machines.md.
    setLevel("samples", Boolean.getBoolean("tessera.samples") ? Level.FINE : Level.OFF);
    // Logs each step's times on each worker, which shows who waited for whom. Off because a serving
    // job has hundreds of steps a second. Turn it on to measure a job, as bench/cluster does. See
    // journal/measurements/where-the-time-goes.md.
    setLevel("steps", Boolean.getBoolean("tessera.steps") ? Level.FINE : Level.OFF);
    setLevel("tessera", debug ? Level.FINE : choice.equals("info") ? Level.INFO : Level.WARNING);
    // gRPC warns, with a stack trace, of every stream that a crawler breaks, which would let one
    // fill the log.
    setLevel("io.grpc.netty", debug ? Level.INFO : Level.SEVERE);
    // ZooKeeper warns, with a stack trace, of every attempt to reach a member that is down.
    setLevel("org.apache.zookeeper", debug ? Level.INFO : Level.SEVERE);
    for (String link : List.of("Learner", "LearnerHandler")) {
      setLevel("org.apache.zookeeper.server.quorum." + link, debug ? Level.INFO : Level.OFF);
    }
  }

  private static void setLevel(String name, Level level) {
    Logger logger = Logger.getLogger(name);
    logger.setLevel(level);
    CONFIGURED.add(logger);
  }

  private static final class Line extends Formatter {
    @Override
    public String format(LogRecord entry) {
      String source = String.valueOf(entry.getLoggerName());
      StringWriter line = new StringWriter();
      line.append(entry.getInstant().truncatedTo(ChronoUnit.MILLIS).toString());
      line.append(' ').append(entry.getLevel().getName());
      line.append(' ').append(source.substring(source.lastIndexOf('.') + 1));
      line.append(": ").append(formatMessage(entry)).append('\n');
      if (entry.getThrown() != null) {
        entry.getThrown().printStackTrace(new PrintWriter(line));
      }
      return line.toString();
    }
  }
}
