package tessera.graph.input;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tessera.api.BadInputException;
import tessera.api.FileInput;
import tessera.core.input.Split;
import tessera.core.spi.FileStore;
import tessera.formats.edges.EdgeReader.Columns;
import tessera.formats.edges.EdgeSurvey;
import tessera.formats.records.FormatOption;
import tessera.formats.records.InputKind;
import tessera.formats.records.RecordFiles;
import tessera.graph.GraphInput;
import tessera.graph.saved.SavedGraph;

/**
 * Compares a graph's options with its files, when they are first listed. An option is applied to
 * some of them, or it is refused: see {@link FormatOption}.
 */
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

  /** Does nothing after the first time, or if this only lists again what a release has loaded. */
  public void once(
      Optional<SavedGraph> saved, List<Split> edges, List<Split> changes, List<Split> vertices)
      throws IOException {
    if (done || store.rules().isEarlier()) {
      return;
    }
    done = true;
    if (input.vertexColumn().isPresent() && input.vertices().isEmpty()) {
      throw new BadInputException("--vertices-column does not apply without --vertices");
    }
    RecordFiles records = new RecordFiles(store);
    boolean textIds =
        input.ids() == GraphInput.Ids.TEXT || saved.filter(OptionCheck::hasTextIds).isPresent();
    Columns columns = input.weighted() ? Columns.WEIGHTED_LINKS : Columns.LINKS;
    EdgeSurvey survey = new EdgeSurvey(records, input.edgeOptions(), columns, textIds);
    List<Split> links = Stream.concat(edges.stream(), changes.stream()).toList();

    Set<FormatOption> unused = FormatOption.unused(given(), links, survey::kindOf);
    Set<FormatOption> forVertices = FormatOption.in(input.vertexFiles().orElse(FileInput.of("")));
    forVertices.remove(FormatOption.COLUMNS);
    if (!vertices.isEmpty() && input.files().header() == FileInput.Header.PRESENT) {
      forVertices.add(FormatOption.HEADER);
    }
    forVertices.retainAll(unused);
    forVertices.removeAll(
        FormatOption.unused(
            forVertices,
            vertices,
            new EdgeSurvey(records, input.edgeOptions(), Columns.VERTICES, textIds)::kindOf));
    unused.removeAll(forVertices);
    // The options may be for changes, of which a night may have none.
    boolean mayBeForChanges = changes.isEmpty() && !input.changes().paths().isEmpty();
    if (!unused.isEmpty() && !mayBeForChanges) {
      List<String> locations =
          links.isEmpty() ? input.files().locations() : List.of(links.getFirst().location());
      throw unused
          .iterator()
          .next()
          .refusal(
              String.join(", ", locations),
              links.isEmpty() ? InputKind.SAVED_GRAPH : survey.kindOf(links.getFirst()));
    }

    survey.run(links, notes);
    if (saved.isEmpty() && input.edgeOptions().rows()) {
      survey.requireTarget(links, input.location());
    } else if (saved.isPresent() && !input.edgeOptions().filters().isEmpty()) {
      notes.accept("a saved graph has no columns, so --skip-if applies only to its --changes");
    }
  }

  private Set<FormatOption> given() {
    Set<FormatOption> given = FormatOption.in(input.files());
    if (input.edgeOptions().rows()) {
      given.add(FormatOption.ROWS);
    }
    if (!input.edgeOptions().filters().isEmpty()) {
      given.add(FormatOption.SKIP_IF);
    }
    return given;
  }

  private static boolean hasTextIds(SavedGraph saved) {
    return saved.manifest().parts().stream().anyMatch(part -> part.names().length > 0);
  }
}
