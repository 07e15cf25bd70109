package tessera.formats.parsed;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.api.BadInputException;
import tessera.api.Codec;
import tessera.api.FileInput;
import tessera.api.Records;
import tessera.core.input.BadRecords;
import tessera.core.input.LocalFile;
import tessera.core.input.LocalFiles;
import tessera.core.input.Scan;
import tessera.core.input.Split;
import tessera.core.input.SplitRead;
import tessera.core.kernel.InputEstimate;
import tessera.core.kernel.KernelInput;
import tessera.core.kernel.view.KernelRun;
import tessera.core.spi.FileStore;
import tessera.core.stage.OwnedSplits;
import tessera.core.stage.OwnedSplits.Layout;
import tessera.core.stage.OwnedSplits.Read;
import tessera.core.stage.Stage;
import tessera.core.step.Step;
import tessera.core.step.Steps;
import tessera.core.step.TaskThread;
import tessera.core.table.OwnedTables;
import tessera.formats.records.ChosenColumns;
import tessera.formats.records.Content;
import tessera.formats.records.FormatOption;
import tessera.formats.records.RecordBatch;
import tessera.formats.records.RecordFiles;
import tessera.formats.records.RecordSink;
import tessera.formats.records.Schema;
import tessera.formats.records.Selection;
import tessera.formats.records.TableCheck;
import tessera.protocol.Placement;
import tessera.protocol.Wire;

/**
 * A table of parsed records, in the driver or on a worker. What a worker does with a split when it
 * is loaded depends on the table:
 *
 * <ul>
 *   <li>Cached: it parses the records, and keeps them in a local file.
 *   <li>Scanned, with bad records allowed: the first load parses them and keeps nothing, since the
 *       limit is on the whole input.
 *   <li>Scanned otherwise: the first load takes the checksum of a local split, since an edit may
 *       keep its version. The first bad record fails the kernel that meets it.
 * </ul>
 */
public final class RecordTable<T> implements KernelInput {
  private static final long MIN_SPLIT_BYTES = 1 << 10;
  private static final int SAMPLED_SPLITS = 8;
  private static final int SAMPLED_RECORDS_PER_SPLIT = 2000;

  /** Records stay on the heap while input tables take less of it. Mutable tables get the rest. */
  private static final double HEAP_SHARE = 0.25;

  /** The description of a load: hashes of the listing and, for a broadcast, of the local files. */
  private record Whole(long files, long contents) {}

  private final Records<T> records;
  private final boolean broadcast;
  private final boolean confirmsComments;
  private final RecordFiles files;
  private final LocalFiles localFiles;

  // On a worker.
  private final OwnedSplits<Optional<EncodedRecords<T>>> splits;
  private volatile @Nullable LocalFile cache;

  public RecordTable(Records<T> records, FileStore store, LocalFiles localFiles) {
    this(records, /* broadcast= */ false, /* confirmsComments= */ false, store, localFiles);
  }

  /** Of a table that the job broadcasts, the driver takes a checksum for {@link #scanAll}. */
  public RecordTable(
      Records<T> records,
      boolean broadcast,
      boolean confirmsComments,
      FileStore store,
      LocalFiles localFiles) {
    this.confirmsComments = confirmsComments;
    this.broadcast = broadcast;
    this.records = records;
    this.localFiles = localFiles;
    files = new RecordFiles(store);
    splits = new OwnedSplits<>(localFiles, new Cached());
  }

  @Override
  public String name() {
    return records.name();
  }

  @Override
  public boolean isReadByKernels() {
    return records.source().codec().isEmpty();
  }

  @Override
  public long bytes() {
    return splits.contents().flatMap(Optional::stream).mapToLong(EncodedRecords::bytes).sum();
  }

  @Override
  public Loaded load(Steps steps, Optional<Loaded> recorded) throws IOException {
    Scan.Source source = splitBytes -> List.of(split(records.source(), files, splitBytes));
    if (recorded.isPresent()) {
      OwnedSplits.reload(steps, source, Layout.decode(recorded.get().layout()), input().name());
      return recorded.get();
    }
    Scan scan =
        Scan.list(
            Scan.Source.watched(files.files(), source),
            steps.placement().partitions(),
            MIN_SPLIT_BYTES);
    if (!files.files().rules().isEarlier()) {
      ParsingSink<T> sink =
          new ParsingSink<>(records.source(), confirmsComments, () -> {}, _ -> {});
      FormatOption.requireUsed(input(), scan.splits(), split -> files.kindOf(split, sink));
      Optional<TableCheck.Absence> absence =
          TableCheck.absent(files, scan.splits(), sink.namedColumns(), sink);
      if (absence.isPresent() && !sink.allows(absence.get())) {
        throw absence.get().refusal();
      }
      requireSameOrder(scan.splits());
    }
    int[] partitions = scan.assignToPartitions(steps.placement());
    long contents = Scan.hashOfFiles(scan.splits());
    for (Split split :
        broadcast ? split(records.source(), files, Long.MAX_VALUE) : List.<Split>of()) {
      contents = split.isLocal() ? Stage.hash(contents, checksumOf(split, () -> {})) : contents;
    }
    byte[] whole = Wire.encode(Whole.class, new Whole(Scan.hashOfFiles(scan.splits()), contents));
    OwnedSplits.Settled read = OwnedSplits.load(steps, scan, partitions, whole);

    Map<String, Long> counts = sizesOf(scan.splits());
    if (records.source().codec().isPresent() || input().maxBadRecords() > 0) {
      counts.put(
          "records",
          read.reports().stream().mapToLong(report -> Wire.decode(Long.class, report)).sum());
      counts.put("bad_records", read.badRecords());
    }
    return new Loaded(counts, read.layout().encode());
  }

