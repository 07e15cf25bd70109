package tessera.graph.view;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import tessera.engine.step.Aborted;
import tessera.engine.step.Lane;
import tessera.engine.step.Lanes;
import tessera.engine.step.Placement;
import tessera.engine.step.Step;
import tessera.engine.step.Steps;

/**
 * One epoch on one thread: parcels pass relays in random order, and it can end after any work item.
 */
public final class FakeSteps implements Steps {
  static final int LANES = 3;

  /** Makes a worker's part in a step. */
  public interface Participant {
    Step step(Placement placement, int worker, byte[] common, byte[] own);
  }

  private record Parcel(int sender, int worker, ByteBuffer bytes) {}

  final List<GraphTable> workers;
  public long heapBytes = 1L << 32;
  public long itemsLeft = Long.MAX_VALUE;
  long remoteBytes;

  /** How many workers share a relay. */
  int rowLength = 3;

  long heldBytes;
  long releasedBytes;

  private final List<Participant> participants;
  private final int[] owners;
  private final Random random;
  private final List<Parcel> inFlight = new ArrayList<>();

  FakeSteps(List<GraphTable> workers, int[] owners, Random random) {
    this(workers, workers.stream().<Participant>map(table -> table::step).toList(), owners, random);
  }

  private FakeSteps(
      List<GraphTable> workers, List<Participant> participants, int[] owners, Random random) {
    this.workers = workers;
    this.participants = participants;
    this.owners = owners;
    this.random = random;
  }

  /** For steps that are not those of a graph's table. */
  public static FakeSteps among(List<Participant> participants, int[] owners, Random random) {
    return new FakeSteps(List.of(), participants, owners, random);
  }

  @Override
  public Placement placement() {
    Placement.Machine machine = new Placement.Machine("host", LANES, heapBytes);
    return new Placement(owners, Collections.nCopies(participants.size(), machine));
  }

  @Override
  public byte[] run(byte[] common, Map<Integer, byte[]> own) {
    return run(
        worker ->
            participants
                .get(worker)
                .step(placement(), worker, common, own.getOrDefault(worker, new byte[0])));
  }

  byte[] run(IntFunction<Step> make) {
    List<Step> steps = IntStream.range(0, participants.size()).mapToObj(make).toList();
    try {
      for (int worker = 0; worker < steps.size(); worker++) {
        steps.get(worker).send(new FakeLanes(worker));
      }
      Collections.shuffle(inFlight, random);
      inFlight.removeIf(parcel -> isHeld(parcel, steps));
      long sentBytes = remoteBytes;
      for (int worker = 0; worker < steps.size(); worker++) {
        steps.get(worker).release(new FakeLanes(worker));
      }
      releasedBytes += remoteBytes - sentBytes;
      inFlight.forEach(parcel -> steps.get(parcel.worker()).receive(parcel.bytes()));
      inFlight.clear();
      byte[] report = steps.getFirst().finish(new FakeLanes(0));
      for (int worker = 1; worker < steps.size(); worker++) {
        Step step = steps.get(worker);
        report = step.combine(step.finish(new FakeLanes(worker)), report);
      }
      return report;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean isHeld(Parcel parcel, List<Step> steps) {
    int relay = parcel.sender() / rowLength * rowLength + parcel.worker() % rowLength;
    if (relay >= steps.size() || relay == parcel.sender() || relay == parcel.worker()) {
      return false;
    }
    ByteBuffer offered = parcel.bytes().duplicate().order(ByteOrder.LITTLE_ENDIAN);
    boolean held = steps.get(relay).hold(offered, random.nextInt(LANES));
    heldBytes += held ? parcel.bytes().remaining() : 0;
    return held;
  }

  private final class FakeLanes implements Lanes, Lane {
    private final int worker;
    private int index;

    FakeLanes(int worker) {
      this.worker = worker;
    }

    @Override
    public int count() {
      return LANES;
    }

    @Override
    public void forEach(int items, Work work) throws IOException {
      for (int item = 0; item < items; item++) {
        if (itemsLeft-- <= 0) {
          throw new Aborted();
        }
        index = random.nextInt(LANES);
        work.run(this, item);
      }
    }

    @Override
    public int index() {
      return index;
    }

    @Override
    public ByteBuffer parcel(int to, int maxBytes) {
      if (maxBytes > MAX_PARCEL_BYTES) {
        throw new AssertionError("a parcel of " + maxBytes + " bytes");
      }
      inFlight.add(
          new Parcel(worker, to, ByteBuffer.allocate(maxBytes).order(ByteOrder.LITTLE_ENDIAN)));
      return inFlight.getLast().bytes();
    }

    @Override
    public void send() {
      int bytes = inFlight.getLast().bytes().flip().remaining();
      remoteBytes += inFlight.getLast().worker() == worker ? 0 : bytes;
    }

    @Override
    public CompletableFuture<byte[]> ask(int other, byte[] question) {
      throw new UnsupportedOperationException();
    }

    @Override
    public byte[] await(CompletableFuture<byte[]> answer) {
      throw new UnsupportedOperationException();
    }

    @Override
    public long nowNanos() {
      return 0;
    }

    @Override
    public void checkAborted() {}
  }
}
