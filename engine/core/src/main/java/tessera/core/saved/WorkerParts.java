package tessera.core.saved;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;
import tessera.core.checkpoint.RestoreStep;
import tessera.core.input.LocalFile;
import tessera.core.input.LocalFiles;
import tessera.core.published.ShardReader;
import tessera.core.shuffle.EpochContext;
import tessera.core.shuffle.RemoteReads;
import tessera.core.spi.FileStore;
import tessera.core.step.SavedInput;
import tessera.core.step.Snapshot;
import tessera.core.step.Step;
import tessera.core.step.TaskThread;
import tessera.core.step.TaskThreads;
import tessera.core.store.Manifest;
import tessera.core.upgrade.EarlierStore;
import tessera.core.upgrade.FileDigests;
import tessera.internal.ByteSink;
import tessera.protocol.EpochMessage.SegmentRewrite;
import tessera.protocol.Placement;
import tessera.protocol.Wire;

/**
 * One worker's parts of a job's saved input. It keeps them from epoch to epoch, so that it can load
 * from them, answer other workers' reads, and write again any segment whose copies are lost.
 */
public final class WorkerParts {
  /** A restore holds a whole segment in memory on each thread. */
  private static final long MAX_SEGMENT_BYTES = 32 << 20;

  private static final int HEAP_FRACTION = 16;

  /** Tests shrink a neighbour's window, so that small parts have several segments too. */
  private static final int WINDOWS_PER_SEGMENT = 256;

  private record Key(int input, int partition) {
    static final Comparator<Key> ORDER =
        Comparator.comparingInt(Key::input).thenComparingInt(Key::partition);

    static Key ofChain(int table, int partition) {
      return new Key(table - Manifest.FIRST_INPUT_TABLE, partition);
    }
  }

  private record Read(Key part, long position, int length) {}

  /** An input's parser, and its temporary files. */
  private record Parsing(SavedForm.Parser parser, LocalFiles files) {}

  private final InputSaving saving;
  private final LocalFiles localFiles;
  private final Map<Key, LocalPart> held = new ConcurrentSkipListMap<>(Key.ORDER);

  /** Parts that are still being fetched, or were when an epoch ended. */
  private final Map<Key, LocalPart> arriving = new ConcurrentSkipListMap<>(Key.ORDER);

  private volatile @Nullable Parsing parsing;

  public WorkerParts(InputSaving saving, LocalFiles localFiles) {
    this.saving = saving;
    this.localFiles = localFiles;
  }

  public boolean savesAny() {
    return saving.savesAny();
  }

  /** Deletes the temporary files of a parser, if one is open. */
  public void closeParser() {
    Parsing open = parsing;
    parsing = null;
    if (open != null) {
      open.files.close();
    }
  }

  /** Once the tasks of earlier epochs have ended. */
  public InEpoch enter(EpochContext context, RemoteReads reads, ShardReader.Nodes nodes) {
    arriving.values().forEach(LocalPart::delete);
    arriving.clear();
    return new InEpoch(context, reads, nodes);
  }

  /** The steps and checkpoints of one epoch. Only {@link #answer} is called beside its commands. */
  public final class InEpoch implements RestoreStep.Target {
    private final EpochContext context;
    private final RemoteReads reads;
    private final ShardReader.Nodes nodes;
    private final Placement placement;

    /** Whether this epoch has written parts, and has yet to begin a checkpoint. */
    private boolean unsaved;

    private InEpoch(EpochContext context, RemoteReads reads, ShardReader.Nodes nodes) {
      this.nodes = nodes;
      this.context = context;
      this.reads = reads;
      placement = context.plan().placement();
    }

    public Step step(byte[] common, byte[] own) throws IOException {
      return switch (Wire.decode(SavingCommand.class, common)) {
        case SavingCommand.Digest _ -> FileDigests.step(saving.environment.files(), own);
        case SavingCommand.Parse parse ->
            parserFor(parse).step(placement, context.self(), parse.command(), own);
        case SavingCommand.Write write -> {
          unsaved = true;
          yield new WriteStep(write);
        }
        case SavingCommand.Open(List<SavedInput> inputs) -> {
          open(inputs);
          yield Step.reporting(Boolean.class, true, Boolean::logicalAnd);
        }
      };
    }

    private SavedForm.Parser parserFor(SavingCommand.Parse command) {
      Parsing open = parsing;
      if (open == null) {
        LocalFiles files = new LocalFiles(saving.environment.disk());
        SavedForm form = Objects.requireNonNull(saving.forms.get(command.input()));
        FileStore store = EarlierStore.under(command.rules(), saving.environment.files());
        open = new Parsing(form.parser(store, files), files);
        open.parser.table().connect(nodes);
        parsing = open;
      }
      return open.parser;
    }

    @Override
    public boolean lacks(int table, int partition) {
      return !held.containsKey(Key.ofChain(table, partition));
    }

    @Override
    public void restore(int table, int partition, InputStream segment) throws IOException {
      arriving
          .computeIfAbsent(Key.ofChain(table, partition), _ -> new LocalPart(localFiles))
          .addSegment(segment);
    }

    @Override
    public void checkKeys(int table, int partition) {}

