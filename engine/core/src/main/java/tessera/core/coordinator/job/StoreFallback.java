package tessera.core.coordinator.job;

import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import tessera.core.metadata.JobMetadata;
import tessera.core.store.Dataset;
import tessera.core.store.Manifest;
import tessera.core.store.StoreCheck;
import tessera.core.store.StoreCopy;
import tessera.protocol.Event.Field;
import tessera.protocol.JobState;
import tessera.protocol.Reply;

/**
 * Replaces a checkpoint that has lost files with its copy in the job's {@code --store}, between two
 * epochs. The next one reads that where it lies. Runs on the event loop.
 *
 * <p>The copy may be older. That costs a batch job some rounds. If it would cost a serving job
 * anything that a client has been told, only an operator decides.
 *
 * <p>Workers delete the files of the checkpoint that is replaced, and those may be on sound disks
 * that are only away. So the copy is read first, unless the checkpoint would be given up anyway.
 */
public final class StoreFallback {
  /** What has come of an attempt to turn to the store. */
  enum Outcome {
    TURNED,
    /** The caller is to try again. */
    READING,
    NO_COPY
  }

  private final JobMetadata metadata;
  private final Dataset dataset;
  private final StoreCheck check;

  StoreFallback(JobMetadata metadata, Dataset dataset, StoreCheck check) {
    this.metadata = metadata;
    this.dataset = dataset;
    this.check = check;
  }

  /** Makes the checkpoint need none but these workers, unless repair will do that. */
  Outcome doWithout(Set<String> alive, String why) {
    if (metadata.isIrreplaceable()) {
      return turnIfIntact(
          standIn().filter(copy -> copy.id() != dataset.latest().orElseThrow().id()), why);
    }
    return turnIfIntact(
        dataset
            .storeCopy()
            .filter(storeCopy -> storeCopy.problem().isEmpty())
            .flatMap(
                storeCopy ->
                    storeCopy.inPlaceOf(file -> !file.isShared() && file.copiesAmong(alive) == 0)),
        why);
  }

  /** For a checkpoint that could not be restored, and must not be given up. */
  Outcome replace(String why) {
    return turnIfIntact(standIn(), why);
  }

  /** Whether {@link #replace} may yet succeed. */
  boolean mayReplace() {
    return standIn().filter(copy -> !check.hasFoundBad(copy)).isPresent();
  }

  /** The store's copy, if the job has not tried it, and needs nobody's word to go back to it. */
  private Optional<Manifest> standIn() {
    return dataset
        .storeCopy()
        .filter(storeCopy -> !metadata.job().serves() || storeCopy.hasAllConfirmed())
        .flatMap(StoreCopy::manifest)
        .filter(_ -> !isAllShared());
  }

  /** If the checkpoint is wholly the store's copy: how long the job had run when it saved that. */
  Optional<Duration> ageOfCopyInUse() {
    return dataset
        .storeCopy()
        .filter(storeCopy -> storeCopy.manifest().isPresent() && isAllShared())
        .map(storeCopy -> Duration.ofNanos(storeCopy.copiedAtNanos()));
  }

  private boolean isAllShared() {
    return dataset.latest().orElseThrow().files().stream().allMatch(Manifest.SavedFile::isShared);
  }

  private Outcome turnIfIntact(Optional<Manifest> copy, String why) {
    StoreCheck.Verdict verdict = copy.map(this::read).orElse(StoreCheck.Verdict.BAD);
    if (verdict == StoreCheck.Verdict.INTACT) {
      turnTo(copy.orElseThrow(), why, () -> {});
      return Outcome.TURNED;
    }
    return verdict == StoreCheck.Verdict.READING ? Outcome.READING : Outcome.NO_COPY;
  }

  private StoreCheck.Verdict read(Manifest copy) {
    return check.check(dataset.storeCopy().orElseThrow(), copy);
  }

  /**
   * For a batch job that could not restore: returns whether there is a copy that it has not tried.
   */
  boolean tryWholeCopy(String why) {
    Optional<Manifest> copy = standIn();
    copy.ifPresent(each -> turnTo(each, why, () -> {}));
    return copy.isPresent();
  }

  /** For a serving job that waits: what an operator could do instead, as a sentence; or empty. */
  String offer() {
    return dataset
        .storeCopy()
        .filter(_ -> metadata.job().serves())
        .filter(storeCopy -> storeCopy.manifest().filter(it -> !check.hasFoundBad(it)).isPresent())
        .map(
            storeCopy ->
                storeCopy.lacksNothing()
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
    } else if (storeCopy.get().lacksNothing() && state != JobState.FAILED) {
      // Nothing would be lost, or this request has been here before.
      done.run();
    } else if (state == JobState.RUNNING || !dataset.hasLostFiles()) {
      refusal.accept(Reply.error(name + " has lost nothing, so it does not go back to the store"));
    } else if (dataset.hasWriters() || dataset.isRecording()) {
      refusal.accept(new Reply.Busy());
    } else {
      String why = "an operator chose it. It " + lag(storeCopy.get());
      Manifest copy = storeCopy.get().manifest().orElseThrow();
      String directory = storeCopy.get().directory();
      switch (read(copy)) {
        case READING -> refusal.accept(new Reply.Busy());
        case INTACT -> turnTo(copy, why, done);
        case BAD ->
            refusal.accept(
                Reply.error(
                    "a file in %s is missing or damaged, so %s keeps its checkpoint; put the store's files or the workers' disks back"
                        .formatted(directory, name)));
        case UNKNOWN ->
            refusal.accept(
                Reply.error(
                    "the workers cannot read %s, so %s keeps its checkpoint; repeat the command once they can"
                        .formatted(directory, name)));
      }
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
    return storeCopy.lacksNothing()
        ? "lacks nothing"
        : "lacks the updates of the last %d s before the loss".formatted(seconds);
  }

  private void turnTo(Manifest copy, String why, Runnable done) {
    String message = "Restoring round %d from the store, because %s".formatted(copy.round(), why);
    metadata.events.add("note", Field.of("message", message));
    dataset.storeCopy().orElseThrow().keepTo(copy);
    dataset.record(copy);
    metadata.term.write(
        metadata.events.flush(metadata.checkpoint.changeTo(copy)).then(dataset::committed), done);
  }
}
