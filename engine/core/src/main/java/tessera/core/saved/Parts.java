package tessera.core.saved;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tessera.core.step.SavedInput;
import tessera.protocol.Placement;

/**
 * The parts of one saved input, as its table sees them. They are opened in each epoch before the
 * table is loaded. A worker's tasks can read any of them, and the driver none.
 */
public final class Parts {
  /** The most that is read at once, and so asked of another worker. */
  private static final int PIECE_BYTES = 8 * LocalPart.BLOCK_BYTES;

  /** Gets a range of a part from its owner. */
  @FunctionalInterface
  interface Source {
    byte[] read(int partition, long position, int length) throws IOException;
  }

  private record Opened(SavedInput saved, Placement placement, Source source) {}

  private volatile @Nullable Opened opened;

  Parts() {}

  void open(SavedInput saved, Placement placement, Source source) {
    opened = new Opened(saved, placement, source);
  }

  public SavedInput saved() {
    return opened().saved;
  }

  /** The machine on which a part is read most cheaply. */
  public String hostOf(int partition) {
    Placement placement = opened().placement;
    return placement.machines().get(placement.ownerOf(partition)).host();
  }

  /** A range of a part, which must lie within it. Reading may wait, so hold no lock. */
  public InputStream read(int partition, long start, long end) {
    Objects.checkFromToIndex(start, end, saved().parts().get(partition).bytes());
    Source source = opened().source;
    InputStream pieces =
        new InputStream() {
          private long at = start;

          @Override
          public int read() throws IOException {
            return at < end ? source.read(partition, at++, 1)[0] & 0xff : -1;
          }

          @Override
          public int read(byte[] into, int offset, int most) throws IOException {
            if (at == end) {
              return -1;
            }
            int length = (int) Math.min(end - at, Math.min(most, PIECE_BYTES));
            System.arraycopy(source.read(partition, at, length), 0, into, offset, length);
            at += length;
            return length;
          }
        };
    return new BufferedInputStream(pieces, Math.clamp(end - start, 1, PIECE_BYTES));
  }

  private Opened opened() {
    return Objects.requireNonNull(opened, "the saved input has not been opened");
  }
}
