package tessera.formats.edges;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.api.BadInputException;
import tessera.api.FileInput;
import tessera.core.input.Dialect;
import tessera.core.input.Split;
import tessera.formats.edges.EdgeReader.Columns;
import tessera.formats.expressions.Expression;
import tessera.formats.expressions.Operator;
import tessera.formats.expressions.Term;
import tessera.formats.generate.Recipes;
import tessera.formats.records.InputKind;
import tessera.formats.records.Printable;
import tessera.formats.records.RecordFiles;
import tessera.formats.records.RecordSink;
import tessera.formats.records.Schema;
import tessera.formats.records.TableCheck;
import tessera.formats.records.TextBinding;

/**
 * Looks at the start of a graph's files before they are loaded, for what the user should know at
 * once.
 */
public record EdgeSurvey(
    RecordFiles records, EdgeOptions options, Columns columns, boolean textIds) {
  /** Fewer records than this may look alike by chance. */
  private static final int FEW_RECORDS = 2;

  private static final int SAMPLED_SPLITS = 8;

  private static final Pattern LIST_SEPARATOR = Pattern.compile("[,;|]");

  /** How the split's file would be read. */
  public InputKind kindOf(Split split) throws IOException {
    return Recipes.isRecipe(split.location())
        ? InputKind.GENERATED
        : records.kindOf(split, new Sample().sinkFor(split));
  }

  /**
   * Throws if the files cannot be the edges that were meant, and says how they are read. Of Parquet
   * the {@link ReadSummary} says that, so that the workers need not wait while its libraries load
   * here.
   */
  public void run(List<Split> splits, Consumer<String> notes) throws IOException {
    List<Split> files = filesAmong(splits);
    judgeFirstLinks(files);
    if (files.isEmpty()
        || (kindOf(files.getFirst()) == InputKind.PARQUET
            && !hasOptionalColumns(files.getFirst()))) {
      return;
    }
    Sample sample = new Sample();
    Split sampled = files.getFirst();
    for (int at = 0;
        at < files.size()
            && !sample.hasRecord
            && (sample.choice == null || !sample.choice.schema().isTyped());
        at++) {
      sampled = files.get(at);
      records.sample(List.of(sampled), sample.sinkFor(sampled));
    }
    if (sample.choice == null) {
      return;
    }
    Schema schema = sample.choice.schema();
    requireColumns(files, schema);
    if (schema.format() == Schema.Format.JSON || sample.hasRecord) {
      FileInput settings = sampled.settings();
      boolean listsAreStated = !settings.syntax().listSeparator().isEmpty();
      notes.accept(
          sample.choice.note()
              + TextBinding.asOptions(sampled).map(" (read as with %s)"::formatted).orElse(""));
      sample.noteDoubts(schema.location(), listsAreStated, notes);
    }
  }

  /** Looks at the first links of each binding, whose splits share one dialect. */
  private void judgeFirstLinks(List<Split> files) throws IOException {
    var bindings = new IdentityHashMap<Dialect, List<Split>>();
    for (Split file : textIds ? files : List.<Split>of()) {
      file.dialect()
          .filter(each -> each.firstLine().isPresent())
          .ifPresent(each -> bindings.computeIfAbsent(each, _ -> new ArrayList<>()).add(file));
    }
    Comparator<List<Split>> inOrder = Comparator.comparing(parts -> parts.getFirst().location());
    for (List<Split> parts : bindings.values().stream().sorted(inOrder).toList()) {
      Sample sample = new Sample();
      try {
        for (int at = 0;
            at < Math.min(parts.size(), SAMPLED_SPLITS) && sample.seen <= FirstLinks.WANTED;
            at++) {
          records.sample(List.of(parts.get(at)), sample.sinkFor(parts.get(at)));
        }
      } finally {
        // Lists come before the bad record that an empty one is.
        new FirstLinks(sample.sources, sample.targets).judge(parts.getFirst());
      }
    }
  }

  /**
   * Throws if a batch of JSON has its links under another name, so that all would be null.
   *
   * @param all the links of the job, which show whether the targets are lists
   */
  public void refuseRenamedLinks(List<Split> batch, List<Split> all) throws IOException {
    List<Split> files = filesAmong(batch);
    if (files.isEmpty()
        || files.getFirst().settings().columns().isEmpty()
        || kindOf(files.getFirst()) != InputKind.JSON) {
      return;
    }
    List<String> read = namedColumns(files);
    String target = read.get(1);
    RecordSink reader = new Sample().sinkFor(files.getFirst());
    Predicate<Schema.Field> isList = field -> !field.list().isEmpty();
    Predicate<Schema.Field> isUnread =
        field -> field.origin() == Schema.Origin.FILE && read.stream().noneMatch(field::encloses);
    Optional<Schema.Field> other =
        TableCheck.inPlaceOf(records, files, target, isList.or(isUnread), reader);
    if (other.isPresent()
        && !TableCheck.listOf(records, filesAmong(all), target, reader).equals(Optional.of(""))) {
      other = TableCheck.inPlaceOf(records, files, target, isList, reader);
    }
    if (other.isPresent()) {
      throw new BadInputException(
          "%s: no file of its batch has the column \"%s\", so its pages would have no links; rename the %s \"%s\" if that holds them, or else give one record the column as null"
              .formatted(
                  files.getFirst().location(),
                  target,
                  isList.test(other.get()) ? "list" : "member",
                  Printable.of(other.get().name())));
    }
  }

  /** Throws if {@code --where} is null for all the links of a path, because they lack a column. */
  public void requireColumnsOfCondition(List<Split> path) throws IOException {
    List<Split> files = filesAmong(path);
    Optional<Expression> where = options.links().reading().where();
    if (files.isEmpty() || where.isEmpty()) {
      return;
    }
    Optional<TableCheck.Absence> absence =
        TableCheck.absent(
            records, files, namedColumns(files), new Sample().sinkFor(files.getFirst()));
    List<String> absent = absence.map(TableCheck.Absence::columns).orElse(List.of());
    if (absence.isEmpty()
        || files.getFirst().settings().columns().stream().limit(2).anyMatch(absent::contains)) {
      return;
    }
    Optional<String> cause = Optional.empty();
    for (Expression part : where.get().conjuncts().toList()) {
      if (part.columns().allMatch(absent::contains)
          && Term.is(false, Term.of(part, _ -> _ -> null).at(0))) {
        return;
      } else if (failsWithout(absent, part)) {
        cause = cause.or(() -> part.columns().filter(absent::contains).findFirst());
      }
    }
    if (cause.isPresent()) {
      Schema first = absence.get().first();
      throw new BadInputException(
          "%s: no file of its path has the column \"%s\", so --where would drop all their links; this one has %s; say what holds without it, with coalesce or IS NULL"
              .formatted(first.location(), cause.get(), first));
    }
  }

  /** Whether a null keeps the condition from holding, whatever the other columns are. */
  private static boolean failsWithout(List<String> absent, Expression condition) {
    List<Expression> parts = condition.conjuncts().toList();
    if (parts.size() > 1) {
      return parts.stream().anyMatch(part -> failsWithout(absent, part));
    }
    return (condition instanceof Expression.Call call
            && call.operator() == Operator.OR
            && !call.columns().allMatch(absent::contains))
        ? failsWithout(absent, call.operands().getFirst())
            && failsWithout(absent, call.operands().getLast())
        : isNullWithout(absent, condition);
  }

  private static boolean isNullWithout(List<String> absent, Expression value) {
    if (value.columns().allMatch(absent::contains)) {
      return Term.of(value, _ -> _ -> null).at(0) == null;
    }
    if (!(value instanceof Expression.Call(Operator operator, List<Expression> operands, int _))) {
      return false;
    }
    Expression first = operands.get(operator == Operator.IF ? 1 : 0);
    return switch (operator) {
      case IS_NULL -> false;
      case AND, OR, COALESCE, IF ->
          isNullWithout(absent, first) && isNullWithout(absent, operands.getLast());
      default ->
          isNullWithout(absent, first)
              || (operands.size() > 1 && isNullWithout(absent, operands.getLast()));
    };
  }

  /** Throws if a batch begins with a page's URL. */
  public void refusePages(List<Split> batch) throws IOException {
    Sample sample = new Sample();
    sample.readsAnyFormat = true;
    for (Split split : filesAmong(batch)) {
      records.sample(List.of(split), sample.sinkFor(split));
      if (sample.firstSource.contains("://")) {
        throw new BadInputException(
            "%s: %s is a page, but the graph is one of hosts or domains; change the graph of pages, and import that with --by again"
                .formatted(split.location(), Printable.of(sample.firstSource)));
      } else if (sample.hasRecord) {
        return;
      }
    }
  }

  private static List<Split> filesAmong(List<Split> splits) {
    return splits.stream().filter(split -> !Recipes.isRecipe(split.location())).toList();
  }

  private List<String> namedColumns(List<Split> files) {
    return Stream.concat(
            files.getFirst().settings().columns().stream(), options.filterColumns().stream())
        .toList();
  }

  private boolean hasOptionalColumns(Split split) {
    return !new Sample().sinkFor(split).optionalColumns(Schema.Format.PARQUET).isEmpty();
  }

  private void requireColumns(List<Split> files, Schema first) throws IOException {
    List<String> unseen =
        namedColumns(files).stream()
            .filter(name -> first.find(name).stream().anyMatch(first::isAbsent))
            .toList();
    TableCheck.requireColumns(records, files, unseen, new Sample().sinkFor(files.getFirst()));
  }

  /** Throws if no line of these rows has a target, as when their separator is another. */
  public void requireTarget(List<Split> splits, String input) throws IOException {
    Sample sample = new Sample();
    sample.untilTarget = true;
    for (int at = 0; at < splits.size() && !sample.hasTarget; at++) {
      if (kindOf(splits.get(at)) != InputKind.TEXT) {
        return;
      }
      records.sample(List.of(splits.get(at)), sample.sinkFor(splits.get(at)));
    }
    if (!sample.hasTarget) {
      throw new BadInputException(
          input
              + ": no line has a target; if something other than blanks separates the ids, name it with --separator");
    }
  }

  /**
   * The first batch of a file of text. Other formats are read beyond their columns only on request.
   */
  private final class Sample {
    @Nullable ColumnChoice choice;
    boolean untilTarget;
    boolean readsAnyFormat;
    String firstSource = "";
    boolean hasRecord;
    boolean hasTarget;
    private int seen;
    private final List<String> sources = new ArrayList<>();
    private final List<String> targets = new ArrayList<>();

    EdgeRecords sinkFor(Split split) {
      EdgeOptions asWritten = options.ungrouped();
      EdgeRecords sink =
          textIds
              ? new TextEdgeRecords(
                  split, options.asRead(columns), asWritten, FirstPassResults.NONE, this::take)
              : new NumericEdgeRecords(
                  split, options.asRead(columns), asWritten, FirstPassResults.NONE, numbers());
      sink.chosen =
          chosen -> {
            choice = chosen;
            if (chosen.schema().isTyped() && !readsAnyFormat) {
              throw new RecordSink.EndOfSample();
            }
          };
      return sink;
    }

    private EdgeReader.Sink numbers() {
      return new EdgeReader.Sink() {
        @Override
        public void accept(long[] from, long[] to, double[] weights, int count) {
          hasRecord = true;
          hasTarget = true;
          throw new RecordSink.EndOfSample();
        }

        @Override
        public void acceptVertices(long[] ids, int count) {
          endAtRecord();
        }
      };
    }

    private void take(TextEdges edges) {
      if (edges.count() > 0 && !hasRecord) {
        firstSource = text(edges, edges.sourceStarts[0], edges.sourceEnds[0]);
      }
      for (int i = 0; i < edges.count(); i++) {
        if (edges.hasTarget(i)) {
          hasTarget = true;
          sources.add(text(edges, edges.sourceStarts[i], edges.sourceEnds[i]));
          targets.add(text(edges, edges.targetStarts[i], edges.targetEnds[i]));
        }
      }
      hasRecord = true;
      seen += edges.count();
      // The first line may come alone.
      if (seen > FirstLinks.WANTED || untilTarget) {
        endAtRecord();
      }
    }

    private void endAtRecord() {
      hasRecord = true;
      if (hasTarget || !untilTarget) {
        throw new RecordSink.EndOfSample();
      }
    }

    private static String text(TextEdges edges, int start, int end) {
      return new String(edges.bytes(), start, end - start, UTF_8);
    }

    void noteDoubts(String location, boolean listsAreStated, Consumer<String> notes) {
      long lists = targets.stream().filter(LIST_SEPARATOR.asPredicate()).count();
      if (!listsAreStated
          && 2 * lists > targets.size()
          && targets.size() >= FEW_RECORDS
          && sources.stream().noneMatch(LIST_SEPARATOR.asPredicate())) {
        notes.accept(
            "Each target in %s is one id, although most look like lists; --list-separator would split them"
                .formatted(location));
      }
      if (Stream.concat(sources.stream(), targets.stream())
          .anyMatch(id -> id.startsWith(" ") || id.endsWith(" "))) {
        notes.accept(
            "Some ids in %s start or end with a space, which is part of them".formatted(location));
      }
    }
  }
}
