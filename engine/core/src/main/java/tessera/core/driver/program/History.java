package tessera.core.driver.program;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tessera.core.job.RoundReport;
import tessera.core.step.InputTable;
import tessera.internal.Schema;
import tessera.protocol.Since;
import tessera.protocol.Wire;

/**
 * What a program has observed so far, as the leader holds it: encoded. Immutable, so a checkpoint
 * can hold one at no cost.
 */
public final class History {
  public static final History EMPTY = new History(null, new byte[0]);

  public sealed interface Entry {}

  /**
   * A round that ran. The fingerprint covers all that its kernels were told.
   *
   * @param built the input that was built after it, if any, by index
   * @param repeats how many more rounds of a {@code repeat} it stands for. The outcome is the last
   *     one's
   */
  public record Ran(
      long fingerprint,
      RoundReport.Outcome outcome,
      String partSuffix,
      @Since(9) Map<Integer, InputTable.Loaded> built,
      @Since(9) long repeats)
      implements Entry {}

  /** The state at the start of a loop iteration. It replaces the entries of earlier iterations. */
  public record Looped(
      byte[] state,
      @Since(9) Optional<Schema> schema,
      long round,
      Map<Integer, byte[]> shared,
      Products products,
      @Since(9) Map<Integer, InputTable.Loaded> built)
      implements Entry {}

  /**
   * The output so far.
   *
   * @param parts each final name, and the staged file that gets it
   * @param files the program's own, by name
   */
  public record Products(int writingRounds, Map<String, String> parts, Map<String, byte[]> files) {
    public static final Products NONE = new Products(0, Map.of(), Map.of());

    public Products withRound(Map<String, String> written) {
      Map<String, String> all = new TreeMap<>(parts);
      all.putAll(written);
      return new Products(writingRounds + 1, all, files);
    }

    public Products withFile(String name, byte[] content) {
      Map<String, byte[]> all = new TreeMap<>(files);
      all.put(name, content);
      return new Products(writingRounds, parts, all);
    }
  }

  private record Entries(List<Entry> entries) {}

  /** How to make one history from another: keep so many of its entries, and add these. */
  public record Delta(int kept, List<byte[]> added) {}

  private final @Nullable History before;
  private final byte[] last;
  private final int size;
  private final long bytes;

  private History(@Nullable History before, byte[] last) {
    size = before == null ? 0 : before.size + 1;
    bytes = (before == null ? 0 : before.bytes) + last.length;
    this.before = before;
    this.last = last;
  }

  public static History decode(byte[] bytes) {
    return EMPTY.followedBy(bytes);
  }

  /** This history, and then the entries that {@link #encodeFrom} wrote. */
  public History followedBy(byte[] entries) {
    History history = this;
    for (Entry entry : Wire.decode(Entries.class, entries).entries) {
      history = new History(history, Wire.encode(Entry.class, entry));
    }
    return history;
  }

  public byte[] encode() {
    return encodeFrom(0);
  }

  /** The bytes of {@link Entries}: a count, and the entries end to end. */
  public byte[] encodeFrom(int firstEntry) {
    Deque<byte[]> entries = entriesFrom(firstEntry);
    byte[] count = Wire.encode(Integer.class, entries.size());
    int length = Math.toIntExact(count.length + bytes - first(firstEntry).bytes);
    ByteBuffer encoded = ByteBuffer.allocate(length).put(count);
    entries.forEach(encoded::put);
    return encoded.array();
  }

  public int size() {
    return size;
  }

  /** The size of the encoded entries. */
  public long bytes() {
    return bytes;
  }

  /**
   * Cuts the entries after the first few into runs of at least so many bytes, but for the last.
   * Returns the history that ends with each run, oldest first.
   */
  public List<History> cut(int firstEntry, long bytesEach) {
    Deque<History> prefixes = new ArrayDeque<>();
    for (History at = this; at.size > firstEntry; at = at.first(at.size - 1)) {
      prefixes.addFirst(at);
    }
    List<History> ends = new ArrayList<>();
    long start = first(firstEntry).bytes;
    for (History prefix : prefixes) {
      if (prefix.bytes - start >= bytesEach || prefix.size == size) {
        ends.add(prefix);
        start = prefix.bytes;
      }
    }
    return ends;
  }

  /** How many entries, from the oldest, this history has taken over from an earlier one. */
  @SuppressWarnings("ReferenceEquality") // Histories share their common entries.
  public int entriesSharedWith(History earlier) {
    History at = first(earlier.size);
    for (History other = earlier.first(size); at != other; other = other.first(at.size)) {
      at = at.first(at.size - 1);
    }
    return at.size;
  }

  public History apply(Delta delta) {
    History history = first(delta.kept);
    for (byte[] entry : delta.added) {
      history = new History(history, entry);
    }
    return history;
  }

  /** At most so many entries, from the oldest. */
  private History first(int entries) {
    History at = this;
    while (at.size > entries) {
      at = Objects.requireNonNull(at.before);
    }
    return at;
  }

  /** Whether it counts on files that kernels have staged. */
  public boolean hasParts() {
    return entries().stream()
        .anyMatch(
            entry ->
                switch (Wire.decode(Entry.class, entry)) {
                  case Ran ran -> ran.outcome.parts().length > 0;
                  case Looped looped -> !looped.products.parts.isEmpty();
                });
  }

  /** Whether it holds a loop's state, and does not say how that is laid out. */
  public boolean hasStateWithoutSchema() {
    return entries().stream()
        .anyMatch(
            entry ->
                Wire.decode(Entry.class, entry) instanceof Looped looped
                    && looped.state.length > 0
                    && looped.schema.isEmpty());
  }

  /** Whether it holds a loop's state whose codec is written by hand. */
  public boolean hasStateByHand() {
    return entries().stream()
        .anyMatch(
            entry ->
                Wire.decode(Entry.class, entry) instanceof Looped looped
                    && looped.schema.filter(Schema::hasPartByHand).isPresent());
  }

  /** Encoded, and oldest first. */
  public Deque<byte[]> entries() {
    return entriesFrom(0);
  }

  private Deque<byte[]> entriesFrom(int first) {
    Deque<byte[]> entries = new ArrayDeque<>();
    for (History at = this; at.size > first; at = at.first(at.size - 1)) {
      entries.addFirst(at.last);
    }
    return entries;
  }
}
