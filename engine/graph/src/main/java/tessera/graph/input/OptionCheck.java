package tessera.graph.input;

import java.io.IOException;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import tessera.api.BadInputException;
import tessera.api.FileInput;
import tessera.core.input.Split;
import tessera.core.spi.FileStore;
import tessera.core.step.Steps;
import tessera.formats.edges.EdgeReader.Columns;
import tessera.formats.edges.EdgeSurvey;
import tessera.formats.edges.LinkRules;
import tessera.formats.records.FormatOption;
import tessera.formats.records.InputKind;
import tessera.formats.records.RecordFiles;
import tessera.graph.GraphInput;
import tessera.graph.saved.SavedGraph;
import tessera.graph.saved.UnwritableIds;

/**
 * Compares a graph's options with its files, when they are first listed. An option is applied to
 * some of them, or it is refused: see {@link FormatOption}.
 */
public final class OptionCheck {
  /** See {@link FileInput#auxiliary}. */
  private static final Set<FormatOption> FOR_VERTICES =
      Set.of(
          FormatOption.HEADER,
          FormatOption.HEADER_LINE,
          FormatOption.CSV_ESCAPE,
          FormatOption.SEPARATOR,
          FormatOption.COMMENT);

  /** A driver's first reads of a store take seconds, which a long load does not wait for. */
  private static final long LARGE_BYTES = 1L << 30;

  private final GraphInput input;
  private final Function<SavedGraph, NameForm> formOf;
  private final FileStore store;
  private final Consumer<String> notes;
  private final Steps steps;
  private boolean done;

  public OptionCheck(
      GraphInput input,
      Function<SavedGraph, NameForm> formOf,
      FileStore store,
      Consumer<String> notes,
      Steps steps) {
    this.formOf = formOf;
    this.steps = steps;
    this.input = input;
    this.store = store;
    this.notes = notes;
  }

  /** Does nothing after the first time, or if this only lists again what a release has loaded. */
  public void once(
      Optional<SavedGraph> saved,
      List<Split> edges,
      List<ChangeBatches> batchesOfPaths,
      List<Split> vertices)
      throws IOException {
    if (done || store.rules().isEarlier()) {
      return;
    }
    done = true;
    Steps.Check work = () -> check(saved, edges, batchesOfPaths, vertices);
    if (edges.stream().mapToLong(Split::bytes).sum() < LARGE_BYTES) {
      work.run();
    } else {
      steps.beside(work);
    }
  }

  private void check(
      Optional<SavedGraph> saved,
      List<Split> edges,
      List<ChangeBatches> batchesOfPaths,
      List<Split> vertices)
      throws IOException {
    if (input.vertexColumn().isPresent() && input.vertices().isEmpty()) {
      throw new BadInputException("--vertices-column does not apply without --vertices");
    }
    boolean savedNames = saved.filter(graph -> graph.manifest().hasNames()).isPresent();
    if (savedNames) {
      checkNames(saved.get());
    }
    RecordFiles records = new RecordFiles(store);
    boolean textIds = input.ids() == GraphInput.Ids.TEXT || savedNames;
    Columns columns = input.weighted() ? Columns.WEIGHTED_LINKS : Columns.LINKS;
    EdgeSurvey survey = new EdgeSurvey(records, input.edgeOptions(), columns, textIds);
    List<List<Split>> batches =
        batchesOfPaths.stream().flatMap(path -> path.batches().stream()).toList();
    List<Split> changes = batches.stream().flatMap(List::stream).toList();
    List<Split> links = Stream.concat(edges.stream(), changes.stream()).toList();

    Set<FormatOption> unused = FormatOption.unused(given(), links, survey::kindOf);
    unused.removeAll(
        usedBy(
            vertices,
            unused,
            new EdgeSurvey(records, input.edgeOptions(), Columns.VERTICES, textIds)));
    if (savedNames && formOf.apply(saved.get()) == NameForm.NORMAL) {
      unused.remove(FormatOption.NORMALIZE);
    }
    // The options may be for changes, of which a night may have none.
    boolean mayBeForChanges = changes.isEmpty() && !input.changes().paths().isEmpty();
    if (!unused.isEmpty() && !mayBeForChanges) {
      FormatOption option = unused.iterator().next();
      throw links.isEmpty()
          ? option.refusal(input.location(), InputKind.SAVED_GRAPH)
          : option.refusal(links.getFirst().location(), survey.kindOf(links.getFirst()));
    }

    links.stream()
        .flatMap(split -> split.part().stream())
        .map(part -> "Reading " + part.snapshot())
        .distinct()
        .forEach(notes);
    survey.run(links, notes);
    for (List<Split> batch : batches) {
      survey.refuseRenamedLinks(batch, links);
      if (savedNames
          && input.edgeOptions().grouping().isEmpty()
          && formOf.apply(saved.get()) == NameForm.HOSTS) {
        survey.refusePages(batch);
      }
    }
    for (ChangeBatches path : batchesOfPaths) {
      path.note().ifPresent(notes);
      survey.requireColumnsOfCondition(path.batches().stream().flatMap(List::stream).toList());
    }
    if (!changes.isEmpty()) {
      survey.refuseRenamedLinks(edges, links);
      survey.requireColumnsOfCondition(edges);
    }
    if (saved.isEmpty() && input.edgeOptions().rows()) {
      survey.requireTarget(links, input.location());
    } else if (saved.isPresent() && !input.edgeOptions().filters().isEmpty()) {
      notes.accept("a saved graph has no columns, so --skip-if applies only to its --changes");
    }
    if (saved.isPresent() && input.redirectFiles().isPresent()) {
      notes.accept("--redirects applies only to the --changes; the saved links stay as they are");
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
    LinkRules.Reading rules = input.edgeOptions().links().reading();
    rules.where().ifPresent(_ -> given.add(FormatOption.WHERE));
    rules.latestBy().ifPresent(_ -> given.add(FormatOption.LATEST_BY));
    rules.redirects().ifPresent(_ -> given.add(FormatOption.REDIRECTS));
    if (rules.normalize()) {
      given.add(FormatOption.NORMALIZE);
    }
    return given;
  }

  /** Those of the options that apply to the list of vertices. */
  private Set<FormatOption> usedBy(
      List<Split> vertices, Set<FormatOption> options, EdgeSurvey survey) throws IOException {
    Set<FormatOption> used = EnumSet.copyOf(FOR_VERTICES);
    used.retainAll(options);
    used.removeAll(FormatOption.unused(used, vertices, survey::kindOf));
    return used;
  }

  /** Changes may drop an id that the output cannot hold, and a group is another id. */
  private void checkNames(SavedGraph saved) throws IOException {
    Optional<String> problem = UnwritableIds.of(saved, input.edgeOptions().outputFormat(), store);
    if (problem.isPresent()
        && input.edgeOptions().grouping().isEmpty()
        && input.changes().locations().isEmpty()) {
      throw new BadInputException(saved.directory() + ": " + problem.get());
    }
  }
}
