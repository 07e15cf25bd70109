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
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import tessera.core.stage.Requests;
import tessera.core.stage.Turns;
import tessera.core.step.Aborted;
import tessera.core.step.Step;
import tessera.core.step.Steps;
import tessera.core.step.TaskThread;
import tessera.core.step.TaskThreads;
import tessera.graph.load.GraphTable;
import tessera.protocol.Placement;

/**
 * One epoch, a worker at a time: messages arrive in random order, and it can end after any work
 * item.
 */
public final class FakeSteps implements Steps {
  static final int THREADS = 3;

  /** Makes a worker's part in a step. */
  public interface Participant {
    Step step(Placement placement, int worker, byte[] common, byte[] own) throws IOException;
  }

  private record Message(int worker, ByteBuffer bytes) {}

  final List<GraphTable> workers;
  public long heapBytes = 1L << 32;
  public boolean ownHosts;
  public long itemsLeft = Long.MAX_VALUE;

  /** The epoch also ends, in the middle of an item, after so many checks. */
  long checksLeft = Long.MAX_VALUE;

  long remoteBytes;

  /** What the driver has said that it does. */
  final List<String> activities = new ArrayList<>();

  /** Whether workers answer thieves. They run in turn, so the first steals all that it may. */
  public boolean stealing;

  private final List<Participant> participants;
  private final int[] owners;
  private final Random random;
  private final Turns turns = new Turns();
  private List<Step> steps = List.of();
  private final List<Message> inFlight = new ArrayList<>();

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
    return new Placement(
        owners,
        IntStream.range(0, participants.size())
            .mapToObj(
                worker ->
                    new Placement.Machine(ownHosts ? "host" + worker : "host", THREADS, heapBytes))
            .toList());
  }

  @Override
  public void doing(String activity) {
    activities.add(activity);
  }

  @Override
  public byte[] run(byte[] common, Map<Integer, byte[]> own) {
    return run(
        worker -> {
          try {
            byte[] told = own.getOrDefault(worker, new byte[0]);
            return participants.get(worker).step(placement(), worker, common, told);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  byte[] run(IntFunction<Step> make) {
    steps = IntStream.range(0, participants.size()).mapToObj(make).toList();
    turns.run(steps.size(), this::runOn);
    try {
      Collections.shuffle(inFlight, random);
      inFlight.forEach(message -> steps.get(message.worker()).receive(message.bytes()));
      inFlight.clear();
      byte[] report = steps.getFirst().finish(new FakeThreads(0));
      for (int worker = 1; worker < steps.size(); worker++) {
        Step step = steps.get(worker);
        report = step.combine(step.finish(new FakeThreads(worker)), report);
      }
      return report;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void runOn(int worker) {
    try {
      steps.get(worker).run(new FakeThreads(worker));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Threads that make ready for a move, and whose requests are answered by a function. */
  TaskThreads besideSteps(UnaryOperator<byte[]> giver) {
    return new FakeThreads(0) {
      @Override
      public CompletableFuture<byte[]> ask(int other, byte[] request) {
        return CompletableFuture.completedFuture(giver.apply(request));
      }
    };
  }

  private class FakeThreads implements TaskThreads, TaskThread {
    private final int worker;
    private int index;

    FakeThreads(int worker) {
      this.worker = worker;
    }

    @Override
    public int count() {
      return THREADS;
    }

    @Override
    public void forEach(int items, Work work) throws IOException {
      for (int item = 0; item < items; item++) {
        if (itemsLeft-- <= 0) {
          throw new Aborted();
        }
        index = random.nextInt(THREADS);
        work.run(this, item);
      }
    }

    @Override
    public int index() {
      return index;
    }

    @Override
    public ByteBuffer message(int to, int maxBytes) {
      if (maxBytes > MAX_MESSAGE_BYTES) {
        throw new AssertionError("a message of " + maxBytes + " bytes");
      }
      inFlight.add(new Message(to, ByteBuffer.allocate(maxBytes).order(ByteOrder.LITTLE_ENDIAN)));
      return inFlight.getLast().bytes();
    }

    @Override
    public void send() {
      int bytes = inFlight.getLast().bytes().flip().remaining();
      remoteBytes += inFlight.getLast().worker() == worker ? 0 : bytes;
    }

    @Override
    public CompletableFuture<byte[]> ask(int other, byte[] request) {
      Step step = steps.get(other);
      boolean forTask = Requests.isForTask(step, request);
      byte[] answer = stealing || !forTask ? step.answer(request) : new byte[0];
      remoteBytes += forTask || other == worker ? 0 : answer.length;
      return CompletableFuture.completedFuture(answer);
    }

    @Override
    public <T> T await(CompletableFuture<T> answer) {
      return turns.await(answer);
    }

    @Override
    public long nowNanos() {
      return 0;
    }

    @Override
    public void checkAborted() {
      if (checksLeft-- <= 0) {
        throw new Aborted();
      }
    }
  }
}
