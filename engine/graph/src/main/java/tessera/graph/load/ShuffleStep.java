package tessera.graph.load;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.core.step.Step;
import tessera.core.step.TaskThread;
import tessera.core.step.TaskThreads;
import tessera.graph.buffer.Distributor;
import tessera.graph.buffer.EdgeBatch;
import tessera.graph.buffer.EdgeBuffer;
import tessera.graph.buffer.PackedEdges;
import tessera.graph.build.BuildContext;
import tessera.graph.build.GroupBuilder;
import tessera.graph.build.GroupDraft;
import tessera.graph.build.Inbox;
import tessera.graph.ids.Bits;
import tessera.graph.ids.Boundaries;
import tessera.graph.ids.Partitioning;
import tessera.graph.source.EdgeSource;
import tessera.protocol.Placement;
import tessera.protocol.Wire;

/**
 * Sends edges to the owners of their sources, who draft a group from them. A message is a
 * partition's number, whether it is of listed vertices, and one packed batch. The report lists the
 * new groups.
 *
 * <p>A batch whose sources all belong together travels as it is, so an input that is grouped by
 * source is never sorted as a whole.
 */
final class ShuffleStep implements Step {
  /** With up to so many buckets in all, senders sort by bucket, and owners need not sort again. */
  private static final int MOST_BUCKETS_AT_SENDER = 1024;

  private static final int UNWANTED = -1;

  /** Small enough that parts of several splits for one owner fit in its flow control window. */
  private static final int PART_BYTES = 64 << 10;

  private final BuildContext context;
  private final Placement placement;
  private final LoadCommand.Shuffle command;
  private final SplitReader reader;
  private final List<EdgeSource.Split> unread;
  private final KeptSplits kept;
  private final Consumer<GroupDraft> drafts;
  private final boolean weighted;
  private final @Nullable Inbox[] inboxes;

  /** What senders sort by. */
  private final Boundaries intervals;

  private final int[] partitionOfInterval;

  ShuffleStep(
      BuildContext context,
      Placement placement,
      int worker,
      LoadCommand.Shuffle command,
      SplitReader reader,
      List<EdgeSource.Split> unread,
      KeptSplits kept,
      Consumer<GroupDraft> drafts) {
    this.context = context;
    this.placement = placement;
    this.command = command;
    this.reader = reader;
    this.unread = unread;
    this.kept = kept;
    this.drafts = drafts;
    weighted = context.input().weighted();
    Partitioning partitioning = command.partitioning();

    inboxes = new Inbox[placement.partitions()];
    for (int partition : command.wanted()) {
      if (placement.ownerOf(partition) == worker) {
        int range = context.ranges().rangeOfPartition(partition);
        long[] starts = range < 0 ? new long[1] : partitioning.subdivide(range, command.buckets());
        inboxes[partition] = new Inbox(partition, starts, context.pool(), weighted);
      }
    }

    boolean byBucket = command.wanted().length * command.buckets() <= MOST_BUCKETS_AT_SENDER;
    LongStream.Builder starts = LongStream.builder();
    IntStream.Builder partitions = IntStream.builder();
    boolean afterUnwanted = false;
    for (int range = 0; range < context.ranges().count(); range++) {
      int partition = context.ranges().partition(range);
      boolean wanted = Arrays.binarySearch(command.wanted(), partition) >= 0;
      if (wanted || !afterUnwanted) {
        for (long start :
            partitioning.subdivide(range, wanted && byBucket ? command.buckets() : 1)) {
          starts.add(start);
          partitions.add(wanted ? partition : UNWANTED);
        }
      }
      afterUnwanted = !wanted;
    }
    intervals = new Boundaries(starts.build().toArray());
    partitionOfInterval = partitions.build().toArray();
  }

  @Override
  public void send(TaskThreads threads) throws IOException {
    send(threads, false);
    send(threads, true);
  }

  private void send(TaskThreads threads, boolean verticesOnly) throws IOException {
    List<EdgeBuffer> buffers = kept.of(verticesOnly);
    List<EdgeSource.Split> splits =
        unread.stream().filter(split -> split.verticesOnly() == verticesOnly).toList();
    if (buffers.isEmpty() && splits.isEmpty()) {
      return;
    }
    List<Sender> senders =
        Stream.generate(() -> new Sender(verticesOnly)).limit(threads.count()).toList();
    List<EdgeBuffer.Part> mixed = interleave(buffers);
    threads.forEach(
        mixed.size(),
        (thread, item) -> senders.get(thread.index()).sendKept(mixed.get(item), thread));
    threads.forEach(
        splits.size(),
        (thread, item) -> senders.get(thread.index()).sendSplit(splits.get(item), thread));
    threads.forEach(senders.size(), (thread, item) -> senders.get(item).flush(thread));
  }

