package tessera.graph.names;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;
import tessera.core.input.LocalFile;
import tessera.core.input.LocalFiles;
import tessera.core.stage.Block;
import tessera.core.table.dense.DenseKeys;
import tessera.core.task.Scope;
import tessera.graph.ids.Bits;
import tessera.graph.names.DictionaryServer.Question;

/**
 * A worker's copies of those names of its own vertices that others hold, as after a move. They come
 * while the worker and the holder both wait for a round to end, one request at a time, so they take
 * only what the rounds leave of the links. An output then needs nothing from a slow holder. The
 * copies outlast epochs, and any may be missing. Safe for any thread.
 */
final class NearNames {
  private static final int REQUEST_BYTES = 384 << 10;

  /** A copy is only a convenience, so it leaves the disk at least so much for each byte. */
  private static final int DISK_FRACTION = 4;

  /** After a holder was busy. */
  private static final Duration PAUSE = Duration.ofMillis(20);

  /** Ids in one bucket. */
  private record Missing(int bucket, long first, long last) {}

  /** That of the dictionary. */
  final long stage;

  private final LocalFiles files;
  private final LocalFile file;

  /** A block's task is its bucket. */
  private final NavigableMap<Long, Block> byFirstId =
      new ConcurrentSkipListMap<>(Long::compareUnsigned);

  NearNames(long stage, LocalFiles files) {
    this.stage = stage;
    this.files = files;
    file = files.create();
  }

  void delete() {
    file.close();
  }

  /** As its holder would answer, but only as far as the copies follow each other. */
  Optional<byte[]> answer(Dictionary.Layout layout, int bucket, Question.Blocks wanted) {
    long id = layout.offsetOf(bucket) + wanted.number();
    Map.Entry<Long, Block> floor = byFirstId.floorEntry(id);
    if (floor == null
        || floor.getValue().task() != bucket
        || Long.compareUnsigned(floor.getValue().last(), wanted.number()) < 0) {
      return Optional.empty();
    }
    List<Block> blocks = new ArrayList<>();
    // Each answer ends with a whole block.
    long room = 2L * (wanted.skipped() + 1) * wanted.bytes();
    for (Block block : byFirstId.tailMap(floor.getKey()).values()) {
      if (room <= 0
          || block.task() != bucket
          || (!blocks.isEmpty() && block.first() != blocks.getLast().last() + 1)) {
        break;
      }
      blocks.add(block);
      room -= block.bytes().length();
    }
    return Optional.of(DictionaryServer.blocksFrom(blocks, 0, wanted));
  }

  /** What is to be fetched in one epoch. */
  final class Fetching {
    private final Dictionary.Layout layout;
    private final Scope scope;
    private final Deque<Missing> missing = new ArrayDeque<>();

    /** Present while requests may be sent. In a step of loading they would reach that step. */
    private Dictionary.@Nullable Holders holders;

    private boolean running;

    Fetching(Dictionary.Layout layout, int worker, List<DenseKeys> own, Scope scope) {
      this.layout = layout;
      this.scope = scope;
      for (DenseKeys vertices : own) {
        if (vertices.count() == 0) {
          continue;
        }
        long first = vertices.id(0);
        long last = vertices.id(vertices.count() - 1);
        long[] firstIds = layout.firstIds();
        for (int bucket = layout.bucketOf(first); bucket <= layout.bucketOf(last); bucket++) {
          long from = Bits.maxUnsigned(first, firstIds[bucket]);
          boolean isLast = bucket == layout.bucketOf(last);
          if (layout.holders()[bucket] != worker && (isLast || from != firstIds[bucket + 1])) {
            missing.add(new Missing(bucket, from, isLast ? last : firstIds[bucket + 1] - 1));
          }
        }
      }
    }

    /** This worker waits for others, until {@link #pause}. */
    synchronized void resume(Dictionary.Holders through) {
      holders = through;
      if (!running && !missing.isEmpty()) {
        running = true;
        scope.start("names", this::fetch);
      }
    }

    synchronized void pause() {
      holders = null;
    }

    private void fetch() {
      for (var asked = askNext(); asked.isPresent(); asked = askNext()) {
        byte[] answer = scope.await(asked.get());
        if (answer.length == 0) {
          tryLater();
          scope.sleep(PAUSE);
        } else if (file.bytes() + answer.length > files.freeBytes() / DISK_FRACTION) {
          giveUp();
        } else {
          keep(bucketInTurn(), ByteBuffer.wrap(answer));
        }
      }
    }

    private synchronized Optional<CompletableFuture<byte[]>> askNext() {
      while (holders != null && !missing.isEmpty()) {
        Missing next = missing.removeFirst();
        long offset = layout.offsetOf(next.bucket);
        Map.Entry<Long, Block> floor = byFirstId.floorEntry(next.first);
        long reach = floor == null ? 0 : offset + floor.getValue().last();
        if (floor == null
            || floor.getValue().task() != next.bucket
            || Long.compareUnsigned(reach, next.first) < 0) {
          missing.addFirst(next);
          var question = new Question.BlocksIfIdle(next.first - offset, REQUEST_BYTES);
          var request = new DictionaryServer.Request(stage, next.bucket, question);
          return Optional.of(holders.ask(layout.holders()[next.bucket], request));
        } else if (Long.compareUnsigned(reach, next.last) < 0) {
          missing.addFirst(new Missing(next.bucket, reach + 1, next.last));
        }
      }
      running = false;
      return Optional.empty();
    }

    private synchronized int bucketInTurn() {
      return missing.getFirst().bucket;
    }

    private synchronized void tryLater() {
      missing.addLast(missing.removeFirst());
    }

    private synchronized void giveUp() {
      missing.clear();
    }

    private void keep(int bucket, ByteBuffer answer) {
      DictionaryServer.forEachBlock(
          answer,
          (first, last, plainBytes, stored) -> {
            var bytes = file.append(stored.array(), stored.arrayOffset(), stored.limit());
            byFirstId.put(
                layout.offsetOf(bucket) + first,
                new Block(bucket, MergeBuckets.KEYS, first, last, plainBytes, bytes));
          });
    }
  }
}
