package tessera.graph.serving;

import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import tessera.api.BadInputException;
import tessera.api.FileInput;
import tessera.core.input.Split;
import tessera.core.saved.Parts;
import tessera.core.step.TaskThread;
import tessera.formats.edges.EdgeReader;
import tessera.formats.edges.ReadSummary;
import tessera.formats.edges.TextEdges;
import tessera.formats.parsed.SavedBlocks;
import tessera.formats.records.RecordBatch;
import tessera.internal.ByteSink;
import tessera.internal.Varints;
import tessera.protocol.Wire;

/**
 * Gives a table of values what its files gave it when the job began. Each part is a split, and has
 * a section of {@link SavedBlocks} for each {@link Spelling}. A block is a count, and so many ids
 * with their values: a number is two varints, its bits and its sign, and a text has its length.
 */
final class SavedValues implements EdgeReader {
  /** How the records are read. The options for CSV apply only to text ids. */
  record Spelling(boolean weighted, boolean text, boolean csv, boolean backslashEscapes) {
    static Spelling ofNumbers(Columns columns) {
      return new Spelling(columns == Columns.WEIGHTED_IDS, false, false, false);
    }

    static Spelling ofText(Columns columns, Split split) {
      FileInput settings = split.settings();
      return new Spelling(
          columns == Columns.WEIGHTED_IDS, true, settings.csv(), settings.backslashEscapes());
    }
  }

  /** If there is an error, reading ended with that after these bytes. */
  record Section(Spelling spelling, long bytes, Optional<String> error) {}

  /** A part's summary. */
  record Sections(List<Section> all) {}

  private final Parts parts;

  SavedValues(Parts parts) {
    this.parts = parts;
  }

  /** A split's location is its partition's number. */
  @Override
  public List<Split> split(FileInput input, long targetBytes) {
    List<Split> splits = new ArrayList<>();
    for (int partition = 0; partition < parts.saved().parts().size(); partition++) {
      long bytes = parts.saved().parts().get(partition).bytes();
      List<String> hosts = List.of(parts.hostOf(partition));
      splits.add(new Split(Integer.toString(partition), 0, bytes, bytes, "", hosts));
    }
    return splits;
  }

  @Override
  public long estimateLinks(List<Split> splits) {
    throw new UnsupportedOperationException("a job that has begun is not estimated");
  }

  @Override
  public ReadSummary read(Split split, Columns columns, Sink sink) throws IOException {
    return read(
        split,
        Spelling.ofNumbers(columns),
        block -> {
          int count = Varints.readLength(block);
          long[] ids = new long[count];
          long[] signs = new long[count];
          double[] numbers = new double[count];
          for (int i = 0; i < count; i++) {
            ids[i] = Varints.read(block);
            signs[i] = Varints.unzigzag(Varints.read(block));
            numbers[i] = block.readDouble();
          }
          sink.accept(ids, signs, numbers, count);
        });
  }

  @Override
  public ReadSummary readText(Split split, Columns columns, TextSink sink) throws IOException {
    TextEdges records = new TextEdges();
    return read(
        split,
        Spelling.ofText(columns, split),
        block -> {
          int count = Varints.readLength(block);
          for (int i = 0; i < count; i++) {
            int length = Varints.readLength(block);
            records.sourceStarts[i] = block.take(length);
            records.sourceEnds[i] = records.sourceStarts[i] + length;
            records.weights[i] = block.readDouble();
          }
          byte[] text = block.array();
          records.handTo(sink, Arrays.copyOf(text, text.length + RecordBatch.PADDING_BYTES), count);
        });
  }

  private ReadSummary read(Split split, Spelling wanted, SavedBlocks.Visitor blocks)
      throws IOException {
    int partition = Integer.parseInt(split.location());
    long start = 0;
    for (Section section :
        Wire.decode(Sections.class, parts.saved().parts().get(partition).summary()).all) {
      if (wanted.equals(section.spelling)) {
        SavedBlocks.read(parts.read(partition, start, start + section.bytes), blocks);
        if (section.error.isPresent()) {
          throw new BadInputException(section.error.get());
        }
        return ReadSummary.EMPTY;
      }
      start += section.bytes;
    }
    if (start > 0) {
      throw new BadInputException(
          "the job's code reads a table of values otherwise than when the job saved it");
    }
    // The partition had no share.
    return ReadSummary.EMPTY;
  }

  /** Writes one section. */
  static final class Writer {
    private final Spelling spelling;
    private final TaskThread thread;
    private final SavedBlocks blocks;
    private final ByteSink block = new ByteSink(0);

    Writer(Spelling spelling, OutputStream part, TaskThread thread) throws IOException {
      this.spelling = spelling;
      this.thread = thread;
      blocks = new SavedBlocks(part);
    }

    /** Returns the split's checksum. */
    int add(EdgeReader reader, Split split, Columns columns) throws IOException {
      ReadSummary read =
          spelling.text
              ? reader.readText(split, columns, this::addTexts)
              : reader.read(split, columns, this::addNumbers);
      return read.checksum();
    }

    private void addNumbers(long[] ids, long[] signs, double[] numbers, int count) {
      block.writeVarint(count);
      for (int i = 0; i < count; i++) {
        block.writeVarint(ids[i]);
        block.writeVarint(Varints.zigzag(signs[i]));
        block.writeDouble(numbers[i]);
      }
      endBlock();
    }

    private void addTexts(TextEdges records) {
      block.writeVarint(records.count());
      for (int i = 0; i < records.count(); i++) {
        int start = records.sourceStarts[i];
        block.writeWithLength(records.bytes(), start, records.sourceEnds[i] - start);
        block.writeDouble(records.weights[i]);
      }
      endBlock();
    }

    private void endBlock() {
      thread.checkAborted();
      blocks.add(block);
      block.clear();
    }

    Section finish(Optional<String> error) throws IOException {
      return new Section(spelling, blocks.finish(), error);
    }
  }
}
