package tessera.graph.names;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import tessera.api.BadInputException;
import tessera.api.BadRecordException;
import tessera.api.ByteSlice;
import tessera.core.input.LocalFiles;
import tessera.core.stage.Block;
import tessera.core.stage.Stage;
import tessera.core.stage.StageRunner;
import tessera.core.stage.Stages;
import tessera.core.stage.Task;
import tessera.core.stage.Work;
import tessera.core.table.primitive.LongList;
import tessera.formats.edges.Grouping;
import tessera.formats.edges.RuleCounts;
import tessera.formats.edges.TextEdges;
import tessera.formats.records.Printable;
import tessera.graph.GraphInput;
import tessera.graph.load.GraphFiles;
import tessera.graph.load.GraphTable;
import tessera.graph.load.RowSource;
import tessera.graph.load.RowStage;
import tessera.graph.rows.Extent;
import tessera.graph.rows.RowBatch;
import tessera.graph.rows.RowCursor;
import tessera.graph.rows.RowOutput;
import tessera.graph.rows.RowSink;
import tessera.graph.rows.RowWriter;
import tessera.graph.rows.StoredBlock;
import tessera.graph.rows.StoredRows;
import tessera.graph.rows.VertexFunction;
import tessera.protocol.Wire;

/**
 * Applies {@code --by host} to a saved graph, or to one with changes. A reader cannot group those,
 * as changes replace the rows of pages. So the pages are numbered first, as for {@code import}.
 *
 * <pre>
 * find      each bucket of the pages' names is cut into <em>stretches</em> of pages that share a
 *           group. The groups' names become {@link Runs}, whose uses are the stretches
 * number    {@link MergeBuckets} gives every group its id
 * match     the stretches, with those ids, become the parts of a function that every worker gets
 * group     the pages' rows are merged, and give the edges between groups
 * </pre>
 */
final class Groups {
  private static final String FIND = "finding groups";
  private static final String MATCH = "matching pages with groups";
  private static final String GROUP = "grouping rows";

  private static final int NO_GROUP = -1;
  private static final int PARTS = 0;

  /** A graph of pages needs their groups only for {@code --internal-weight}. */
  private static final Grouping BY_HOST = new Grouping.ByHost();

  /** How many pages and edges had an id without a group, and how many edges lay within one. */
  private record Skipped(long noGroup, long within) {
    Skipped plus(Skipped more) {
      return new Skipped(noGroup + more.noGroup, within + more.within);
    }

    RuleCounts ruleCounts() {
      return RuleCounts.NONE.with(RuleCounts.Count.REMOVED_BY_GROUPING, within);
    }
  }

  private record Find(RunSizes sizes, long[] firstIds) {}

  /**
   * The encoded {@link Runs.Summary} of a bucket, and what is wrong with an id that has no group.
   */
  private record Found(byte[] runs, Optional<String> rejected) {}

  final NamedRows pages;

  private final GraphInput input;
  private final SharedFunction groupOfPage;

  /** The files are those of the pages. */
  Groups(GraphInput input, GraphFiles files, LocalFiles localFiles) {
    this.input = input;
    pages = new NamedRows(input.asSaved(), files, localFiles, " of pages");
    groupOfPage = new SharedFunction("fetching groups", localFiles);
  }

  /** On a worker. */
  void define(GraphTable table) {
    StageRunner runner = table.runner();
    pages.define(runner, machine -> table.rowOutput(machine, /* addsReverses= */ false));
    groupOfPage.define(runner);
    table.findHostsWith(groupOfPage);
    runner.define(
        FIND,
        (bytes, machine) -> {
          Find command = Wire.decode(Find.class, bytes);
          Work work = task -> Wire.encode(Found.class, new Finder(command, task).find());
          return work.atMost(command.sizes.chunksOn(machine));
        });
    runner.define(MATCH, (firstIds, _) -> task -> match(task, Wire.decode(long[].class, firstIds)));
    runner.define(
        GROUP,
        (_, machine) -> {
          RowOutput output = table.rowOutput(machine);
          Work work = task -> Wire.encode(Skipped.class, group(task, output.writer(task)));
          return work.atMost(output.maxThreads());
        });
  }

  /** On a worker: frees what only a load needs. */
  void release() {
    pages.release();
    groupOfPage.release();
  }

  /** The groups and their rows, in the driver. */
  final class Numbered implements RowSource, Numbering.Source {
    final Numbering numbering;

    private final Stages stages;
    private final NamedRows.Numbered ofPages;
    private final Numbering pageIds;
    private final RunSizes sizes;

    Numbered(Stages stages, NamedRows.Numbered ofPages) throws IOException {
      this.stages = stages;
      this.ofPages = ofPages;
      pageIds = ofPages.names.numbering;
      sizes = RunSizes.decide(stages);
      long key =
          Stage.hash(FIND.hashCode(), Wire.encode(NameScan.Recorded.class, ofPages.names.recorded));
      var command = new MergeBuckets.Command(input.location(), false);
      numbering = new Numbering(stages, key, this, sizes, command, SavedNames.NONE);
    }

