package tessera.core.kernel;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import tessera.api.FileInput;
import tessera.api.Kernel;
import tessera.api.Keys;
import tessera.api.Output;
import tessera.api.Partition;
import tessera.api.Points;
import tessera.api.Tables;
import tessera.core.job.Arguments;
import tessera.core.job.Declarations;
import tessera.core.job.RoundCommand;
import tessera.core.job.RoundReport;
import tessera.core.kernel.output.CommitMarkers;
import tessera.core.kernel.output.PartFactory;
import tessera.core.kernel.output.WrittenParts;
import tessera.core.spi.Environment;
import tessera.core.stage.Work;
import tessera.core.step.Step;
import tessera.core.step.Steps;
import tessera.core.step.TaskThread;
import tessera.core.step.TaskThreads;
import tessera.core.table.KeptTables;
import tessera.core.table.KeyRanges;
import tessera.core.table.ListedKeys;
import tessera.core.table.OwnedTables;
import tessera.protocol.Placement;
import tessera.protocol.Wire;

/**
 * Workers' shares on one thread. Messages arrive late and shuffled, and the heap is so small that
 * updates leave before their round ends. The keys of any input table are the multiples of 3.
 */
final class FakeWorkers {
  static final int PARTITIONS = 6;
  static final int PAGES_EACH = 150;
  private static final int THREADS = 2;

  final Declarations job;
  final OutputFiles files = new OutputFiles();
  final List<RoundRunner> shares = new ArrayList<>();
  final List<byte[]> messages = new ArrayList<>();
  Placement placement;
  int questions;
  int longestQuestion;
  int longestAnswer;
  long answeredBytes;

  Map<Integer, byte[]> shared = Map.of();
  String partPrefix = "part-";
  String partSuffix = ".txt";
  int writingRound;
  boolean numbered = true;

  /** If not, a thread is drawn for each item, and one may get them all. */
  boolean threadsTakeTurns;

  /** The one that the next epoch starts from. */
  long checkpoint;

  List<Output> outputs;

  private final long heapBytes;
  private final WrittenParts written = new WrittenParts();
  private final Random random = new Random(1);
  private final List<Runnable> inFlight = new ArrayList<>();
  private List<Step> steps = List.of();
  private Consumer<Partition> body = _ -> {};
  private Kernel<?> kernel;
  private long round;

  FakeWorkers(int workers, Consumer<Tables> declare) {
    this(workers, 1 << 16, declare);
  }

  FakeWorkers(int workers, long heapBytes, Consumer<Tables> declare) {
    this(workers, heapBytes, List.of(), declare);
  }

  FakeWorkers(int workers, long heapBytes, List<String> options, Consumer<Tables> declare) {
    this.heapBytes = heapBytes;
    job =
        Declarations.of(
            (tables, _) -> {
              declare.accept(tables);
              kernel = tables.kernel("any", partition -> body.accept(partition));
              return _ -> {};
            },
            new Arguments(options, "/"));
    outputs = job.allOutputs();
    startEpoch(workers);
  }

  /** Declares an input table, and returns dense keys over it. */
  static Keys denseKeys(Tables tables) {
    return new Keys.Dense(Points.declare(tables, "input", FileInput.of("unread")));
  }

  void startEpoch(int workers) {
    placement =
        new Placement(
            IntStream.range(0, PARTITIONS).map(p -> (p + (int) round) % workers).toArray(),
            Collections.nCopies(workers, new Placement.Machine("host", THREADS, heapBytes)));
    shares.clear();
    for (int worker = 0; worker < workers; worker++) {
      CommitMarkers commitMarkers = new CommitMarkers(files, 1, 0);
      commitMarkers.restored(checkpoint, round);
      shares.add(
          new RoundRunner(
              job,
              placement,
              worker,
              Collections.nCopies(job.allInputs().size(), new Thirds()),
              new PartFactory(
                  new Environment(null, null, files, files.disk, files, null),
                  written,
                  commitMarkers,
                  outputs,
                  PARTITIONS),
              Optional.empty(),
              new KeptTables(/* undoable= */ false)));
    }
  }

  RoundReport round(Consumer<Partition> kernelBody) {
    body = kernelBody;
    return run(kernel.index(), List.of());
  }

  RoundReport serve(List<RoundCommand.Call> calls) {
    return run(RoundCommand.SERVE, calls);
  }

