package tessera.core.kernel;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tessera.api.Column;
import tessera.api.Output;
import tessera.core.job.Declarations;
import tessera.core.kernel.kept.Keeper;
import tessera.core.kernel.output.PartitionParts;
import tessera.core.kernel.view.KernelRun;
import tessera.core.published.RowEncoder;
import tessera.protocol.rows.TypedLines;

/**
 * Where the main output of one run of a kernel goes: through the columns that the job keeps and the
 * rows that it publishes, as far as it has those, to its file, if it has one.
 */
final class MainLines {
  private final Declarations job;
  private final PartitionParts files;
  private final Optional<RowEncoder> rows;
  private final Optional<Keeper.Lines> columns;
  private final @Nullable TypedLines first;

  MainLines(RoundRunner runner, KernelRun run, PartitionParts files) {
    this.files = files;
    job = runner.job;
    List<Column> declared =
        job.allOutputs().isEmpty() ? List.of() : job.allOutputs().getFirst().columns();
    Optional<TypedLines> file =
        job.heldLines().findAny().flatMap(_ -> job.declaredOutput()).map(files::of);
    rows =
        runner.published.map(
            to -> new RowEncoder(to, declared, file, run::checkRunning, run.thread()));
    Optional<TypedLines> others = rows.map(TypedLines.class::cast).or(() -> file);
    columns =
        job.keeping()
            .flatMap(Declarations.Keeping::lines)
            .map(_ -> runner.keeper().lines(run, declared, others));
    first = columns.map(TypedLines.class::cast).or(() -> others).orElse(null);
    if (rows.isPresent() || columns.isPresent()) {
      run.beginEffect();
    }
  }

  /** The lines of any of the job's outputs. */
  Output.Lines of(Output output) {
    return output.index() == 0 && first != null ? first : files.of(output);
  }

  /** Counts the lines that are now held in memory, once the kernel has returned. */
  void finish(Accumulators counts) {
    columns.ifPresent(
        each ->
            counts.update(
                job.keeping().flatMap(Declarations.Keeping::lines).orElseThrow(), each.finish()));
    rows.ifPresent(each -> counts.update(job.published().orElseThrow().rows(), each.finish()));
  }
}
