package tessera.graph.names;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;
import tessera.core.input.LocalFile;
import tessera.core.input.LocalFiles;
import tessera.graph.ids.Bits;
import tessera.graph.names.DictionaryServer.Question;
import tessera.protocol.rows.TextPage;
import tessera.protocol.rows.TypedLines;

/**
 * Finds the names of ids in any order, for one thread.
 *
 * <p>While ids ascend, it reads the dictionary through a <em>window</em> of blocks that doubles
 * with each step, and then asks for the next few ahead. A block that is wanted out of order is
 * fetched alone, and the worker keeps a copy for all its threads. So no order costs more than
 * fetching each block about once, and the two kinds of access do not disturb each other. A block is
 * unpacked only when one of its names is spelt, so those that an output copies never are.
 */
final class Speller {
  /** Larger arrays would each take whole regions of a small heap. */
  private static final int MAX_WINDOW_BYTES = 384 << 10;

  /** A window is used up in a few milliseconds, and a busy holder takes longer to answer. */
  private static final int WINDOWS_AHEAD = 4;

  /** An id is in order if it is within so many blocks after the last one that was fetched. */
  private static final int NEAR_BLOCKS = 4;

  private static final byte[] NONE = {};

  /** The blocks that a worker's threads have wanted out of order. Safe for any thread. */
  static final class Copies {
    private static final int HEAP_FRACTION = 32;

    /** Unpacked. */
    private record Copy(long first, long last, LocalFile.Block<byte[]> bytes) {}

    private final NavigableMap<Long, Copy> byFirstId =
        new ConcurrentSkipListMap<>(Long::compareUnsigned);
    private final LocalFile file;
    private final long maxBytes;

    /** A few stay on the heap. On the disk they take no more than the heap's size. */
    Copies(LocalFiles files, long heapBytes) {
      file = files.create(heapBytes / HEAP_FRACTION);
      maxBytes = heapBytes;
    }

    long heapBytes() {
      return file.heapBytes();
    }

    void delete() {
      file.close();
    }
  }

  /** A {@link NameBlock} and its ids. */
  private final class Page implements TextPage {
    final long first;
    final long last;
    private final Cursor cursor;

    /** Null if it was read from the {@link Copies}. */
    private final @Nullable NameBlock block;

    private byte[] unpacked = NONE;
    private int length;

    Page(long first, long last, Cursor cursor, @Nullable NameBlock block) {
      this.first = first;
      this.last = last;
      this.cursor = cursor;
      this.block = block;
    }

    boolean holds(long id) {
      return Long.compareUnsigned(first, id) <= 0 && Long.compareUnsigned(id, last) <= 0;
    }

    boolean isJustBefore(long id) {
      return Long.compareUnsigned(id, last) > 0
          && Long.compareUnsigned(Long.divideUnsigned(id - last, NEAR_BLOCKS), last - first + 1)
              < 0;
    }

    int indexOf(long id) {
      int index = isConsecutive() && holds(id) ? (int) (id - first) : names().indexOf(id - first);
      if (index < 0) {
        throw new Dictionary.NoSuchId(id);
      }
      return index;
    }

    @Override
    public TextPage.@Nullable Encoded encoded() {
      return block == null ? null : block.encoded;
    }

    @Override
    public void spell(int index, Reader reader) {
      ByteString name = names().nameAt(index);
      reader.read(name.array(), 0, name.length());
    }

    @Override
    public long hashOf(int index) {
      return dictionary.layout.stage()
          + first
          + (isConsecutive() ? index : names().offsetAt(index));
    }

    private boolean isConsecutive() {
      return block != null && block.count - 1 == last - first;
    }

    @SuppressWarnings("ReferenceEquality")
    NameCursor names() {
      if (cursor.opened != this) {
        if (length == 0) {
          unpackFrom(this);
        }
        cursor.names.open(unpacked, length);
        cursor.opened = this;
      }
      return cursor.names;
    }

    void unpack(Packer packer) {
      if (block != null && length == 0) {
        unpacked = block.unpack(packer, NONE);
        length = block.unpackedBytes();
      }
    }
  }

  /** Where the last name was found, in order or out of it. */
  private static final class Cursor {
    final NameCursor names = new NameCursor();
    @Nullable Page opened;
  }

  /** A request for the blocks of a bucket from an id on. */
  private record Asked(int bucket, CompletableFuture<byte[]> answer) {}

  final Dictionary dictionary;

  private final Copies copies;
  private final SortKeys sortKeys = new SortKeys();
  private final Cursor inWindow = new Cursor();
  private final Cursor alone = new Cursor();
  private Page inOrder = new Page(1, 0, inWindow, null);
  private Page outOfOrder = new Page(1, 0, alone, null);
  private List<Page> window = List.of();
  private int windowBytes;
  private final Queue<Asked> ahead = new ArrayDeque<>();
  private byte[] buffer = {};
  private long[] prefetchedIds = {};
  private List<ByteString> prefetched = List.of();

  Speller(Dictionary dictionary, Copies copies) {
    this.dictionary = dictionary;
    this.copies = copies;
  }

  /** Fetches the names of some ids together, in place of the last such, and no others with them. */
  void prefetch(long[] ids, int count) {
    long[] distinct = Bits.sortUnsigned(Arrays.stream(ids, 0, count).sorted().distinct().toArray());
    prefetched = dictionary.namesOf(distinct);
    prefetchedIds = distinct;
  }

  /** The result is overwritten by the next call. */
  ByteString nameOf(long id) {
    int known = prefetchedAt(id);
    if (known >= 0) {
      return prefetched.get(known);
    }
    Page page = pageOf(id);
    int index = page.indexOf(id);
    return page.names().nameAt(index);
  }

