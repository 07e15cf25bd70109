package tessera.formats.parsed;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tessera.api.Records;
import tessera.core.input.LocalFiles;
import tessera.core.kernel.KernelInput;
import tessera.core.saved.Parts;
import tessera.core.saved.SavedForm;
import tessera.core.spi.FileStore;
import tessera.core.stage.OwnedSplits;
import tessera.core.step.InputTable.Loaded;
import tessera.core.step.Steps;
import tessera.core.step.TaskThread;
import tessera.core.upgrade.EarlierLoad;
import tessera.formats.records.RecordBatch;
import tessera.formats.records.RecordFiles;
import tessera.formats.records.SavedBatches;
import tessera.formats.upgrade.EarlierRecords;
import tessera.internal.ByteSink;
import tessera.protocol.Placement;
import tessera.protocol.Wire;

/**
 * Records are saved as the fields that the job's parser sees, since its results need have no codec.
 * A part has a frame of {@link SavedBlocks} for each of the partition's splits. The first block of
 * one that has records is its {@link Header}, and the others are {@link SavedBatches}.
 */
public final class RecordForm<T> implements SavedForm {
  /**
   * @param columns those that the job's code asked for
   * @param partitions of each split, in the order of the input
   */
  record Description(List<String> columns, int[] partitions) {}

  /** A part's summary: the bytes of each frame. */
  record Frames(long[] bytes) {}

  /** {@code names} are those of the columns, for messages. */
  record Header(String file, List<String> names) {}

  private final Records<T> records;
  private final boolean confirmsComments;

  public RecordForm(Records<T> records, boolean confirmsComments) {
    this.confirmsComments = confirmsComments;
    this.records = records;
  }

  @Override
  public KernelInput table(Parts parts, LocalFiles localFiles) {
    return new SavedRecordTable<>(records, parts, localFiles);
  }

  @Override
  public Parser parser(FileStore store, LocalFiles localFiles) {
    RecordTable<T> table =
        new RecordTable<>(records, /* broadcast= */ false, confirmsComments, store, localFiles);
    RecordFiles files = new RecordFiles(store);
    return new Parser() {
      @Override
      public KernelInput table() {
        return table;
      }

      @Override
      public Parsed parse(Steps steps, Optional<EarlierLoad> earlier) throws IOException {
        Loaded loaded =
            table.load(
                steps,
                earlier.isPresent()
                    ? EarlierRecords.recognise(earlier.get(), records.source().files(), files)
                    : Optional.empty());
        int[] partitions = OwnedSplits.Layout.decode(loaded.layout()).partitions();
        var description = new Description(records.source().columns(), partitions);
        return new Parsed(loaded.counts(), Wire.encode(Description.class, description));
      }

      @Override
      public Writer writer(Placement placement, int worker, byte[] description) {
        return (partition, thread, part) -> {
          List<Long> frames = new ArrayList<>();
          for (OwnedSplits.Held<?> split : table.splitsOf(partition)) {
            SavingSink sink = new SavingSink(new SavedBlocks(part), thread);
            split.verify(files.read(split.split(), sink).checksum());
            frames.add(sink.frame.finish());
          }
          return Wire.encode(
              Frames.class, new Frames(frames.stream().mapToLong(each -> each).toArray()));
        };
      }
    };
  }

  /** It runs the job's parser too, so that a bad record is found before anything is confirmed. */
  private final class SavingSink extends ParsingSink<T> {
    private final SavedBlocks frame;
    private final ByteSink block = new ByteSink(0);
    private boolean begun;

    SavingSink(SavedBlocks frame, TaskThread thread) {
      super(records.source(), confirmsComments, thread::checkAborted, _ -> {});
      this.frame = frame;
    }

    @Override
    public void accept(RecordBatch batch) {
      if (!begun) {
        begun = true;
        block.write(Wire.encode(Header.class, header()));
        frame.add(block);
      }
      block.clear();
      SavedBatches.encode(batch, header().names.size(), block);
      frame.add(block);
      super.accept(batch);
    }
  }
}
