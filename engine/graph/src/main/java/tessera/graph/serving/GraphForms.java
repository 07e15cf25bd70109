package tessera.graph.serving;

import java.util.Optional;
import tessera.api.Input;
import tessera.core.job.Declarations;
import tessera.core.saved.SavedForm;
import tessera.graph.Graph;
import tessera.graph.VertexValues;

/** The saved forms of {@link Graph} and {@link VertexValues}. */
public final class GraphForms implements SavedForm.Provider {
  @Override
  public Optional<SavedForm> formOf(Input<?> handle, Declarations job) {
    return switch (handle) {
      case Graph graph when graph.builtFrom().isEmpty() ->
          Optional.of(new GraphForm(graph, job.denseBytesPerKey(graph)));
      case VertexValues values -> Optional.of(new ValueForm(values, job));
      default -> Optional.empty();
    };
  }
}
