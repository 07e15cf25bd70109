package tessera.simulation.workload;

import java.util.function.Supplier;
import tessera.api.Job;
import tessera.api.Service;
import tessera.testkit.cluster.Interception;

/** A serving job whose handlers throw on demand, which fails it until it is resumed. */
public final class BreakableService implements Supplier<Job> {
  /** What the job's failure says. */
  public static final String MESSAGE = "the handler was told to fail";

  private final Supplier<Job> job;
  private boolean broken;

  public BreakableService(Supplier<Job> job) {
    this.job = job;
  }

  public void setBroken(boolean broken) {
    this.broken = broken;
  }

  @Override
  public Job get() {
    return Interception.of(
        job.get(),
        (method, arguments) -> {
          if (method.equals("service")) {
            int last = arguments.length - 1;
            arguments[last] = breakable((Service.Handler<?, ?>) arguments[last]);
          }
        });
  }

  private <Q, R> Service.Handler<Q, R> breakable(Service.Handler<Q, R> handler) {
    return (partition, requests) -> {
      if (broken) {
        throw new IllegalStateException(MESSAGE);
      }
      return handler.handle(partition, requests);
    };
  }
}
