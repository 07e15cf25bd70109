package tessera.graph.values;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tessera.api.FileInput;
import tessera.api.Input;
import tessera.core.input.Split;
import tessera.core.job.Declarations;
import tessera.core.spi.FileStore;
import tessera.core.step.Steps;
import tessera.formats.Storage;
import tessera.formats.edges.EdgeReader;
import tessera.formats.edges.NamedVertexFiles;
import tessera.graph.Graph;
import tessera.graph.GraphInput;
import tessera.graph.VertexValues;
import tessera.graph.input.ListedIds;
import tessera.graph.kept.KeptGraphTable;
import tessera.graph.saved.SavedGraph;

/**
 * Binds the dialects of seeds or of earlier values, in the driver, for the kind of ids that the
 * job's graphs have. If two graphs differ in that or in their syntax, the files have two readings,
 * and a kernel's reader binds the one that it is asked for.
 */
record ListBinding(VertexValues values, Declarations job, FileStore store) {
  List<Split> apply(Steps steps, FileInput files, List<Split> listed) throws IOException {
    if (store.rules().isEarlier()) {
      return listed;
    }
    Set<Boolean> named = new HashSet<>();
    Set<FileInput> syntaxes = new HashSet<>();
    for (Input<?> input : job.allInputs()) {
      if (input instanceof Graph graph) {
        named.add(hasNames(graph, steps));
        syntaxes.add(FileInput.of("").withSyntaxOf(graph.input().files()));
      }
    }
    if (named.size() != 1 || syntaxes.size() != 1) {
      return listed;
    }
    EdgeReader reader = Storage.links(store);
    boolean textIds = named.contains(true);
    return values.idsOnly() && textIds
        ? new ListedIds(ValueTable.graphsOf(job).getFirst(), store).bind(reader, files, listed)
        : reader.bind(files, listed, ValueTable.columnsOf(values).getFirst(), textIds);
  }

  /** The answer is recorded with the bindings, so a recovery opens no file for it. */
  private boolean hasNames(Graph graph, Steps steps) throws IOException {
    GraphInput input = graph.input();
    if (input.ids() == GraphInput.Ids.TEXT || graph.builtFrom().isPresent()) {
      return input.ids() == GraphInput.Ids.TEXT;
    } else if (input.keptName().isPresent()) {
      return KeptGraphTable.hasNames(steps.openKept(input.keptName().get()));
    }
    return Boolean.parseBoolean(
        store.bindingOf("names of input " + graph.index(), _ -> String.valueOf(findNames(input))));
  }

  private boolean findNames(GraphInput input) throws IOException {
    return SavedGraph.at(input.files(), store).filter(it -> it.manifest().hasNames()).isPresent()
        || new NamedVertexFiles(store).detect(input.files(), input.vertexFiles()).isPresent();
  }
}
