package tessera.engine.recovery;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.engine.port.Ports;
import tessera.engine.record.Term;
import tessera.engine.task.Scope;
import tessera.engine.wire.Wire;

/**
 * Removes the directories that stopped jobs leave in shared storage. They are listed in the record
 * until they are gone, so neither a change of leader nor a store that is down leaves them there for
 * good. Lives on the loop.
 */
public final class Leftovers {
  private static final Logger LOG = LoggerFactory.getLogger(Leftovers.class);
  private static final String KEY = "leftovers-";
  private static final Duration RETRY_DELAY = Duration.ofSeconds(30);

  private record Listed(List<String> directories) {}

  private final Ports ports;
  private final Term term;
  private final Scope scope;

  public Leftovers(Ports ports, Term term) {
    this.ports = ports;
    this.term = term;
    scope = new Scope(ports.scheduler(), failure -> LOG.warn(failure.message()));
  }

  /** Takes up what earlier leaders did not finish. */
  public void inherit() {
    term.initial()
        .forEach(
            (key, bytes) -> {
              if (key.startsWith(KEY)) {
                remove(key, Wire.decode(Listed.class, bytes).directories, () -> {});
              }
            });
  }

  /**
   * Adds to a write some directories that nothing will ever use again.
   *
   * @param tried runs after the first attempt to remove them, whether or not that worked
   * @return what to run once the write is done
   */
  Runnable list(Term.Changes changes, List<String> directories, Runnable tried) {
    String key = KEY + term.nextStamp();
    changes.put(key, Listed.class, new Listed(directories));
    return () -> remove(key, directories, tried);
  }

  public void close() {
    scope.abort();
  }

  private void remove(String key, List<String> directories, Runnable tried) {
    scope.start(
        "tidy",
        () -> {
          try {
            for (String directory : directories) {
              ports.files().delete(directory);
            }
            scope.post(() -> term.write(new Term.Changes().delete(key)));
          } catch (IOException | RuntimeException e) {
            LOG.warn("cannot remove {}: {}", directories, e.toString());
            ports.scheduler().schedule(RETRY_DELAY, () -> remove(key, directories, () -> {}));
          }
          scope.post(tried);
        });
  }
}
