package tessera.core.kernel.output;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tessera.api.Output;
import tessera.api.Partitioner;
import tessera.core.input.LocalFile;
import tessera.core.kernel.output.WrittenParts.Fingerprint;
import tessera.core.kernel.view.KernelRun;
import tessera.core.spi.LocalDisk;
import tessera.protocol.encoding.Bytes;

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
  private static final int LINES_BETWEEN_CHECKS = 4096;
  private static final byte INT32 = 5;
  private static final byte UNSIGNED_INT32 = 6;

  private final PartFile file;
  private final KernelRun run;
  private final Optional<Fingerprint> earlier;
  private @Nullable HeldFields held;
  private long endedLinesHash;
  private long lineHash;
  private long lines;

  ComparedPart(PartFile file, KernelRun run, Optional<Fingerprint> earlier, LocalDisk disk) {
    this.file = file;
    this.run = run;
    this.earlier = earlier;
    held = earlier.isPresent() ? new HeldFields(disk) : null;
  }

  Fingerprint fingerprint() {
    return new Fingerprint(endedLinesHash + lineHash, lines);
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
  public Output.Lines addInt32(int value) {
    if (!hold(INT32, value)) {
      file.addInt32(value);
    }
    return this;
  }

  @Override
  public Output.Lines addUnsignedInt32(int value) {
    if (!hold(UNSIGNED_INT32, value)) {
      file.addUnsignedInt32(value);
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
    byte[] utf8 = text.getBytes(StandardCharsets.UTF_8);
    return add(utf8, 0, utf8.length);
  }

  @Override
  public Output.Lines add(byte[] text, int offset, int length) {
    Objects.checkFromIndexSize(offset, length, text.length);
    file.checkField(text, offset, length);
    ByteBuffer room = begin(TEXT, hash(text, offset, length), Integer.BYTES + length);
    if (room == null) {
      file.add(text, offset, length);
    } else {
      room.putInt(length).put(text, offset, length);
    }
    return this;
  }

  @Override
  public void endLine() {
    ByteBuffer room = begin(END, 0, 0);
    endedLinesHash += lineHash;
    lineHash = 0;
    if (room == null) {
      file.endLine();
    }
    if (++lines % LINES_BETWEEN_CHECKS == 0) {
      run.thread().checkAborted();
    }
  }

  /** Makes the file durable, unless the earlier one stands in for it. Says whether there is one. */
  public boolean commit() {
    if (held != null && earlier.equals(Optional.of(fingerprint()))) {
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
    try (HeldFields _ = held) {
      file.close();
    }
  }

  private boolean hold(byte kind, long bits) {
    ByteBuffer room = begin(kind, bits, Long.BYTES);
    if (room != null) {
      room.putLong(bits);
    }
    return room != null;
  }

  /** Adds a field to the fingerprint, and returns where its value is to be held, if anywhere. */
  private @Nullable ByteBuffer begin(byte kind, long bits, int valueBytes) {
    run.checkRunning();
    lineHash = Partitioner.mix(lineHash + bits) + kind + 1;
    if (held == null) {
      return null;
    }
    try {
      return held.roomFor(1 + valueBytes).put(kind);
    } catch (LocalFile.DiskException _) {
      // With no room on this machine's disk, the part is simply written again.
      release();
      return null;
    }
  }

  private static long hash(byte[] text, int offset, int length) {
    long hash = length;
    int at = offset;
    for (; at <= offset + length - Long.BYTES; at += Long.BYTES) {
      hash = Partitioner.mix(hash) + Bytes.getLong(text, at);
    }
    long rest = 0;
    for (; at < offset + length; at++) {
      rest = rest << Byte.SIZE | Byte.toUnsignedLong(text[at]);
    }
    return Partitioner.mix(hash) + rest;
  }

  /** Writes the fields that were held back, and holds no more. */
  private void release() {
    try (HeldFields fields = held) {
      held = null;
      if (fields != null) {
        fields.replay(this::write);
      }
    } catch (LocalFile.DiskException e) {
      throw file.fail(new IOException(e.getMessage(), e));
    }
  }

  private void write(ByteBuffer fields) {
    run.thread().checkAborted();
    while (fields.hasRemaining()) {
      switch (fields.get()) {
        case SIGNED -> file.add(fields.getLong());
        case UNSIGNED -> file.addUnsigned(fields.getLong());
        case INT32 -> file.addInt32((int) fields.getLong());
        case UNSIGNED_INT32 -> file.addUnsignedInt32((int) fields.getLong());
        case DOUBLE -> file.add(fields.getDouble());
        case TEXT -> {
          int length = fields.getInt();
          file.add(fields.array(), fields.position(), length);
          fields.position(fields.position() + length);
        }
        default -> file.endLine();
      }
    }
  }
}
