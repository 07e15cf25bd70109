package tessera.engine.kernel.part;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tessera.api.Output;
import tessera.api.Partitioner;
import tessera.engine.kernel.part.WrittenParts.Print;
import tessera.engine.kernel.view.KernelRun;

/**
 * A part that is written only if an earlier epoch has not written the same. The kernel always runs,
 * and its fields are held back unformatted until they prove the same or not. So nothing rests on
 * kernels being deterministic, or on the tables being bit for bit what they were. The order of
 * lines does not count, because a restored table visits its keys in another.
 */
public final class ComparedPart implements Output.Lines, Closeable {
  private static final byte SIGNED = 0;
  private static final byte UNSIGNED = 1;
  private static final byte DOUBLE = 2;
  private static final byte TEXT = 3;
  private static final byte END = 4;
  private static final int LINES_A_CHECK = 4096;

  private final PartFile file;
  private final KernelRun run;
  private final Optional<Print> earlier;
  private @Nullable ByteBuffer held;
  private long endedLinesHash;
  private long lineHash;
  private long bytes;
  private long heldLines;

  ComparedPart(PartFile file, KernelRun run, Optional<Print> earlier) {
    this.file = file;
    this.run = run;
    this.earlier = earlier;
    held = earlier.map(print -> ByteBuffer.allocate((int) print.bytes())).orElse(null);
  }

  Print print() {
    return new Print(endedLinesHash + lineHash, bytes);
  }

  /** After {@link #commit}: whether the earlier file stands in for this one. */
  boolean isKept() {
    return held != null;
  }

  @Override
  public Output.Lines add(long value) {
    if (!hold(SIGNED, value)) {
      file.add(value);
    }
    return this;
  }

  @Override
  public Output.Lines addUnsigned(long value) {
    if (!hold(UNSIGNED, value)) {
      file.addUnsigned(value);
    }
    return this;
  }

  @Override
  public Output.Lines add(double value) {
    if (!hold(DOUBLE, Double.doubleToRawLongBits(value))) {
      file.add(value);
    }
    return this;
  }

  @Override
  public Output.Lines add(String text) {
    long textHash = text.length();
    for (int i = 0; i < text.length(); i++) {
      textHash = Partitioner.mix(textHash) + text.charAt(i);
    }
    ByteBuffer room = note(TEXT, textHash, Integer.BYTES + (long) Character.BYTES * text.length());
    if (room == null) {
      file.add(text);
    } else {
      room.putInt(text.length());
      text.chars().forEach(letter -> room.putChar((char) letter));
    }
    return this;
  }

  @Override
  public void endLine() {
    ByteBuffer room = note(END, 0, 0);
    endedLinesHash += lineHash;
    lineHash = 0;
    if (room == null) {
      file.endLine();
    } else if (++heldLines % LINES_A_CHECK == 0) {
      run.lane().checkAborted();
    }
  }

  /** Makes the file durable, unless the earlier one stands in for it. Says whether there is one. */
  public boolean commit() {
    if (held != null && earlier.equals(Optional.of(print()))) {
      return true;
    }
    release();
    return file.commit();
  }

  /** What the store threw, whatever the kernel did about it. */
  public Optional<IOException> failure() {
    return file.failure();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private boolean hold(byte kind, long bits) {
    ByteBuffer room = note(kind, bits, Long.BYTES);
    if (room != null) {
      room.putLong(bits);
    }
    return room != null;
  }

  /** Adds a field to the print, and returns where its value is to be held, if anywhere. */
  private @Nullable ByteBuffer note(byte kind, long bits, long valueBytes) {
    run.checkRunning();
    lineHash = Partitioner.mix(lineHash + bits) + kind + 1;
    bytes += 1 + valueBytes;
    if (held != null && bytes > held.capacity()) {
      release();
    }
    return held == null ? null : held.put(kind);
  }

  /** The fields are not the earlier file's after all, so those that were held back are written. */
  private void release() {
    ByteBuffer fields = held;
    held = null;
    if (fields == null) {
      return;
    }
    for (fields.flip(); fields.hasRemaining(); ) {
      switch (fields.get()) {
        case SIGNED -> file.add(fields.getLong());
        case UNSIGNED -> file.addUnsigned(fields.getLong());
        case DOUBLE -> file.add(fields.getDouble());
        case TEXT -> file.add(text(fields));
        default -> file.endLine();
      }
    }
  }

  private static String text(ByteBuffer fields) {
    char[] letters = new char[fields.getInt()];
    for (int i = 0; i < letters.length; i++) {
      letters[i] = fields.getChar();
    }
    return new String(letters);
  }
}
