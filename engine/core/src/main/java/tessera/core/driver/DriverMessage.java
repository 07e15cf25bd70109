package tessera.core.driver;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import tessera.api.Column;
import tessera.api.Kept;
import tessera.api.Row;
import tessera.core.checkpoint.RestorePlan;
import tessera.core.driver.program.History;
import tessera.core.job.Origin;
import tessera.core.job.Outline;
import tessera.core.job.Schemas;
import tessera.core.kernel.kept.KeepStep;
import tessera.core.listing.ListingSummary;
import tessera.core.metadata.JobMetadata;
import tessera.core.metadata.Writes;
import tessera.core.output.Claims;
import tessera.core.output.Publication;
import tessera.core.process.ProcessPool;
import tessera.core.spi.Launcher;
import tessera.core.step.InputTable;
import tessera.core.step.KeptInput;
import tessera.core.step.SavedInput;
import tessera.core.step.Steps;
import tessera.protocol.ArgumentRules;
import tessera.protocol.EpochMessage;
import tessera.protocol.EpochPlan;
import tessera.protocol.Failure;
import tessera.protocol.JobSpec;
import tessera.protocol.Request;

/**
 * What the leader and a job's driver send each other. A lease of a driver is for one admission or
 * one epoch, so no message needs to say which.
 *
 * <pre>
 * Admit    is answered by [MayRunFormerJar,]
 *          [Claiming...,] Admitted.
 * RunEpoch is answered by Begin, [Step..., Listed, | FetchInput,] Step..., Loaded, Restore, Restored,
 *          then for each round [TakeCalls,] [AboutToPass,] Step, Reached, and at last Finished.
 * </pre>
 *
 * <p>The driver waits for a {@link StepDone} after Begin and each Step, and for {@link CallsTaken}
 * after TakeCalls, for {@link RestoreDone} after Restore, and for {@link ClaimRecorded} after
 * Claiming. OpenTable, while loading, is answered by {@link TableOpened}, ReadHistory, during the
 * replay, by {@link HistoryRead}, and WriteTable, before Finished, by StepDone. It may send a Note
 * or Failed at any time.
 */
public final class DriverMessage {
  /** How every driver is started. */
  public static final Launcher.Options OPTIONS =
      new Launcher.Options(Launcher.Role.DRIVER, 0, false);

  private static final long OFF_HEAP_BYTES = 1L << 30;

  private DriverMessage() {}

  public static ProcessPool.Demand demand(JobSpec spec) {
    return new ProcessPool.Demand(spec.name(), OPTIONS, spec.codeId(), OFF_HEAP_BYTES);
  }

  /** From the leader. */
  public sealed interface ToDriver {}

  /** From the driver. */
  public sealed interface ToLeader {}

  /**
   * Check a job, and claim its output.
   *
   * @param stamp differs from that of every other attempt to admit this job
   * @param hasRun whether it is resumed or restored, and so may have checkpoint files
   * @param hasSaved whether it is restored or has a checkpoint, and so must have its directory
   * @param restored present if it comes from a backup
   * @param resumed present if it has failed, and goes on with the files that it has staged
   * @param context present if it has failed
   * @param isDryRun whether only its options and input are checked, and nothing is made or claimed
   */
  public record Admit(
      JobSpec spec,
      long stamp,
      Claims.Known claims,
      boolean hasRun,
      boolean hasSaved,
      Optional<Restoring> restored,
      Optional<Resumed> resumed,
      Optional<JobMetadata.Context> context,
      PastInput input,
      boolean isDryRun)
      implements ToDriver {
    public static Admit dryRun(JobSpec spec) {
      return new Admit(
          spec,
          0,
          new Claims.Known(Map.of(), List.of()),
          false,
          false,
          Optional.empty(),
          Optional.empty(),
          Optional.empty(),
          PastInput.NONE,
          true);
    }
  }

  /**
   * What a job that has run before knows of its input.
   *
   * @param saved whether its checkpoint holds the input, whose files may then be gone
   */
  public record PastInput(ArgumentRules argumentRules, boolean saved) {
    public static final PastInput NONE = new PastInput(ArgumentRules.CURRENT, false);
  }

  /**
   * What a restored job had declared, as far as its backup says. All is empty if nothing was saved.
   *
   * @param formerJar the digest of a jar that is being replaced, if the backup has no schemas, or
   *     only that jar can say whether a codec was its own
   * @param checksNewJar whether another jar replaces the backup's, and nobody vouches for it
   * @param unchecked whether the user vouches for codecs that differ
   * @param replacedOutput identifies the only output that it may overwrite
   */
  public record Restoring(
      Optional<Outline> outline,
      Optional<Schemas> schemas,
      Optional<byte[]> formerJar,
      boolean checksNewJar,
      boolean unchecked,
      String replacedOutput) {}

  /** What the metadata store has of a failed job. */
  public record Resumed(JobMetadata.Submitted job, Optional<Publication> publication) {}

  /** Run an epoch's {@link DriverEpoch}. */
  public record RunEpoch(long epoch, EpochPlan plan, DriverEpoch.Start start) implements ToDriver {}