  private static <T> List<Split> split(Records.Source<T> source, RecordFiles files, long bytes)
      throws IOException {
    List<Split> splits = files.split(source.files(), bytes);
    var sink = new ParsingSink<>(source, /* confirmsComments= */ true, () -> {}, _ -> {});
    return sink.content().kind() == Content.Kind.LINES
        ? splits
        : files.bind(source.files(), splits, _ -> sink);
  }

  /** Opens each file here, if positions choose among names, since a load need read none. */
  private void requireSameOrder(List<Split> all) throws IOException {
    List<Split> starts = all.stream().filter(split -> split.start() == 0).toList();
    if (starts.size() < 2
        || input().columns().stream().noneMatch(ChosenColumns::isPosition)
        || schemaOf(starts.getFirst()).filter(schema -> !schema.hasNames()).isPresent()) {
      return;
    }
    List<Optional<ChosenColumns>> chosen =
        files
            .files()
            .askEach(
                starts,
                split ->
                    schemaOf(split)
                        .filter(schema -> !schema.fields().isEmpty())
                        .map(
                            schema -> ChosenColumns.of(schema, schema.resolve(input().columns()))));
    ChosenColumns.requireSameOrder(
        ChosenColumns.distinct(chosen.stream().flatMap(Optional::stream)));
  }

  /** Empty if the split has no records. */
  private Optional<Schema> schemaOf(Split split) throws IOException {
    List<Schema> found = new ArrayList<>();
    files.sample(
        List.of(split),
        new ParsingSink<>(records.source(), confirmsComments, () -> {}, _ -> {}) {
          @Override
          public Selection select(Schema schema) {
            found.add(schema);
            throw new EndOfSample();
          }
        });
    return found.stream().findFirst();
  }

  /** From a sample of the records. */
  public static <T> InputEstimate estimate(Records<T> records, RecordFiles files)
      throws IOException {
    List<Split> splits = split(records.source(), files, Scan.MAX_SPLIT_BYTES);
    long count = files.estimateRecords(splits, _ -> Optional.empty());
    Map<String, Long> counts = sizesOf(splits);
    counts.put("records", count);
    LongSummaryStatistics sizes = new LongSummaryStatistics();
    int stride = Math.ceilDiv(splits.size(), SAMPLED_SPLITS);
    Optional<Codec<T>> codec = records.source().codec();
    for (int index = 0; index < splits.size() && codec.isPresent(); index += stride) {
      long enough = sizes.getCount() + SAMPLED_RECORDS_PER_SPLIT;
      Consumer<T> measure =
          record -> {
            sizes.accept(codec.get().encode(record).length);
            if (sizes.getCount() == enough) {
              throw new RecordSink.EndOfSample();
            }
          };
      files.sample(
          List.of(splits.get(index)),
          new ParsingSink<>(records.source(), /* confirmsComments= */ true, () -> {}, measure));
    }
    return new InputEstimate(counts, Math.round(count * sizes.getAverage()), 0, 0);
  }

  /** Visits all records, without a table. */
  public static <T> void read(
      Records.Source<T> source, RecordFiles files, Consumer<? super T> visitor) throws IOException {
    for (Split split : split(source, files, Scan.MAX_SPLIT_BYTES)) {
      files.read(
          split, new ParsingSink<>(source, /* confirmsComments= */ false, () -> {}, visitor));
    }
  }

  /** The counts that are known without opening a file. */
  private static Map<String, Long> sizesOf(List<Split> splits) {
    Map<String, Long> counts = new LinkedHashMap<>();
    counts.put("files", splits.stream().filter(split -> split.start() == 0).count());
    counts.put("file_bytes", splits.stream().mapToLong(each -> each.end() - each.start()).sum());
    return counts;
  }

  @Override
  public Step step(Placement placement, int worker, byte[] common, byte[] own) {
    return splits.step(placement, worker, common, own);
  }