    private void open(List<SavedInput> inputs) {
      arriving.values().forEach(LocalPart::finish);
      held.putAll(arriving);
      arriving.clear();
      for (Key key : List.copyOf(held.keySet())) {
        if (placement.ownerOf(key.partition) != context.self()) {
          Objects.requireNonNull(held.remove(key)).delete();
        }
      }
      for (SavedInput input : inputs) {
        for (int partition : placement.partitionsOf(context.self())) {
          LocalPart part = held.get(new Key(input.input(), partition));
          if ((part == null ? 0 : part.length()) != input.parts().get(partition).bytes()) {
            throw new IllegalStateException("a part of the saved input has the wrong length");
          }
        }
        Parts.Source source =
            (partition, position, length) ->
                read(new Read(new Key(input.input(), partition), position, length));
        saving.partsOf(input.input()).open(input, placement, source);
      }
    }

    private byte[] read(Read read) throws IOException {
      int owner = placement.ownerOf(read.part.partition);
      context.scope().checkAborted();
      return owner == context.self()
          ? readHere(read)
          : context.scope().await(reads.askForSavedInput(owner, Wire.encode(Read.class, read)));
    }

    /** Answers another worker's read of a part, on any task. */
    public byte[] answer(byte[] request) {
      try {
        return readHere(Wire.decode(Read.class, request));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    private byte[] readHere(Read read) throws IOException {
      ByteSink bytes = new ByteSink(read.length);
      partAt(read.part).copy(read.position, read.position + read.length, bytes);
      return bytes.array();
    }

    /** What a checkpoint is to add: in the epoch that wrote the parts, the first has them all. */
    public List<Snapshot> snapshots() {
      List<Snapshot> snapshots = new ArrayList<>();
      for (Key key : unsaved ? held.keySet() : List.<Key>of()) {
        for (int segment = 0; segment < partAt(key).segments(); segment++) {
          snapshots.add(snapshot(key, segment, Optional.empty()));
        }
      }
      unsaved = false;
      return snapshots;
    }

    public Snapshot rewrite(SegmentRewrite rewrite) {
      Key key = Key.ofChain(rewrite.table(), rewrite.partition());
      return snapshot(key, rewrite.position(), Optional.of(rewrite.position()));
    }

    private Snapshot snapshot(Key key, int segment, Optional<Integer> rewrites) {
      LocalPart part = partAt(key);
      Snapshot.Content content =
          out -> {
            try {
              part.writeSegment(segment, out);
            } catch (LocalFile.DiskException e) {
              // A checkpoint would be tried again for ever, but this copy stays damaged.
              context.scope().fail(e);
              throw e;
            }
          };
      int table = Manifest.FIRST_INPUT_TABLE + key.input;
      return new Snapshot(
          table, key.partition, /* lasting= */ true, rewrites, 0, 0, content, () -> {});
    }

    private LocalPart partAt(Key key) {
      return Objects.requireNonNull(held.get(key), "this worker lacks a part of the saved input");
    }

    private long segmentBytes() {
      long room =
          placement.machines().stream()
              .mapToLong(each -> each.heapBytes() / HEAP_FRACTION / each.threads())
              .min()
              .orElseThrow();
      long windows = (long) WINDOWS_PER_SEGMENT * context.plan().windowBytes();
      return Math.clamp(Math.min(room, windows), WINDOWS_PER_SEGMENT, MAX_SEGMENT_BYTES);
    }

    private final class WriteStep implements Step {
      private final SavedForm.Parser parser = Objects.requireNonNull(parsing).parser;
      private final int input;
      private final SavedForm.Writer writer;
      private final Map<Integer, SavedInput.Part> written = new ConcurrentSkipListMap<>();

      WriteStep(SavingCommand.Write command) {
        input = command.input();
        writer = parser.writer(placement, context.self(), command.description());
      }

      @Override
      public void run(TaskThreads threads) throws IOException {
        int[] own = placement.partitionsOf(context.self());
        threads.forEach(own.length, (thread, item) -> write(own[item], thread));
      }

      private void write(int partition, TaskThread thread) throws IOException {
        LocalPart part = new LocalPart(localFiles);
        byte[] summary = writer.write(partition, thread, part);
        if (partition == 0 && part.length() == 0) {
          // A checkpoint is known to hold the input by its chains, so even an empty input has one.
          part.write(0);
        }
        part.finish();
        part.cutInto(segmentBytes());
        held.put(new Key(input, partition), part);
        written.put(partition, new SavedInput.Part(part.length(), summary));
      }

      /** A writer reads the parser's table as a kernel does. */
      @Override
      public byte[] answer(byte[] request) {
        ByteBuffer in = ByteBuffer.wrap(request).order(ByteOrder.LITTLE_ENDIAN);
        return parser.table().answer(in.position(Integer.BYTES));
      }

      @Override
      public byte[] finish(TaskThreads threads) {
        closeParser();
        return Wire.encode(SavingCommand.Written.class, new SavingCommand.Written(written));
      }

      @Override
      public byte[] combine(byte[] report, byte[] other) {
        return Wire.combine(
            SavingCommand.Written.class,
            report,
            other,
            (one, two) -> {
              Map<Integer, SavedInput.Part> both = new TreeMap<>(one.parts());
              both.putAll(two.parts());
              return new SavingCommand.Written(both);
            });
      }
    }
  }
}