  /** The workers' combined report on the open step. */
  public record StepDone(EpochMessage.Report report) implements ToDriver {}

  public record RestoreDone(RestorePlan.Result result) implements ToDriver {}

  /** The outside requests that the next round is to handle. */
  public record CallsTaken(List<Request.Call> calls, boolean tablesChanged) implements ToDriver {}

  /** The version of a published table that the job is to read, if there is one. */
  public record TableOpened(Steps.OpenedTable table) implements ToDriver {}

  /** The answer to {@link OpenKept}. */
  public record KeptOpened(Optional<KeptInput> input) implements ToDriver {}

  /** The next entries of the recorded history, encoded; at least one. */
  public record HistoryRead(List<byte[]> entries) implements ToDriver {}

  /** The driver is about to run a backup's own jar, which may end the process. */
  public record MayRunFormerJar() implements ToLeader {}

  /** The answer to {@link MayRunFormerJar}. */
  public record FormerJarNoted() implements ToDriver {}

  /** The driver may make the staging directory that it announced. */
  public record ClaimRecorded() implements ToDriver {}

  /** The driver is about to make this staging directory. It gives up any earlier one. */
  public record Claiming(String staging) implements ToLeader {}

  /** The job may be recorded. */
  public record Admitted(
      JobMetadata.Submitted job,
      Optional<JobMetadata.Context> context,
      List<FixedTable> tables,
      List<KeptInput.Need> kept,
      Writes writes,
      Schemas schemas)
      implements ToLeader {
    /** For a job whose declarations are not to be recorded. */
    Admitted(JobMetadata.Submitted job, Writes writes) {
      this(job, Optional.empty(), List.of(), List.of(), writes, Schemas.NONE);
    }
  }

  /** A published table that a job reads at one version. */
  public record FixedTable(String name, boolean optional) {}

  /** The admission or the epoch's task threw. */
  public record Failed(Failure failure) implements ToLeader {}

  /** Have every executor join the epoch. */
  public record Begin() implements ToLeader {}

  /** Run a step. The place, such as "round 7, kernel rank", is for messages about it. */
  public record Step(
      String place, EpochMessage.StepKind kind, int input, byte[] common, Map<Integer, byte[]> own)
      implements ToLeader {}

  /** The input's one listing, which is to be recorded. */
  public record Listed(ListingSummary summary, List<byte[]> pages, long bytes)
      implements ToLeader {}

  /** The job's work is little, and in proportion to so many bytes of text. */
  public record LightInput(long bytes) implements ToLeader {}

  /** What is to be recorded. */
  public record Loaded(List<InputTable.Loaded> inputs, Origin origin, List<SavedInput> saved)
      implements ToLeader {}

  /** As {@link Restore}, for the saved input. If that is not whole, {@link Restored} follows. */
  public record FetchInput() implements ToLeader {}

  /** Record this as {@link JobMetadata.Inputs#earlier}. */
  public record EarlierInputRevised(byte[] earlier) implements ToLeader {}

  /** Fill the tables from the checkpoint. Its manifest may be large, and stays with the leader. */
  public record Restore() implements ToLeader {}

  public record Restored(RestorePlan.Result result) implements ToLeader {}

  public record OpenTable(String name, boolean latest) implements ToLeader {}

  /** Have the executors write the rows that are to be published when the job has finished. */
  public record WriteTable(
      String name,
      List<Row.Type> columns,
      List<Column> declaredColumns,
      Map<String, byte[]> files,
      boolean withParquetCopy)
      implements ToLeader {}

  public record OpenKept(KeptInput.Need need) implements ToLeader {}

  /**
   * As {@link WriteTable}, for what the job keeps of an input table, whose load gave these counts.
   */
  public record WriteKept(int input, Kept kept, KeepStep.Pieces pieces, Map<String, Long> counts)
      implements ToLeader {}

  public record ReadHistory() implements ToLeader {}

  public record TakeCalls() implements ToLeader {}

  /** So many more parts of the load are done, or were found to be. */
  public record LoadProgressed(long parts) implements ToLeader {}

  /** See {@link Steps#delayed}. */
  public record LoadDelayed(long nanos) implements ToLeader {}

  /** The load begins a section, whose parts are those of no other input. */
  public record LoadReached(Steps.Section section) implements ToLeader {}

  /** The pass {@code endsRounds} if it is likely to write the result of an iteration. */
  public record AboutToPass(boolean endsRounds) implements ToLeader {}

  /** See {@code Steps.onOwners}. */
  public record OnOwners(boolean preparable) implements ToLeader {}

  /** A barrier. The history is given as its change since the last such message. */
  public record Reached(
      long round, boolean numbered, History.Delta history, DriverEpoch.Results results)
      implements ToLeader {}

  public record Note(String message) implements ToLeader {}

  /** See {@link Steps#uneven}. */
  public record UnevenStage(String stage, String message) implements ToLeader {}

  /** All that the program has warned of, once it has returned. */
  public record Warning(String message) implements ToLeader {}

  public record Finished(Optional<Publication> publication) implements ToLeader {}
}
