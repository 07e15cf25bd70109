package tessera.core.stage;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tessera.core.step.TaskThread;
import tessera.protocol.Wire;

/** Eight workers of four threads share 16 tasks each, in simulated time and without backups. */
class BacklogTest {
  private static final int WORKERS = 8;
  private static final int THREADS = 4;
  private static final int TASKS = 16;
  private static final long SECOND = 1_000_000_000;

  private record Ran(int worker, int task, long startNanos, long endNanos, Backlog.Run run) {
    boolean isStolen() {
      return task / TASKS != worker;
    }
  }

  private final List<Backlog> backlogs = new ArrayList<>();
  private long now;
  private final TaskThread thread =
      (TaskThread)
          Proxy.newProxyInstance(
              TaskThread.class.getClassLoader(),
              new Class<?>[] {TaskThread.class},
              (_, method, arguments) ->
                  switch (method.getName()) {
                    case "nowNanos" -> now;
                    case "await" -> ((CompletableFuture<?>) arguments[0]).join();
                    default ->
                        CompletableFuture.completedFuture(
                            backlogs
                                .get((int) arguments[0])
                                .answer(
                                    (Request.Steal)
                                        Wire.decode(Request.class, (byte[]) arguments[1])));
                  });

  @Test
  void slowWorkerLosesItsTasksWhileTheThievesStillHaveTheirOwn() {
    List<Ran> all = run(3 * SECOND, 1.9);
    List<Ran> ofSlow = all.stream().filter(each -> each.task / TASKS == 0).toList();

    // It would otherwise begin a third task on each thread, just before the others run out.
    assertThat(ofSlow).filteredOn(Ran::isStolen).hasSizeGreaterThanOrEqualTo(TASKS / 2);
    assertThat(ofSlow).filteredOn(Ran::isStolen).allMatch(each -> each.startNanos < 10 * SECOND);
  }

  @Test
  void noTaskIsStolenEarlyFromALikeWorkerOrIfTasksAreShort() {
    assertThat(run(3 * SECOND, 1.1))
        .filteredOn(Ran::isStolen)
        .allMatch(each -> each.startNanos > 10 * SECOND);
    assertThat(run(SECOND / 10, 3))
        .filteredOn(Ran::isStolen)
        .isNotEmpty()
        .allMatch(each -> each.startNanos > SECOND / 3);
  }

  /** Worker 0 takes so many times as long. Checks that every task runs once. */
  private List<Ran> run(long taskNanos, double slowness) {
    now = 0;
    backlogs.clear();
    IntStream.range(0, WORKERS).mapToObj(BacklogTest::backlogOf).forEach(backlogs::add);
    Random random = new Random(1);
    List<Ran> all = new ArrayList<>();
    Queue<Ran> running = new PriorityQueue<>(Comparator.comparingLong(Ran::endNanos));
    for (int idle = 0; idle < WORKERS * THREADS || !running.isEmpty(); idle++) {
      int worker = idle / THREADS;
      if (worker >= WORKERS) {
        Ran ended = running.remove();
        now = ended.endNanos;
        worker = ended.worker;
        backlogs.get(worker).ended(ended.run, thread);
      }
      Optional<Backlog.Run> next = backlogs.get(worker).claim(_ -> true, List.of(true), thread);
      if (next.isPresent()) {
        double nanos = taskNanos * (worker == 0 ? slowness : 1) * random.nextDouble(0.9, 1.1);
        all.add(new Ran(worker, next.get().entry.task(), now, now + (long) nanos, next.get()));
        running.add(all.getLast());
      }
    }
    assertThat(all.stream().mapToInt(Ran::task).sorted().toArray())
        .isEqualTo(IntStream.range(0, WORKERS * TASKS).toArray());
    return all;
  }

  private static Backlog backlogOf(int worker) {
    int[] others = IntStream.range(0, WORKERS).filter(each -> each != worker).toArray();
    List<Backlog.Unclaimed> tasks =
        IntStream.range(worker * TASKS, (worker + 1) * TASKS)
            .mapToObj(
                task ->
                    new Backlog.Entry(
                        0, task, 1, new byte[0], List.of(), false, false, new Backlog.Computed()))
            .map(entry -> new Backlog.Unclaimed(entry, others))
            .toList();
    byte[] share = Wire.encode(Backlog.Share.class, new Backlog.Share(tasks, others, false));
    return new Backlog(worker, WORKERS, List.of(new Backlog.Pace()), share);
  }
}
