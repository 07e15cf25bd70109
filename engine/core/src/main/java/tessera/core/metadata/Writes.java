package tessera.core.metadata;

import java.util.List;
import java.util.Optional;
import tessera.api.BadInputException;
import tessera.core.job.Arguments;
import tessera.protocol.JobSpec;
import tessera.protocol.KeptInfo;

/**
 * What a job leaves in the cluster.
 *
 * @param table the table that it publishes
 * @param kept the kept input that it saves pieces of, or empty
 * @param pieces their names: as declared at first, and exact once the job has written them
 * @param yields whether it is a retry, which must not replace what a later job has saved
 * @param restartOf the id of the first of the failed jobs that it starts afresh
 */
public record Writes(
    Optional<String> table,
    String kept,
    List<String> pieces,
    boolean yields,
    Optional<Long> restartOf) {
  public static final Writes NONE = new Writes(Optional.empty(), "", List.of());

  public Writes(Optional<String> table, String kept, List<String> pieces) {
    this(table, kept, pieces, false, Optional.empty());
  }

  /** Whether it leaves a table, or pieces of a kept input. */
  public boolean savesInCluster() {
    return table.isPresent() || !pieces.isEmpty();
  }

  public Writes withPieces(String input, List<String> names) {
    return new Writes(table, input, names, yields, restartOf);
  }

  public Writes yielding(boolean toLaterJobs) {
    return new Writes(table, kept, pieces, toLaterJobs, restartOf);
  }

  public Writes restarting(JobMetadata failed) {
    return new Writes(table, kept, pieces, true, Optional.of(failed.firstSubmitted()));
  }

  /**
   * For a job that was accepted before format 10, which has only its arguments to go by.
   *
   * @param used what it has read or left, if its program has returned
   */
  static Writes guess(JobSpec job, Optional<JobMetadata.Pins> used) {
    Optional<String> target = valueIn(job, "--keep");
    String kept = target.or(() -> valueIn(job, "--graph")).orElse("");
    List<String> pieces =
        target.map(_ -> KeptInfo.BASE).or(() -> valueIn(job, "--into")).stream()
            .flatMap(all -> List.of(all.split(",", -1)).stream())
            .filter(piece -> used.map(pins -> pins.piecesOf(kept).containsKey(piece)).orElse(true))
            .toList();
    return new Writes(valueIn(job, "--publish"), kept, pieces);
  }

  private static Optional<String> valueIn(JobSpec job, String option) {
    try {
      return new Arguments(job.arguments(), job.directory()).optionalText(option);
    } catch (BadInputException _) {
      // A flag of the job's own.
      return Optional.empty();
    }
  }
}
