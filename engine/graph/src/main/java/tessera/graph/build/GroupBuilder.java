package tessera.graph.build;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import tessera.core.step.TaskThread;
import tessera.core.step.TaskThreads;
import tessera.graph.buffer.EdgeBatch;
import tessera.graph.buffer.EdgeBuffer;
import tessera.graph.ids.Bits;
import tessera.graph.layout.CharArena;
import tessera.graph.layout.ExternalEdges;
import tessera.graph.layout.KeyBlock;
import tessera.graph.layout.PopularTarget;
import tessera.graph.layout.SourceBlock;
import tessera.graph.layout.TargetBlock;
import tessera.graph.rows.PartitionRows;

/** Builds a group from the inboxes of its partitions. */
public final class GroupBuilder {
  private static final int SAMPLED_BATCHES = 2048;
  private static final int SAMPLE_STRIDE = 7;
  private static final int REPORTED_TARGETS = 8;

  /** Packed edges that fill one part in so many of the heap are built in so many steps. */
  private static final int STEPS = 6;

  /** So are these many, whatever the heap: a collector would otherwise only let it grow. */
  private static final long LARGE_POOL_BYTES = 768 << 20;

  /**
   * One bucket of a partition.
   *
   * @param firstEdge how many edges the partition's earlier buckets have
   * @param blocks what it has become
   */
  private record Bucket(
      PartitionDraft partition,
      EdgeBuffer edges,
      long firstEdge,
      List<PartitionDraft.Block> blocks) {}

  private final BuildContext context;
  private final TaskThreads threads;

  public GroupBuilder(BuildContext context, TaskThreads threads) {
    this.context = context;
    this.threads = threads;
  }

  /** Builds from the rows of ascending partitions. */
  public GroupDraft buildFromRows(List<PartitionRows> partitions) throws IOException {
    Inbox[] inboxes = new Inbox[partitions.size()];
    threads.forEach(
        inboxes.length,
        (thread, item) -> inboxes[item] = Inbox.of(partitions.get(item), context, thread));
    GroupDraft draft = build(List.of(inboxes));
    context.pool().discard();
    return draft;
  }

  /** Drains the inboxes, which are in the order of their partitions. */
  public GroupDraft build(List<Inbox> inboxes) throws IOException {
    PartitionDraft[] drafts = new PartitionDraft[inboxes.size()];
    List<List<Bucket>> byPartition = new ArrayList<>(Collections.nCopies(drafts.length, List.of()));
    threads.forEach(
        drafts.length,
        (thread, item) -> {
          List<EdgeBuffer> filled = inboxes.get(item).buckets(thread);
          drafts[item] = draft(inboxes.get(item), filled, thread);
          byPartition.set(item, buckets(drafts[item], filled));
        });
    List<Bucket> buckets = byPartition.stream().flatMap(List::stream).toList();
    long edges = Arrays.stream(drafts).mapToLong(draft -> draft.edges).sum();

    Targets sample = sampleTargets(buckets, edges);
    long externalEdges = edges * sample.external.length / Math.max(1, sample.all.length);
    TargetBuckets external = new TargetBuckets(context, sample.external, externalEdges);
    SourceBlockBuilder.Shared shared = new SourceBlockBuilder.Shared(context, external, edges);
    buildSourceBlocks(buckets, shared);
    List<SourceBlock> sourceBlocks =
        buckets.stream()
            .flatMap(bucket -> bucket.blocks.stream())
            .map(PartitionDraft.Block::sources)
            .sorted(Comparator.comparingInt(SourceBlock::tile))
            .toList();
    List<TargetBlock> targetBlocks =
        buildTargetBlocks(external, sourceBlocks.size() + 1, shared.edgesFromHubs());

    return new GroupDraft(
        inboxes.stream().mapToLong(Inbox::partition).reduce(0, Bits::fold),
        List.of(drafts),
        new ExternalEdges(
            sourceBlocks,
            targetBlocks,
            shared.hubs(),
            shared.mirrors(),
            PopularTarget.among(sample.all, edges, REPORTED_TARGETS)));
  }

  private PartitionDraft draft(Inbox inbox, List<EdgeBuffer> buckets, TaskThread thread) {
    int range = context.ranges().rangeOfPartition(inbox.partition());
    return new PartitionDraft(
        inbox.partition(),
        buckets.stream().mapToLong(EdgeBuffer::edges).sum(),
        context.hasWeights(),
        inbox.drainListed(thread),
        range < 0 ? 0 : context.partitioning().leastIn(range),
        range < 0 ? 0 : context.partitioning().mostIn(range));
  }

