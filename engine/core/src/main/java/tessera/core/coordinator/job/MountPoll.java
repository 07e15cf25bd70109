package tessera.core.coordinator.job;

import java.util.List;
import java.util.function.Consumer;
import tessera.core.health.FailureDetector;
import tessera.core.rpc.RequestClient;
import tessera.protocol.Member;
import tessera.protocol.Reply;
import tessera.protocol.Request;

/**
 * Asks a few workers whether they find files where the leader finds none, for a job that has no
 * epoch. See {@link tessera.core.job.MountCheck}. Runs on the event loop.
 */
public record MountPoll(FailureDetector failureDetector, RequestClient requests) {
  private static final int MOST_ASKED = 9;

  /**
   * Says whether most of those that answer do. Files that only a few see are on their own disks.
   */
  public void ask(String path, Consumer<Boolean> done) {
    ask(new Request.FindFiles(path, /* isInput= */ false), done);
  }

  public void ask(Request.FindFiles question, Consumer<Boolean> done) {
    List<Member> workers = List.copyOf(failureDetector.workers());
    int asked = Math.min(MOST_ASKED, workers.size());
    if (asked == 0) {
      done.accept(false);
    }
    Tally tally = new Tally(asked, done);
    for (int i = 0; i < asked; i++) {
      Member worker = workers.get(i * workers.size() / asked);
      requests.ask(worker.address(), question, tally::count);
    }
  }

  private static final class Tally {
    private final Consumer<Boolean> done;
    private int open;
    private int lead;
    private boolean decided;

    Tally(int asked, Consumer<Boolean> done) {
      this.done = done;
      open = asked;
    }

    void count(Reply reply) {
      open--;
      lead += reply instanceof Reply.Accepted ? 1 : reply instanceof Reply.Busy ? 0 : -1;
      if (!decided && (lead > open || lead + open <= 0)) {
        decided = true;
        done.accept(lead > 0);
      }
    }
  }
}
