package tessera.core.coordinator.catalog;

import static tessera.protocol.KeptInfo.BASE;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import tessera.core.job.Publishing;
import tessera.core.metadata.JobMetadata;
import tessera.core.metadata.JobMetadata.Pins;
import tessera.core.metadata.Term;
import tessera.core.metadata.Writes;

/**
 * Compares what a job reads, which is its {@link Pins}, and its {@link Writes} with what the {@link
 * Catalog} holds now. Runs on the event loop.
 *
 * <p>Of two jobs that save the same thing, the later to finish wins. A retry is the exception: it
 * replaces nothing that a job which was submitted after it, or a later restore, has saved. That is
 * checked when it is resumed, and again when it commits.
 *
 * <p>Writes that are under way count, so the caller confirms its leadership before it answers.
 */
public final class JobResults {
  private final Catalog catalog;

  JobResults(Catalog catalog) {
    this.catalog = catalog;
  }

  /** Why what a job has written must not be committed. */
  public Optional<String> conflict(JobMetadata job, List<Catalog.Staged> written) {
    Optional<String> conflict = Optional.empty();
    for (Catalog.Staged staged : written) {
      if (staged instanceof StagedPieces pieces) {
        // Only now are their names certain. If the job fails here, the next retry needs them.
        Term.Changes changes = new Term.Changes();
        job.setWrites(
            job.writes().withPieces(pieces.name(), pieces.request().pieces().names()), changes);
        job.term.write(changes);
        conflict = catalog.keptInputs.conflict(pieces, job);
      }
    }
    // Somebody else may have taken a name since the job was admitted.
    return conflict
        .or(
            () ->
                catalog
                    .ownership
                    .refusal(job.submitter(), job.writes())
                    .filter(_ -> !written.isEmpty()))
        .or(() -> job.writes().yields() ? whyNotRetried(job) : Optional.empty())
        .or(() -> catalog.budget.refusal(job, written));
  }

  /** The error for a retry that would replace something newer. */
  public Optional<String> whyNotRetried(JobMetadata job) {
    return newer(job).map(what -> what + "; run the job anew to replace it");
  }

  /** Why a job does not have, or will not have, the result of the tables and graphs as they are. */
  public Optional<String> whyOutdated(JobMetadata job) {
    boolean isRetry = job.writes().yields() || job.ending.get().isPresent();
    return replacedTable(job)
        .or(() -> isRetry ? newer(job) : Optional.empty())
        .or(() -> changed(job))
        .or(() -> whyDropped(job));
  }

  /** Which of a job's results is gone, with no other version in its place. */
  public Optional<String> whyDropped(JobMetadata job) {
    Writes writes = resultOf(job);
    Map<String, Long> live = catalog.keptInputs.intendedPieces(writes.kept());
    return Stream.concat(
            writes
                .table()
                .filter(name -> liveVersion(name).isEmpty())
                .map("its table "::concat)
                .stream(),
            writes.pieces().stream()
                .filter(piece -> !live.containsKey(piece))
                .map(piece -> KeptInputs.nameOf(writes.kept(), piece)))
        .findFirst()
        .map(what -> what + " has been dropped");
  }

  /** Which of a job's results, or of the versions that have taken their place, cannot be read. */
  public Optional<String> whyUnreadable(JobMetadata job) {
    Writes writes = resultOf(job);
    Optional<String> table =
        writes
            .table()
            .filter(
                name ->
                    ownVersion(job, name)
                        .filter(_ -> !Publishing.promotes(job.spec()))
                        .or(() -> liveVersion(name))
                        .filter(this::isUnreadable)
                        .isPresent())
            .map("rows of its table "::concat);
    return Stream.concat(
            table.stream(),
            catalog.keptInputs.intendedPieces(writes.kept()).entrySet().stream()
                .filter(
                    piece ->
                        writes.pieces().contains(piece.getKey()) && isUnreadable(piece.getValue()))
                .map(piece -> "parts of " + KeptInputs.nameOf(writes.kept(), piece.getKey())))
        .findFirst()
        .map("some %s have no copy on a live worker"::formatted);
  }

  private static Writes resultOf(JobMetadata job) {
    return job.hasResult() ? job.writes() : Writes.NONE;
  }

