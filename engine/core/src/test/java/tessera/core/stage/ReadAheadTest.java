package tessera.core.stage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.Closeable;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tessera.core.input.LocalFile;
import tessera.core.input.LocalFiles;
import tessera.core.input.MemoryDisk;
import tessera.core.step.Aborted;
import tessera.core.step.TaskThread;

/** Task t reads the key t of one result. */
class ReadAheadTest {
  private record Background(Closeable resource, Runnable work) {}

  private final LocalFiles files = new LocalFiles(new MemoryDisk());
  private final List<List<Integer>> fetched = new ArrayList<>();
  private final Queue<Background> background = new ArrayDeque<>();
  private final Semaphore waits = new Semaphore(0);
  private final TaskThread thread =
      (TaskThread)
          Proxy.newProxyInstance(
              TaskThread.class.getClassLoader(),
              new Class<?>[] {TaskThread.class},
              (_, method, arguments) -> {
                if (method.getName().equals("inBackground")) {
                  background.add(new Background((Closeable) arguments[0], (Runnable) arguments[1]));
                  return null;
                }
                waits.release();
                return ((CompletableFuture<?>) arguments[0]).join();
              });
  private final ReadAhead ahead =
      new ReadAhead(
          () -> files.create(1 << 20),
          (span, into, _, _) -> {
            fetched.add(span.tasks());
            return blocks(span.keys().first(), span.keys().last(), into);
          });

  @Test
  void spanIsFetchedOnceAndOnlyWhenOneOfItsTasksBegins() throws IOException {
    ahead.begin(1);
    ahead.plan(spans(3, 0, 1, 2, 3, 4, 7), 0);
    assertThat(background).isEmpty();

    for (int task : List.of(4, 3, 0, 1, 2, 7)) {
      begin(task);
      assertThat(read(ahead, task, _ -> List.of())).containsExactly((long) task);
    }
    assertThat(read(ahead, 9, _ -> blocks(9, 9, files.create()))).containsExactly(9L);
    assertThat(fetched).containsExactly(List.of(3, 4), List.of(0, 1, 2), List.of(7));
  }

  @Test
  void nextTasksAreFetchedInTheOrderOfRunningUnlessTheyWereStolen() throws IOException {
    ahead.begin(1);
    ahead.plan(spans(1, 3, 2, 4, 1, 5, 0), 2);

    begin(3);
    assertThat(fetched).containsExactly(List.of(3), List.of(2), List.of(4));
    ahead.prefetch(0, 4, span -> !span.tasks().contains(1), thread);
    runBackground();
    assertThat(fetched).containsExactly(List.of(3), List.of(2), List.of(4), List.of(5));
  }

  @Test
  void spanIsDeletedWithItsLastTaskOrWithTheStepButNeverWhileItIsRead() throws IOException {
    ahead.begin(1);
    ahead.plan(spans(2, 0, 1, 2, 3, 4, 5), 4);
    begin(0);
    assertThat(files.heapBytes()).isEqualTo(6);

    ahead.ended(0, 0);
    assertThat(files.heapBytes()).isEqualTo(6);
    ahead.ended(0, 1);
    assertThat(files.heapBytes()).isEqualTo(4);

    assertThat(read(ahead, 2, _ -> List.of())).containsExactly(2L);
    ahead.close();
    assertThat(files.heapBytes()).isEqualTo(2);
    assertThat(read(ahead, 4, _ -> blocks(4, 4, files.create()))).containsExactly(4L);
    ahead.ended(0, 2);
    assertThat(files.heapBytes()).isZero();
  }

  @Test
  void tasksFetchForThemselvesIfTheirSpanWasBrokenOff() throws IOException {
    ReadAhead broken =
        new ReadAhead(
            files::create,
            (_, _, _, _) -> {
              throw new Aborted();
            });
    broken.begin(1);
    broken.plan(spans(2, 0, 1), 0);
    broken.prefetch(0, 0, _ -> true, thread);

    assertThatThrownBy(this::runBackground).isInstanceOf(Aborted.class);
    assertThat(read(broken, 1, _ -> blocks(1, 1, files.create()))).containsExactly(1L);
  }

  @Test
  void halfOfTheTasksFetchWhileTheOthersWaitUntilOneHasAskedForAll() {
    ahead.begin(4);
    Semaphore fetching = new Semaphore(0);
    Semaphore asked = new Semaphore(0);
    Semaphore answered = new Semaphore(0);
    Function<Runnable, List<Block>> fetch =
        allAsked -> {
          fetching.release();
          asked.acquireUninterruptibly();
          allAsked.run();
          answered.acquireUninterruptibly();
          return blocks(0, 0, files.create());
        };
    List<CompletableFuture<List<Long>>> tasks = new ArrayList<>();
    while (tasks.size() < 4) {
      tasks.add(
          CompletableFuture.supplyAsync(
              () -> read(ahead, 0, fetch), task -> new Thread(task).start()));
    }
    waits.acquireUninterruptibly(2);
    fetching.acquireUninterruptibly(2);
    assertThat(fetching.availablePermits()).isZero();

    asked.release();
    fetching.acquireUninterruptibly();
    assertThat(fetching.availablePermits()).isZero();

    asked.release(3);
    answered.release(4);
    assertThat(tasks).allSatisfy(task -> assertThat(task.join()).containsExactly(0L));
  }

  private void begin(int task) throws IOException {
    ahead.prefetch(0, task, _ -> true, thread);
    runBackground();
  }

  private void runBackground() throws IOException {
    for (Background next; (next = background.poll()) != null; ) {
      try (Closeable _ = next.resource) {
        next.work.run();
      }
    }
  }

  private List<Long> read(ReadAhead from, int task, Function<Runnable, List<Block>> alone) {
    return from
        .read(task, 0, new Request.Keys(0, 0, task, task), oneSource(), thread, alone)
        .stream()
        .map(Block::first)
        .toList();
  }

  private static List<ReadAhead.Span> spans(int mostTasks, int... tasks) {
    return ReadAhead.join(
        IntStream.of(tasks)
            .mapToObj(
                task ->
                    new ReadAhead.Span(
                        0, new Work.Keys(0, 0, task, task, task), oneSource(), List.of(task)))
            .toList(),
        mostTasks);
  }

  private static List<Block> blocks(long first, long last, LocalFile into) {
    return LongStream.rangeClosed(first, last)
        .mapToObj(key -> new Block(0, 0, key, key, 0, into.append(new byte[1], 0, 1)))
        .toList();
  }

  private static BitSet oneSource() {
    return BitSet.valueOf(new long[] {1});
  }
}
