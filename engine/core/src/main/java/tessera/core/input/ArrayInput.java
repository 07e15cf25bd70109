package tessera.core.input;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Reads what an {@link ArrayOutput} wrote. No byte is used before its frame has been checked. */
public final class ArrayInput {
  /** Reads one element of a list. */
  @FunctionalInterface
  public interface Element<T> {
    T read() throws IOException;
  }

  private final InputStream from;
  private final String name;
  private final CRC32C checksum = new CRC32C();
  private ByteBuffer frame = ByteBuffer.allocate(0);

  /** Errors call the stream by this name. */
  public ArrayInput(InputStream from, String name) {
    this.from = from;
    this.name = name;
  }

  public long number() throws IOException {
    return unread().getLong();
  }

  public int integer() throws IOException {
    return Math.toIntExact(number());
  }

  public boolean flag() throws IOException {
    return number() != 0;
  }

  /** Given the constructor of its type. */
  public <A> A array(IntFunction<A> type) throws IOException {
    int length = integer();
    A array = type.apply(length);
    ArraySlice all = new ArraySlice(array, 0, length);
    for (long done = 0; done < all.byteSize(); ) {
      ByteBuffer piece = ArrayOutput.take(unread(), all.byteSize() - done);
      all.copyFrom(done, piece);
      done += piece.remaining();
    }
    return array;
  }

  /** Appends the next array to a file. */
  public <A> LocalFile.Block<A> block(IntFunction<A> type, LocalFile into) throws IOException {
    return into.adopt(array(type));
  }

  public <T> List<T> list(Element<T> element) throws IOException {
    List<T> values = new ArrayList<>();
    for (int count = integer(); values.size() < count; ) {
      values.add(element.read());
    }
    return values;
  }

  public <T> @Nullable T nullable(Element<T> element) throws IOException {
    return flag() ? element.read() : null;
  }

  private ByteBuffer unread() throws IOException {
    while (!frame.hasRemaining()) {
      fill(ArrayOutput.HEADER_BYTES);
      int length = frame.getInt();
      int expected = frame.getInt();
      fill(Math.clamp(length, 0, ArrayOutput.FRAME_BYTES));
      checksum.update(frame.array(), 0, frame.limit());
      if (length != frame.limit() || (int) checksum.getValue() != expected) {
        throw new IOException(name + " fails its checksum");
      }
    }
    return frame;
  }

  private void fill(int bytes) throws IOException {
    if (frame.capacity() < bytes) {
      frame = ByteBuffer.allocate(bytes).order(ByteOrder.nativeOrder());
    }
    if (from.readNBytes(frame.clear().limit(bytes).array(), 0, bytes) < bytes) {
      throw new IOException(name + " has been cut short");
    }
  }
}
