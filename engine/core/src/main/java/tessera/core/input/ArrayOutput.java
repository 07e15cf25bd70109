package tessera.core.input;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.reflect.Array;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Writes numbers and primitive arrays to a stream as they lie in memory, for an {@link ArrayInput}.
 *
 * <pre>
 * stream:  frames
 * frame:   its length; the CRC-32C of its bytes and those of all earlier frames; bytes
 * </pre>
 */
public final class ArrayOutput {
  static final int HEADER_BYTES = 2 * Integer.BYTES;
  static final int FRAME_BYTES = 128 << 10;

  /** Writes one element of a list. */
  @FunctionalInterface
  public interface Element<T> {
    void write(T value) throws IOException;
  }

  private final OutputStream to;
  private final CRC32C checksum = new CRC32C();
  private final ByteBuffer frame =
      ByteBuffer.allocate(FRAME_BYTES).order(ByteOrder.nativeOrder()).position(HEADER_BYTES);

  /** Each frame is one write to the stream. */
  public ArrayOutput(OutputStream to) {
    this.to = to;
  }

  public void numbers(long... values) throws IOException {
    for (long value : values) {
      withRoom().putLong(value);
    }
  }

  public void flag(boolean value) throws IOException {
    numbers(value ? 1 : 0);
  }

  /** All of a primitive array. */
  public void array(Object array) throws IOException {
    ArraySlice all = new ArraySlice(array, 0, Array.getLength(array));
    numbers(all.length());
    for (long done = 0; done < all.byteSize(); ) {
      ByteBuffer piece = take(withRoom(), all.byteSize() - done);
      all.copyTo(done, piece);
      done += piece.remaining();
    }
  }

  /** The elements of a block, given an empty array of their type. */
  public <A> void block(LocalFile.Block<A> block, A empty) throws IOException {
    array(Objects.requireNonNull(block.read(empty)));
  }

  public <T> void list(Collection<T> values, Element<T> element) throws IOException {
    numbers(values.size());
    for (T value : values) {
      element.write(value);
    }
  }

  public <T> void nullable(@Nullable T value, Element<T> element) throws IOException {
    list(value == null ? List.<T>of() : List.of(value), element);
  }

  /** Ends the frame. It must be called last. */
  public void flush() throws IOException {
    int length = frame.position() - HEADER_BYTES;
    checksum.update(frame.array(), HEADER_BYTES, length);
    frame.putInt(0, length).putInt(Integer.BYTES, (int) checksum.getValue());
    to.write(frame.array(), 0, frame.position());
    frame.position(HEADER_BYTES);
  }

  /** The frame's next bytes: as many as are wanted, or else its remaining whole words. */
  static ByteBuffer take(ByteBuffer frame, long wanted) {
    int bytes = wanted <= frame.remaining() ? (int) wanted : frame.remaining() & -Long.BYTES;
    ByteBuffer piece = frame.slice(frame.position(), bytes);
    frame.position(frame.position() + bytes);
    return piece;
  }

  private ByteBuffer withRoom() throws IOException {
    if (frame.remaining() < Long.BYTES) {
      flush();
    }
    return frame;
  }
}