  private static List<Bucket> buckets(PartitionDraft partition, List<EdgeBuffer> filled) {
    List<Bucket> buckets = new ArrayList<>();
    long firstEdge = 0;
    for (EdgeBuffer edges : filled) {
      buckets.add(new Bucket(partition, edges, firstEdge, new ArrayList<>()));
      firstEdge += edges.edges();
    }
    return buckets;
  }

  /** Sorted samples of the targets of all edges, and of those among them that are external. */
  private record Targets(long[] all, long[] external) {}

  private Targets sampleTargets(List<Bucket> buckets, long edges) throws IOException {
    long edgesPerBatchRead = Math.max(1, edges / SAMPLED_BATCHES);
    int stride = edges <= SAMPLED_BATCHES * SAMPLE_STRIDE ? 1 : SAMPLE_STRIDE;
    long[][] samples = new long[buckets.size()][];
    threads.forEach(
        samples.length,
        (thread, item) ->
            samples[item] = sample(buckets.get(item), edgesPerBatchRead, stride, thread));
    LongStream.Builder all = LongStream.builder();
    LongStream.Builder external = LongStream.builder();
    for (int i = 0; i < samples.length; i++) {
      PartitionDraft own = buckets.get(i).partition;
      for (long target : samples[i]) {
        all.add(target);
        if (Long.compareUnsigned(target - own.least, own.most - own.least) > 0) {
          external.add(target);
        }
      }
    }
    return new Targets(
        Bits.sortUnsigned(all.build().toArray()), Bits.sortUnsigned(external.build().toArray()));
  }

  private static long[] sample(
      Bucket bucket, long edgesPerBatchRead, int stride, TaskThread thread) {
    LongStream.Builder targets = LongStream.builder();
    EdgeBatch batch = new EdgeBatch();
    long[] unread = {bucket.firstEdge % edgesPerBatchRead};
    bucket.edges.read(
        thread,
        packed -> {
          unread[0] += packed.count();
          if (unread[0] >= edgesPerBatchRead) {
            unread[0] %= edgesPerBatchRead;
            packed.unpack(batch);
            for (int i = 0; i < batch.count; i += stride) {
              targets.add(batch.targets[i]);
            }
          }
        });
    return targets.build().toArray();
  }

  private void buildSourceBlocks(List<Bucket> buckets, SourceBlockBuilder.Shared shared)
      throws IOException {
    List<SourceBlockBuilder> builders =
        Stream.generate(() -> new SourceBlockBuilder(shared, threads.count()))
            .limit(threads.count())
            .toList();
    inSteps(
        buckets.size(),
        (thread, item) -> {
          Bucket bucket = buckets.get(item);
          builders
              .get(thread.index())
              .build(bucket.partition, bucket.edges, bucket.firstEdge, bucket.blocks, thread);
        });
    builders.getFirst().addPopularTotals();
    threads.forEach(builders.size(), (_, item) -> builders.get(item).flush());
    buckets.forEach(bucket -> bucket.partition.blocks.addAll(bucket.blocks));
  }

  private List<TargetBlock> buildTargetBlocks(TargetBuckets external, int tiles, long edgesFromHubs)
      throws IOException {
    List<TargetBlockBuilder> builders =
        Stream.generate(
                () ->
                    new TargetBlockBuilder(
                        context, tiles, new CharArena(edgesFromHubs / threads.count())))
            .limit(threads.count())
            .toList();
    int count = external.buckets.size();
    List<List<TargetBlock>> byBucket = new ArrayList<>(Collections.nCopies(count, List.of()));
    inSteps(
        count,
        (thread, item) ->
            byBucket.set(item, builders.get(thread.index()).build(external, item, thread)));
    Map<Integer, Integer> keysByPartition = new HashMap<>();
    List<TargetBlock> blocks = new ArrayList<>();
    for (TargetBlock block : byBucket.stream().flatMap(List::stream).toList()) {
      blocks.add(block.withKeys(KeyBlock.numbered(block.keys(), keysByPartition)));
    }
    return blocks;
  }

  /** What one step has drained makes room for what the next builds. */
  private void inSteps(int items, TaskThreads.Work work) throws IOException {
    boolean large = context.pool().bytes() > LARGE_POOL_BYTES;
    int steps = large || context.pool().bytes() > context.heapBytes() / STEPS ? STEPS : 1;
    for (int step = 0; step < steps; step++) {
      int first = items * step / steps;
      threads.forEach(
          items * (step + 1) / steps - first, (thread, i) -> work.run(thread, first + i));
      if (steps > 1) {
        context.pool().compact();
      }
      if (large) {
        context.releaseMemory().run();
      }
    }
  }
}
