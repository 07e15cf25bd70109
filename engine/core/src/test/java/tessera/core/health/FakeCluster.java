package tessera.core.health;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import tessera.core.store.Holders;
import tessera.core.store.Store;
import tessera.core.task.TickClock;
import tessera.core.task.Ticks;
import tessera.protocol.Activity;
import tessera.protocol.DiskSpace;
import tessera.protocol.Health;
import tessera.protocol.Identity;
import tessera.protocol.JobSpec;
import tessera.protocol.Member;
import tessera.protocol.Message;
import tessera.protocol.Processes;

/** A ledger that is fed by hand, with the samples of one job. */
public final class FakeCluster {
  static final long HEAP_BYTES = 1000;
  static final long SAMPLE_NANOS = 500_000_000;
  static final int SAMPLE_TICKS = 5;
  private static final long JOB = 1;

  final TickClock clock = new TickClock();
  final FailureDetector failureDetector = new FailureDetector();
  final HealthLedger ledger = new HealthLedger(failureDetector, clock);
  private long nowNanos;

  static Member worker(String name) {
    return new Member(name, 1, name + ":1", "", 1, HEAP_BYTES);
  }

  static List<Member> workers(int count) {
    return IntStream.range(0, count).mapToObj(number -> worker("w" + number)).toList();
  }

  /** A sample of a machine that gets all the processor time it asks for, and moves nothing. */
  static Health sample(long number, double busy, long roundTripMillis) {
    long nanos = (long) (busy * SAMPLE_NANOS);
    return new Health(
        number,
        SAMPLE_NANOS,
        new Health.Usage(nanos, nanos),
        Health.Usage.NONE,
        roundTripMillis * 1_000_000,
        0,
        0);
  }

  /** A store on these workers, all alive. */
  public Store storeOn(List<String> names) {
    names.forEach(name -> report(worker(name), Health.UNKNOWN, false, 0));
    return new Store(
        clock,
        new Holders(failureDetector, List::of),
        ledger,
        new AtomicLong()::incrementAndGet,
        64);
  }

  JobHealth newJob(boolean serves) {
    return new JobHealth(ledger, JOB, JobSpec.DEFAULT_MEMORY, serves);
  }

  void tick() {
    nowNanos += Ticks.LENGTH.toNanos();
    clock.advance(nowNanos);
    ledger.tick();
  }

  void pauseLeader(long nanos) {
    nowNanos += nanos;
  }

  void report(Member worker, Health health, boolean contended, long tableBytes) {
    Message.JobProgress progress =
        new Message.JobProgress(
            JOB,
            1,
            0,
            Activity.NONE,
            List.of(),
            health,
            Map.of("table", tableBytes),
            tableBytes,
            List.of(),
            List.of(),
            "",
            0,
            0,
            Optional.empty());
    failureDetector.heard(
        new Message.Heartbeat(
            worker,
            Identity.ANY_NODE,
            clock.now(),
            1,
            "",
            new Processes(
                List.of(),
                0,
                0,
                0,
                contended,
                List.of(
                    new Processes.Report(
                        JOB, 1, true, false, Optional.empty(), false, false, Optional.empty()))),
            new Message.MetadataVersion(1, 1, 1),
            Message.MetadataVersion.NONE,
            0,
            List.of(progress),
            List.of(),
            "",
            Optional.empty(),
            Map.of(),
            /* machine= */ 0,
            DiskSpace.UNKNOWN));
  }
}
