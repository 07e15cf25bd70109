package tessera.core.coordinator.job;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
  /** Each costs the leader a connection, of which a large cluster leaves it few to spare. */
  private static final int MOST_ASKED = 5;

  /**
   * Says whether most of those that answer do. Files that only a few see are on their own disks.
   */
  public void ask(String path, Consumer<Boolean> done) {
    ask(new Request.FindFiles(path, /* isInput= */ false), new HashMap<>(), done);
  }

  /**
   * The same, for a question that is repeated while somebody waits.
   *
   * @param votes each worker's latest answer by its name, 1 or -1, which this keeps up to date. It
   *     stands while the worker is silent or away, so that a pause cannot turn the majority
   */
  public void ask(Request.FindFiles question, Map<String, Integer> votes, Consumer<Boolean> done) {
    List<Member> workers = List.copyOf(failureDetector.workers());
    Map<String, Integer> absent = new HashMap<>(votes);
    workers.forEach(worker -> absent.remove(worker.name()));
    int lead = absent.values().stream().mapToInt(vote -> vote).sum();
    int asked = Math.min(MOST_ASKED, workers.size());
    if (asked == 0) {
      done.accept(lead > 0);
    }
    Tally tally = new Tally(asked, lead, done);
    for (int i = 0; i < asked; i++) {
      Member worker = workers.get(i * workers.size() / asked);
      requests.ask(
          worker.address(),
          question,
          reply -> {
            if (!(reply instanceof Reply.Busy)) {
              votes.put(worker.name(), reply instanceof Reply.Accepted ? 1 : -1);
            }
            tally.count(votes.getOrDefault(worker.name(), 0));
          });
    }
  }

  private static final class Tally {
    private final Consumer<Boolean> done;
    private int open;
    private int lead;
    private boolean decided;

    Tally(int asked, int lead, Consumer<Boolean> done) {
      this.lead = lead;
      this.done = done;
      open = asked;
    }

    void count(int vote) {
      open--;
      lead += vote;
      if (!decided && (lead > open || lead + open <= 0)) {
        decided = true;
        done.accept(lead > 0);
      }
    }
  }
}