  /** What the job has yet to replace, though that was submitted later. */
  private Optional<String> newer(JobMetadata job) {
    Writes writes = job.hasResult() ? Writes.NONE : job.writes();
    Stream<String> versions =
        writes.table().filter(_ -> Publishing.promotes(job.spec())).stream()
            .flatMap(
                name ->
                    catalog.intendedVersions(name).versions().reversed().stream()
                        .filter(number -> catalog.hasBeenLive(name, number) && isNewer(number, job))
                        .map(
                            number ->
                                "version %d of the table %s was published"
                                    .formatted(number, name)));
    // With the base go all columns.
    Stream<String> pieces =
        catalog.keptInputs.intendedPieces(writes.kept()).entrySet().stream()
            .filter(
                piece -> writes.pieces().contains(BASE) || writes.pieces().contains(piece.getKey()))
            .filter(piece -> isNewer(piece.getValue(), job))
            .map(piece -> KeptInputs.nameOf(writes.kept(), piece.getKey()) + " was saved");
    return Stream.concat(versions, pieces)
        .findFirst()
        .map(what -> "%s after %s was submitted".formatted(what, job.spec().name()));
  }

  /** What has become of the version that the job published, unless it is where the job left it. */
  private Optional<String> replacedTable(JobMetadata job) {
    return resultOf(job)
        .table()
        .flatMap(name -> fateOfVersion(job, name).map(fate -> "its table " + name + " " + fate));
  }

  private Optional<String> fateOfVersion(JobMetadata job, String table) {
    Optional<Long> own = ownVersion(job, table);
    if (!Publishing.promotes(job.spec())) {
      return own.isPresent() ? Optional.empty() : Optional.of("no longer keeps its version");
    }
    return liveVersion(table)
        .filter(live -> !own.equals(Optional.of(live)))
        .map(
            live ->
                catalog.idOf(live) != live && !isNewer(live, job)
                    ? "has been rolled back"
                    : "has since been published by " + catalog.intendedVersion(live).info().job());
  }

  /** How a table that the job has read, or a piece that it has read or left, has changed since. */
  private Optional<String> changed(JobMetadata job) {
    Pins pins = job.used.get().or(job.pins::get).orElse(Pins.NONE);
    Stream<String> pieces =
        new TreeMap<>(pins.versions())
            .entrySet().stream()
                .filter(pin -> pin.getKey().contains(Pins.PIECE))
                .flatMap(
                    pin -> {
                      String[] names = pin.getKey().split(Pins.PIECE, -1);
                      Map<String, Long> live = catalog.keptInputs.intendedPieces(names[0]);
                      return KeptInputs.change(names[0], names[1], pin.getValue(), live).stream();
                    });
    Stream<String> tables =
        pins.tables().stream()
            .filter(pin -> hasChanged(pin.getKey(), pin.getValue(), job))
            .map(pin -> "its input table %s has changed".formatted(pin.getKey()));
    return Stream.concat(pieces, tables).findFirst();
  }

  /** A job may read the table that it publishes, and its own version is no change. */
  private boolean hasChanged(String table, long read, JobMetadata job) {
    long live = liveVersion(table).orElse(0L);
    return catalog.idOf(live) != catalog.idOf(read)
        && !ownVersion(job, table).equals(Optional.of(live));
  }

  private Optional<Long> liveVersion(String table) {
    return catalog.intendedVersions(table).stack().reversed().stream().findFirst();
  }

  /** By the job's name, since a version of an earlier format has no other record of its job. */
  private Optional<Long> ownVersion(JobMetadata job, String table) {
    return catalog.intendedVersions(table).versions().stream()
        .filter(
            number -> {
              TableVersion version = catalog.intendedVersion(number);
              return version.submitted() >= job.firstSubmitted()
                  && version.info().job().equals(job.spec().name());
            })
        .findFirst();
  }

  private boolean isNewer(long number, JobMetadata job) {
    return catalog.intendedVersion(number).submitted() > job.firstSubmitted();
  }

  private boolean isUnreadable(long number) {
    return catalog.intendedVersion(number).describe().copies() == 0;
  }
}
