package tessera.core.upgrade;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tessera.protocol.Wire;
import tessera.protocol.encoding.Bytes;

/**
 * One file of a witness's copy of the metadata store, in format 8. A copy is a log: its first parts
 * hold every entry, and later ones the changes since.
 */
record CopyPart(List<Change> changes) {
  /** A value that is longer than a part is put, and then appended to. */
  record Change(Kind kind, String key, byte[] bytes) {}

  enum Kind {
    PUT,
    APPEND,
    DELETE
  }

  /**
   * A part's file name.
   *
   * @param copy a stamp of the term that made the copy
   * @param revision what the parts up to this one amount to, or 0 if they end within a write
   */
  record Name(long copy, int index, long revision) {
    static final Comparator<Name> ORDER =
        Comparator.comparingLong(Name::copy).thenComparingInt(Name::index);

    static Optional<Name> parse(String name) {
      if (!name.matches("[0-9a-f]{1,15}-[0-9]{1,9}-[0-9]{1,18}")) {
        return Optional.empty();
      }
      String[] fields = name.split("-", -1);
      return Optional.of(
          new Name(
              Long.parseLong(fields[0], 16),
              Integer.parseInt(fields[1]),
              Long.parseLong(fields[2])));
    }

    @Override
    public String toString() {
      return Long.toHexString(copy) + "-" + index + "-" + revision;
    }
  }

  /** Empty if the file is damaged, or was cut short by a loss of power. */
  static Optional<CopyPart> decode(byte[] file) {
    int length = file.length - Integer.BYTES;
    return length > 0 && Bytes.getInt(file, length) == Bytes.checksum(file, length)
        ? Optional.of(Wire.decode(CopyPart.class, Arrays.copyOf(file, length)))
        : Optional.empty();
  }

  void applyTo(Map<String, byte[]> entries) {
    for (Change change : changes) {
      switch (change.kind) {
        case PUT -> entries.put(change.key, change.bytes);
        case APPEND -> entries.merge(change.key, change.bytes, CopyPart::join);
        case DELETE -> entries.remove(change.key);
      }
    }
  }

  private static byte[] join(byte[] first, byte[] second) {
    byte[] both = Arrays.copyOf(first, first.length + second.length);
    System.arraycopy(second, 0, both, first.length, second.length);
    return both;
  }
}