    @Override
    public Stage stage() throws IOException {
      Stage buckets = pageIds.buckets();
      return Stage.of(
              FIND, Wire.encode(Find.class, new Find(sizes, pageIds.firstIds())), buckets.tasks())
          .reading(buckets, task -> new int[] {task});
    }

    @Override
    public List<byte[]> summaries() throws IOException {
      return found().map(Found::runs).toList();
    }

    /** The parts of the function follow each other. */
    @Override
    public boolean isOrdered() {
      return true;
    }

    @Override
    public Scanned scan(Stages stages) throws IOException {
      Scanned scanned = ofPages.scan(stages);
      Stage grouped = grouped(scanned.rows());
      Skipped skipped =
          stages.decide(
              "ids without a group",
              grouped.identity(),
              Skipped.class,
              () -> checkBadRecords(grouped));
      if (input.changes().removed().isPresent()) {
        RowStage.noteUnmatchedRemovals(stages, merged(scanned.rows()), () -> {});
      }
      Map<String, Long> counts = new TreeMap<>(scanned.counts());
      counts.merge("bad_records", skipped.noGroup, Long::sum);
      counts.putAll(skipped.ruleCounts().byName());
      return new Scanned(
          List.of(new RowStage(grouped, List.of())), scanned.recorded(), counts, new double[0]);
    }

    @Override
    public List<RowStage> again(Stages stages, byte[] recorded) throws IOException {
      return List.of(new RowStage(grouped(ofPages.again(stages, recorded)), List.of()));
    }

    private Stream<Found> found() throws IOException {
      return stages.summaries(stage()).stream().map(each -> Wire.decode(Found.class, each));
    }

    /** Gives every worker the group of each page, and returns a hash of that function. */
    long distribute() throws IOException {
      Stage parts = numbering.forEachRun(MATCH, runs -> runs);
      stages.use(parts);
      groupOfPage.distribute(stages, parts, PARTS, new long[0], pageIds.keys());
      return parts.version();
    }

    private Stage merged(List<RowStage> rows) throws IOException {
      return RowStage.merged(rows, Arrays.stream(pageIds.firstIds()).distinct().toArray());
    }

    /** Each task takes the pages of a bucket. */
    private Stage grouped(List<RowStage> rows) throws IOException {
      long function = distribute();
      Stage merged = merged(rows);
      return Stage.of(GROUP, new byte[0], merged.tasks())
          .identifiedBy(function)
          .reading(merged, task -> new int[] {task});
    }

    /** Returns how many pages and edges were skipped. */
    private Skipped checkBadRecords(Stage grouped) throws IOException {
      Skipped all =
          stages.summaries(grouped).stream()
              .map(each -> Wire.decode(Skipped.class, each))
              .reduce(new Skipped(0, 0), Skipped::plus);
      all.ruleCounts().notes().forEach(stages::note);
      long count = all.noGroup;
      if (count > 0) {
        String example = found().flatMap(each -> each.rejected.stream()).findFirst().orElseThrow();
        String problem =
            "%,d pages and links have an id without a group: %s".formatted(count, example);
        if (count > input.files().maxBadRecords()) {
          throw new BadInputException(
              "%s: %s; --max-bad-records skips them".formatted(input.location(), problem));
        }
        stages.note("Skipped, since " + problem);
      }
      return all;
    }
  }

  /** Finds the stretches in one bucket of pages. */
  private final class Finder {
    private static final int STRETCHES_PER_BLOCK = 1 << 14;
    private static final int BYTES_PER_STRETCH = 32;

    private final Task task;
    private final long firstId;
    private final int chunkBytes;
    private final Chunk chunk;
    private final Runs.Writer runs;
    private final ByteString lastGroup = new ByteString();
    private final ByteSlice slice = new ByteSlice();

    /** For each, its first page, and its group's number in the chunk. */
    private LongList stretches = new LongList();

    private boolean inGroup;
    private Optional<String> rejected = Optional.empty();

    Finder(Find command, Task task) {
      this.task = task;
      firstId = command.firstIds[task.index()];
      chunkBytes = command.sizes.chunkBytes();
      chunk = new Chunk(chunkBytes, false);
      runs =
          new Runs.Writer(
              task.output(), task.index(), Runs.Shape.of(command.sizes, Runs.Survey.NONE), false);
      chunk.clear(firstId);
    }