  /**
   * A part of each split in turn. A sorted split has one owner, and the flow control window to one
   * worker of a large cluster is too small to keep a sender busy.
   */
  private static List<EdgeBuffer.Part> interleave(List<EdgeBuffer> splits) {
    List<List<EdgeBuffer.Part>> parts =
        splits.stream().map(split -> split.takeInParts(PART_BYTES)).toList();
    int longest = parts.stream().mapToInt(List::size).max().orElse(0);
    List<EdgeBuffer.Part> mixed = new ArrayList<>();
    for (int turn = 0; turn < longest; turn++) {
      for (List<EdgeBuffer.Part> ofSplit : parts) {
        if (turn < ofSplit.size()) {
          mixed.add(ofSplit.get(turn));
        }
      }
    }
    return mixed;
  }

  @Override
  public void receive(ByteBuffer message) {
    Inbox inbox = Objects.requireNonNull(inboxes[message.getInt()], "edges for another worker");
    boolean verticesOnly = message.get() != 0;
    int offset = message.arrayOffset() + message.position();
    inbox.add(new PackedEdges(weighted, message.array(), offset), verticesOnly);
  }

  @Override
  public byte[] finish(TaskThreads threads) throws IOException {
    List<Inbox> owned = Arrays.stream(inboxes).filter(Objects::nonNull).toList();
    long[] built = {};
    if (!owned.isEmpty()) {
      GroupDraft draft = new GroupBuilder(context, threads).build(owned);
      drafts.accept(draft);
      built = new long[] {draft.identity()};
    }
    context.pool().discard();
    return Wire.encode(long[].class, built);
  }

  @Override
  public byte[] combine(byte[] report, byte[] other) {
    return Wire.encode(
        long[].class,
        Bits.concatenate(Wire.decode(long[].class, report), Wire.decode(long[].class, other)));
  }

  /** One thread's part. */
  private final class Sender {
    private final boolean verticesOnly;
    private final EdgeBatch batch = new EdgeBatch();
    private final int[] intervalOf = new int[EdgeBatch.CAPACITY];
    private final int[] chosen = new int[EdgeBatch.CAPACITY];
    private final PackedEdges packed = PackedEdges.blank(weighted);
    private final Distributor distributor =
        new Distributor(intervals, weighted, command.edges() / placement.workers());

    Sender(boolean verticesOnly) {
      this.verticesOnly = verticesOnly;
    }

    void sendKept(EdgeBuffer.Part part, TaskThread thread) {
      Distributor.Output output = output(thread);
      part.drain(
          thread,
          edges -> {
            int interval = intervals.floor(edges.leastSource());
            if (interval == intervals.floor(edges.mostSource())) {
              output.accept(interval, edges);
            } else {
              edges.unpack(batch);
              distribute(output);
            }
          });
    }

    void sendSplit(EdgeSource.Split split, TaskThread thread) throws IOException {
      Distributor.Output output = output(thread);
      reader.read(
          split,
          thread,
          (sources, targets, weights, from, count) -> {
            int interval = intervals.floor(Bits.minUnsigned(sources, from, from + count));
            if (interval != intervals.floor(Bits.maxUnsigned(sources, from, from + count))) {
              System.arraycopy(sources, from, batch.sources, 0, count);
              System.arraycopy(targets, from, batch.targets, 0, count);
              System.arraycopy(weights, from, batch.weights, 0, count);
              batch.count = count;
              distribute(output);
            } else if (partitionOfInterval[interval] != UNWANTED) {
              packed.pack(sources, targets, weights, from, count);
              output.accept(interval, packed);
            }
          });
    }

    void flush(TaskThread thread) {
      distributor.flush(output(thread));
    }

    private void distribute(Distributor.Output output) {
      if (command.wanted().length < placement.partitions()) {
        dropUnwanted();
      }
      distributor.add(batch, batch.sources, output);
    }

    private void dropUnwanted() {
      intervals.floors(batch.sources, batch.count, intervalOf);
      int wanted = 0;
      for (int i = 0; i < batch.count; i++) {
        chosen[wanted] = i;
        wanted += ~partitionOfInterval[intervalOf[i]] >>> 31;
      }
      batch.select(batch, chosen, wanted);
    }

    private Distributor.Output output(TaskThread thread) {
      return (interval, edges) -> {
        int partition = partitionOfInterval[interval];
        if (partition != UNWANTED) {
          thread
              .message(placement.ownerOf(partition), Integer.BYTES + 1 + edges.length())
              .putInt(partition)
              .put((byte) (verticesOnly ? 1 : 0))
              .put(edges.array(), edges.offset(), edges.length());
          thread.send();
        }
      };
    }
  }
}
