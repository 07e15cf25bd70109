package tessera.core.stage;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import tessera.core.step.Aborted;
import tessera.core.step.Step;
import tessera.core.step.Steps;
import tessera.core.step.TaskThread;
import tessera.core.step.TaskThreads;
import tessera.protocol.Placement;
import tessera.protocol.Wire;

/** Workers that run their steps side by side, with one thread each and a clock that tests set. */
final class ThreadedWorkers implements Steps {
  final AtomicLong clock = new AtomicLong();
  final AtomicLong answeredBytes = new AtomicLong();
  final List<String> notes = new ArrayList<>();

  /** Ends the epoch: every task unwinds at its next check. */
  volatile boolean aborted;

  /** If not, only results are asked for, so each task runs where it is first offered. */
  boolean sharing = true;

  /** Whether only one worker runs at a time, for as long as it can. */
  boolean inTurn;

  /** Whether tasks get threads of their own, and so can outlive the epoch. */
  boolean detaching;

  long heapBytes = 1 << 30;
  Consumer<Duration> onSleep = pause -> clock.addAndGet(pause.toNanos());
  Runnable beforeAsking = () -> {};
  int steps;
  int longestMessage;

  private final List<StageRunner> runners;
  private final Turns turns = new Turns();
  private List<Step> open = List.of();

  ThreadedWorkers(List<StageRunner> runners) {
    this.runners = runners;
  }

  @Override
  public Placement placement() {
    return new Placement(
        IntStream.range(0, runners.size()).toArray(),
        IntStream.range(0, runners.size())
            .mapToObj(worker -> new Placement.Machine("" + worker, 1, heapBytes))
            .toList());
  }

  @Override
  public void note(String message) {
    notes.add(message);
  }

  @Override
  public byte[] run(byte[] common, Map<Integer, byte[]> own) {
    steps++;
    Placement placement = placement();
    open =
        IntStream.range(0, runners.size())
            .mapToObj(
                w -> runners.get(w).step(placement, w, common, own.getOrDefault(w, new byte[0])))
            .toList();
    byte[][] reports = new byte[open.size()][];
    try {
      CompletableFuture.runAsync(inTurn ? this::runInTurn : this::runSideBySide, Runnable::run)
          .join();
    } catch (java.util.concurrent.CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
    for (int worker = 0; worker < reports.length; worker++) {
      reports[worker] = finish(open.get(worker));
    }
    byte[] report = combine(List.of(reports));
    longestMessage = Math.max(longestMessage, Math.max(common.length, report.length));
    return report;
  }

  private byte[] combine(List<byte[]> reports) {
    int half = reports.size() / 2;
    return half == 0
        ? reports.getFirst()
        : open.getFirst()
            .combine(
                combine(reports.subList(half, reports.size())), combine(reports.subList(0, half)));
  }

  private void runInTurn() {
    turns.run(open.size(), worker -> run(open.get(worker)));
  }

  private void runSideBySide() {
    CompletableFuture.allOf(
            open.stream()
                .map(
                    step ->
                        CompletableFuture.runAsync(() -> run(step), it -> new Thread(it).start()))
                .toArray(CompletableFuture[]::new))
        .join();
  }

  private void run(Step step) {
    try {
      step.run(new OneThread());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private byte[] finish(Step step) {
    try {
      return step.finish(new OneThread());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private final class OneThread implements TaskThreads, TaskThread {
    private final List<CompletableFuture<?>> background = new ArrayList<>();

    @Override
    public void inBackground(Closeable resource, Runnable work) {
      background.add(
          CompletableFuture.runAsync(
              () -> {
                try (resource) {
                  work.run();
                } catch (IOException e) {
                  throw new UncheckedIOException(e);
                }
              },
              inTurn ? Runnable::run : task -> new Thread(task).start()));
    }

    @Override
    public int count() {
      return 1;
    }

    @Override
    public void forEach(int items, TaskThreads.Work work) throws IOException {
      for (int item = 0; item < items; item++) {
        work.run(this, item);
      }
      background.forEach(CompletableFuture::join);
    }

    @Override
    public int index() {
      return 0;
    }

    @Override
    public ByteBuffer message(int worker, int maxBytes) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void send() {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<byte[]> ask(int worker, byte[] request) {
      beforeAsking.run();
      Request asked = Wire.decode(Request.class, request);
      boolean fetches = asked instanceof Request.Fetch;
      byte[] answer =
          fetches || sharing || asked instanceof Request.Finished || asked instanceof Request.Made
              ? open.get(worker).answer(request)
              : new byte[0];
      answeredBytes.addAndGet(fetches ? answer.length : 0);
      return CompletableFuture.completedFuture(answer);
    }

    @Override
    public <T> T await(CompletableFuture<T> answer) {
      return inTurn ? turns.await(answer) : answer.join();
    }

    @Override
    public Detached detach(Runnable work) {
      if (!detaching) {
        return TaskThread.super.detach(work);
      }
      CompletableFuture<Boolean> done = new CompletableFuture<>();
      Thread thread =
          Thread.ofPlatform()
              .daemon()
              .start(
                  () -> {
                    work.run();
                    done.complete(true);
                  });
      return () -> {
        thread.interrupt();
        done.join();
      };
    }

    @Override
    public void awaitDetached(CompletableFuture<?> ended) {
      while (!ended.isDone()) {
        checkAborted();
        Thread.onSpinWait();
      }
    }

    @Override
    public void checkFailed() {
      if (!detaching) {
        checkAborted();
      }
    }

    @Override
    public void sleep(Duration pause) {
      checkAborted();
      onSleep.accept(pause);
    }

    @Override
    public long nowNanos() {
      return clock.get();
    }

    @Override
    public void checkAborted() {
      if (aborted) {
        throw new Aborted();
      }
    }
  }
}
