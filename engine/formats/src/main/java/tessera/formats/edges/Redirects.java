package tessera.formats.edges;

import java.util.Arrays;
import java.util.function.Function;
import tessera.api.BadInputException;
import tessera.api.ByteSlice;
import tessera.internal.ByteSink;

/** Ids that stand for others, as bytes. Once it is {@link #resolve}d, any thread may read it. */
public final class Redirects {
  private static final int ABSENT = -1;
  private static final int ON_PATH = -2;
  private static final int UNKNOWN = -3;

  private final long mostBytes;
  private final Function<ByteSlice, String> spelling;
  private final ByteSink text = new ByteSink(64);

  /** Where each id begins. Those at even places are sources, and each one's target follows it. */
  private int[] starts = new int[16];

  private int ids;
  private int[] slots = {ABSENT};

  /** For each redirect, the id at which its chain ends. It is absent if that runs into a loop. */
  private int[] ends = {};

  public Redirects(long mostBytes, Function<ByteSlice, String> spelling) {
    this.mostBytes = Math.min(mostBytes, 1 << 30);
    this.spelling = spelling;
  }

  /** Adds a source, or the target of the last one. */
  public void add(byte[] id, int start, int length) {
    if (text.length() + 20L * ids > mostBytes) {
      throw new BadInputException(
          "--redirects: the table takes more than the %d MiB that a worker has room for; more --memory gives it up to 1 GiB"
              .formatted(mostBytes >> 20));
    }
    text.write(id, start, length);
    starts = ++ids < starts.length ? starts : Arrays.copyOf(starts, 2 * ids);
    starts[ids] = text.length();
  }

  /** Indexes the redirects, and follows their chains. */
  public Redirects resolve() {
    slots = new int[2 * Integer.highestOneBit(ids + 1)];
    Arrays.fill(slots, ABSENT);
    for (int source = 0; source < ids; source += 2) {
      int slot = slotOf(get(source));
      if (is(source, get(source + 1))) {
        continue;
      } else if (slots[slot] != ABSENT && !is(slots[slot] + 1, get(source + 1))) {
        throw new BadInputException(
            "--redirects: %s leads to both %s and %s; keep one of them"
                .formatted(
                    spelling.apply(get(source)),
                    spelling.apply(get(slots[slot] + 1)),
                    spelling.apply(get(source + 1))));
      }
      slots[slot] = source;
    }
    ends = new int[ids / 2];
    Arrays.fill(ends, UNKNOWN);
    for (int first : slots) {
      int last = first;
      int next = first;
      for (; next != ABSENT && ends[next / 2] == UNKNOWN; next = after(next)) {
        ends[next / 2] = ON_PATH;
        last = next;
      }
      int end = next == ABSENT ? last + 1 : Math.max(ABSENT, ends[next / 2]);
      for (next = first; next != ABSENT && ends[next / 2] == ON_PATH; next = after(next)) {
        ends[next / 2] = end;
      }
    }
    return this;
  }

  /** Points the slice at the id that it finally leads to. Returns false if it leads to no other. */
  boolean follow(ByteSlice id) {
    int source = slots[slotOf(id)];
    int end = source == ABSENT ? ABSENT : ends[source / 2];
    if (end != ABSENT) {
      id.set(text.array(), starts[end], starts[end + 1] - starts[end]);
    }
    return end != ABSENT;
  }

  private int after(int source) {
    return slots[slotOf(get(source + 1))];
  }

  private ByteSlice get(int id) {
    return new ByteSlice().set(text.array(), starts[id], starts[id + 1] - starts[id]);
  }

  private boolean is(int id, ByteSlice other) {
    return Arrays.equals(
        text.array(),
        starts[id],
        starts[id + 1],
        other.array(),
        other.offset(),
        other.offset() + other.length());
  }

  private int slotOf(ByteSlice id) {
    int slot = (int) FirstPassResults.hash(id) & (slots.length - 1);
    while (slots[slot] != ABSENT && !is(slots[slot], id)) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }
}
