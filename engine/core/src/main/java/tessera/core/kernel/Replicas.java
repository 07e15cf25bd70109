package tessera.core.kernel;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import tessera.api.ObjectTable;
import tessera.api.Replica;
import tessera.core.step.TaskThread;
import tessera.core.table.EncodedTable;
import tessera.core.table.OwnedTables;
import tessera.core.table.ShuffleMessages;
import tessera.core.table.log.TableCodecs;
import tessera.internal.ByteSink;
import tessera.protocol.Failure;
import tessera.protocol.Placement;

/**
 * One worker's {@link Replica}s, and its answers to those who read theirs. An owner cuts its frozen
 * rows into pages, which readers ask for by number as they make any other remote read. Nothing here
 * outlives a round, so partitions may move between rounds.
 *
 * <p>A request is {@link #REQUEST}, a table and a page. An answer is the owner's count of pages,
 * and then each key and each value after its length.
 */
final class Replicas {
  /** Stands where other reads have the index of a table. */
  static final int REQUEST = Integer.MIN_VALUE;

  /** Under half of the collector's smallest region, so that an answer is an ordinary object. */
  private static final int PAGE_BYTES = 400 << 10;

  private static final int MAX_ROW_BYTES = 32 << 20;
  private static final int PAGES_IN_FLIGHT = 32;

  /** Each of the keys follows its partition and its length. */
  private record Page(ByteSink keys, int bytes) {}

  private record PageOf(int owner, int number) {}

  private record Asked(PageOf page, CompletableFuture<byte[]> answer) {}

  private final OwnedTables tables;
  private final Placement placement;
  private final int worker;
  private final WorkerCopies copies = new WorkerCopies();
  private final Map<Integer, List<Page>> pagesByTable = new ConcurrentHashMap<>();

  Replicas(OwnedTables tables, Placement placement, int worker) {
    this.tables = tables;
    this.placement = placement;
    this.worker = worker;
  }

  @SuppressWarnings("unchecked") // The declaration matched the function to the table's rows.
  <T> T get(Replica<T> handle, TaskThread thread) {
    var build = (Function<Map<?, ?>, T>) handle.build();
    return (T)
        copies.get(
            handle.index(),
            0,
            thread,
            () ->
                Objects.requireNonNull(
                    build.apply(read(handle.table(), thread)),
                    () -> "building \"" + handle.name() + "\" returned null"));
  }

  /** Called when every worker's kernels have returned. */
  void endRound() {
    copies.clear();
    pagesByTable.clear();
  }

  /** Each worker starts with itself, so that readers are spread over the owners. */
  private <K, V> Map<K, V> read(ObjectTable<K, V> table, TaskThread thread) {
    Deque<PageOf> wanted = new ArrayDeque<>();
    for (int step = 0; step < placement.workers(); step++) {
      wanted.add(new PageOf((worker + step) % placement.workers(), 0));
    }
    Deque<Asked> asked = new ArrayDeque<>();
    Map<K, V> rows = new HashMap<>();
    while (!wanted.isEmpty() || !asked.isEmpty()) {
      while (!wanted.isEmpty() && asked.size() < PAGES_IN_FLIGHT) {
        PageOf page = wanted.remove();
        ByteBuffer request = littleEndian(new byte[3 * Integer.BYTES]);
        request.putInt(REQUEST).putInt(table.index()).putInt(page.number);
        asked.add(new Asked(page, thread.ask(page.owner, request.array())));
      }
      Asked oldest = asked.remove();
      ByteBuffer answer = littleEndian(thread.await(oldest.answer));
      int pages = ShuffleMessages.readCount(answer);
      for (int number = 1; oldest.page.number == 0 && number < pages; number++) {
        wanted.add(new PageOf(oldest.page.owner, number));
      }
      decode(table, answer, rows);
    }
    return rows;
  }

  private static <K, V> void decode(ObjectTable<K, V> table, ByteBuffer in, Map<K, V> rows) {
    while (in.hasRemaining()) {
      int length = ShuffleMessages.readCount(in);
      K key = TableCodecs.readKey(table, in.array(), ShuffleMessages.skip(in, length), length);
      length = ShuffleMessages.readCount(in);
      int at = ShuffleMessages.skip(in, length);
      rows.put(key, TableCodecs.readValue(table, table.valueCodec(), in.array(), at, length));
    }
  }

  /** Answers from just after {@link #REQUEST}. Called on several tasks at once. */
  byte[] answer(ByteBuffer request) {
    int index = ShuffleMessages.readBelow(request, tables.all().size());
    var table = (EncodedTable<?, ?>) tables.all().get(index);
    List<Page> pages = pagesByTable.get(index);
    if (pages == null) {
      // Reading a table may wait, so it is done outside the map's locks.
      List<Page> cut = cutIntoPages(table);
      pages = pagesByTable.computeIfAbsent(index, _ -> cut);
    }
    Page page = pages.get(ShuffleMessages.readBelow(request, pages.size()));
    ByteBuffer answer = littleEndian(new byte[Integer.BYTES + page.bytes]).putInt(pages.size());
    byte[] keys = page.keys.array();
    for (ByteBuffer in = ByteBuffer.wrap(keys, 0, page.keys.length()); in.hasRemaining(); ) {
      int partition = in.getInt();
      int length = in.getInt();
      int at = ShuffleMessages.skip(in, length);
      ByteBuffer value = valueOf(table, partition, keys, at, length);
      answer.putInt(length).put(keys, at, length).putInt(value.remaining()).put(value);
    }
    return answer.array();
  }

  private List<Page> cutIntoPages(EncodedTable<?, ?> table) {
    List<Page> pages = new ArrayList<>(List.of(emptyPage()));
    for (int partition : placement.partitionsOf(worker)) {
      table
          .partition(partition)
          .forEachKey(
              (key, at, length) -> {
                int bytes = length + valueOf(table, partition, key, at, length).remaining();
                if (bytes > MAX_ROW_BYTES) {
                  throw new Failure.Expected(
                      "table \"%s\" has a row of %d bytes, but a replicated row may take at most %d MiB; spread it over several keys"
                          .formatted(table.name(), bytes, MAX_ROW_BYTES >> 20));
                }
                Page open = pages.getLast().bytes < PAGE_BYTES ? pages.removeLast() : emptyPage();
                open.keys.writeInt(partition);
                open.keys.writeInt(length);
                open.keys.write(key, at, length);
                pages.add(new Page(open.keys, open.bytes + 2 * Integer.BYTES + bytes));
              });
    }
    return pages;
  }

  private static Page emptyPage() {
    return new Page(new ByteSink(256), 0);
  }

  private static ByteBuffer valueOf(
      EncodedTable<?, ?> table, int partition, byte[] key, int at, int length) {
    return Objects.requireNonNull(table.partition(partition).getEncoded(key, at, length));
  }

  private static ByteBuffer littleEndian(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }
}
