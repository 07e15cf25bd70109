package tessera.graph.layout;

import java.util.List;
import java.util.stream.Stream;

/**
 * The edges of a group's partitions that leave their source's partition. They have one or more
 * <em>channels</em> to other partitions: {@link #TOTALS}, and one for each mirror.
 *
 * @param sourceBlocks in the order of their tiles
 * @param hubs how many sources are hubs
 * @param mirrors in the order of their ids; the first has channel 1
 * @param popular the targets that most of the group's edges point at, for status reports
 */
public record ExternalEdges(
    List<SourceBlock> sourceBlocks,
    List<TargetBlock> targetBlocks,
    int hubs,
    List<Mirror> mirrors,
    List<PopularTarget> popular) {

  /** The channel on which each key has a value of its own. */
  public static final int TOTALS = 0;

  /** The most targets that source blocks sum for themselves. */
  public static final int MAX_POPULAR = 63;

  /** The keys of each channel. */
  public List<List<KeyBlock>> channels() {
    return Stream.concat(
            Stream.of(targetBlocks.stream().flatMap(block -> block.keys().stream()).toList()),
            mirrors.stream().map(Mirror::targets))
        .toList();
  }

  public long bytes() {
    return sourceBlocks.stream().mapToLong(SourceBlock::bytes).sum()
        + targetBlocks.stream().mapToLong(TargetBlock::bytes).sum()
        + mirrors.stream()
            .flatMap(each -> each.targets().stream())
            .mapToLong(KeyBlock::bytes)
            .sum();
  }
}