  /** The key of an id and its name. The result is overwritten by the next call. */
  ByteString keyOf(long id, ByteString name) {
    return dictionary.layout.numbered()
        ? sortKeys.numbered(id, name.array(), 0, name.length())
        : sortKeys.toKey(name);
  }

  /** Adds a field with the name, and leaves it to the lines whether that is spelt. */
  void write(long id, TypedLines lines) {
    if (!lines.takesPages() || prefetchedAt(id) >= 0) {
      ByteString name = nameOf(id);
      lines.addText(name.array(), 0, name.length());
    } else {
      Page page = pageOf(id);
      lines.addText(page, page.indexOf(id));
    }
  }

  private int prefetchedAt(long id) {
    int floor = Bits.firstAbove(prefetchedIds, 0, prefetchedIds.length, id) - 1;
    return floor >= 0 && prefetchedIds[floor] == id ? floor : -1;
  }

  private Page pageOf(long id) {
    if (inOrder.holds(id)) {
      return inOrder;
    }
    return outOfOrder.holds(id) ? outOfOrder : pageElsewhere(id);
  }

  private Page pageElsewhere(long id) {
    if (openInWindow(id)) {
      return inOrder;
    } else if (openCopy(id)) {
      return outOfOrder;
    } else if (!window.isEmpty() && window.getLast().isJustBefore(id)) {
      moveWindow(id, Math.min(2 * windowBytes, MAX_WINDOW_BYTES));
    } else if (outOfOrder.isJustBefore(id)) {
      ahead.clear();
      moveWindow(id, 2 * outOfOrder.length);
    } else {
      outOfOrder = fetchAlone(id);
      return outOfOrder;
    }
    return inOrder;
  }

  private boolean openInWindow(long id) {
    if (window.isEmpty()
        || Long.compareUnsigned(id, window.getFirst().first) < 0
        || Long.compareUnsigned(id, window.getLast().last) > 0) {
      return false;
    }
    // In a list of numbered names, the id may lie between two blocks.
    int index = 0;
    while (Long.compareUnsigned(window.get(index).last, id) < 0) {
      index++;
    }
    inOrder = window.get(index);
    return true;
  }

  private boolean openCopy(long id) {
    Map.Entry<Long, Copies.Copy> floor = copies.byFirstId.floorEntry(id);
    if (floor == null || Long.compareUnsigned(id, floor.getValue().last) > 0) {
      return false;
    }
    Copies.Copy copy = floor.getValue();
    int length = copy.bytes.length();
    buffer = copy.bytes.isOnHeap() || buffer.length >= length ? buffer : new byte[length];
    outOfOrder = new Page(copy.first, copy.last, alone, null);
    outOfOrder.unpacked = copy.bytes.read(buffer);
    outOfOrder.length = length;
    return true;
  }

  private Page fetchAlone(long id) {
    Page page = pagesFrom(id, 1, alone).getFirst();
    unpackFrom(page);
    if (copies.file.bytes() < copies.maxBytes) {
      var bytes = copies.file.append(page.unpacked, 0, page.length);
      copies.byFirstId.put(page.first, new Copies.Copy(page.first, page.last, bytes));
    }
    return page;
  }

  /** And those after it in the window, since a codec costs a third of a block to make. */
  private void unpackFrom(Page page) {
    try (Packer packer = new Packer()) {
      page.unpack(packer);
      for (int next = window.indexOf(page) + 1; next > 0 && next < window.size(); next++) {
        window.get(next).unpack(packer);
      }
    }
  }

  private void moveWindow(long id, int bytes) {
    windowBytes = bytes;
    window = ahead.isEmpty() ? List.of() : pagesOf(ahead.remove(), inWindow);
    if (!openInWindow(id)) {
      ahead.clear();
      window = pagesFrom(id, bytes, inWindow);
      inOrder = window.getFirst();
    }
    if (bytes == MAX_WINDOW_BYTES) {
      long next = window.getLast().last + 1;
      ahead.removeIf(asked -> asked.bucket != dictionary.layout.bucketOf(next));
      for (int more = 0; more < 2 && ahead.size() < WINDOWS_AHEAD; more++) {
        ahead.add(ask(next, bytes, ahead.size()));
      }
    }
  }

  private List<Page> pagesFrom(long id, int bytes, Cursor cursor) {
    List<Page> pages = pagesOf(ask(id, bytes, 0), cursor);
    if (pages.isEmpty()) {
      throw new Dictionary.NoSuchId(id);
    }
    return pages;
  }

  private Asked ask(long id, int bytes, int skipped) {
    int bucket = dictionary.layout.bucketOf(id);
    long number = id - dictionary.layout.offsetOf(bucket);
    return new Asked(bucket, dictionary.ask(bucket, new Question.Blocks(number, bytes, skipped)));
  }

  private List<Page> pagesOf(Asked asked, Cursor cursor) {
    long offset = dictionary.layout.offsetOf(asked.bucket);
    List<Page> pages = new ArrayList<>();
    byte[] answer =
        cursor.equals(inWindow)
            ? dictionary.awaitWindow(asked.bucket, asked.answer)
            : dictionary.thread.await(asked.answer);
    DictionaryServer.forEachBlock(
        ByteBuffer.wrap(answer),
        (first, last, plainBytes, stored) ->
            pages.add(
                new Page(
                    offset + first,
                    offset + last,
                    cursor,
                    new NameBlock(stored, last - first, plainBytes))));
    return pages;
  }
}
