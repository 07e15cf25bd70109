package tessera.core.input;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import tessera.core.step.Step;
import tessera.core.step.TaskThread;
import tessera.core.step.TaskThreads;
import tessera.protocol.Activity;
import tessera.protocol.Wire;

/**
 * One worker's part in a {@link Scan}: its threads claim splits until none is left. A table
 * supplies {@link #read}. If that sends messages, it also overrides {@link #receive}.
 */
public abstract class ScanStep implements Step {
  /** Of a split that has not been read. No {@code int} has this value. */
  public static final long UNKNOWN_CHECKSUM = 1L << Integer.SIZE;

  /**
   * A split to read.
   *
   * @param index its position in {@link Scan#splits}
   * @param input see {@link Scan#inputOf}
   * @param checksum what the first read found, if this is a later one
   */
  public record Task(int index, int input, Split split, long checksum) {
    public boolean isFirstRead() {
      return checksum == UNKNOWN_CHECKSUM;
    }

    /** Throws if an earlier read found other bytes. */
    public void verify(long found) {
      if (!isFirstRead() && found != checksum) {
        throw Scan.changed(split.location());
      }
    }
  }

  /** What reading a split found. The report is the table's own, and small. */
  public record Outcome(long checksum, BadRecords badRecords, byte[] report) {}

  record Done(int split, int worker, long nanos, Outcome outcome) {
    private Done withExamplesAmong(Set<BadRecords.Example> shown) {
      BadRecords all = outcome.badRecords;
      var kept =
          new BadRecords(all.count(), all.examples().stream().filter(shown::contains).toList());
      return new Done(split, worker, nanos, new Outcome(outcome.checksum, kept, outcome.report));
    }
  }

  /**
   * What workers have read, as far as it fits in a message.
   *
   * @param end the first split that is left for a further report, or {@link #WHOLE}
   */
  record Report(List<Done> splits, Map<Integer, byte[]> workers, int end) {
    static final int WHOLE = Integer.MAX_VALUE;

    private static final int MAX_BYTES = 16 << 20;

    /** At most what a split takes besides its table's own report. */
    private static final int BYTES_EACH = 48;

    /** Of the splits before the end, takes the first that fit, and only the examples that count. */
    private static Report of(List<Done> splits, Map<Integer, byte[]> workers, int end) {
      List<Done> taken = new ArrayList<>();
      BadRecords bad = BadRecords.NONE;
      long bytes = 0;
      int cut = end;
      for (Done each : splits.stream().sorted(Comparator.comparingInt(Done::split)).toList()) {
        if (each.split >= end || bytes > MAX_BYTES) {
          cut = Math.min(end, each.split);
          break;
        }
        taken.add(each);
        bytes += BYTES_EACH + each.outcome.report.length;
        bad =
            each.outcome.badRecords.examples().isEmpty() ? bad : bad.with(each.outcome.badRecords);
      }
      Set<BadRecords.Example> shown = Set.copyOf(bad.examples());
      taken.replaceAll(each -> each.withExamplesAmong(shown));
      return new Report(taken, workers, cut);
    }

    private Report with(Report other) {
      Map<Integer, byte[]> all = new TreeMap<>(workers);
      all.putAll(other.workers);
      List<Done> both = Stream.concat(splits.stream(), other.splits.stream()).toList();
      return of(both, all, Math.min(end, other.end));
    }
  }

  private final int worker;
  private final SplitQueue queue;
  private final List<Done> done = new ArrayList<>();

  /** The arguments are those of {@link tessera.core.step.InputTable#step}. */
  protected ScanStep(int worker, byte[] own) {

    this.worker = worker;
    queue = new SplitQueue(worker, own);
  }

  /** Reads one split. Called on several threads at once. */
  protected abstract Outcome read(Task task, TaskThread thread) throws IOException;

  /** How many splits may be read at once. */
  protected int maxThreads() {
    return Integer.MAX_VALUE;
  }

  /** Called when this worker has read its last split. It may still send messages. */
  protected void flush(TaskThreads threads) throws IOException {}

  /** Takes the place of {@link Step#finish}, and returns this worker's own report. */
  protected byte[] complete(TaskThreads threads) throws IOException {
    return new byte[0];
  }

  @Override
  public final void run(TaskThreads threads) throws IOException {
    threads.forEach(Math.min(threads.count(), maxThreads()), (thread, _) -> readAll(thread));
    flush(threads);
  }

  private void readAll(TaskThread thread) throws IOException {
    for (Optional<Task> next = queue.claim(thread); next.isPresent(); next = queue.claim(thread)) {
      thread.checkAborted();
      long startNanos = thread.nowNanos();
      Outcome outcome = read(next.get(), thread);
      next.get().verify(outcome.checksum);
      synchronized (done) {
        done.add(new Done(next.get().index, worker, thread.nowNanos() - startNanos, outcome));
      }
    }
  }

  @Override
  public final byte[] answer(byte[] request) {
    return queue.answer(request);
  }

  @Override
  public Optional<Activity> activity() {
    return Optional.of(Activity.of("reading input").withPercent(queue.percentClaimed()));
  }

  @Override
  public final byte[] finish(TaskThreads threads) throws IOException {
    byte[] own = complete(threads);
    return Wire.encode(Report.class, Report.of(done, Map.of(worker, own), Report.WHOLE));
  }

  @Override
  public final Step continueReport(byte[] position) {
    int from = Wire.decode(Integer.class, position);
    List<Done> rest = done.stream().filter(each -> each.split >= from).toList();
    return Step.reporting(Report.class, Report.of(rest, Map.of(), Report.WHOLE), Report::with);
  }

  @Override
  public final byte[] combine(byte[] report, byte[] other) {
    return Wire.combine(Report.class, report, other, Report::with);
  }
}
