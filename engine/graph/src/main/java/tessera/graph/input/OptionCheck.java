package tessera.graph.input;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import tessera.core.input.Split;
import tessera.core.spi.FileStore;
import tessera.graph.GraphInput;
import tessera.graph.saved.SavedGraph;

/** Compares a graph's options with its files, when they are first listed. */
public final class OptionCheck {
  private final GraphInput input;
  private final FileStore store;
  private final Consumer<String> notes;
  private boolean done;

  public OptionCheck(GraphInput input, FileStore store, Consumer<String> notes) {
    this.input = input;
    this.store = store;
    this.notes = notes;
  }

  /** Does nothing after the first time. */
  public void once(
      Optional<SavedGraph> saved, List<Split> edges, List<Split> changes, List<Split> vertices)
      throws IOException {
    if (done || store.rules().isEarlier()) {
      return;
    }
    done = true;
    if (saved.isPresent() && !input.edgeOptions().filters().isEmpty()) {
      notes.accept("a saved graph has no columns, so --skip-if applies only to its --changes");
    }
  }
}
