package tessera.core.metadata;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Supplier;
import tessera.core.rpc.RequestClient;
import tessera.core.spi.MetadataStore.Copies;
import tessera.protocol.Member;
import tessera.protocol.Message.Heartbeat;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.spi.Scheduler;

/**
 * Lets a later leader notice that writes were lost which only two of three controllers had. The
 * third controller cannot know what it has missed. So whenever a controller falls behind, writes
 * wait until some workers have saved a version that it lacks as their high-water marks. That costs
 * one wait for each such event, and nothing with five controllers. Runs on the event loop.
 *
 * <pre>
 * open --a write lacks its third disk, and a controller has fallen behind since the last mark-->
 * marking: one more write, whose version goes to workers --they have saved it--> open
 * </pre>
 */
public final class RollbackMarks {
  private static final int ASKED = 5;
  private static final int ENOUGH = 3;

  /** How long the other workers are awaited once one has saved the mark. */
  private static final Duration PATIENCE = Duration.ofMillis(200);

  private final Scheduler scheduler;
  private final RequestClient requests;
  private final Supplier<List<Heartbeat>> workers;
  private final Queue<Runnable> held = new ArrayDeque<>();
  private long markedDepartures = -1;
  private boolean marking;

  /** {@code workers} gives the latest heartbeat of each worker that may be asked. */
  public RollbackMarks(
      Scheduler scheduler, RequestClient requests, Supplier<List<Heartbeat>> workers) {
    this.scheduler = scheduler;
    this.requests = requests;
    this.workers = workers;
  }

  /** Runs the action of a write that the store has done, after those of earlier writes. */
  void release(Term term, Runnable action) {
    held.add(action);
    review(term);
  }

  private void review(Term term) {
    if (marking) {
      return;
    }
    Optional<Copies> copies = term.copies().filter(Copies::areTooFew);
    if (copies.isPresent() && copies.get().departures() != markedDepartures) {
      marking = true;
      markedDepartures = copies.get().departures();
      term.advance(() -> new Marking(term).start());
    } else {
      while (!held.isEmpty()) {
        held.remove().run();
      }
    }
  }

  /** One version on its way to workers. Without a worker that can save it, writes go on. */
  private final class Marking {
    private final Term term;
    private int unanswered;
    private int saved;
    private boolean over;

    Marking(Term term) {
      this.term = term;
    }

    void start() {
      // A mark that shows this store to be old must not be written over.
      List<Member> asked =
          workers.get().stream()
              .filter(each -> each.diskProblem().isEmpty() && !term.isBehind(each))
              .map(Heartbeat::worker)
              .limit(ASKED)
              .toList();
      unanswered = asked.size();
      asked.forEach(
          worker ->
              requests.ask(
                  worker.address(), new Request.SaveMark(worker, term.version()), this::answered));
      if (asked.isEmpty()) {
        end();
      }
    }

    private void answered(Reply reply) {
      if (reply instanceof Reply.Accepted && ++saved == 1) {
        scheduler.schedule(PATIENCE, this::end);
      }
      if (--unanswered == 0 || saved == ENOUGH) {
        end();
      }
    }

    private void end() {
      if (!over) {
        over = true;
        marking = false;
        review(term);
      }
    }
  }
}
