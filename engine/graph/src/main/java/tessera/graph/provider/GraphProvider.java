package tessera.graph.provider;

import java.io.IOException;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import tessera.api.BadInputException;
import tessera.api.Input;
import tessera.api.Kept;
import tessera.core.input.LocalFiles;
import tessera.core.job.Declarations;
import tessera.core.kernel.InputEstimate;
import tessera.core.kernel.InputProvider;
import tessera.core.kernel.KernelInput;
import tessera.core.spi.Environment;
import tessera.core.spi.FileStore;
import tessera.graph.EdgeTexts;
import tessera.graph.Graph;
import tessera.graph.GraphColumn;
import tessera.graph.GraphInput;
import tessera.graph.VertexValues;
import tessera.graph.built.BuiltGraphTable;
import tessera.graph.estimate.GraphEstimate;
import tessera.graph.ids.Partitioning;
import tessera.graph.kept.ColumnTable;
import tessera.graph.kept.KeptGraphTable;
import tessera.graph.layout.BlockSizes;
import tessera.graph.load.GraphTable;
import tessera.graph.names.AnyIdGraphTable;
import tessera.graph.values.EdgeTextTable;
import tessera.graph.values.ValueTable;

/**
 * Implements {@link Graph} and {@link VertexValues}. Every graph is a {@link GraphTable} within a
 * {@link AnyIdGraphTable}, because only the input's files show whether its vertices have names.
 */
public final class GraphProvider implements InputProvider {
  @Override
  public Optional<KernelInput> open(
      Input<?> handle, Declarations job, Environment environment, LocalFiles localFiles) {

    return switch (handle) {
      case Graph graph when graph.builtFrom().isPresent() ->
          Optional.of(new BuiltGraphTable(graph, localFiles, job.denseBytesPerKey(graph)));
      case Graph graph -> {
        // Workers would otherwise be idle while the driver lists the input.
        graph.locations().stream().findFirst().ifPresent(environment.files()::prepare);
        GraphInput input = graph.input().under(environment.files().rules());
        long tableBytes = job.denseBytesPerKey(graph);
        yield Optional.of(
            tableOf(graph, input, environment.files(), localFiles, tableBytes, Optional::empty));
      }
      case GraphColumn column -> Optional.of(new ColumnTable(column));
      case EdgeTexts texts ->
          Optional.of(new EdgeTextTable(texts, environment.files(), localFiles));
      case VertexValues values ->
          Optional.of(new ValueTable(values, job, environment.files(), localFiles));
      default -> Optional.empty();
    };
  }

  /**
   * An empty table for a graph, which may be read from another input than the one declared.
   *
   * @param fixedRanges see {@link GraphTable#withRanges}
   */
  public static KernelInput tableOf(
      Graph graph,
      GraphInput whole,
      FileStore files,
      LocalFiles localFiles,
      long tableBytesPerVertex,
      Supplier<Optional<Partitioning>> fixedRanges) {
    BiFunction<GraphInput, FileStore, AnyIdGraphTable> table =
        (input, store) ->
            new AnyIdGraphTable(
                graph,
                input,
                store,
                localFiles,
                rows ->
                    new GraphTable(
                            graph, input, rows, BlockSizes.DEFAULT, localFiles, tableBytesPerVertex)
                        .withRanges(fixedRanges));
    return whole.kept().equals(Kept.NONE)
        ? table.apply(whole, files)
        : new KeptGraphTable(whole, files, table);
  }

  @Override
  public Optional<InputEstimate> estimate(Input<?> handle, FileStore files) throws IOException {
    if (handle.kept().source().isPresent()) {
      throw new BadInputException(
          "a plan is made from files, so give the --input from which the kept graph was imported");
    }
    return handle instanceof Graph graph && graph.builtFrom().isEmpty()
        ? Optional.of(
            GraphEstimate.of(
                AnyIdGraphTable.edgesOf(graph.input(), files), graph.reservation(), files))
        : Optional.empty();
  }
}
