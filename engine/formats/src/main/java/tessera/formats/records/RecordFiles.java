package tessera.formats.records;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import tessera.api.BadInputException;
import tessera.api.FileInput;
import tessera.core.input.BadRecords;
import tessera.core.input.Dialect;
import tessera.core.input.Scan;
import tessera.core.input.Split;
import tessera.core.job.Glob;
import tessera.core.spi.FileStore;
import tessera.protocol.Fault;

/**
 * Records from text, CSV and Parquet files. Methods block. Wrong or missing data, and a file that
 * changed since it was split, throw {@link BadInputException} naming the place. An {@link
 * IOException} is a failure of the store, and worth a retry.
 */
public record RecordFiles(FileStore files) {
  /** How far beyond a split its reader usually reads, for the last record and a full buffer. */
  private static final int LAST_RECORD_BYTES = 1 << 18;

  private static final long SHORT_SPLIT_BYTES = 256 << 20;

  /**
   * What a read found besides the records.
   *
   * @param checksum differs from an earlier read's if the content has changed behind an unchanged
   *     version
   */
  public record Result(BadRecords badRecords, int checksum) {}

  /** Cuts the input into splits, in the order of its locations and then of names. Never empty. */
  public List<Split> split(FileInput input, long targetBytes) throws IOException {
    return split(input, TableLog.Query.ALL, targetBytes, /* mayBeEmpty= */ false);
  }

  /**
   * For a directory of which only some children are read. Throws if its writer has not finished.
   */
  public void refuseIfUncommitted(String directory, List<FileStore.Entry> children) {
    new TableFormats(files).refuseIfUncommitted(directory, children);
  }

  /** Of the tables at a location whose versions the job's listing has fixed. */
  public List<TableLog.Identity> tablesAt(String location) throws IOException {
    List<TableLog.Identity> tables = new ArrayList<>();
    try {
      for (FileStore.Entry match : Glob.expand(files, location)) {
        if (files.pinOf(match.location()).isPresent()) {
          PinnedTable table = PinnedTable.of(files, match).orElseThrow();
          table
              .kind()
              .log()
              .identityOf(files, table.location(), table.version())
              .ifPresent(tables::add);
        }
      }
    } catch (BadInputException | AccessDeniedException _) {
      // Splitting the input will say so.
    }
    return tables;
  }

  /** The same as {@link #split(FileInput, long)}, with only some files of any table. */
  public List<Split> split(
      FileInput input, TableLog.Query query, long targetBytes, boolean mayBeEmpty)
      throws IOException {
    try {
      List<Split> splits =
          new Splitter(files, input, query, Math.max(1, targetBytes)).split(mayBeEmpty);
      return files.rules().isEarlier() ? splits : HeaderFiles.apply(files, splits);
    } catch (AccessDeniedException e) {
      throw forbidden(Objects.requireNonNullElse(e.getFile(), input.name()));
    }
  }

  /**
   * Gives the splits of an input the dialects in which such sinks are to read them, or throws if
   * their first lines leave a doubt. It opens a few files at most for each location and suffix, and
   * none if the job has recorded the binding.
   */
  public List<Split> bind(FileInput input, List<Split> splits, Function<Split, RecordSink> sinks)
      throws IOException {
    return files.rules().isEarlier() ? splits : new InputBinding(this, input, sinks).apply(splits);
  }

  /** The same for one file that is bound by itself. Empty if it has no separators to bind. */
  public Optional<Dialect> dialectOf(Split file, RecordSink sink) throws IOException {
    if (files.rules().isEarlier() || file.dialect().isPresent()) {
      return file.dialect();
    }
    try (OpenSplit input = open(file)) {
      return FormatDetection.textBinding(input, sink).map(text -> text.bind(List.of()));
    }
  }

