package tessera.core.store;

import java.util.Optional;

/**
 * Tops up the files of a restore, where a controller must stand in for a worker. They are copied
 * from the workers, since a controller may not see the backup. Runs on the event loop.
 */
public final class StandInCopies {
  private record Attempt(Manifest onWorkers, TopUp topUp) {}

  private final Dataset dataset;
  private Optional<Attempt> attempt = Optional.empty();

  /** The dataset is staged, and so keeps every file. */
  public StandInCopies(Dataset dataset) {
    this.dataset = dataset;
  }

  /** Takes the present result of a {@link Transfer}, and returns what may be recorded. */
  public Optional<Manifest> addTo(Optional<Manifest> onWorkers) {
    if (!attempt.map(it -> it.onWorkers.files()).equals(onWorkers.map(Manifest::files))) {
      close();
      attempt = onWorkers.map(it -> new Attempt(it, dataset.topUp(it, _ -> true)));
    }
    return attempt.flatMap(it -> it.topUp.advance().map(it.onWorkers::relocated));
  }

  /** Why it is delayed, if it is. */
  public Optional<String> problem() {
    return attempt.filter(it -> it.topUp.advance().isEmpty()).flatMap(it -> it.topUp.problem());
  }

  /** Ends the copying. */
  public void close() {
    attempt.ifPresent(it -> it.topUp.close());
    attempt = Optional.empty();
  }
}
