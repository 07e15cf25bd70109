import java.time.Duration;
import tessera.api.Job;
import tessera.api.Options;
import tessera.api.Program;
import tessera.api.Tables;

/** One round that takes 15 s on any number of workers. */
public final class LongRound implements Job {
  @Override
  public Program declare(Tables tables, Options options) {
    var rest =
        tables.kernel(
            "rest",
            partition -> {
              try {
                Thread.sleep(Duration.ofSeconds(partition.index() == 0 ? 15 : 0));
              } catch (InterruptedException e) {
                throw new IllegalStateException(e);
              }
            });
    return controller -> controller.round(rest);
  }
}
