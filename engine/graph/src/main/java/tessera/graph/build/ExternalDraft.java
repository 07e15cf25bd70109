package tessera.graph.build;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import tessera.graph.ids.Bits;
import tessera.graph.ids.Ranges;
import tessera.graph.layout.BlockSizes;
import tessera.graph.layout.ExternalEdges;
import tessera.graph.layout.GroupFiles;
import tessera.graph.layout.IdBlock;
import tessera.graph.layout.KeyBlock;
import tessera.graph.layout.PopularTarget;
import tessera.graph.layout.Route;
import tessera.graph.layout.TargetBlock;

/** The {@link ExternalEdges} of a group that is being made, on several threads. */
final class ExternalDraft {
  final AtomicInteger tiles = new AtomicInteger();
  final AtomicInteger hubs = new AtomicInteger();
  final AtomicInteger routes = new AtomicInteger();
  final List<KeyBlock> keys = new ArrayList<>();
  final List<List<Route>> popularRoutes = new ArrayList<>();

  /** By the number of the run or batch that they were made from. */
  final Map<Integer, List<TargetBlock>> targetBlocks = new ConcurrentSkipListMap<>();

  private final BlockSizes sizes;
  private final Ranges ranges;
  private final Supplier<GroupFiles> files;

  private final Map<Long, Long> edgesOfPopular = new LinkedHashMap<>();

  /** A sum, so that the order in which threads add keys does not matter. */
  private long keyFingerprint;

  ExternalDraft(BlockSizes sizes, Ranges ranges, Supplier<GroupFiles> files) {
    this.sizes = sizes;
    this.ranges = ranges;
    this.files = files;
  }

  GroupFiles files() {
    return files.get();
  }

  /** See {@link TargetBuckets}. */
  int handleOfHub(int hub) {
    return TargetBuckets.handle(hub / sizes.blockVertices(), hub % sizes.blockVertices());
  }

  /** For status reports. */
  void addPopular(long id, long edges) {
    edgesOfPopular.merge(id, edges, Long::sum);
  }

  /** Cuts ascending ids into blocks of keys, which become the group's, and returns those. */
  List<KeyBlock> addKeys(long[] ids, int count, IntSupplier routeNumbers) {

    int maxKeys = Math.min(KeyBlock.MAX_KEYS, sizes.blockVertices());
    List<KeyBlock> blocks = new ArrayList<>();
    long fingerprint = 0;
    for (int first = 0, end; first < count; first = end) {
      int range = ranges.rangeOf(ids[first]);
      long last = ranges.last(range);
      int limit = Math.min(count, first + maxKeys);
      end = Bits.firstAbove(ids, first, limit, last);
      IdBlock packed = IdBlock.write(ids, first, end, files().seldomRead());
      int route = routeNumbers.getAsInt();
      blocks.add(new KeyBlock(ranges.partition(range), route, packed));
      CRC32C checksum = new CRC32C();
      checksum.update(packed.encoded());
      fingerprint += Bits.fold(Bits.fold(Bits.fold(route, ids[first]), end), checksum.getValue());
    }
    synchronized (this) {
      keys.addAll(blocks);
      keyFingerprint += fingerprint;
    }
    return blocks;
  }

  /** See {@link tessera.graph.layout.PartitionGroup#identity}. */
  synchronized long identity(LongStream partitions) {
    return partitions.reduce(keyFingerprint, Bits::fold);
  }

  ExternalEdges complete() {
    return new ExternalEdges(
        tiles.get(),
        hubs.get(),
        targetBlocks.values().stream().flatMap(List::stream).toList(),
        popularRoutes.isEmpty() ? List.of(List.of()) : popularRoutes,
        keys,
        edgesOfPopular.entrySet().stream()
            .map(each -> new PopularTarget(each.getKey(), each.getValue()))
            .toList());
  }
}
