package tessera.graph.links;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.core.input.LocalFile;
import tessera.core.stage.Block;
import tessera.core.stage.Task;
import tessera.internal.ByteSink;

/** Gathers small entries into the blocks of a result's sections. */
public final class Sections {
  private static final int BUFFERED_BYTES = 1 << 20;

  private final Task task;
  private final List<@Nullable ByteSink> buffers = new ArrayList<>();
  private int buffered;

  public Sections(Task task) {
    this.task = task;
  }

  /** Appends an entry, which stays within one block. */
  public void add(int section, ByteSink entry) {
    while (buffers.size() <= section) {
      buffers.add(null);
    }
    ByteSink buffer = Objects.requireNonNullElseGet(buffers.get(section), () -> new ByteSink(64));
    buffers.set(section, buffer);
    buffer.write(entry.array(), 0, entry.length());
    buffered += entry.length();
    if (buffered > BUFFERED_BYTES) {
      flush();
    }
  }

  public void flush() {
    task.thread().checkAborted();
    for (int section = 0; section < buffers.size(); section++) {
      ByteSink buffer = buffers.get(section);
      if (buffer != null) {
        task.output().add(section, buffer.array(), 0, buffer.length());
      }
    }
    buffers.clear();
    buffered = 0;
  }

  /** Calls the reader for each entry of a section, which it must consume. */
  public static void read(Task task, List<Block> section, Consumer<ByteBuffer> reader) {
    readBytes(task, section.stream().map(Block::bytes).toList(), reader);
  }

  static void readBytes(
      Task task, List<LocalFile.Block<byte[]>> blocks, Consumer<ByteBuffer> reader) {
    byte[] buffer = {};
    for (LocalFile.Block<byte[]> block : blocks) {
      task.thread().checkAborted();
      // A block on the heap gives its own array, which must not become the next one's buffer.
      buffer = buffer.length < block.length() ? new byte[block.length()] : buffer;
      byte[] bytes = block.read(buffer);
      for (ByteBuffer entries = ByteBuffer.wrap(bytes, 0, block.length());
          entries.hasRemaining(); ) {
        reader.accept(entries);
      }
    }
  }
}