  private final class Cached implements OwnedSplits.Table<Optional<EncodedRecords<T>>> {
    @Override
    public OwnedSplits.Reader<Optional<EncodedRecords<T>>> reader(
        byte[] description, Placement placement, int worker) {
      LocalFile file =
          Objects.requireNonNullElseGet(cache, () -> createCache(localFiles, placement, worker));
      cache = file;
      return (task, thread) -> loadSplit(task, thread, file);
    }

    @Override
    public void clear() {
      Optional.ofNullable(cache).ifPresent(LocalFile::close);
      cache = null;
    }
  }

  static LocalFile createCache(LocalFiles files, Placement placement, int worker) {
    long heapBytes = placement.machines().get(worker).heapBytes();
    return files.create((long) (HEAP_SHARE * heapBytes) - files.heapBytes());
  }

  /** Those of a partition that this worker owns, in the order of the input. */
  List<? extends OwnedSplits.Held<?>> splitsOf(int partition) {
    return splits.of(partition);
  }

  private Read<Optional<EncodedRecords<T>>> loadSplit(
      SplitRead task, TaskThread thread, LocalFile file) throws IOException {
    Optional<EncodedRecords<T>> kept =
        records.source().codec().map(codec -> new EncodedRecords<>(codec, file));
    if (kept.isEmpty() && !(task.isFirstRead() && input().maxBadRecords() > 0)) {
      if (!task.isFirstRead() || !task.split().isLocal()) {
        return Read.deferred(kept, task);
      }
      int checksum = checksumOf(task.split(), thread::checkAborted);
      return new Read<>(kept, new SplitRead.Outcome(checksum, BadRecords.NONE, new byte[0]));
    }
    long[] count = {0};
    Consumer<T> keep = kept.isPresent() ? kept.get()::add : _ -> {};
    RecordFiles.Result result = parse(task.split(), thread, keep.andThen(_ -> count[0]++));
    kept.ifPresent(EncodedRecords::finish);
    byte[] report = Wire.encode(Long.class, count[0]);
    return new Read<>(kept, new SplitRead.Outcome(result.checksum(), result.badRecords(), report));
  }

  /** Reads a split as {@link #parse} does, without the job's parser. */
  private int checksumOf(Split split, Runnable eachBatch) throws IOException {
    RecordSink sink =
        new ParsingSink<>(records.source(), confirmsComments, eachBatch, _ -> {}) {
          @Override
          public void accept(RecordBatch batch) {
            eachBatch.run();
          }
        };
    return files.read(split.skippingBadRecords(), sink).checksum();
  }

  private RecordFiles.Result parse(Split split, TaskThread thread, Consumer<? super T> visitor)
      throws IOException {
    thread.checkAborted();
    return files.read(
        split,
        new ParsingSink<>(records.source(), confirmsComments, thread::checkAborted, visitor));
  }

  private FileInput input() {
    return records.source().files();
  }

  @Override
  public Views attach(OwnedTables tables, Placement placement, int worker) {
    return run -> (Records.View<T>) visitor -> visit(run, visitor);
  }

  private void visit(KernelRun run, Consumer<? super T> visitor) {
    run.checkRunning();
    for (OwnedSplits.Held<Optional<EncodedRecords<T>>> held : splits.of(run.partition())) {
      if (held.contents().isPresent()) {
        held.contents().get().forEach(run.thread()::checkAborted, visitor);
      } else {
        readInKernel(run, () -> held.verify(parse(held.split(), run.thread(), visitor).checksum()));
      }
    }
  }

  /** Every worker reads everything, so it reads in splits as large as the store's blocks. */
  @Override
  public void scanAll(KernelRun run, Consumer<Object> visitor) {
    readInKernel(run, () -> parseAll(run.thread(), visitor));
  }

  private void parseAll(TaskThread thread, Consumer<Object> visitor) throws IOException {
    List<Split> all = split(records.source(), files, Long.MAX_VALUE);
    Whole loaded = Wire.decode(Whole.class, splits.description());
    if (Scan.hashOfFiles(all) != loaded.files) {
      throw Scan.changed(input().name());
    }
    long contents = loaded.files;
    for (Split split : all) {
      int checksum = parse(split, thread, visitor).checksum();
      contents = broadcast && split.isLocal() ? Stage.hash(contents, checksum) : contents;
    }
    if (contents != loaded.contents) {
      throw Scan.changed(input().name());
    }
  }

  interface Reading {
    void run() throws IOException;
  }

  /** A failure ends the round even if the kernel catches it, since it has missed some records. */
  static void readInKernel(KernelRun run, Reading reading) {
    try {
      reading.run();
    } catch (IOException e) {
      throw run.failInput(new UncheckedIOException(e));
    } catch (BadInputException e) {
      throw run.failInput(e);
    }
  }
}