  Step begin(int worker, int kernelIndex, List<RoundCommand.Call> calls) {
    RoundCommand command =
        new RoundCommand(
            numbered ? round : 0,
            numbered,
            kernelIndex,
            new byte[0],
            shared,
            partPrefix,
            partSuffix,
            writingRound);
    List<RoundCommand.Call> own =
        calls.stream().filter(call -> placement.ownerOf(call.partition()) == worker).toList();
    return shares
        .get(worker)
        .round(
            Wire.encode(RoundCommand.class, command),
            own.isEmpty()
                ? new byte[0]
                : Wire.encode(RoundCommand.CallList.class, new RoundCommand.CallList(own)));
  }

  private RoundReport run(int kernelIndex, List<RoundCommand.Call> calls) {
    round++;
    messages.clear();
    steps = IntStream.range(0, shares.size()).mapToObj(w -> begin(w, kernelIndex, calls)).toList();
    try {
      for (Step step : steps) {
        step.run(new FakeThreads());
        deliver(inFlight.size() / 2);
      }
      deliver(inFlight.size());
      byte[] report = steps.getFirst().finish(new FakeThreads());
      for (Step step : steps.subList(1, steps.size())) {
        report = step.combine(step.finish(new FakeThreads()), report);
      }
      RoundReport whole = Wire.decode(RoundReport.class, report);
      RoundResults.check(job, whole);
      return whole;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void deliver(int count) {
    Collections.shuffle(inFlight, random);
    for (int i = 0; i < count; i++) {
      inFlight.removeLast().run();
    }
  }

  private final class FakeThreads implements TaskThreads {
    @Override
    public int count() {
      return THREADS;
    }

    @Override
    public void forEach(int items, Work work) throws IOException {
      for (int item = 0; item < items; item++) {
        work.run(new FakeThread(threadsTakeTurns ? item % THREADS : random.nextInt(THREADS)), item);
      }
    }
  }

  private final class FakeThread implements TaskThread {
    private static final int OFFSET = 3;

    private final int index;
    private ByteBuffer message;
    private int receiver;

    FakeThread(int index) {
      this.index = index;
    }

    @Override
    public int index() {
      return index;
    }

    @Override
    public ByteBuffer message(int worker, int maxBytes) {
      if (message != null || maxBytes > MAX_MESSAGE_BYTES) {
        throw new AssertionError("a message of " + maxBytes + " bytes breaks the thread's rules");
      }
      receiver = worker;
      message = ByteBuffer.allocate(OFFSET + maxBytes).order(ByteOrder.LITTLE_ENDIAN);
      return message.position(OFFSET);
    }

    @Override
    public void send() {
      ByteBuffer sent = message.flip().position(OFFSET);
      message = null;
      byte[] copy = new byte[sent.remaining()];
      sent.get(OFFSET, copy);
      messages.add(copy);
      Step step = steps.get(receiver);
      inFlight.add(() -> step.receive(sent));
    }

    @Override
    public CompletableFuture<byte[]> ask(int worker, byte[] question) {
      questions++;
      longestQuestion = Math.max(longestQuestion, question.length);
      byte[] answer = shares.get(worker).answer(question);
      longestAnswer = Math.max(longestAnswer, answer.length);
      answeredBytes += answer.length;
      return CompletableFuture.completedFuture(answer);
    }

    @Override
    public <T> T await(CompletableFuture<T> answer) {
      return answer.join();
    }

    @Override
    public long nowNanos() {
      return files.nanos;
    }

    @Override
    public void checkAborted() {}
  }

  private static final class Thirds implements KernelInput, KeyRanges {
    @Override
    public Optional<KeyRanges> keys() {
      return Optional.of(this);
    }

    @Override
    public Views attach(OwnedTables tables, Placement placement, int worker) {
      return _ -> this;
    }

    @Override
    public Loaded load(Steps steps, Optional<Loaded> recorded) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Step step(Placement placement, int worker, byte[] common, byte[] own) {
      throw new UnsupportedOperationException();
    }

    @Override
    public long bytes() {
      return 0;
    }

    @Override
    public String name() {
      return "input";
    }

    @Override
    public int partitionOf(long id) {
      return Math.clamp(id / 3 / PAGES_EACH, 0, PARTITIONS - 1);
    }

    @Override
    public ListedKeys keysOf(int partition) {
      long[] ids =
          LongStream.range(0, PAGES_EACH).map(i -> 3 * (partition * PAGES_EACH + i)).toArray();
      return new ListedKeys(ids);
    }
  }
}
