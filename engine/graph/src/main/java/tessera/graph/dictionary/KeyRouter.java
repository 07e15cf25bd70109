package tessera.graph.dictionary;

import java.nio.ByteBuffer;
import java.util.Arrays;
import tessera.core.step.TaskThread;

/**
 * Sends one {@link Encoder}'s keys to their shards, and hands out the ranks that come back.
 *
 * <p>Keys are gathered into a front-coded <em>request</em> for each shard. A shard's requests are
 * answered with one rank for each key, so a reader need only remember which shard a key went to.
 */
final class KeyRouter {
  /** What precedes the keys of a request. */
  record Header(int worker, int encoder, int request, int shard, int keys) {
    static final int BYTES = 5 * Integer.BYTES;

    static Header read(ByteBuffer in) {
      return new Header(in.getInt(), in.getInt(), in.getInt(), in.getInt(), in.getInt());
    }

    ByteBuffer write(ByteBuffer out) {
      return out.putInt(worker).putInt(encoder).putInt(request).putInt(shard).putInt(keys);
    }
  }

  /** Holds the longest key, and so few of the shortest that their ranks fit in one message. */
  private static final int MAX_REQUEST_BYTES = 24 << 10;

  private static final int MIN_REQUEST_BYTES = 2 << 10;
  private static final int ALL_BUFFERS_BYTES = 32 << 20;
  private static final int[] NO_RANKS = {};

  private final int worker;
  private final int encoder;
  private final Splitters splitters;
  private final int[] shardWorkers;
  private final int requestBytes;
  private final Stream[] streams;
  private int requests;

  /** For each request, the next one to the same shard. */
  private int[] nextRequests = new int[64];

  private int[][] replies = new int[0][];

  /** The keys for one shard, and then their ranks. */
  private static final class Stream {
    final ByteString previous = new ByteString();
    byte[] buffer = new byte[0];
    int length;
    int keys;
    int lastRequest = -1;
    int unreadRequest;
    int[] ranks = NO_RANKS;
    int nextRank;
  }

  KeyRouter(int worker, int encoder, Splitters splitters, int[] shardWorkers) {
    this.worker = worker;
    this.encoder = encoder;
    this.splitters = splitters;
    this.shardWorkers = shardWorkers;
    requestBytes =
        Math.clamp(ALL_BUFFERS_BYTES / splitters.shards(), MIN_REQUEST_BYTES, MAX_REQUEST_BYTES);
    streams = new Stream[splitters.shards()];
    Arrays.setAll(streams, _ -> new Stream());
  }

  /** Sends a key, now or with later ones, and returns its shard. */
  int send(ByteString key, TaskThread thread) {
    int shard = splitters.shardOf(key);
    Stream stream = streams[shard];
    int needed = key.length() + ByteString.MAX_ENTRY_OVERHEAD;
    if (stream.length + needed > stream.buffer.length) {
      flush(shard, thread);
      if (needed > stream.buffer.length) {
        stream.buffer = new byte[Math.max(needed, requestBytes)];
      }
    }
    stream.length =
        stream.previous.writeNext(key.array(), 0, key.length(), stream.buffer, stream.length);
    stream.keys++;
    return shard;
  }

  /** Sends the remaining keys, and makes room for the replies. */
  void finish(TaskThread thread) {
    for (int i = 0; i < streams.length; i++) {
      // Each worker starts elsewhere, so that all do not send to the same one at once.
      int shard = (int) ((i + worker * 7919L) % streams.length);
      flush(shard, thread);
      streams[shard].buffer = new byte[0];
    }
    replies = new int[requests][];
  }

  /** Takes the answer to a request. Callable on several threads, for different requests. */
  void receive(int request, int[] ranks) {
    replies[request] = ranks;
  }

  /** Once all replies are in: the rank of the next key, in order of sending, that a shard got. */
  int nextRank(int shard) {
    Stream stream = streams[shard];
    if (stream.nextRank == stream.ranks.length) {
      int request = stream.unreadRequest;
      stream.ranks = replies[request];
      stream.nextRank = 0;
      stream.unreadRequest = nextRequests[request];
      replies[request] = NO_RANKS;
    }
    return stream.ranks[stream.nextRank++];
  }

  private void flush(int shard, TaskThread thread) {
    Stream stream = streams[shard];
    if (stream.keys == 0) {
      return;
    }
    int request = requests++;
    if (request == nextRequests.length) {
      nextRequests = Arrays.copyOf(nextRequests, 2 * request);
    }
    if (stream.lastRequest < 0) {
      stream.unreadRequest = request;
    } else {
      nextRequests[stream.lastRequest] = request;
    }
    stream.lastRequest = request;
    new Header(worker, encoder, request, shard, stream.keys)
        .write(thread.message(shardWorkers[shard], Header.BYTES + stream.length))
        .put(stream.buffer, 0, stream.length);
    thread.send();
    stream.previous.resize(0);
    stream.length = 0;
    stream.keys = 0;
  }
}
