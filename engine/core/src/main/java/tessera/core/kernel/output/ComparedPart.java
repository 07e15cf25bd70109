package tessera.core.kernel.output;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tessera.api.Partitioner;
import tessera.api.Row;
import tessera.core.input.LocalFile;
import tessera.core.kernel.output.WrittenParts.Fingerprint;
import tessera.core.kernel.view.KernelRun;
import tessera.core.spi.LocalDisk;
import tessera.protocol.encoding.Bytes;
import tessera.protocol.rows.TextPage;
import tessera.protocol.rows.TypedLines;

/**
 * A part that is written only if an earlier epoch has not written the same. The kernel always runs,
 * and its fields are held back unformatted until they prove the same or not. So nothing rests on
 * kernels being deterministic, or on the tables being bit for bit what they were.
 *
 * <p>A restored table visits its keys in another order. That does not count if a job's only output
 * is lines, and the kernel did nothing but write them. Otherwise another file, or a line's number
 * that the kernel sent, may depend on the order, and the lines must come as they did.
 */
public final class ComparedPart extends TypedLines implements Closeable {
  private static final int LINES_BETWEEN_CHECKS = 4096;

  // A held field starts with the ordinal of its type, the end of a line with one more, and a string
  // with two.
  private static final Row.Type[] TYPES = Row.Type.values();
  private static final int TEXT = Row.Type.TEXT.ordinal();
  private static final int END = TYPES.length;
  private static final int STRING = END + 1;

  final PartFile file;
  private final KernelRun run;
  private final boolean onlyLines;
  private final Optional<WrittenParts.Written> earlier;
  private @Nullable HeldFields held;
  private long inOrderHash;
  private long anyOrderHash;
  private long lineHash;
  private long lines;

  /** {@code onlyLines} says whether this is the job's only output, and is not binary. */
  ComparedPart(
      PartFile file,
      KernelRun run,
      boolean onlyLines,
      Optional<WrittenParts.Written> earlier,
      LocalDisk disk) {
    this.file = file;
    this.run = run;
    this.onlyLines = onlyLines;
    this.earlier = earlier;
    held = earlier.isPresent() ? new HeldFields(disk) : null;
  }

  Fingerprint fingerprint() {
    return new Fingerprint(inOrderHash + lineHash, anyOrderHash + lineHash, lines);
  }

  /**
   * After {@link #commit}: how the name ends of the earlier file, if that stands in for this one.
   */
  Optional<String> keptSuffix() {
    return earlier.filter(_ -> held != null).map(WrittenParts.Written::suffix);
  }

  /** After {@link #commit}: that of the file, or of the earlier one that stands in for it. */
  int checksum() {
    return held == null ? file.checksum() : earlier.orElseThrow().checksum();
  }

  @Override
  public void addNumber(Row.Type type, long bits) {
    ByteBuffer room = begin(type.ordinal(), bits, Long.BYTES);
    try {
      if (room == null) {
        file.addNumber(type, bits);
      } else {
        room.putLong(bits);
      }
    } catch (RuntimeException e) {
      throw refused(e);
    }
  }

  @Override
  public void addText(byte[] text, int offset, int length) {
    add(TEXT, hash(text, offset, length), text, offset, length);
  }

  @Override
  public boolean takesPages() {
    return file instanceof PartRows;
  }

  @Override
  public void addText(TextPage page, int index) {
    if (!takesPages()) {
      super.addText(page, index);
    } else if (held != null) {
      page.spell(
          index, (text, offset, length) -> add(TEXT, page.hashOf(index), text, offset, length));
    } else {
      try {
        var _ = begin(TEXT, page.hashOf(index), 0);
        file.addText(page, index);
      } catch (RuntimeException e) {
        throw refused(e);
      }
    }
  }

  @Override
  public void addString(byte[] text, int offset, int length) {
    add(STRING, hash(text, offset, length), text, offset, length);
  }

  private void add(int kind, long hash, byte[] text, int offset, int length) {
    try {
      file.checkField(text, offset, length);
      ByteBuffer room = begin(kind, hash, Integer.BYTES + length);
      if (room == null) {
        writeText(kind, text, offset, length);
      } else {
        room.putInt(length).put(text, offset, length);
      }
    } catch (RuntimeException e) {
      throw refused(e);
    }
  }

  @Override
  public void endLine() {
    ByteBuffer room = begin(END, 0, 0);
    inOrderHash = Partitioner.mix(inOrderHash + lineHash);
    anyOrderHash += lineHash;
    lineHash = 0;
    try {
      if (room == null) {
        file.endLine();
      }
    } catch (RuntimeException e) {
      throw refused(e);
    }
    if (++lines % LINES_BETWEEN_CHECKS == 0) {
      run.thread().checkAborted();
      run.checkWanted();
    }
  }

  @Override
  protected RuntimeException refused(RuntimeException cause) {
    return run.fail(cause);
  }

  /** Writes what is left, unless the earlier file stands in for this one. */
  void endWriting() {
    boolean anyOrder = onlyLines && !run.hasOtherEffects();
    if (held == null || !earlier.orElseThrow().fingerprint().matches(fingerprint(), anyOrder)) {
      release();
      file.endWriting();
    }
  }

  /** Makes the file durable, unless the earlier one stands in for it. Says whether there is one. */
  public boolean commit() {
    endWriting();
    return held != null || file.commit();
  }

  @Override
  public void close() throws IOException {
    try (HeldFields _ = held) {
      file.close();
    }
  }

  /** Adds a field to the fingerprint, and returns where its value is to be held, if anywhere. */
  private @Nullable ByteBuffer begin(int kind, long bits, int valueBytes) {
    run.checkRunning();
    lineHash = Partitioner.mix(lineHash + bits) + kind + 1;
    if (held == null) {
      return null;
    }
    try {
      return held.roomFor(1 + valueBytes).put((byte) kind);
    } catch (LocalFile.DiskException _) {
      // With no room on this machine's disk, the part is simply written again.
      release();
      return null;
    }
  }

  /** Each word is mixed with its place and not with the words before, so they overlap in time. */
  private static long hash(byte[] text, int offset, int length) {
    long hash = length;
    long place = 0;
    int end = offset + length;
    for (int at = offset; at < end - Long.BYTES; at += Long.BYTES) {
      place += 0x9e3779b97f4a7c15L;
      hash += Partitioner.mix(Bytes.getLong(text, at) ^ place);
    }
    long rest = length < Long.BYTES ? 0 : Bytes.getLong(text, end - Long.BYTES);
    for (int at = offset; length < Long.BYTES && at < end; at++) {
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
    } catch (RuntimeException e) {
      throw refused(e);
    }
  }

  private void writeText(int kind, byte[] text, int offset, int length) {
    if (kind == STRING) {
      file.addString(text, offset, length);
    } else {
      file.addText(text, offset, length);
    }
  }

  private void write(ByteBuffer fields) {
    run.thread().checkAborted();
    while (fields.hasRemaining()) {
      int kind = fields.get();
      if (kind == END) {
        file.endLine();
      } else if (kind == TEXT || kind == STRING) {
        int length = fields.getInt();
        writeText(kind, fields.array(), fields.position(), length);
        fields.position(fields.position() + length);
      } else {
        file.addNumber(TYPES[kind], fields.getLong());
      }
    }
  }
}
