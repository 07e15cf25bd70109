package tessera.core.worker;

import java.io.IOException;
import java.time.Duration;
import java.util.function.LongUnaryOperator;
import tessera.core.spi.Launcher;
import tessera.core.task.Scope;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.spi.Scheduler;

/** Profiles a worker's executors, one at a time, and keeps the last result. On the event loop. */
final class Profiles {
  private final Scope scope;
  private final Launcher launcher;
  private final LongUnaryOperator pidOfJob;
  private long lastId;
  private Reply last = Reply.badInput("a profile needs an id");

  Profiles(Scheduler scheduler, Launcher launcher, LongUnaryOperator pidOfJob) {
    this.launcher = launcher;
    this.pidOfJob = pidOfJob;
    scope = new Scope(scheduler, _ -> {});
  }

  Reply answer(Request.Profile request) {
    if (request.id() == lastId || last instanceof Reply.Busy) {
      return last;
    }
    long pid = pidOfJob.applyAsLong(request.job());
    if (pid == 0) {
      return Reply.error("the job has no executor there");
    }
    Duration duration =
        Duration.ofSeconds(Math.clamp(request.seconds(), 1, Request.Profile.MOST_SECONDS));
    lastId = request.id();
    last = new Reply.Busy();
    scope.start("profile", () -> scope.post(reply -> last = reply, take(pid, duration)));
    return last;
  }

  private Reply take(long pid, Duration duration) {
    try {
      return new Reply.Profiled(launcher.profile(pid, duration));
    } catch (IOException | RuntimeException e) {
      return Reply.error(String.valueOf(e.getMessage()));
    }
  }
}
