package tessera.core.coordinator.job;

import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import tessera.core.metadata.JobMetadata;
import tessera.core.store.Dataset;
import tessera.core.store.Manifest;
import tessera.core.store.StoreCopy;
import tessera.protocol.Event.Field;
import tessera.protocol.JobState;
import tessera.protocol.Reply;

/**
 * Replaces a checkpoint that has lost files with its copy in the job's {@code --store}, between two
 * epochs. The next one reads that where it lies. Runs on the event loop.
 *
 * <p>The copy may be older. That costs a batch job some rounds. It would cost a serving job updates
 * that it has acknowledged, so only an operator decides that.
 */
public record StoreFallback(JobMetadata metadata, Dataset dataset) {
  /** For a batch job: returns whether the same checkpoint now needs none but these workers. */
  boolean doWithout(Set<String> alive, String why) {
    return dataset
        .storeCopy()
        .filter(storeCopy -> storeCopy.problem().isEmpty())
        .flatMap(
            storeCopy ->
                storeCopy.inPlaceOf(file -> !file.isShared() && file.copiesAmong(alive) == 0))
        .map(copy -> turnTo(copy, why, () -> {}))
        .isPresent();
  }

  /**
   * For a batch job that could not restore: returns whether there is a copy that it has not tried.
   */
  boolean tryWholeCopy(String why) {
    Manifest failed = dataset.latest().orElseThrow();
    return dataset
        .storeCopy()
        .flatMap(StoreCopy::manifest)
        .filter(_ -> !failed.files().stream().allMatch(Manifest.SavedFile::isShared))
        .map(copy -> turnTo(copy, why, () -> {}))
        .isPresent();
  }

  /** For a serving job that waits: what an operator could do instead, as a sentence; or empty. */
  String offer() {
    return dataset
        .storeCopy()
        .filter(storeCopy -> metadata.job().serves() && storeCopy.manifest().isPresent())
        .map(
            storeCopy ->
                storeCopy.isCurrent()
                    ? ". The store has all of it, and what is lost is copied back from there"
                    : ". The copy in the store %s; \"tessera resume %s --from-store\" goes back to it"
                        .formatted(lag(storeCopy), metadata.spec().name()))
        .orElse("");
  }

  /** Does what an operator asks. {@code done} runs once that is recorded, unless it is refused. */
  public void order(JobState state, Consumer<Reply> refusal, Runnable done) {
    String name = metadata.spec().name();
    Optional<StoreCopy> storeCopy = dataset.storeCopy().filter(each -> each.manifest().isPresent());
    if (storeCopy.isEmpty() || metadata.checkpoint.get().isEmpty()) {
      refusal.accept(Reply.error(name + " has no copy of a checkpoint in a store"));
    } else if (storeCopy.get().isCurrent() && state != JobState.FAILED) {
      // Nothing would be lost, or this request has been here before.
      done.run();
    } else if (state == JobState.RUNNING || !dataset.hasLostFiles()) {
      refusal.accept(Reply.error(name + " has lost nothing, so it does not go back to the store"));
    } else if (dataset.hasWriters() || dataset.isRecording()) {
      refusal.accept(new Reply.Busy());
    } else {
      String why = "an operator chose it. It " + lag(storeCopy.get());
      turnTo(storeCopy.get().manifest().orElseThrow(), why, done);
    }
  }

  private String lag(StoreCopy storeCopy) {
    double savedAt =
        metadata
            .events
            .last(event -> event.kind().equals("checkpoint"))
            .flatMap(event -> event.get("at"))
            .map(Double::parseDouble)
            .orElse(0.0);
    long seconds = Math.max(1, (long) Math.ceil(savedAt - storeCopy.copiedAtNanos() / 1e9));
    return storeCopy.isCurrent()
        ? "lacks nothing"
        : "lacks the updates of the last %d s before the loss".formatted(seconds);
  }

  private Manifest turnTo(Manifest copy, String why, Runnable done) {
    String message = "Restoring round %d from the store, because %s".formatted(copy.round(), why);
    metadata.events.add("note", Field.of("message", message));
    dataset.storeCopy().orElseThrow().keepTo(copy);
    dataset.record(copy);
    metadata.term.write(
        metadata.events.flush(metadata.checkpoint.changeTo(copy)).then(dataset::committed), done);
    return copy;
  }
}
