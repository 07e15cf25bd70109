package tessera.core.backup;

import java.util.Map;
import java.util.Optional;
import tessera.core.job.Origin;
import tessera.core.job.Outline;
import tessera.core.job.Schemas;
import tessera.core.metadata.JobMetadata;
import tessera.core.published.StoredPiece;
import tessera.core.store.Manifest;
import tessera.core.upgrade.Format8;
import tessera.protocol.JobSpec;
import tessera.protocol.Since;
import tessera.protocol.TableInfo;

/**
 * All of a backup but its data files.
 *
 * @param data where each segment lies in the data files, with its checksum; empty for a job that
 *     has saved nothing yet
 */
public record BackupContents(Subject subject, Optional<Manifest> data) {
  /** What was backed up. */
  public sealed interface Subject {}

  /**
   * A job that serves.
   *
   * @param spec with the number of partitions that the job has, if it has started
   * @param fixedTables the published tables that it reads at one version; 0 if there was none
   * @param lastTableVersion no less than any version that it has seen of a table that it follows
   * @param replacedOutput identifies the output that it was to overwrite, or is empty
   */
  public record Job(
      JobSpec spec,
      Optional<JobMetadata.Inputs> inputs,
      Map<String, Long> fixedTables,
      @Since(9) Optional<Schemas> schemas,
      @Since(9) long lastTableVersion,
      @Since(10) String replacedOutput)
      implements Subject {
    public Job with(JobSpec otherSpec, Optional<JobMetadata.Inputs> otherInputs) {
      return new Job(
          otherSpec, otherInputs, fixedTables, schemas, lastTableVersion, replacedOutput);
    }
  }

  /** A version of a published table, with the files that its job's program wrote. */
  public record Table(TableInfo info, Map<String, byte[]> files) implements Subject {}

  /** A kept graph with its columns, by the names of its pieces. */
  @Since(9)
  public record Graph(String name, Map<String, StoredPiece> pieces) implements Subject {}

  /** The size of the data files. */
  public long bytes() {
    return manifest().files().stream().mapToLong(Manifest.SavedFile::bytes).sum();
  }

  /** The data, which has no files if nothing was saved. */
  public Manifest manifest() {
    return data.orElse(Manifest.EMPTY);
  }

  /** What the job had declared, if it has saved anything and that was recorded. */
  public Optional<Outline> outline() {
    return subject instanceof Job job && data.isPresent()
        ? job.inputs.flatMap(JobMetadata.Inputs::origin).map(Origin::outline)
        : Optional.empty();
  }

  /** What this is in the present format, if it was read from an earlier one. */
  BackupContents converted() {
    Subject now =
        switch (subject) {
          case Job job ->
              new Job(
                  job.spec,
                  job.inputs.map(Format8::convert),
                  job.fixedTables,
                  job.schemas,
                  Format8.LAST_TABLE_VERSION,
                  job.replacedOutput);
          case Graph graph -> graph;
          case Table table ->
              new Table(
                  Format8.withColumnsAmong(table.files, table.info),
                  Format8.withoutColumns(table.files));
        };
    return new BackupContents(now, data);
  }

  /** For messages: "the job counters at round 12". */
  public String describe() {
    return switch (subject) {
      case Job job -> "the job %s at round %d".formatted(job.spec.name(), manifest().round());
      case Graph graph -> "the graph " + graph.name;
      case Table table ->
          "version %d of the table %s".formatted(table.info.version(), table.info.name());
    };
  }
}