    Found find() {
      NameCursor names = new NameCursor();
      try (Packer packer = new Packer()) {
        for (Block block : task.read(0, MergeBuckets.KEYS)) {
          task.thread().checkAborted();
          names.open(block, packer);
          for (int index = 0; index < names.count(); index++) {
            add(firstId + block.first() + names.offsetAt(index), names.nameAt(index));
            if (chunk.bytes() + (long) BYTES_PER_STRETCH * (stretches.size() / 2) >= chunkBytes) {
              endChunk();
            }
          }
        }
      }
      endChunk();
      return new Found(runs.summary(), rejected);
    }

    private void add(long page, ByteString name) {
      try {
        ByteSlice group =
            input
                .edgeOptions()
                .grouping()
                .orElse(BY_HOST)
                .apply(slice.set(name.array(), 0, name.length()));
        int end = group.offset() + group.length();
        if (group.length() > TextEdges.LONGEST_ID_BYTES) {
          throw new BadRecordException("ids of at most 16 KiB");
        } else if (!inGroup
            || !Arrays.equals(
                lastGroup.array(), 0, lastGroup.length(), group.array(), group.offset(), end)) {
          lastGroup.set(group.array(), group.offset(), end);
          stretches.add(page);
          stretches.add(chunk.addName(lastGroup));
        }
        inGroup = true;
      } catch (BadRecordException e) {
        rejected =
            rejected.or(
                () ->
                    Optional.of(
                        "expected %s, found %s"
                            .formatted(e.getMessage(), Printable.of(name.text()))));
        stretches.add(page);
        stretches.add(NO_GROUP);
        inGroup = false;
      }
    }

    private void endChunk() {
      if (stretches.size() == 0) {
        return;
      }
      int section = runs.write(chunk, task.thread());
      long[] all = stretches.toArray();
      for (int i = 1; i < all.length; i += 2) {
        all[i] = all[i] == NO_GROUP ? NO_GROUP : chunk.positionOf((int) all[i]);
      }
      for (int from = 0; from < all.length; from += 2 * STRETCHES_PER_BLOCK) {
        byte[] block =
            Wire.encode(
                long[].class,
                Arrays.copyOfRange(
                    all, from, Math.min(all.length, from + 2 * STRETCHES_PER_BLOCK)));
        task.output().add(section, block, 0, block.length);
      }
      stretches = new LongList();
      chunk.clear(firstId);
    }
  }

  private static byte[] match(Task task, long[] firstIds) {
    StepFunction.Part part = new StepFunction.Part(task.output(), PARTS);
    MergeBuckets.forEachRun(
        task,
        firstIds,
        (uses, ids) -> {
          for (Block block : uses) {
            long[] stretches = Wire.decode(long[].class, block.bytes().read(new byte[0]));
            for (int i = 0; i < stretches.length; i += 2) {
              part.add(
                  stretches[i],
                  stretches[i + 1] == NO_GROUP ? NO_GROUP : ids[(int) stretches[i + 1]]);
            }
          }
        });
    part.flush();
    return new byte[0];
  }

  private Skipped group(Task task, RowWriter writer) throws IOException {
    Grouper grouper = new Grouper(writer);
    RowSink sink = groupOfPage.join(task, grouper);
    StoredRows merged =
        new StoredRows(task.index(), StoredBlock.readBy(task, 0, Extent.ALL), input.weighted());
    for (RowCursor rows = merged.open(task.thread()); rows.next(); ) {
      sink.add(rows.batch());
    }
    sink.finish();
    writer.finish();
    return new Skipped(grouper.skipped, grouper.within);
  }

  /** Writes the edges between the groups of one task's pages. */
  private final class Grouper implements VertexFunction.Joined {
    private final RowWriter writer;
    private final RowBatch grouped = new RowBatch(input.weighted());

    /** The last source of the batch before, whose row may go on in the next. */
    private long previous = -1;

    private long skipped;
    private long within;

    Grouper(RowWriter writer) {
      this.writer = writer;
    }

    @Override
    public void accept(RowBatch rows, int[] groups) {
      grouped.clear();
      grouped.reserve(rows.rows, rows.edges());
      for (int row = 0; row < rows.rows; row++) {
        int source = groups[row];
        if (source == NO_GROUP) {
          skipped += rows.sources[row] == (row == 0 ? previous : rows.sources[row - 1]) ? 0 : 1;
          continue;
        } else if (grouped.rows == 0 || grouped.sources[grouped.rows - 1] != source) {
          grouped.addVertex(source);
        }
        for (int edge = rows.starts[row]; edge < rows.starts[row + 1]; edge++) {
          int target = groups[rows.rows + edge];
          skipped += target == NO_GROUP ? 1 : 0;
          within += target == source ? 1 : 0;
          if (target != NO_GROUP && target != source) {
            int at = grouped.starts[grouped.rows]++;
            grouped.targets[at] = target;
            if (grouped.weighted) {
              grouped.weights[at] = rows.weights[edge];
            }
          }
        }
      }
      previous = rows.sources[rows.rows - 1];
      writer.addRows(grouped);
    }
  }
}
