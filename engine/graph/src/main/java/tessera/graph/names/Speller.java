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
import tessera.core.input.LocalFile;
import tessera.core.input.LocalFiles;
import tessera.graph.ids.Bits;
import tessera.graph.names.DictionaryServer.Question;

/**
 * Finds the names of ids in any order, for one thread.
 *
 * <p>While ids ascend, it reads the dictionary through a <em>window</em> of blocks that doubles
 * with each step, and then asks for the next few ahead. A block that is wanted out of order is
 * fetched alone, and the worker keeps a copy for all its threads. So no order costs more than
 * fetching each block about once, and the two kinds of access do not disturb each other.
 */
final class Speller {
  /** Larger arrays would each take whole regions of a small heap. */
  private static final int MAX_WINDOW_BYTES = 384 << 10;

  /** A window is used up in a few milliseconds, and a busy holder takes longer to answer. */
  private static final int WINDOWS_AHEAD = 4;

  /** An id is in order if it is within so many blocks after the last one that was fetched. */
  private static final int NEAR_BLOCKS = 4;

  /** The blocks that a worker's threads have wanted out of order. Safe for any thread. */
  static final class Copies {
    private static final int HEAP_FRACTION = 32;

    private record Copy(long first, long last, long offset, LocalFile.Block<byte[]> bytes) {}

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

  /** A block of {@link NameBlock}, its ids, and what to add to its numbers to get them. */
  private record Page(long first, long last, long offset, byte[] bytes, int from, int to) {
    static final Page NONE = new Page(1, 0, 0, new byte[0], 0, 0);

    boolean holds(long id) {
      return Long.compareUnsigned(first, id) <= 0 && Long.compareUnsigned(id, last) <= 0;
    }

    boolean isJustBefore(long id) {
      return Long.compareUnsigned(id, last) > 0
          && Long.compareUnsigned(Long.divideUnsigned(id - last, NEAR_BLOCKS), last - first + 1)
              < 0;
    }
  }

  /** A page, and where in it the last key was found. */
  private static final class Cursor {
    final NameBlock names = new NameBlock();
    Page page = Page.NONE;

    void open(Page next) {
      page = next;
      names.open(next.bytes, next.from, next.to);
    }

    ByteString keyOf(long id) {
      if (!names.seek(id - page.offset)) {
        throw new Dictionary.NoSuchId(id);
      }
      return names.key();
    }
  }

  /** A request for the blocks of a bucket from an id on. */
  private record Asked(int bucket, CompletableFuture<byte[]> answer) {}

  final Dictionary dictionary;

  private final Copies copies;
  private final SortKeys sortKeys = new SortKeys();
  private final Cursor inOrder = new Cursor();
  private final Cursor outOfOrder = new Cursor();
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
    prefetched = dictionary.keysOf(distinct);
    prefetchedIds = distinct;
  }

  /** The result is overwritten by the next call. */
  ByteString nameOf(long id) {
    ByteString key = keyOf(id);
    return dictionary.layout.numbered() ? sortKeys.withoutNumber(key) : sortKeys.toName(key);
  }

  /** The result is overwritten by the next call. */
  ByteString keyOf(long id) {
    int floor = Bits.firstAbove(prefetchedIds, 0, prefetchedIds.length, id) - 1;
    if (floor >= 0 && prefetchedIds[floor] == id) {
      return prefetched.get(floor);
    } else if (inOrder.page.holds(id)) {
      return inOrder.keyOf(id);
    }
    return outOfOrder.page.holds(id) ? outOfOrder.keyOf(id) : keyElsewhere(id);
  }

  private ByteString keyElsewhere(long id) {
    if (openInWindow(id)) {
      return inOrder.keyOf(id);
    } else if (openCopy(id)) {
      return outOfOrder.keyOf(id);
    } else if (!window.isEmpty() && window.getLast().isJustBefore(id)) {
      moveWindow(id, Math.min(2 * windowBytes, MAX_WINDOW_BYTES));
    } else if (outOfOrder.page.isJustBefore(id)) {
      ahead.clear();
      moveWindow(id, 2 * (outOfOrder.page.to - outOfOrder.page.from));
    } else {
      outOfOrder.open(fetchAlone(id));
      return outOfOrder.keyOf(id);
    }
    return inOrder.keyOf(id);
  }

  private boolean openInWindow(long id) {
    if (window.isEmpty()
        || Long.compareUnsigned(id, window.getFirst().first) < 0
        || Long.compareUnsigned(id, window.getLast().last) > 0) {
      return false;
    }
    // In a list of numbered names, the id may lie between two blocks.
    inOrder.open(
        window.stream()
            .filter(page -> Long.compareUnsigned(page.last, id) >= 0)
            .findFirst()
            .orElseThrow());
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
    outOfOrder.open(
        new Page(copy.first, copy.last, copy.offset, copy.bytes.read(buffer), 0, length));
    return true;
  }

  private Page fetchAlone(long id) {
    Page page = pagesFrom(id, 1).getFirst();
    if (copies.file.bytes() < copies.maxBytes) {
      var bytes = copies.file.append(page.bytes, page.from, page.to - page.from);
      copies.byFirstId.put(page.first, new Copies.Copy(page.first, page.last, page.offset, bytes));
    }
    return page;
  }

  private void moveWindow(long id, int bytes) {
    windowBytes = bytes;
    window = ahead.isEmpty() ? List.of() : pagesOf(ahead.remove());
    if (!openInWindow(id)) {
      ahead.clear();
      window = pagesFrom(id, bytes);
      inOrder.open(window.getFirst());
    }
    if (bytes == MAX_WINDOW_BYTES) {
      long next = window.getLast().last + 1;
      ahead.removeIf(asked -> asked.bucket != dictionary.layout.bucketOf(next));
      for (int more = 0; more < 2 && ahead.size() < WINDOWS_AHEAD; more++) {
        ahead.add(ask(next, bytes, ahead.size()));
      }
    }
  }

  private List<Page> pagesFrom(long id, int bytes) {
    List<Page> pages = pagesOf(ask(id, bytes, 0));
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

  private List<Page> pagesOf(Asked asked) {
    long offset = dictionary.layout.offsetOf(asked.bucket);
    List<Page> pages = new ArrayList<>();
    ByteBuffer in = ByteBuffer.wrap(dictionary.thread.await(asked.answer));
    try (Packer packer = new Packer()) {
      while (in.hasRemaining()) {
        long first = offset + in.getLong();
        long last = offset + in.getLong();
        int plain = in.getInt();
        int stored = in.getInt();
        if (stored == plain) {
          pages.add(
              new Page(first, last, offset, in.array(), in.position(), in.position() + plain));
        } else {
          pages.add(new Page(first, last, offset, new byte[plain], 0, plain));
          packer.decompress(in.array(), in.position(), stored, pages.getLast().bytes);
        }
        in.position(in.position() + stored);
      }
    }
    return pages;
  }
}
