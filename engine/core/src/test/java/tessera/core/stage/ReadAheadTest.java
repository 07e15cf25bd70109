package tessera.core.stage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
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
  private final LocalFile file = new LocalFiles(new MemoryDisk()).create();
  private final List<Integer> spanSizes = new ArrayList<>();
  private final Semaphore waits = new Semaphore(0);
  private final TaskThread thread =
      (TaskThread)
          Proxy.newProxyInstance(
              TaskThread.class.getClassLoader(),
              new Class<?>[] {TaskThread.class},
              (_, _, arguments) -> {
                waits.release();
                return ((CompletableFuture<?>) arguments[0]).join();
              });

  @Test
  void spanIsFetchedOnceAndOnlyWhenOneOfItsTasksAsks() {
    ReadAhead ahead =
        new ReadAhead(
            file,
            (span, _, _) -> {
              spanSizes.add(span.tasks());
              return blocks(span.keys().first(), span.keys().last());
            });
    ahead.begin(spans(3, 0, 1, 2, 3, 4, 7), 1);
    assertThat(spanSizes).isEmpty();

    for (int task : List.of(4, 3, 0, 1, 2)) {
      assertThat(read(ahead, task, List::of)).containsExactly((long) task);
    }
    assertThat(read(ahead, 7, () -> blocks(7, 7))).containsExactly(7L);
    assertThat(spanSizes).containsExactly(2, 3);
  }

  @Test
  void tasksFetchForThemselvesIfTheOneThatBeganTheirSpanIsCancelled() {
    ReadAhead ahead =
        new ReadAhead(
            file,
            (_, _, _) -> {
              throw new Aborted();
            });
    ahead.begin(spans(2, 0, 1), 1);

    assertThatThrownBy(() -> read(ahead, 0, List::of)).isInstanceOf(Aborted.class);
    assertThat(read(ahead, 1, () -> blocks(1, 1))).containsExactly(1L);
  }

  @Test
  void halfOfTheTasksFetchWhileTheOthersWaitForTheirTurn() {
    ReadAhead ahead = new ReadAhead(file, (_, _, _) -> List.of());
    ahead.begin(List.of(), 4);
    Semaphore fetching = new Semaphore(0);
    Semaphore answered = new Semaphore(0);
    Supplier<List<Block>> fetch =
        () -> {
          fetching.release();
          answered.acquireUninterruptibly();
          return blocks(0, 0);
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

    answered.release(4);
    assertThat(tasks).allSatisfy(task -> assertThat(task.join()).containsExactly(0L));
  }

  private List<Long> read(ReadAhead ahead, int task, Supplier<List<Block>> alone) {
    return ahead.read(0, new Request.Keys(0, 0, task, task), oneSource(), thread, alone).stream()
        .map(Block::first)
        .toList();
  }

  private static List<ReadAhead.Span> spans(int mostTasks, int... tasks) {
    return ReadAhead.join(
        IntStream.of(tasks)
            .mapToObj(
                task ->
                    new ReadAhead.Span(0, new Work.Keys(0, 0, task, task, task), oneSource(), 1)),
        mostTasks);
  }

  private List<Block> blocks(long first, long last) {
    return LongStream.rangeClosed(first, last)
        .mapToObj(key -> new Block(0, 0, key, key, 0, file.wrap(new byte[1])))
        .toList();
  }

  private static BitSet oneSource() {
    return BitSet.valueOf(new long[] {1});
  }
}
