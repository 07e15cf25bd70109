package tessera.formats.edges;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import tessera.api.BadInputException;
import tessera.api.FileInput;
import tessera.core.input.Split;
import tessera.formats.generate.GeneratedEdges;
import tessera.formats.generate.Recipes;
import tessera.formats.records.FormatOption;
import tessera.formats.records.InputKind;
import tessera.formats.records.RecordFiles;
import tessera.formats.records.RecordSink;
import tessera.formats.records.Schema;
import tessera.formats.records.TableCheck;
import tessera.formats.records.TableLog;

/** Edges from the records of files, and from generated graphs. */
public record EdgeFiles(RecordFiles records, EdgeOptions options, FirstPassResults firstPass)
    implements EdgeReader {
  public EdgeFiles(RecordFiles records, EdgeOptions options) {
    this(records, options, FirstPassResults.NONE);
  }

  @Override
  public List<Split> split(FileInput input, long targetBytes) throws IOException {
    return split(input, targetBytes, /* mayBeEmpty= */ false);
  }

  private List<Split> split(FileInput input, long targetBytes, boolean mayBeEmpty)
      throws IOException {
    List<Split> splits = new ArrayList<>();
    List<String> files = new ArrayList<>();
    for (String location : input.locations()) {
      if (Recipes.isRecipe(location)) {
        splits.addAll(new GeneratedEdges(location).split(targetBytes));
      } else {
        files.add(location);
      }
    }
    if (!files.isEmpty()) {
      int generated = splits.size();
      splits.addAll(
          records.split(
              input.withLocations(files), query(Optional.empty()), targetBytes, mayBeEmpty));
      nameListOfLinks(splits.subList(generated, splits.size()), input);
    }
    return splits;
  }

  @Override
  public List<Split> bind(FileInput input, List<Split> splits, Columns columns, boolean textIds)
      throws IOException {
    Columns read = options.asRead(columns);
    return records.bind(
        input,
        splits,
        split ->
            textIds
                ? new TextEdgeRecords(split, read, options, FirstPassResults.NONE, _ -> {})
                : new NumericEdgeRecords(
                    split, read, options, FirstPassResults.NONE, (_, _, _, _) -> {}));
  }

  @Override
  public EdgeReader ofLists() {
    return new EdgeFiles(records, EdgeOptions.NONE);
  }

  @Override
  public List<Split> splitIfAny(FileInput input, long targetBytes) throws IOException {
    return split(input, targetBytes, /* mayBeEmpty= */ true);
  }

  @Override
  public List<Split> splitAdded(FileInput table, long since, long targetBytes) throws IOException {
    return records.split(table, query(Optional.of(since)), targetBytes, /* mayBeEmpty= */ true);
  }

  /**
   * Settles for the whole input which list holds the targets, if a rule reads a column that may lie
   * within it. The rule then means the same in a file of JSON that does not show the list.
   */
  private void nameListOfLinks(List<Split> splits, FileInput input) throws IOException {
    String target = input.columns().stream().skip(1).findFirst().orElse("");
    int dot = target.indexOf('.');
    if (dot < 0
        || records.files().rules().isEarlier()
        || options.filterColumns().stream()
            .noneMatch(column -> Schema.isWithin(column, target.substring(0, dot)))
        || splits.stream().allMatch(split -> split.location().endsWith(".parquet"))) {
      return;
    }
    String list =
        TableCheck.listOf(records, splits, target, sampleOf(splits.getFirst()))
            .orElse(target.substring(0, target.lastIndexOf('.')));
    splits.replaceAll(split -> split.withList(list));
  }

  private RecordSink sampleOf(Split split) {
    return new TextEdgeRecords(split, Columns.LINKS, options, FirstPassResults.NONE, _ -> {});
  }

  private TableLog.Query query(Optional<Long> since) {
    return new TableLog.Query(options.links().reading().where(), since);
  }

  @Override
  public ReadSummary read(Split split, Columns columns, Sink sink) throws IOException {
    if (options.grouping().isPresent()) {
      throw new BadInputException(
          split.location()
              + ": --by %s needs URLs, and these ids are numbers"
                  .formatted(
                      options.grouping().get() instanceof Grouping.ByDomain ? "domain" : "host"));
    }
    return isGenerated(split)
        ? new GeneratedEdges(split.location()).read(split, columns, sink)
        : read(
            split,
            new NumericEdgeRecords(split, options.asRead(columns), options, firstPass, sink));
  }

  @Override
  public ReadSummary readText(Split split, Columns columns, TextSink sink) throws IOException {
    return isGenerated(split)
        ? new GeneratedEdges(split.location()).readText(split, columns, options.group(sink))
        : read(
            split, new TextEdgeRecords(split, options.asRead(columns), options, firstPass, sink));
  }

  private boolean isGenerated(Split split) {
    boolean recipe = Recipes.isRecipe(split.location());
    if (recipe && (!options.filters().isEmpty() || !options.filterColumns().isEmpty())) {
      throw new BadInputException(
          split.location() + ": a generated graph has no columns by which to leave links out");
    }
    if (recipe && firstPass.redirects().isPresent()) {
      throw FormatOption.REDIRECTS.refusal(split.location(), InputKind.GENERATED);
    }
    return recipe;
  }

  private ReadSummary read(Split split, EdgeRecords edges) throws IOException {
    return edges.summary(records.read(split, edges));
  }

  @Override
  public long estimateLinks(List<Split> splits) throws IOException {
    List<Split> files = splits.stream().filter(each -> !Recipes.isRecipe(each.location())).toList();
    Stream<Split> generated = splits.stream().filter(each -> Recipes.isRecipe(each.location()));
    return generated.mapToLong(split -> split.end() - split.start()).sum()
        + records.estimateRecords(files, split -> Optional.of(sampleOf(split)));
  }
}
