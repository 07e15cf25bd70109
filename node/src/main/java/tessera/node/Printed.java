package tessera.node;

import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.logging.Handler;
import java.util.logging.Level;
import java.util.logging.LogRecord;
import tessera.engine.node.LogFile;

/** Copies the lines that a job's code prints into the node's log, where {@code logs} finds them. */
final class Printed extends OutputStream {
  private static final int LONGEST_LINE_BYTES = 8 << 10;

  private final PrintStream console;
  private final Handler log;
  private final ByteArrayOutputStream line = new ByteArrayOutputStream();

  Printed(PrintStream console, Handler log) {
    this.console = console;
    this.log = log;
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public synchronized void write(byte[] bytes, int offset, int length) {
    console.write(bytes, offset, length);
    for (int i = offset; i < offset + length; i++) {
      if (bytes[i] != '\n') {
        line.write(bytes[i]);
      }
      if (bytes[i] == '\n' || line.size() == LONGEST_LINE_BYTES) {
        LogRecord entry = new LogRecord(Level.INFO, line.toString(StandardCharsets.UTF_8));
        entry.setLoggerName(LogFile.PRINTED);
        line.reset();
        log.publish(entry);
      }
    }
  }

  @Override
  public void flush() {
    console.flush();
  }
}
