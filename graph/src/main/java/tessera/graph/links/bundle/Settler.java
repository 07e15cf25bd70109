package tessera.graph.links.bundle;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tessera.api.BadInputException;
import tessera.engine.step.Lane;
import tessera.graph.links.ids.Cut;
import tessera.graph.links.ids.IdCounts;
import tessera.graph.links.ids.IdIndex;
import tessera.graph.links.ids.Ranges;
import tessera.graph.links.packed.Run;
import tessera.graph.links.route.KeyBlock;

/**
 * Works out a partition's state from the keys that it has been sent. A bare partition's pages are
 * the union of all keys and its own sources, in the order of their ids, so they are numbered alike
 * whoever owns it and however the other partitions are bundled.
 *
 * @param live all the bundles that there are, ascending
 */
record Settler(Cut cut, Ranges ranges, long[] live) {
  /** Changes nothing, so it may be aborted. The keys are by bundle. */
  LinkPartition.Settled settle(LinkPartition member, Map<Long, List<KeyBlock>> keys, Lane lane) {
    LinkPartition.Settled state =
        member.isBare() ? member.withPages(union(member, keys, lane)) : member.settled();
    Map<Long, int[][]> added = new TreeMap<>();
    if (!keys.isEmpty()) {
      IdIndex index = state.pages().newIndex();
      keys.forEach((bundle, blocks) -> added.put(bundle, pagesOf(blocks, index, lane)));
    }
    return state.with(state.inflow().with(added, live));
  }

  private long[] union(LinkPartition member, Map<Long, List<KeyBlock>> keys, Lane lane) {
    List<KeyBlock> blocks = keys.values().stream().flatMap(List::stream).toList();
    long[] sources = member.sources().ids();
    long count = sources.length + blocks.stream().mapToLong(KeyBlock::count).sum();
    IdCounts counts = new IdCounts();
    cut.reset(counts, ranges, ranges.rangeOfPartition(member.partition()), 2 * count);
    counts.mention(sources, sources.length);
    long[] batch = new long[Run.MAX_LINKS];
    for (KeyBlock block : blocks) {
      lane.checkAborted();
      block.read(batch, counts::mention);
    }
    return counts.ascending();
  }

  /** The pages of one bundle's keys, by channel. */
  private static int[][] pagesOf(List<KeyBlock> blocks, IdIndex index, Lane lane) {
    int[] filled = new int[blocks.stream().mapToInt(KeyBlock::channel).max().orElseThrow() + 1];
    blocks.forEach(block -> filled[block.channel()] += block.count());
    int[][] pages = Arrays.stream(filled).mapToObj(int[]::new).toArray(int[][]::new);
    Arrays.fill(filled, 0);
    int[] found = new int[Run.MAX_LINKS];
    long[] batch = new long[Run.MAX_LINKS];
    for (KeyBlock block : blocks) {
      lane.checkAborted();
      int channel = block.channel();
      block.read(
          batch,
          (ids, count) -> {
            find(ids, count, index, found);
            System.arraycopy(found, 0, pages[channel], filled[channel], count);
            filled[channel] += count;
          });
    }
    // Values come in the order of their keys' ids, which is that of their pages.
    Arrays.stream(pages).forEach(Arrays::sort);
    return pages;
  }

  private static void find(long[] ids, int count, IdIndex index, int[] found) {
    index.indexesOf(ids, count, found);
    for (int i = 0; i < count; i++) {
      if (found[i] < 0) {
        throw new BadInputException(
            "the input changed while the job ran: page "
                + Long.toUnsignedString(ids[i])
                + " is new");
      }
    }
  }
}
