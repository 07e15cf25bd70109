package tessera.graph.dictionary;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import tessera.api.BadInputException;
import tessera.api.BadRecordException;
import tessera.api.ByteSlice;
import tessera.core.stage.Stages;
import tessera.core.step.Steps;
import tessera.core.step.TaskThread;
import tessera.core.step.TaskThreads;
import tessera.core.table.primitive.LongList;
import tessera.formats.edges.TextEdges;
import tessera.formats.records.Printable;
import tessera.graph.GraphInput;
import tessera.graph.dictionary.Findings.Finding;
import tessera.graph.dictionary.Findings.Merged;
import tessera.graph.dictionary.Findings.Rejected;
import tessera.graph.rows.RowBatch;
import tessera.graph.rows.RowCursor;
import tessera.graph.rows.RowWriter;
import tessera.protocol.Wire;

/**
 * Applies {@code --by host} to a saved graph, or to one with changes. A reader cannot group those,
 * as changes replace the rows of pages. So the graph of pages is loaded first, as for {@code
 * import}.
 *
 * <pre>
 * Collect    each shard of the pages' names is scanned for the runs of pages that share a group,
 *            and a second dictionary numbers the groups
 * LookUp     the runs and their groups' ids become the parts of a {@link StepFunction}
 * Fetch      every worker fetches the whole function
 * Translate  owners of pages' rows give the graph's loader the edges between groups
 * </pre>
 */
final class Groups {
  private static final int NO_GROUP = -1;

  /** The first page of each run in one shard, and its group's key; null if the pages have none. */
  private record Runs(LongList firstPages, List<byte @Nullable []> keys) {}

  private final GraphInput input;
  private final AnyIdGraphTable pages;
  private final DictionaryWorker groups;
  private final Map<Integer, Runs> runs = new ConcurrentSkipListMap<>();

  /** On the driver, an id that has no group; on a worker, the first that it has met. */
  private volatile String rejected = "";

  Groups(GraphInput input, AnyIdGraphTable pages, DictionaryWorker groups) {
    this.input = input;
    this.pages = pages;
    this.groups = groups;
  }

  AnyIdGraphTable pages() {
    return pages;
  }

  /** On the driver, once the groups are numbered: LookUp. */
  List<Merged> lookUp(Steps steps) {
    Findings parts = Findings.of(steps, new byte[0]);
    rejected =
        parts.only(Rejected.class).stream().map(Rejected::example).sorted().findFirst().orElse("");
    return parts.only(Merged.class);
  }

  /**
   * On the driver: takes the summaries of Translate, and returns how many rows and edges were bad.
   */
  long checkBadRecords(List<byte[]> summaries, Stages steps) {
    long count = summaries.stream().mapToLong(each -> Wire.decode(Long.class, each)).sum();
    String problem =
        "%,d pages and links have an id without a group: %s".formatted(count, rejected);
    if (count > input.files().maxBadRecords()) {
      throw new BadInputException(
          "%s: %s; --max-bad-records skips them".formatted(input.location(), problem));
    } else if (count > 0) {
      steps.note("Skipped, since " + problem);
    }
    return count;
  }

  void collect(Function<TaskThread, ChunkWriter> writers, TaskThreads threads) throws IOException {
    runs.clear();
    List<Integer> shards = List.copyOf(pages.dictionary().shards().keySet());
    threads.forEach(
        shards.size(),
        (thread, item) ->
            runs.put(shards.get(item), scan(shards.get(item), writers.apply(thread), thread)));
  }

  /** Returns how many pages and edges had an id without a group. */
  long translate(int partition, RowWriter writer, TaskThread thread) throws IOException {
    RowBatch grouped = new RowBatch(input.weighted());
    long skipped = 0;
    long previous = -1;
    for (RowCursor rows = pages.edges().rowsOf(partition).open(thread); rows.next(); ) {
      skipped += group(rows.batch(), previous, grouped);
      previous = rows.batch().sources[rows.batch().rows - 1];
      writer.addRows(grouped);
    }
    return skipped;
  }

