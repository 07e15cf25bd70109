package tessera.core.metadata;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import tessera.core.metadata.CopyPart.Change;
import tessera.core.metadata.CopyPart.Kind;
import tessera.protocol.Request;

/**
 * Cuts one copy of the metadata store into parts. Writes that come while others are being sent go
 * together, with only the last value of each key.
 */
final class CopyWriter {
  static final int PART_BYTES = 512 << 10;

  /** With its key's length, more than a change takes beside its value. */
  private static final int CHANGE_BYTES = 16;

  private static final int MOST_LATER_PARTS = 2_000;
  private static final long LEAST_LATER_BYTES = 8 << 20;

  private final long copy;
  private final Entries entries;
  private final Set<String> changed = new TreeSet<>();

  /** What is left to send of the writes up to {@link #revision}. No value deletes the key. */
  private final NavigableMap<String, Optional<byte[]>> unsent = new TreeMap<>();

  private int sentOfFirst;
  private long revision;
  private int parts;
  private long bytes;

  /** What the entries alone took, or 0 until all have been sent. */
  private int firstParts;

  private long firstBytes;

  /** The entries go on changing, and {@link #changed} is told how. */
  CopyWriter(long copy, Entries entries) {
    this.copy = copy;
    this.entries = entries;
    changed.addAll(entries.byKey().keySet());
  }

  void changed(Collection<String> keys) {
    changed.addAll(keys);
  }

  /** The revision that the parts so far amount to, or 0 if they end within a write. */
  long revision() {
    return unsent.isEmpty() ? revision : 0;
  }

  /** Whether the changes have outgrown the entries, so that a new copy should take its place. */
  boolean isWornOut() {
    return firstParts > 0
        && unsent.isEmpty()
        && (parts - firstParts > MOST_LATER_PARTS
            || bytes - firstBytes > Math.max(LEAST_LATER_BYTES, 2 * firstBytes));
  }

  /** Empty if the copy lacks nothing. */
  Optional<Request.KeepCopyPart> next() {
    if (unsent.isEmpty()) {
      if (changed.isEmpty()) {
        return Optional.empty();
      }
      changed.forEach(key -> unsent.put(key, Optional.ofNullable(entries.byKey().get(key))));
      changed.clear();
      revision = entries.head().revision();
    }
    List<Change> changes = new ArrayList<>();
    for (int room = PART_BYTES; room > 0 && !unsent.isEmpty(); ) {
      Change change = take(room);
      changes.add(change);
      room -= CHANGE_BYTES + change.key().length() + change.bytes().length;
    }
    byte[] part = new CopyPart(changes).encode();
    CopyPart.Name name = new CopyPart.Name(copy, parts++, revision());
    bytes += part.length;
    if (firstParts == 0 && unsent.isEmpty()) {
      firstParts = parts;
      firstBytes = bytes;
    }
    return Optional.of(new Request.KeepCopyPart(name.toString(), part));
  }

  private Change take(int room) {
    Map.Entry<String, Optional<byte[]>> first = unsent.firstEntry();
    byte[] value = first.getValue().orElse(new byte[0]);
    int start = sentOfFirst;
    int end = Math.min(value.length, start + room);
    sentOfFirst = end == value.length ? 0 : end;
    if (end == value.length) {
      unsent.pollFirstEntry();
    }
    Kind kind = start == 0 ? Kind.PUT : Kind.APPEND;
    return new Change(
        first.getValue().isEmpty() ? Kind.DELETE : kind,
        first.getKey(),
        Arrays.copyOfRange(value, start, end));
  }
}
