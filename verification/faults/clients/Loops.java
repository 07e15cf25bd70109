import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;

/** Threads that each repeat one step until they are stopped. */
final class Loops {
  private final List<Thread> threads = new ArrayList<>();
  private final Random seeds;
  private volatile boolean stopped;

  Loops(long seed) {
    seeds = new Random(seed);
  }

  void start(int count, int restMillis, Consumer<Random> step) {
    for (int i = 0; i < count; i++) {
      Random random = new Random(seeds.nextLong());
      Runnable loop =
          () -> {
            while (!stopped) {
              step.accept(random);
              rest(random.nextInt(2 * restMillis));
            }
          };
      threads.add(Thread.ofPlatform().daemon().start(loop));
    }
  }

  boolean stopped() {
    return stopped;
  }

  void stop() throws InterruptedException {
    stopped = true;
    for (Thread thread : threads) {
      thread.join();
    }
  }

  static void rest(int millis) {
    try {
      Thread.sleep(millis);
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }
}