  /**
   * Hands over each record of the split exactly once, in the file's order. The caller adds up the
   * bad records of all splits, and checks the total.
   */
  public Result read(Split split, RecordSink sink) throws IOException {
    sink.useRules(files.rules());
    Manifests.requireSplittable(split, sink.content());
    BadRecordLog log = new BadRecordLog(split);
    int checksum;
    Optional<OpenSplit> pinned = openVersion(split);
    try (OpenSplit input = pinned.isPresent() ? pinned.get() : open(split, endOfReads(split))) {
      input.verifying(() -> FormatDetection.of(input).read(input, sink, log));
      checksum = input.checksum();
    } catch (IOException | BadInputException e) {
      // A file that is being rewritten looks malformed, but that is not the cause.
      if (!Thread.currentThread().isInterrupted()) {
        unchanged(split);
      }
      throw e;
    }
    if (pinned.isEmpty()) {
      unchanged(split);
    }
    return new Result(log.result(), checksum);
  }

  /** For a file that is read in another way: checks any checksum that its manifest states. */
  public void verify(Split split) throws IOException {
    if (split.checksum().isPresent()) {
      try (OpenSplit input = open(split)) {
        input.verifying(() -> {});
      }
    }
  }

  /**
   * Reads splits until the sink throws {@link RecordSink.EndOfSample}, which is the only way to
   * stop within one.
   */
  public void sample(List<Split> splits, RecordSink sink) throws IOException {
    try {
      for (Split split : splits) {
        read(split, sink);
      }
    } catch (RecordSink.EndOfSample _) {
      // The rest is not needed.
    }
  }

  /** How the sink would be given the split's file. */
  public InputKind kindOf(Split split, RecordSink sink) throws IOException {
    try (OpenSplit input = open(split)) {
      return FormatDetection.kindOf(input, sink);
    }
  }

  /** The footer of the split's file, if that is Parquet. */
  public Optional<Footer> footer(Split split) throws IOException {
    try (OpenSplit input = open(split)) {
      return FormatDetection.of(input).footer(input);
    }
  }

  /**
   * Roughly how many records the splits hold, from a small sample. With sinks that explode rows, as
   * those would be given them. They are given no records.
   */
  public long estimateRecords(List<Split> splits, Function<Split, Optional<RecordSink>> sinks)
      throws IOException {
    return new Estimate(this, sinks).recordsIn(splits);
  }

  /** A hint that the split will be {@linkplain #read read} next. */
  public void expect(Split split) {
    // A long split repays the wait for its first bytes, which would take memory until then.
    if (split.bytes() <= SHORT_SPLIT_BYTES) {
      files.expectVersion(split.location(), split.version(), firstRead(split), endOfReads(split));
    }
  }

  /** Saves asking for the version before and after. */
  private Optional<OpenSplit> openVersion(Split split) throws IOException {
    return files
        .openVersion(split.location(), split.version(), firstRead(split), endOfReads(split))
        .map(open -> new OpenSplit(split, open.reader(), open.bytes(), files));
  }

  private static long firstRead(Split split) {
    return Math.max(0, split.start() - 1);
  }

  /** Of Parquet, only some columns may be read. */
  private static long endOfReads(Split split) {
    return split.location().endsWith(".parquet")
        ? firstRead(split)
        : split.end() + LAST_RECORD_BYTES;
  }

  OpenSplit open(Split split) throws IOException {
    return open(split, firstRead(split));
  }

  private OpenSplit open(Split split, long endOfReads) throws IOException {
    long fileBytes = unchanged(split).bytes();
    try {
      FileStore.Reader reader = files.open(split.location());
      if (endOfReads > firstRead(split)) {
        reader.expect(firstRead(split), endOfReads);
      }
      return new OpenSplit(split, reader, fileBytes, files);
    } catch (NoSuchFileException _) {
      throw Scan.missing(split.location());
    } catch (AccessDeniedException _) {
      throw forbidden(split.location());
    }
  }

  private FileStore.Entry unchanged(Split split) throws IOException {
    Optional<FileStore.Entry> file = files.describe(split.location());
    if (!file.orElseThrow(() -> Scan.missing(split.location())).version().equals(split.version())) {
      throw Scan.changed(split.location());
    }
    return file.get();
  }

  private static BadInputException forbidden(String location) {
    return new Fault.OfMachine().tag(new BadInputException(location + ": permission denied"));
  }
}
