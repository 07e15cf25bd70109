package tessera.graph.dictionary;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import tessera.core.step.TaskThread;
import tessera.formats.edges.EdgeReader;
import tessera.formats.edges.ReadSummary;
import tessera.formats.edges.TextEdges;

/**
 * Turns one thread's splits from text into numbers.
 *
 * <p>It reads in <em>chunks</em>. Within a chunk, each distinct name is stored once, and edges are
 * pairs of indexes of names. In a crawl that is grouped by source, that leaves about two names for
 * each vertex to be sent to the dictionary, out of 26. Chunks are kept until the shards' bounds are
 * known, and after that they are sent as soon as they are full.
 */
final class Encoder {
  /** So many names fit in the cache. A chunk grows larger only if its names repeat. */
  private static final int SMALL_CHUNK_NAMES = 1 << 14;

  private static final double POOR_NAMES_PER_RECORD = 1.25;

  /** Such a chunk counts so many times against the budget, as a little of it is a fair sample. */
  private static final int SHUFFLED_CHARGE = 16;

  private static final int NAMES_PER_ABORT_CHECK = 1 << 14;

  /** The part of one split that lies in one chunk. */
  private record Segment(int split, EncodedEdges edges) {}

  private record UnsentChunk(NameInterner names, List<Segment> segments) {}

  /** A chunk whose names have gone to these shards, in the order of their indexes. */
  private record SentChunk(char[] shards, List<Segment> segments) {}

  private final EncodingPass shared;
  private final int number;
  private final SortKeys sortKeys = new SortKeys();
  private final NameBatch batch;
  private final Deque<UnsentChunk> unsent = new ArrayDeque<>();
  private final Queue<SentChunk> sent = new ArrayDeque<>();
  private final List<TextSplit.Contents> splitsRead = new ArrayList<>();
  private @Nullable KeyRouter router;

  private NameInterner names = new NameInterner();
  private List<Segment> segments = new ArrayList<>();
  private long chunkRecords;
  private long chargedBytes;
  private long textBytes;

  /** The split being read, or the one that the budget interrupted. */
  private @Nullable TextSplit split;

  private long recordsTaken;
  private long recordsSeen;

  // For one call from the reader: the names to look up, their indexes, and where each record's are.
  private final int[] nameStarts = new int[2 * TextEdges.CAPACITY];
  private final int[] nameEnds = new int[2 * TextEdges.CAPACITY];
  private final int[] indexes = new int[2 * TextEdges.CAPACITY];
  private final int[] sourcePositions = new int[TextEdges.CAPACITY];
  private final int[] targetPositions = new int[TextEdges.CAPACITY];

  Encoder(EncodingPass shared, int number, long hashSeed) {
    this.shared = shared;
    this.number = number;
    batch = new NameBatch(hashSeed);
  }

  /** Reads splits until none is left, or until the names kept by all encoders fill the budget. */
  void scan(TaskThread thread) throws IOException {
    try {
      readSplits(thread);
    } catch (TextInput.StopReading _) {
      // The split is read again when the names can be sent on, and its first records skipped.
    }
    endChunk(thread);
  }

  /** Sends the names that were kept, and then those of the remaining splits. */
  void sendNames(KeyRouter keyRouter, TaskThread thread) throws IOException {
    router = keyRouter;
    while (!unsent.isEmpty()) {
      send(unsent.remove(), keyRouter, thread);
    }
    readSplits(thread);
    endChunk(thread);
    names = new NameInterner();
    keyRouter.finish(thread);
  }

  /** Once the router has all replies: gives the edges their ids, and adds them to their splits. */
  void translate(ShardLayout layout, Map<Integer, EncodedEdges> splits, TaskThread thread) {
    long[] firstIds = layout.firstIds();
    KeyRouter replies = router();
    while (!sent.isEmpty()) {
      thread.checkAborted();
      SentChunk chunk = sent.remove();
      long[] ids = new long[chunk.shards.length];
      for (int name = 0; name < ids.length; name++) {
        int rank = replies.nextRank(chunk.shards[name]);
        if (rank == Shard.ABSENT) {
          throw shared.input().changed();
        }
        ids[name] = firstIds[chunk.shards[name]] + rank;
      }
      for (Segment segment : chunk.segments) {
        EncodedEdges out = splits.computeIfAbsent(segment.split, _ -> new EncodedEdges());
        segment.edges.forEachBatch(
            (sources, targets, weights, count) -> {
              thread.checkAborted();
              for (int i = 0; i < count; i++) {
                sources[i] = ids[(int) sources[i]];
                targets[i] = ids[(int) targets[i]];
              }
              for (int i = 0; i < count; i++) {
                out.add(sources[i], targets[i], weights[i]);
              }
            });
      }
    }
  }

  KeyRouter router() {
    return Objects.requireNonNull(router, "no names have been sent");
  }

  List<TextSplit.Contents> splitsRead() {
    return splitsRead;
  }

  /** About how much text has been read. */
  long textBytes() {
    return textBytes;
  }

  long unsentNames() {
    return unsent.stream().mapToLong(chunk -> chunk.names.size()).sum();
  }

  /** Adds the key of every {@code stride}-th name that has been kept. */
  void sample(long stride, long weight, List<Splitters.Sample> samples) {
    long next = stride / 2;
    for (UnsentChunk chunk : unsent) {
      for (; next < chunk.names.size(); next += stride) {
        samples.add(Splitters.Sample.of(keyAt(chunk.names, (int) next), weight));
      }
      next -= chunk.names.size();
    }
  }

