package tessera.core.published;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tessera.api.BadInputException;
import tessera.api.Column;
import tessera.api.Row;
import tessera.api.Row.Type;
import tessera.core.input.LocalFile;
import tessera.core.step.TaskThread;
import tessera.internal.ByteSink;
import tessera.protocol.Failure;
import tessera.protocol.rows.ByteInput;
import tessera.protocol.rows.EncodedRow;
import tessera.protocol.rows.TypedLines;

/**
 * Turns the lines of one run of a kernel into rows, and passes them on to the output's file if
 * there is one. A kernel may catch what this throws, so the first failure is thrown again by {@link
 * #finish}.
 */
public final class RowEncoder extends TypedLines {
  private static final int CHUNK_BYTES = 1 << 20;

  private final RowCollector collector;
  private final @Nullable TypedLines file;
  private final Runnable checkThread;
  private final TaskThread thread;
  private final List<Type> columns = new ArrayList<>();
  private final ByteSink key = new ByteSink(64);
  private final ByteSink value = new ByteSink(64);
  private final ByteSink chunk = new ByteSink(64);
  private final List<Column> declared;

  /** Where the fields of a declared list begin in a line, if there is one after the key. */
  private final int listStart;

  private int fields;
  private long rows;
  private int keyBytesOfChunk;
  private @Nullable RuntimeException failure;

  /** The file is present if the job has an output directory. */
  public RowEncoder(
      RowCollector collector,
      List<Column> declared,
      Optional<TypedLines> file,
      Runnable checkThread,
      TaskThread thread) {
    this.collector = collector;
    this.declared = declared;
    listStart =
        declared.size() > 1 && declared.getLast().list() ? declared.size() - 1 : Integer.MAX_VALUE;
    this.file = file.orElse(null);
    this.checkThread = checkThread;
    this.thread = thread;
  }

  @Override
  public void addNumber(Type type, long bits) {
    field(type).writeLittleEndianLong(bits);
    if (file != null) {
      file.addNumber(type, bits);
    }
  }

  @Override
  public void addText(byte[] utf8, int offset, int length) {
    encodeText(utf8, offset, length);
    if (file != null) {
      file.addText(utf8, offset, length);
    }
  }

  @Override
  public void addString(byte[] utf8, int offset, int length) {
    encodeText(utf8, offset, length);
    if (file != null) {
      file.addString(utf8, offset, length);
    }
  }

  private void encodeText(byte[] utf8, int offset, int length) {
    ByteSink out = field(Type.TEXT);
    if (fields > 1) {
      out.writeVarint(length);
    }
    out.write(utf8, offset, length);
  }

  @Override
  public void endLine() {
    checkThread.run();
    if (fields == 0 || columns.getFirst() == Type.DOUBLE) {
      throw refuse("the first field of each line is its key, which must be an integer or text");
    }
    if (fields < Math.min(listStart, columns.size())) {
      throw refuseOtherTypes();
    }
    int start = chunk.length();
    chunk.writeWithLength(key.array(), 0, key.length());
    chunk.writeWithLength(value.array(), 0, value.length());
    if (chunk.length() - start > Row.MAX_BYTES) {
      throw refuse(
          "the line of %.200s takes %d bytes, and a row at most %d"
              .formatted(
                  new EncodedRow(columns, new ByteInput(chunk.array(), start, chunk.length()))
                      .getText(0),
                  chunk.length() - start,
                  Row.MAX_BYTES));
    }
    if (key.length() > EncodedRow.MAX_KEY_BYTES) {
      throw refuse(
          "a line's key takes %d bytes, and may take %d"
              .formatted(key.length(), EncodedRow.MAX_KEY_BYTES));
    }
    keyBytesOfChunk += key.length();
    key.clear();
    value.clear();
    fields = 0;
    rows++;
    if (chunk.length() >= CHUNK_BYTES) {
      thread.checkAborted();
      flush();
    }
    if (file != null) {
      file.endLine();
    }
  }

  @Override
  protected RuntimeException refused(RuntimeException cause) {
    return remember(cause);
  }

  /** Called once the kernel has returned. Returns how many rows it wrote. */
  public long finish() {
    if (failure != null) {
      throw failure;
    }
    if (fields > 0) {
      endLine();
    }
    if (chunk.length() > 0) {
      flush();
    }
    return rows;
  }

  /** Returns where the next field goes. */
  private ByteSink field(Type type) {
    checkThread.run();
    int column = Math.min(fields, listStart);
    if (rows == 0 && column < listStart) {
      columns.add(type);
      if (columns.size() == listStart) {
        columns.add(declared.getLast().type().rowType().orElseGet(columns::getFirst));
      }
    } else if (column == columns.size() || columns.get(column) != type) {
      throw refuseOtherTypes();
    }
    return fields++ == 0 ? key : value;
  }

  private void flush() {
    try {
      collector.add(columns, chunk, keyBytesOfChunk);
      keyBytesOfChunk = 0;
      chunk.clear();
    } catch (LocalFile.DiskException e) {
      // Placed, so that it counts as a fault of storage and not as a bug in the kernel.
      throw remember(new Failure.At("keeping rows to publish", e));
    } catch (BadInputException e) {
      throw remember(e);
    }
  }

  private RuntimeException refuseOtherTypes() {
    return refuse("every line needs fields of the same types, and the first had " + columns);
  }

  private RuntimeException refuse(String why) {
    return remember(RowCollector.refusal(why));
  }

  private RuntimeException remember(RuntimeException thrown) {
    failure = Objects.requireNonNullElse(failure, thrown);
    return failure;
  }
}
