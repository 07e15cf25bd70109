package tessera.testkit.world;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A file's bytes, which outlive its name while it is open; or a directory. */
final class Content {
  final boolean directory;
  private byte[] bytes = new byte[0];
  int length;
  boolean durable;
  boolean corrupted;
  long version;

  /** How often a loss of power has torn it. */
  int tears;

  /** What its writer wrote, if it was corrupted before it was committed. */
  byte @Nullable [] asWritten;

  Content(boolean directory) {
    this.directory = directory;
    durable = directory;
  }

  Content copy() {
    Content copy = new Content(directory);
    copy.bytes = toByteArray();
    copy.length = length;
    copy.durable = durable;
    copy.corrupted = corrupted;
    copy.version = version;
    return copy;
  }

  byte[] toByteArray() {
    return Arrays.copyOf(bytes, length);
  }

  /** Returns how many bytes there were to read. */
  int read(long position, byte[] into, int offset, int most) {
    int count = Math.clamp(length - position, 0, most);
    System.arraycopy(bytes, count == 0 ? 0 : (int) position, into, offset, count);
    return count;
  }

  /** A write beyond the end, of a file that was cut short under its writer, leaves zeros. */
  void write(int position, byte[] from, int offset, int count) {
    if (position + count > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(position + count, 2 * bytes.length));
    }
    Arrays.fill(bytes, Math.min(length, position), position, (byte) 0);
    System.arraycopy(from, offset, bytes, position, count);
    length = Math.max(length, position + count);
    durable = false;
  }

  void truncate() {
    length = 0;
    corrupted = false;
    durable = false;
  }

  /** Loses a tail that never reached the disk. Returns false if the whole file is to go instead. */
  boolean tear(SeededRandom random) {
    tears++;
    int kept = random.below(length + 1);
    switch (random.below(3)) {
      case 0 -> {
        return false;
      }
      case 1 -> length = kept;
      default -> Arrays.fill(bytes, kept, length, (byte) 0);
    }
    return true;
  }

  void corrupt(SeededRandom random) {
    if (length == 0) {
      return;
    }
    corrupted = true;
    int at = random.below(length);
    if (random.oneIn(4)) {
      length = at;
    } else {
      bytes[at] ^= (byte) (1 << random.below(Byte.SIZE));
    }
  }
}