  private void readSplits(TaskThread thread) throws IOException {
    while (router != null || !(shared.isOverBudget() || shared.hasScanEnded())) {
      if (split == null) {
        split = nextSplit(thread);
        recordsTaken = 0;
      }
      TextSplit current = split;
      if (current == null) {
        return;
      }
      recordsSeen = 0;
      ReadSummary summary =
          shared.input().read(current, records -> accept(current, records, thread));
      splitsRead.add(new TextSplit.Contents(current.index(), recordsSeen, summary));
      split = null;
    }
  }

  /** A thief would only fill its budget sooner during the scan, so it steals afterwards. */
  private @Nullable TextSplit nextSplit(TaskThread thread) {
    return shared
        .queue()
        .next(number)
        .or(() -> router == null ? Optional.empty() : shared.queue().steal(thread))
        .map(TextSplit::of)
        .orElse(null);
  }

  private void accept(TextSplit current, TextEdges records, TaskThread thread) {
    thread.checkAborted();
    int count = records.count();
    int first = Math.clamp(recordsTaken - recordsSeen, 0, count);
    recordsSeen += count;
    if (first == count) {
      return;
    }
    EdgeReader.Columns columns = shared.input().columnsOf(current);
    lookUp(records, first, columns != EdgeReader.Columns.IDS);
    if (segments.isEmpty() || segments.getLast().split != current.index()) {
      segments.add(new Segment(current.index(), new EncodedEdges()));
    }
    EncodedEdges edges = segments.getLast().edges;
    boolean weighted = columns == EdgeReader.Columns.WEIGHTED_LINKS;
    double[] weights = records.weights();
    for (int i = first; i < count; i++) {
      edges.add(
          indexes[sourcePositions[i]], indexes[targetPositions[i]], weighted ? weights[i] : 1);
    }
    recordsTaken = recordsSeen;
    chunkRecords += count - first;
    charge();
    if (names.bytes() > shared.chunkBytes() || looksShuffled()) {
      endChunk(thread);
    }
    if (router == null && shared.isOverBudget()) {
      throw new TextInput.StopReading();
    }
  }

  /** Finds or adds the records' names in the chunk. A repeated source is looked up once. */
  private void lookUp(TextEdges records, int first, boolean hasTargets) {
    byte[] bytes = records.bytes();
    int[] starts = records.sourceStarts();
    int[] ends = records.sourceEnds();
    int[] targetStarts = records.targetStarts();
    int[] targetEnds = records.targetEnds();
    int count = 0;
    for (int i = first; i < records.count(); i++) {
      int length = ends[i] - starts[i];
      if (i > first
          && length == ends[i - 1] - starts[i - 1]
          && ByteString.equal(bytes, starts[i], bytes, starts[i - 1], length)) {
        sourcePositions[i] = sourcePositions[i - 1];
      } else {
        nameStarts[count] = starts[i];
        nameEnds[count] = ends[i];
        sourcePositions[i] = count++;
      }
      textBytes += length + 1;
      targetPositions[i] = hasTargets ? count : sourcePositions[i];
      if (hasTargets) {
        nameStarts[count] = targetStarts[i];
        nameEnds[count++] = targetEnds[i];
        textBytes += targetEnds[i] - targetStarts[i] + 1;
      }
    }
    for (int from = 0; from < count; from += NameBatch.CAPACITY) {
      batch.fill(bytes, nameStarts, nameEnds, from, Math.min(count, from + NameBatch.CAPACITY));
      names.addAll(bytes, batch, indexes, from);
    }
  }

  private void endChunk(TaskThread thread) {
    if (chunkRecords == 0) {
      return;
    }
    if (router == null) {
      int factor = chargeFactor();
      unsent.add(new UnsentChunk(names.takeNames(), segments));
      shared.charge(factor * unsent.getLast().names.bytes() - chargedBytes);
      chargedBytes = 0;
    } else {
      send(new UnsentChunk(names, segments), router, thread);
      names.clear();
    }
    segments = new ArrayList<>();
    chunkRecords = 0;
  }

  private void charge() {
    if (router == null) {
      long bytes = names.bytes() * chargeFactor();
      shared.charge(bytes - chargedBytes);
      chargedBytes = bytes;
    }
  }

  private int chargeFactor() {
    return looksShuffled() ? SHUFFLED_CHARGE : 1;
  }

  private boolean looksShuffled() {
    return names.size() > SMALL_CHUNK_NAMES && names.size() > POOR_NAMES_PER_RECORD * chunkRecords;
  }

  private void send(UnsentChunk chunk, KeyRouter keyRouter, TaskThread thread) {
    char[] shards = new char[chunk.names.size()];
    for (int name = 0; name < shards.length; name++) {
      if (name % NAMES_PER_ABORT_CHECK == 0) {
        thread.checkAborted();
      }
      shards[name] = (char) keyRouter.send(keyAt(chunk.names, name), thread);
    }
    sent.add(new SentChunk(shards, chunk.segments));
  }

  private ByteString keyAt(NameInterner table, int index) {
    int address = table.address(index);
    byte[] page = table.page(address);
    int start = NameInterner.start(address);
    return sortKeys.toKey(page, start, start + NameInterner.length(page, start));
  }
}
