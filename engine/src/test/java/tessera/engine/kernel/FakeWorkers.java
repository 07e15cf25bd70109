package tessera.engine.kernel;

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
import tessera.api.Kernel;
import tessera.api.Keys;
import tessera.api.Output;
import tessera.api.Partition;
import tessera.api.Tables;
import tessera.engine.job.Arguments;
import tessera.engine.job.Declarations;
import tessera.engine.job.RoundOrder;
import tessera.engine.job.RoundReport;
import tessera.engine.kernel.part.Parts;
import tessera.engine.kernel.part.WrittenParts;
import tessera.engine.step.Lane;
import tessera.engine.step.Lanes;
import tessera.engine.step.Placement;
import tessera.engine.step.Share;
import tessera.engine.step.Step;
import tessera.engine.step.Steps;
import tessera.engine.table.HeldTables;
import tessera.engine.table.KeyRanges;
import tessera.engine.table.ListedKeys;
import tessera.engine.wire.Wire;

/**
 * Workers' shares on one thread. Parcels arrive late and shuffled, and the heap is so small that
 * updates leave before their round ends. The keys of any input table are the multiples of 3.
 */
final class FakeWorkers {
  static final int PARTITIONS = 6;
  static final int PAGES_EACH = 150;
  private static final int LANES = 2;

  final Declarations job;
  final OutputFiles files = new OutputFiles();
  final List<Share> shares = new ArrayList<>();
  final List<byte[]> parcels = new ArrayList<>();
  Placement placement;
  int questions;
  int longestQuestion;
  int longestAnswer;
  Output.Format format = Output.Format.TEXT;
  String partSuffix = ".txt";
  int writingRound;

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
    this.heapBytes = heapBytes;
    job =
        new Declarations(
            (tables, _) -> {
              declare.accept(tables);
              kernel = tables.kernel("any", partition -> body.accept(partition));
              return _ -> {};
            },
            new Arguments(List.of(), "/"));
    startEpoch(workers);
  }

  /** Declares an input table, and returns dense keys over it. */
  static Keys denseKeys(Tables tables) {
    return new Keys.Dense(tables.points("input", "unread"));
  }

  void startEpoch(int workers) {
    placement =
        new Placement(
            IntStream.range(0, PARTITIONS).map(p -> (p + (int) round) % workers).toArray(),
            Collections.nCopies(workers, new Placement.Machine("host", LANES, heapBytes)));
    shares.clear();
    for (int worker = 0; worker < workers; worker++) {
      shares.add(
          new TableShare(
              new Workshop(
                  job,
                  placement,
                  worker,
                  Collections.nCopies(job.allInputs().size(), new Thirds())),
              new Parts(files, format, Output.Compression.NONE, files, written)));
    }
  }

  RoundReport round(Consumer<Partition> kernelBody) {
    body = kernelBody;
    return run(kernel.index(), List.of());
  }

  RoundReport serve(List<RoundOrder.Call> calls) {
    return run(RoundOrder.SERVE, calls);
  }

  Step begin(int worker, int kernelIndex, List<RoundOrder.Call> calls) {
    RoundOrder order =
        new RoundOrder(
            round, kernelIndex, new byte[0], Map.of(), "part-", partSuffix, writingRound);
    List<RoundOrder.Call> own =
        calls.stream().filter(call -> placement.ownerOf(call.partition()) == worker).toList();
    return shares
        .get(worker)
        .round(
            Wire.encode(RoundOrder.class, order),
            own.isEmpty()
                ? new byte[0]
                : Wire.encode(RoundOrder.Calls.class, new RoundOrder.Calls(own)));
  }

  private RoundReport run(int kernelIndex, List<RoundOrder.Call> calls) {
    round++;
    parcels.clear();
    steps = IntStream.range(0, shares.size()).mapToObj(w -> begin(w, kernelIndex, calls)).toList();
    try {
      for (Step step : steps) {
        step.send(new FakeLanes());
        deliver(inFlight.size() / 2);
      }
      deliver(inFlight.size());
      byte[] report = steps.getFirst().finish(new FakeLanes());
      for (Step step : steps.subList(1, steps.size())) {
        report = step.combine(step.finish(new FakeLanes()), report);
      }
      RoundReport whole = Wire.decode(RoundReport.class, report);
      Outcomes.check(job, whole);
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

  private final class FakeLanes implements Lanes {
    @Override
    public int count() {
      return LANES;
    }

    @Override
    public void forEach(int items, Work work) throws IOException {
      for (int item = 0; item < items; item++) {
        work.run(new FakeLane(random.nextInt(LANES)), item);
      }
    }
  }

  private final class FakeLane implements Lane {
    private static final int OFFSET = 3;

    private final int index;
    private ByteBuffer parcel;
    private int receiver;

    FakeLane(int index) {
      this.index = index;
    }

    @Override
    public int index() {
      return index;
    }

    @Override
    public ByteBuffer parcel(int worker, int maxBytes) {
      if (parcel != null || maxBytes > MAX_PARCEL_BYTES) {
        throw new AssertionError("a parcel of " + maxBytes + " bytes breaks the lane's rules");
      }
      receiver = worker;
      parcel = ByteBuffer.allocate(OFFSET + maxBytes).order(ByteOrder.LITTLE_ENDIAN);
      return parcel.position(OFFSET);
    }

    @Override
    public void send() {
      ByteBuffer sent = parcel.flip().position(OFFSET);
      parcel = null;
      byte[] copy = new byte[sent.remaining()];
      sent.get(OFFSET, copy);
      parcels.add(copy);
      Step step = steps.get(receiver);
      inFlight.add(() -> step.receive(sent));
    }

    @Override
    public CompletableFuture<byte[]> ask(int worker, byte[] question) {
      questions++;
      longestQuestion = Math.max(longestQuestion, question.length);
      byte[] answer = shares.get(worker).answer(question);
      longestAnswer = Math.max(longestAnswer, answer.length);
      return CompletableFuture.completedFuture(answer);
    }

    @Override
    public byte[] await(CompletableFuture<byte[]> answer) {
      return answer.join();
    }

    @Override
    public long nowNanos() {
      return 0;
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
    public Views attach(HeldTables tables, Placement placement, int worker) {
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
