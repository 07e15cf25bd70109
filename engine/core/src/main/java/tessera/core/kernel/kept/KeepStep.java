package tessera.core.kernel.kept;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;
import tessera.api.BadInputException;
import tessera.core.checkpoint.CheckpointParticipant;
import tessera.core.input.LocalFile;
import tessera.core.input.LocalFiles;
import tessera.core.published.WriteStep;
import tessera.core.shuffle.EpochContext;
import tessera.core.spi.LocalDisk;
import tessera.core.step.Snapshot;
import tessera.core.step.Step;
import tessera.core.step.TaskThread;
import tessera.core.step.TaskThreads;
import tessera.internal.ByteSink;
import tessera.protocol.EpochMessage.SavedFileReport;
import tessera.protocol.Wire;

/** The two steps that end a job which keeps something: agreeing on the pieces, and writing them. */
public final class KeepStep implements Step {
  /** What every executor is told. */
  public sealed interface Command {
    default byte[] encode() {
      return Wire.encode(Command.class, this);
    }
  }

  /** Report your {@link Pieces}. */
  public record Describe() implements Command {}

  /**
   * Write your parts of these pieces as one durable file of the dataset, and report {@link
   * Written}.
   */
  public record Write(long dataset, Pieces pieces) implements Command {}

  /** The type of each piece, by its name. */
  public record Pieces(Map<String, String> types) {
    /** A piece's place here is the table of its chains. */
    public List<String> names() {
      return types.keySet().stream().sorted().toList();
    }

    /** Throws unless they are the same, or one is empty. */
    public Pieces with(Pieces other) {
      if (!types.isEmpty() && !other.types.isEmpty() && !equals(other)) {
        throw new BadInputException(
            "--into: every line needs fields of the same types, but there are %s and %s"
                .formatted(new TreeMap<>(types), new TreeMap<>(other.types)));
      }
      return types.isEmpty() ? other : this;
    }
  }

  /** The files, and by partition the summary of each piece. */
  public record Written(List<SavedFileReport> files, Map<Integer, List<byte[]>> summaries) {
    private Written with(Written other) {
      Map<Integer, List<byte[]>> all = new TreeMap<>(summaries);
      all.putAll(other.summaries);
      return new Written(Stream.concat(files.stream(), other.files.stream()).toList(), all);
    }
  }

  private final Keeper keeper;
  private final EpochContext context;
  private final CheckpointParticipant checkpoints;
  private final LocalFiles files;
  private final Write command;
  private final int[] partitions;
  private final Map<Integer, List<byte[]>> summaries = new ConcurrentSkipListMap<>();
  private final Map<Integer, List<Snapshot>> segments = new ConcurrentSkipListMap<>();

  /** By thread: where written bytes wait until this worker's file is made. */
  private final Map<Integer, LocalFile> spools = new ConcurrentSkipListMap<>();

  private KeepStep(
      Keeper keeper,
      EpochContext context,
      CheckpointParticipant checkpoints,
      LocalDisk disk,
      Write command) {
    this.keeper = keeper;
    this.context = context;
    this.checkpoints = checkpoints;
    this.command = command;
    partitions = context.plan().placement().partitionsOf(context.self());
    files = new LocalFiles(disk);
    var _ = context.scope().ended().thenRun(files::close);
  }

  /** A worker's part in the step of an encoded {@link Command}. */
  public static Step of(
      Keeper keeper,
      EpochContext context,
      CheckpointParticipant checkpoints,
      LocalDisk disk,
      byte[] command) {
    return switch (Wire.decode(Command.class, command)) {
      case Describe _ -> Step.reporting(Pieces.class, new Pieces(keeper.pieces()), Pieces::with);
      case Write write -> new KeepStep(keeper, context, checkpoints, disk, write);
    };
  }

  @Override
  public void run(TaskThreads threads) throws IOException {
    threads.forEach(partitions.length, (thread, item) -> write(partitions[item], thread));
  }

  private void write(int partition, TaskThread thread) throws IOException {
    List<byte[]> said = new ArrayList<>();
    List<Snapshot> written = new ArrayList<>();
    for (var piece : new TreeMap<>(command.pieces.types).entrySet()) {
      Part part = new Part(said.size(), partition, thread, written);
      said.add(keeper.write(piece.getKey(), piece.getValue(), partition, thread, part));
      part.flush();
    }
    summaries.put(partition, said);
    segments.put(partition, written);
  }

  @Override
  public byte[] finish(TaskThreads threads) throws IOException {
    List<Snapshot> all = segments.values().stream().flatMap(List::stream).toList();
    SavedFileReport file = checkpoints.writeOnWorkers(command.dataset, all);
    spools.values().forEach(LocalFile::close);
    return Wire.encode(Written.class, new Written(List.of(file), summaries));
  }

  @Override
  public byte[] combine(byte[] report, byte[] other) {
    return Wire.combine(Written.class, report, other, Written::with);
  }

  private final class Part extends Keeper.Segments {
    private final int table;
    private final int partition;
    private final TaskThread thread;
    private final List<Snapshot> written;
    private final ByteSink open = new ByteSink(0);
    private long total;

    Part(int table, int partition, TaskThread thread, List<Snapshot> written) {
      this.table = table;
      this.partition = partition;
      this.thread = thread;
      this.written = written;
    }

    @Override
    public int maxBytes() {
      return WriteStep.segmentBytes(context.plan());
    }

    @Override
    public long length() {
      return total;
    }

    @Override
    public void add(Snapshot.Content content) {
      written.add(new Snapshot(table, partition, true, Optional.empty(), 0, 0, content, () -> {}));
    }

    @Override
    public void write(int value) {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
      for (int done = 0; done < length; ) {
        int piece = Math.min(length - done, maxBytes() - open.length());
        open.write(bytes, offset + done, piece);
        done += piece;
        total += piece;
        if (open.length() == maxBytes()) {
          flush();
        }
      }
    }

    @Override
    public void flush() {
      if (open.length() > 0) {
        thread.checkAborted();
        var block =
            spools
                .computeIfAbsent(thread.index(), _ -> files.create(maxBytes()))
                .append(open.array(), 0, open.length());
        add(out -> out.write(block.read(new byte[0])));
        open.clear();
      }
    }
  }
}
