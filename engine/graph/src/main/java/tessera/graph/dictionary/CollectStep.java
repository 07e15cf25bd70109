package tessera.graph.dictionary;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import tessera.core.step.Step;
import tessera.core.step.TaskThreads;

/**
 * A worker's part in {@link DictionaryCommand.Collect}. Keys are deduplicated as they arrive, so a
 * shard's worker needs memory for its distinct keys and four bytes for each repeat, whatever the
 * order of the input.
 */
final class CollectStep implements Step {
  /**
   * What a worker built and read.
   *
   * @param shardSizes the number of keys in each shard that it built
   */
  record Report(int worker, Map<Integer, Integer> shardSizes, List<TextSplit.Contents> splits) {}

  /** A request that awaits its reply, with each key's index in the table of its shard. */
  private record Received(KeyRouter.Header header, int[] indexes) {}

  /** Takes the answer to a request. */
  interface Replies {
    void accept(KeyRouter.Header request, int[] ranks);
  }

  private final DictionaryCommand.Collect command;
  private final EncodingPass encoding;
  private final int worker;
  private final Map<Integer, Shard> shards;
  private final Map<Integer, NameInterner> tables = new ConcurrentHashMap<>();
  private final Map<Integer, int[]> ranksByIndex = new ConcurrentHashMap<>();
  private final Queue<Received> received = new ConcurrentLinkedQueue<>();
  private final AtomicLong usedBytes = new AtomicLong();
  private final Queue<KeyDecoder> spareDecoders = new ConcurrentLinkedQueue<>();

  /** Adds the shards that it builds to {@code shards}, or else looks keys up there. */
  CollectStep(
      DictionaryCommand.Collect command,
      EncodingPass encoding,
      int worker,
      Map<Integer, Shard> shards) {
    this.command = command;
    this.encoding = encoding;
    this.worker = worker;
    this.shards = shards;
    IntStream.range(0, command.workers().length)
        .filter(shard -> command.build() && command.workers()[shard] == worker)
        .forEach(shard -> tables.put(shard, new NameInterner()));
  }

  EncodingPass encoding() {
    return encoding;
  }

  Map<Integer, Shard> builtShards() {
    return command.build() ? shards : Map.of();
  }

  @Override
  public void send(TaskThreads threads) throws IOException {
    Splitters splitters = new Splitters(command.bounds());
    List<Encoder> encoders = encoding.encoders();
    threads.forEach(
        encoders.size(),
        (thread, item) ->
            encoders
                .get(item)
                .sendNames(new KeyRouter(worker, item, splitters, command.workers()), thread));
  }

  @Override
  public void receive(ByteBuffer message) {
    KeyRouter.Header header = KeyRouter.Header.read(message);
    int position = message.arrayOffset() + message.position();
    int[] indexes = new int[header.keys()];
    KeyDecoder decoder = Objects.requireNonNullElseGet(spareDecoders.poll(), KeyDecoder::new);
    if (command.build()) {
      decoder.addAll(message.array(), position, held(tables, header.shard()), indexes);
    } else {
      decoder.findAll(message.array(), position, held(shards, header.shard()), indexes);
    }
    spareDecoders.add(decoder);
    if (usedBytes.addAndGet((long) Integer.BYTES * indexes.length) > encoding.maxShardBytes()) {
      throw encoding.input().tooLarge();
    }
    received.add(new Received(header, indexes));
  }

  @Override
  public byte[] answer(byte[] request) {
    return encoding.queue().answer(request);
  }

  @Override
  public byte[] finish(TaskThreads threads) throws IOException {
    List<Integer> built = tables.keySet().stream().sorted().toList();
    threads.forEach(
        built.size(),
        (_, item) -> {
          NameInterner table = Objects.requireNonNull(tables.remove(built.get(item)));
          table.dropIndex();
          int[] ranks = new int[table.size()];
          shards.put(built.get(item), Shard.build(table, ranks));
          ranksByIndex.put(built.get(item), ranks);
        });
    Map<Integer, Integer> sizes = new TreeMap<>();
    built.forEach(shard -> sizes.put(shard, held(shards, shard).size()));
    List<TextSplit.Contents> splits =
        encoding.encoders().stream().flatMap(each -> each.splitsRead().stream()).toList();
    return Reports.encode(Report.class, new Report(worker, sizes, splits));
  }

  @Override
  public byte[] combine(byte[] report, byte[] other) {
    return Reports.combine(report, other);
  }

  /** After {@link #finish}: answers requests until none is left. Callable on several threads. */
  void reply(Replies replies) {
    for (Received next = received.poll(); next != null; next = received.poll()) {
      int[] indexes = next.indexes;
      if (command.build()) {
        int[] ranks = held(ranksByIndex, next.header.shard());
        Arrays.setAll(indexes, i -> ranks[indexes[i]]);
      }
      replies.accept(next.header, indexes);
    }
  }

  private static <T> T held(Map<Integer, T> byShard, int shard) {
    return Objects.requireNonNull(byShard.get(shard), "keys for another worker's shard");
  }

  /** Scratch space for decoding one request. */
  private final class KeyDecoder {
    private final ByteString key = new ByteString();
    private final ByteString keys = new ByteString();
    private final NameBatch batch = new NameBatch(command.hashSeed());
    private final Shard.Cursor cursor = new Shard.Cursor();

    void addAll(byte[] request, int start, NameInterner table, int[] indexes) {
      int position = start;
      for (int first = 0; first < indexes.length; first += NameBatch.CAPACITY) {
        keys.resize(0);
        batch.count = 0;
        while (batch.count < Math.min(NameBatch.CAPACITY, indexes.length - first)) {
          position = key.readNext(request, position);
          int at = keys.length();
          System.arraycopy(key.array(), 0, keys.resize(at + key.length()), at, key.length());
          batch.add(keys.array(), at, keys.length());
        }
        synchronized (table) {
          long before = table.bytes();
          table.addAll(keys.array(), batch, indexes, first);
          usedBytes.addAndGet(table.bytes() - before);
        }
      }
    }

    void findAll(byte[] request, int start, Shard shard, int[] ranks) {
      int position = start;
      for (int i = 0; i < ranks.length; i++) {
        position = key.readNext(request, position);
        ranks[i] = cursor.rankOf(shard, key);
      }
    }
  }
}
