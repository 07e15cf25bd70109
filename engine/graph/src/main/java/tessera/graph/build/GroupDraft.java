package tessera.graph.build;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import tessera.core.input.LocalFile;
import tessera.core.step.TaskThreads;
import tessera.graph.ids.Bits;
import tessera.graph.ids.PackedIds;
import tessera.graph.ids.Ranges;
import tessera.graph.layout.EdgePartition;
import tessera.graph.layout.ExternalEdges;
import tessera.graph.layout.GroupFiles;
import tessera.graph.layout.IdBlock;
import tessera.graph.layout.KeyBlock;
import tessera.graph.layout.PartitionGroup;
import tessera.graph.layout.PopularTarget;
import tessera.graph.layout.Route;
import tessera.graph.layout.TargetBlock;

/**
 * A {@link PartitionGroup} that is waiting for the exchange of keys. Its builders fill it from
 * several threads.
 */
public final class GroupDraft {
  final BuildContext context;
  final GroupFiles files;
  final LocalFile temporary;
  final List<PartitionDraft> partitions = new ArrayList<>();
  final List<PopularTarget> popular = new ArrayList<>();
  final List<List<Route>> popularRoutes = new ArrayList<>();
  final AtomicInteger tiles = new AtomicInteger();
  final AtomicInteger hubs = new AtomicInteger();
  final AtomicInteger routes = new AtomicInteger();

  /** The external edges, apart from those of mirrors and to popular targets. */
  final List<TargetBuckets.Run> runs = new ArrayList<>();

  final List<KeyBlock> keys = new ArrayList<>();

  /** A sum, so that the order in which threads add keys does not matter. */
  private long keyFingerprint;

  GroupDraft(BuildContext context, GroupFiles files, LocalFile temporary) {
    this.context = context;
    this.files = files;
    this.temporary = temporary;
  }

  /** See {@link PartitionGroup#identity}. */
  public synchronized long identity() {
    return partitions.stream()
        .mapToLong(PartitionDraft::partition)
        .reduce(keyFingerprint, Bits::fold);
  }

  /** Deletes the files of a draft that will not be completed. */
  public void discard() {
    temporary.close();
    files.close();
  }

  /** Cuts ascending ids into blocks of keys, which become the group's, and returns those. */
  List<KeyBlock> addKeys(long[] ids, int count, IntSupplier routeNumbers) {
    Ranges ranges = context.graph().ranges();
    int maxKeys = Math.min(KeyBlock.MAX_KEYS, context.sizes().blockVertices());
    List<KeyBlock> blocks = new ArrayList<>();
    long fingerprint = 0;
    for (int first = 0, end = 0; first < count; first = end) {
      int range = ranges.rangeOf(ids[first]);
      long last = ranges.last(range);
      int limit = Math.min(count, first + maxKeys);
      while (end < limit && Long.compareUnsigned(ids[end], last) <= 0) {
        end++;
      }
      PackedIds packed = PackedIds.of(ids, first, end);
      int route = routeNumbers.getAsInt();
      blocks.add(
          new KeyBlock(ranges.partition(range), route, IdBlock.write(packed, files.seldomRead())));
      CRC32C checksum = new CRC32C();
      checksum.update(packed.bytes());
      fingerprint += Bits.fold(Bits.fold(Bits.fold(route, ids[first]), end), checksum.getValue());
    }
    synchronized (this) {
      keys.addAll(blocks);
      keyFingerprint += fingerprint;
    }
    return blocks;
  }

  /**
   * The last stage.
   *
   * @param sinks by the number of a route, a bit for each of its keys
   */
  PartitionGroup complete(
      List<EdgePartition> members, Map<Integer, long[]> sinks, TaskThreads threads)
      throws IOException {
    List<TargetBlockBuilder> builders =
        Stream.generate(() -> new TargetBlockBuilder(this)).limit(threads.count()).toList();
    List<List<TargetBlock>> byRun = new ArrayList<>(Collections.nCopies(runs.size(), List.of()));
    threads.forEach(
        context.sendsAlong() ? runs.size() : 0,
        (thread, run) -> byRun.set(run, builders.get(thread.index()).build(runs.get(run), sinks)));
    List<TargetBlock> blocks = byRun.stream().flatMap(List::stream).toList();
    return new PartitionGroup(
        identity(),
        members,
        members.stream().mapToLong(EdgePartition::edges).sum(),
        new ExternalEdges(tiles.get(), hubs.get(), blocks, popularRoutes, keys, popular),
        files);
  }
}
