package tessera.server.child;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.logging.Handler;
import java.util.logging.Level;
import java.util.logging.LogRecord;
import java.util.logging.Logger;
import java.util.logging.StreamHandler;
import tessera.core.process.LogFile;
import tessera.protocol.Failure;

/**
 * Copies a child's standard output and error into its node's log. The child's own log entries take
 * the same way, each as one marked line; all else is what the job or the JVM printed.
 */
public final class ChildLog {
  private static final String ENTRY = "\u0001";
  private static final char NEWLINE = '\u0002';
  private static final int LONGEST_LINE_BYTES = 64 << 10;

  /** A job that prints without end must not fill its node's disk. */
  private static final long BYTES_PER_SECOND = 128 << 10;

  private static final long BURST_BYTES = 16 << 20;
  private static final int BYTES_PER_LINE = 64;

  /** The name that printed lines are logged under. */
  volatile String job = "(starting)";

  private double allowedBytes = BURST_BYTES;
  private long lastNanos = System.nanoTime();
  private boolean dropping;

  /** For the child: sends its log entries to the node. */
  public static Handler handler() {
    FileOutputStream node = new FileOutputStream(FileDescriptor.err);
    return new StreamHandler() {
      @Override
      public void publish(LogRecord entry) {
        if (getFilter() != null && !getFilter().isLoggable(entry)) {
          return;
        }
        String stack =
            entry.getThrown() == null ? "" : "\n" + Failure.of(entry.getThrown()).stack();
        String text = (entry.getMessage() + stack).replace('\n', NEWLINE);
        String line =
            ENTRY + entry.getLevel() + ENTRY + entry.getLoggerName() + ENTRY + text + "\n";
        try {
          node.write(line.getBytes(StandardCharsets.UTF_8));
        } catch (IOException _) {
          // The node has ended, and this process is about to.
        }
      }
    };
  }

  /** For the node: returns once the child has ended. */
  void copy(InputStream output) {
    ByteArrayOutputStream line = new ByteArrayOutputStream();
    try (InputStream in = new BufferedInputStream(output)) {
      for (int next = in.read(); next >= 0; next = in.read()) {
        if (next != '\n') {
          line.write(next);
        }
        if (next == '\n' || line.size() == LONGEST_LINE_BYTES) {
          log(line.toString(StandardCharsets.UTF_8));
          line.reset();
        }
      }
    } catch (IOException _) {
      // The child has ended.
    }
    if (line.size() > 0) {
      log(line.toString(StandardCharsets.UTF_8));
    }
  }

  private void log(String line) {
    if (!admits(line.length() + BYTES_PER_LINE)) {
      return;
    }
    String[] fields = line.split(ENTRY, 4);
    if (fields.length == 4 && fields[1].matches("SEVERE|WARNING|INFO|FINE")) {
      if (!fields[0].isEmpty()) {
        printed(fields[0]);
      }
      LogRecord entry = new LogRecord(Level.parse(fields[1]), fields[3].replace(NEWLINE, '\n'));
      entry.setLoggerName(fields[2]);
      // The child has applied its own log levels, which may be finer than this node's.
      for (Handler handler : Logger.getLogger("").getHandlers()) {
        handler.publish(entry);
      }
    } else {
      printed(line);
    }
  }

  /** A token bucket. Once it is empty, lines are dropped until it has a second's worth again. */
  private boolean admits(int bytes) {
    long now = System.nanoTime();
    allowedBytes = Math.min(BURST_BYTES, allowedBytes + (now - lastNanos) / 1e9 * BYTES_PER_SECOND);
    lastNanos = now;
    if (allowedBytes < (dropping ? BYTES_PER_SECOND : bytes)) {
      if (!dropping) {
        printed("(lines are left out here, as the job prints too much)");
      }
      dropping = true;
      return false;
    }
    dropping = false;
    allowedBytes -= bytes;
    return true;
  }

  private void printed(String text) {
    Logger.getLogger(LogFile.PRINTED).info(job + ": " + text);
  }
}
