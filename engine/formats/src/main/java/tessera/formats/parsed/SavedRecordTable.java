package tessera.formats.parsed;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.api.BadInputException;
import tessera.api.Records;
import tessera.core.input.LocalFile;
import tessera.core.input.LocalFiles;
import tessera.core.kernel.view.KernelRun;
import tessera.core.saved.PartTable;
import tessera.core.saved.Parts;
import tessera.core.step.TaskThread;
import tessera.core.table.OwnedTables;
import tessera.formats.parsed.RecordForm.Description;
import tessera.formats.records.SavedBatches;
import tessera.internal.ByteSource;
import tessera.protocol.Placement;
import tessera.protocol.Wire;

/** A {@link RecordTable} that reads what a serving job saved, in place of the files. */
final class SavedRecordTable<T> extends PartTable<Optional<EncodedRecords<T>>> {
  private final Records<T> records;
  private final Parts parts;
  private final LocalFiles localFiles;
  private @Nullable LocalFile cache;

  SavedRecordTable(Records<T> records, Parts parts, LocalFiles localFiles) {
    this.records = records;
    this.parts = parts;
    this.localFiles = localFiles;
  }

  @Override
  public String name() {
    return records.name();
  }

  @Override
  public long bytes() {
    return partitions().flatMap(Optional::stream).mapToLong(EncodedRecords::bytes).sum();
  }

  @Override
  protected void check() {
    List<String> saved = description().columns();
    if (!saved.equals(records.source().columns())) {
      throw new BadInputException(
          "the job's code asks for the columns %s of \"%s\", but the job saved %s when it began"
              .formatted(records.source().columns(), name(), saved));
    }
  }

  @Override
  protected Reader<Optional<EncodedRecords<T>>> reader(Placement placement, int worker) {
    LocalFile file =
        Objects.requireNonNullElseGet(
            cache, () -> RecordTable.createCache(localFiles, placement, worker));
    cache = file;
    return (partition, thread) -> {
      Optional<EncodedRecords<T>> kept =
          records.source().codec().map(codec -> new EncodedRecords<>(codec, file));
      if (kept.isPresent()) {
        parse(partition, thread, kept.get()::add);
        kept.get().finish();
      }
      return kept;
    };
  }

  @Override
  public Views attach(OwnedTables tables, Placement placement, int worker) {
    return run -> (Records.View<T>) visitor -> visit(run, visitor);
  }

  private void visit(KernelRun run, Consumer<? super T> visitor) {
    run.checkRunning();
    Optional<EncodedRecords<T>> kept = partition(run.partition());
    if (kept.isPresent()) {
      kept.get().forEach(run.thread()::checkAborted, visitor);
    } else {
      RecordTable.readInKernel(run, () -> parse(run.partition(), run.thread(), visitor));
    }
  }

  /** In the order of the files, as for a job that saves nothing. */
  @Override
  public void scanAll(KernelRun run, Consumer<Object> visitor) {
    int[] framesRead = new int[parts.saved().parts().size()];
    long[] starts = new long[framesRead.length];
    for (int partition : description().partitions()) {
      long start = starts[partition];
      starts[partition] += framesOf(partition)[framesRead[partition]++];
      RecordTable.readInKernel(
          run, () -> parseFrame(partition, start, starts[partition], run.thread(), visitor));
    }
  }

  private void parse(int partition, TaskThread thread, Consumer<? super T> visitor)
      throws IOException {
    long start = 0;
    for (long bytes : framesOf(partition)) {
      parseFrame(partition, start, start + bytes, thread, visitor);
      start += bytes;
    }
  }

  private void parseFrame(
      int partition, long start, long end, TaskThread thread, Consumer<? super T> visitor)
      throws IOException {
    ParsingSink<T> sink =
        new ParsingSink<>(
            records.source(), /* confirmsComments= */ true, thread::checkAborted, visitor);
    SavedBlocks.read(
        parts.read(partition, start, end),
        new SavedBlocks.Visitor() {
          private @Nullable SavedBatches batches;

          @Override
          public void accept(ByteSource block) throws IOException {
            if (batches != null) {
              batches.replay(block);
              return;
            }
            var header = Wire.decode(RecordForm.Header.class, block.readAllBytes());
            sink.begin(header);
            batches = new SavedBatches(header.file(), records.source().files(), sink);
          }
        });
  }

  private long[] framesOf(int partition) {
    byte[] summary = parts.saved().parts().get(partition).summary();
    return Wire.decode(RecordForm.Frames.class, summary).bytes();
  }

  private Description description() {
    return Wire.decode(Description.class, parts.saved().description());
  }
}
