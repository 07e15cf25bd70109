package tessera.server.warmup;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.core.spi.Environment;
import tessera.formats.Storage;
import tessera.protocol.spi.Scheduler;

/**
 * Runs a {@link SampleJob} in an executor that has yet to take part in an epoch, on processors that
 * nobody else wants. As soon as there are any, it loads the client of HDFS, which is a quarter of
 * what a small job would spend on cold code. Runs on the executor's event loop.
 *
 * <pre>
 * waiting --the machine has been quiet for a while--> running --the job has ended--> over
 *    ^-----------other processes use half of its cores----'
 * any state --an epoch begins--> over
 * </pre>
 */
public final class IdleWarmup {
  private static final Logger LOG = LoggerFactory.getLogger(IdleWarmup.class);

  /**
   * Much less leaves many loops to be compiled again, and a second run settles what the first has.
   */
  private static final long LINKS = 5_000_000;

  private static final int RUNS = 2;

  /** Such a heap might not hold the job, and is often one of many on its machine. */
  private static final long SMALL_HEAP_BYTES = 1L << 30;

  private static final Duration SAMPLE = Duration.ofMillis(500);

  /** A process that was started for a job has that by now. */
  private static final int QUIET_SAMPLES = 10;

  /** Workers that share a machine give way to each other, and then return at different times. */
  private static final int MOST_SAMPLES_TO_RETURN = 40;

  private static final int MOST_ATTEMPTS = 3;

  /** The job's event loop holds on to it for a moment. */
  private static final Duration UNTIL_GARBAGE = Duration.ofSeconds(2);

  /** One attempt. */
  interface Work {
    /**
     * Returns at once. The future completes when none of its tasks is left, with false if it was
     * stopped.
     */
    CompletableFuture<Boolean> start();

    /** Its tasks end as they would with an epoch. */
    void stop();
  }

  /** Running totals of the time, and of the cores' time that was idle or this process's own. */
  private record Usage(long nanos, long spareNanos) {}

  private final Scheduler scheduler;
  private final int cores;
  private final LongSupplier ownNanos;
  private final Supplier<Work> work;
  private @Nullable Runnable loadLibraries;
  private @Nullable Work running;
  private boolean over;
  private boolean hasRealWork;
  private int samplesToWait = QUIET_SAMPLES;
  private int attempts;

  IdleWarmup(Scheduler scheduler, int cores, LongSupplier ownNanos, Supplier<Work> work) {
    this.scheduler = scheduler;
    this.cores = cores;
    this.ownNanos = ownNanos;
    this.work = work;
  }

  /** For the executor that this process is. */
  public static IdleWarmup of(Environment environment) {
    Runtime runtime = Runtime.getRuntime();
    IdleWarmup warmup =
        new IdleWarmup(
            environment.scheduler(),
            runtime.availableProcessors(),
            () -> ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toNanos(),
            () -> new SampleJob(environment.disk(), environment.jobs(), LINKS, RUNS));
    warmup.loadLibraries =
        () -> {
          // A job that uses HDFS meets the same failure, and reports it.
          var _ = Storage.warmUpHdfs();
        };
    warmup.over = runtime.maxMemory() <= SMALL_HEAP_BYTES;
    return warmup;
  }

  /** Whether the calling thread belongs to a sample job, whose log is of no use to anyone. */
  public static boolean ownsThread() {
    return SampleJob.ownsThread();
  }

  public void start() {
    sampleLater(new Usage(0, 0));
  }

  /** Gives the process over to real work, for good. */
  public void end() {
    hasRealWork = true;
    over = true;
    giveWay();
  }

  private void sampleLater(Usage before) {
    if (!over) {
      scheduler.schedule(SAMPLE, () -> sample(before));
    }
  }

  private void sample(Usage before) {
    if (over) {
      return;
    }
    Usage now =
        new Usage(scheduler.nowNanos(), scheduler.idleProcessorNanos() + ownNanos.getAsLong());
    double spareCores = (double) (now.spareNanos - before.spareNanos) / (now.nanos - before.nanos);
    if (spareCores < cores / 2.0) {
      giveWay();
    } else if (loadLibraries != null && samplesToWait < QUIET_SAMPLES) {
      loadLibraries.run();
      loadLibraries = null;
    } else if (running == null && --samplesToWait <= 0) {
      begin();
    }
    sampleLater(now);
  }

  private void giveWay() {
    if (running != null) {
      running.stop();
    }
  }

  private void begin() {
    attempts++;
    long startNanos = scheduler.nowNanos();
    running = work.get();
    var _ =
        running
            .start()
            .whenComplete((done, thrown) -> scheduler.post(() -> ended(done, thrown, startNanos)));
  }

  private void shrinkIfIdle() {
    if (!hasRealWork) {
      scheduler.shrinkHeap();
    }
  }

  private void ended(@Nullable Boolean done, @Nullable Throwable thrown, long startNanos) {
    running = null;
    if (!over) {
      scheduler.schedule(UNTIL_GARBAGE, this::shrinkIfIdle);
    }
    if (thrown != null) {
      LOG.info(
          "the warm-up has failed, so the first job will start more slowly: {}", thrown.toString());
    } else if (Boolean.TRUE.equals(done)) {
      LOG.info("warmed up in {} ms", (scheduler.nowNanos() - startNanos) / 1_000_000);
    }
    over |= !Boolean.FALSE.equals(done) || attempts == MOST_ATTEMPTS;
    samplesToWait = ThreadLocalRandom.current().nextInt(QUIET_SAMPLES, MOST_SAMPLES_TO_RETURN);
  }
}
