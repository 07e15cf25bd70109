package tessera.core.store;

import java.util.Optional;

/**
 * Gives the files of a restore a copy on a controller in place of a lost worker's, as a published
 * table gets. They are copied from the workers, since a controller may not see the backup. Runs on
 * the event loop.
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
    boolean isOffered = onWorkers.isPresent() && dataset.safety().standInsOffered() > 0;
    if (!isOffered
        || !attempt.map(it -> it.onWorkers.files()).equals(onWorkers.map(Manifest::files))) {
      close();
    }
    if (!isOffered) {
      return onWorkers;
    }
    if (attempt.isEmpty()) {
      attempt =
          Optional.of(new Attempt(onWorkers.get(), dataset.topUp(onWorkers.get(), _ -> true)));
      attempt.get().topUp.askControllers();
    }
    return attempt.get().topUp.advance().map(onWorkers.get()::relocated);
  }

  /** Ends the copying. */
  public void close() {
    attempt.ifPresent(it -> it.topUp.close());
    attempt = Optional.empty();
  }
}