  private Runs scan(int shard, ChunkWriter writer, TaskThread thread) {
    UnaryOperator<ByteSlice> grouping = input.edgeOptions().grouping().orElseThrow();
    KeyRun keys = Objects.requireNonNull(pages.dictionary().shards().get(shard)).keys();
    long firstId = pages.dictionary().layout().firstIds()[shard];
    KeyRun.Reader reader = keys.new Reader();
    SortKeys sortKeys = new SortKeys();
    ByteSlice slice = new ByteSlice();
    ByteString last = new ByteString();
    Runs found = new Runs(new LongList(), new ArrayList<>());
    for (long position = 0; position < keys.size(); position++) {
      thread.checkAborted();
      ByteString name = sortKeys.toName(reader.keyAt(position));
      try {
        ByteSlice group = grouping.apply(slice.set(name.array(), 0, name.length()));
        int end = group.offset() + group.length();
        if (group.length() > TextEdges.LONGEST_ID_BYTES) {
          throw new BadRecordException("ids of at most 16 KiB");
        } else if (position == 0
            || found.keys.getLast() == null
            || !Arrays.equals(last.array(), 0, last.length(), group.array(), group.offset(), end)) {
          last.set(group.array(), group.offset(), end);
          writer.addName(last);
          found.firstPages.add(firstId + position);
          found.keys.add(sortKeys.toKey(last).toArray());
        }
      } catch (BadRecordException e) {
        String id = Printable.of(slice.set(name.array(), 0, name.length()).toString());
        rejected =
            rejected.isEmpty() ? "expected %s, found %s".formatted(e.getMessage(), id) : rejected;
        found.firstPages.add(firstId + position);
        found.keys.add(null);
      }
    }
    return found;
  }

  /** A worker's part in LookUp. */
  void offerParts(int worker, TaskThreads threads, Consumer<Finding> report) throws IOException {
    List<Integer> shards = List.copyOf(runs.keySet());
    threads.forEach(
        shards.size(),
        (thread, item) -> {
          Runs own = Objects.requireNonNull(runs.remove(shards.get(item)));
          List<byte[]> keys = own.keys.stream().filter(Objects::nonNull).toList();
          long[] ids = groups.dictionary(thread, request -> request).idsOf(keys);
          StepFunction.Part part = new StepFunction.Part();
          for (int run = 0, next = 0; run < own.keys.size(); run++) {
            part.add(own.firstPages.get(run), own.keys.get(run) == null ? NO_GROUP : ids[next++]);
          }
          groups.offer(shards.get(item), part);
          report.accept(new Merged(shards.get(item), worker, ids.length, part.breakpoints()));
        });
    if (!rejected.isEmpty()) {
      report.accept(new Rejected(0, rejected));
    }
  }

  /**
   * Replaces {@code grouped}, and returns how many pages and edges had an id without a group.
   *
   * @param previous the last source of the batch before, whose row may go on in this one
   */
  private long group(RowBatch rows, long previous, RowBatch grouped) {
    StepFunction groupOf = groups.function();
    long skipped = 0;
    grouped.clear();
    grouped.reserve(rows.rows, rows.edges());
    for (int row = 0; row < rows.rows; row++) {
      int source = groupOf.at(rows.sources[row]);
      if (source == NO_GROUP) {
        skipped += rows.sources[row] == (row == 0 ? previous : rows.sources[row - 1]) ? 0 : 1;
        continue;
      } else if (grouped.rows == 0 || grouped.sources[grouped.rows - 1] != source) {
        grouped.addVertex(source);
      }
      for (int edge = rows.starts[row]; edge < rows.starts[row + 1]; edge++) {
        int target = groupOf.at(rows.targets[edge]);
        skipped += target == NO_GROUP ? 1 : 0;
        if (target != NO_GROUP && target != source) {
          int at = grouped.starts[grouped.rows]++;
          grouped.targets[at] = target;
          if (grouped.weighted) {
            grouped.weights[at] = rows.weights[edge];
          }
        }
      }
    }
    return skipped;
  }
}
