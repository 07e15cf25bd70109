package tessera.graph.rows;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import tessera.core.stage.Task;
import tessera.graph.ids.Bits;

/**
 * Builds partitions on one worker in one step: it turns blocks of rows into the {@link StoredRows}.
 * A block that overlaps no other becomes part of them as it is, and that is nearly all that happens
 * to sorted input.
 */
public final class RowMerger {
  /** Merged rows are written in blocks of so many times the size of a run's. */
  private static final int MERGED_BLOCKS = 4;

  private final RowLimits limits;
  private final boolean weighted;
  private final int mergedSize;

  /** Those that no merge is using. */
  private final Queue<RowMerge> free = new ConcurrentLinkedQueue<>();

  public RowMerger(RowLimits limits, boolean weighted) {
    this.limits = limits;
    this.weighted = weighted;
    mergedSize = MERGED_BLOCKS * limits.blockSize();
  }

  /**
   * Writes to a task's result the rows of the blocks whose sources are in the extent. Newer rows
   * replace older ones. Returns how many ids to be removed had no row.
   */
  public long merge(List<StoredBlock> blocks, Extent wanted, Task task) throws IOException {
    Partition partition = new Partition(wanted, task, !weighted && Outline.pays(blocks));
    SortedMap<Integer, List<StoredBlock>> levels =
        blocks.stream()
            .sorted(RowMerge.ORDER)
            .collect(
                Collectors.groupingBy(StoredBlock::precedence, TreeMap::new, Collectors.toList()));
    long unmatched = 0;
    if (levels.tailMap(1).isEmpty()) {
      partition.addLevel(levels.getOrDefault(0, List.of()));
    } else {
      unmatched = partition.addLevels(levels);
    }
    partition.outline.ifPresent(Outline::flush);
    return unmatched;
  }

  private final class Partition {
    private final Extent wanted;
    private final Task task;
    private final RowBlocks codec = new RowBlocks();
    private final RowBatch piece = new RowBatch(weighted);
    private final List<RowMerge> taken = new ArrayList<>();

    private final Optional<Outline> outline;

    Partition(Extent wanted, Task task, boolean outlined) {
      outline = outlined ? Optional.of(new Outline(task.output())) : Optional.empty();
      this.wanted = wanted;
      this.task = task;
    }

    /** Takes one set of overlapping blocks after another. */
    void addLevel(List<StoredBlock> blocks) throws IOException {
      for (int from = 0, to; from < blocks.size(); from = to) {
        StoredBlock first = blocks.get(from);
        long last = first.last();
        for (to = from + 1;
            to < blocks.size() && Long.compareUnsigned(blocks.get(to).first(), last) < 0;
            to++) {
          last = Bits.maxUnsigned(last, blocks.get(to).last());
        }
        if (to == from + 1 && wanted.equals(wanted.with(new Extent(first.first(), last)))) {
          task.thread().checkAborted();
          first.addTo(task.output());
          if (outline.isPresent()) {
            first.read(codec, /* withTargets= */ false, piece);
            outline.get().add(piece);
          }
        } else {
          write(open(mergeUntilOverlapFits(blocks.subList(from, to))), this::store);
        }
      }
    }

    long addLevels(SortedMap<Integer, List<StoredBlock>> levels) throws IOException {
      for (var level : levels.entrySet()) {
        level.setValue(mergeUntilOverlapFits(level.getValue()));
      }
      RowCursor merged = open(levels.getOrDefault(0, List.of()));
      for (var level : levels.tailMap(1).entrySet()) {
        boolean removes = level.getKey() == StoredBlock.REMOVAL;
        merged =
            new RowOverlay(merged, open(level.getValue()), removes, weighted, limits.blockSize());
      }
      write(merged, this::store);
      // Removals are the last level.
      return merged instanceof RowOverlay last ? last.unmatched() : 0;
    }

    private void store(RowBatch block) {

      StoredBlock.write(block, 0, codec, task.output());
      outline.ifPresent(each -> each.add(block));
    }

    private RowCursor open(List<StoredBlock> blocks) {
      taken.add(Objects.requireNonNullElseGet(free.poll(), () -> new RowMerge(limits, weighted)));
      return taken
          .getLast()
          .open(new RowMerge.Input(blocks, Map.of(), wanted), mergedSize, task.thread());
    }

    /** Reads all open merges to their ends. */
    private void write(RowCursor rows, Consumer<RowBatch> blocks) throws IOException {
      while (rows.next()) {
        rows.batch().cut(mergedSize, piece, blocks);
      }
      free.addAll(taken);
      taken.clear();
    }

    private List<StoredBlock> mergeToTemporary(List<StoredBlock> blocks) throws IOException {
      List<StoredBlock> merged = new ArrayList<>();
      int precedence = blocks.getFirst().precedence();
      write(
          open(blocks),
          rows -> merged.add(StoredBlock.write(rows, precedence, codec, task.temporaryFile())));
      return merged;
    }

    /**
     * The passes of a multiway merge sort. A run is a list of blocks that do not overlap. Each pass
     * merges at least two runs into one, so after log2(runs) passes at most, one run is left.
     */
    private List<StoredBlock> mergeUntilOverlapFits(List<StoredBlock> blocks) throws IOException {
      if (RowMerge.overlap(blocks, limits) <= limits.mergeSize()) {
        return blocks;
      }
      List<List<StoredBlock>> runs = splitIntoRuns(blocks);
      while (runs.size() > 1 && RowMerge.overlap(inOrder(runs), limits) > limits.mergeSize()) {
        List<List<StoredBlock>> merged = new ArrayList<>();
        for (int from = 0, to; from < runs.size(); from = to) {
          to = endOfGroup(runs, from);
          List<StoredBlock> group = inOrder(runs.subList(from, to));
          merged.add(to == from + 1 ? group : mergeToTemporary(group));
        }
        runs = merged;
      }
      return inOrder(runs);
    }

    /** Takes two runs if there are two, and more while a merge can hold a block of each. */
    private int endOfGroup(List<List<StoredBlock>> runs, int from) {
      long size = 0;
      for (int run = from; run < runs.size(); run++) {
        size +=
            runs.get(run).stream()
                .mapToInt(each -> RowMerge.heldSize(each, limits))
                .max()
                .orElse(0);
        if (run >= from + 2 && size > limits.mergeSize()) {
          return run;
        }
      }
      return runs.size();
    }
  }

  /** Interval partitioning: each block continues the run that ends first, or begins a new one. */
  private static List<List<StoredBlock>> splitIntoRuns(List<StoredBlock> blocks) {
    Queue<List<StoredBlock>> runs =
        new PriorityQueue<>(
            Comparator.comparing(run -> run.getLast().last(), Long::compareUnsigned));
    for (StoredBlock block : blocks) {
      boolean continues =
          !runs.isEmpty() && Long.compareUnsigned(runs.peek().getLast().last(), block.first()) <= 0;
      List<StoredBlock> run = continues ? runs.remove() : new ArrayList<>();
      run.add(block);
      runs.add(run);
    }
    return List.copyOf(runs);
  }

  private static List<StoredBlock> inOrder(List<List<StoredBlock>> runs) {
    return runs.stream().flatMap(List::stream).sorted(RowMerge.ORDER).toList();
  }
}
