package tessera.graph;

import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import tessera.api.BadInputException;
import tessera.api.BadRecordException;
import tessera.api.ByteSlice;
import tessera.api.Fields;
import tessera.api.FileInput;
import tessera.api.Kept;
import tessera.api.Options;
import tessera.api.Output;
import tessera.core.kernel.kept.Keeper;
import tessera.core.spi.InputRules;
import tessera.formats.edges.EdgeOptions;
import tessera.formats.edges.Grouping;
import tessera.formats.edges.LinkRules;
import tessera.formats.expressions.Expression;
import tessera.formats.records.ChosenColumns;
import tessera.internal.AddedOptions;

/**
 * Where edges come from and how they will be used.
 *
 * @param files the edges: files, directories, globs, generated graphs, or one saved graph
 * @param vertices a file of further vertices, one id a line
 * @param vertexColumn the column of that file that holds the ids, if it is not the usual one
 * @param undirected whether each line is also an edge the other way
 * @param weighted whether weights are kept; otherwise every edge weighs 1
 * @param edgeOptions for the engine: what {@code --rows}, {@link #filter} and {@link #groupBy} ask
 *     for
 * @param kept for the engine: what {@link #kept(String, Use)} and {@link #into} ask for
 */
public record GraphInput(
    FileInput files,
    Optional<String> vertices,
    Optional<String> vertexColumn,
    boolean undirected,
    boolean weighted,
    Use use,
    Ids ids,
    EdgeOptions edgeOptions,
    Changes changes,
    Kept kept) {
  /** How the location of a kept graph begins, in its {@link #files} and in messages. */
  private static final String KEPT = "kept:";

  /**
   * What has happened since the edges were written. It applies before grouping and reversing them.
   *
   * @param paths edges in the same format. Each source there loses its earlier edges, and later
   *     paths win
   * @param removed a file of ids that then lose their edges, and stay vertices only as targets
   * @param since a snapshot of the table that is the one path. Only rows that came after it count
   * @param batchBy the value of {@code --batch-by}, which cuts each path into batches
   */
  public record Changes(
      List<String> paths,
      Optional<String> removed,
      Optional<Long> since,
      Optional<String> batchBy) {
    public Changes {
      if (since.isPresent() && paths.size() != 1) {
        throw new BadInputException("--changes-since needs one --changes, which is the table");
      }
      if (batchBy.isPresent() && paths.isEmpty()) {
        throw new BadInputException("--batch-by does not apply without --changes");
      }
    }

    /** With all the rows of each path. */
    public Changes(List<String> paths, Optional<String> removed) {
      this(paths, removed, Optional.empty(), Optional.empty());
    }

    public static final Changes NONE = new Changes(List.of(), Optional.empty());

    /** Reads {@code --changes}, which may be repeated, and {@code --removed}. */
    public static Changes from(Options options) {
      options.describe(
          "--changes",
          "Like --input, but each source there loses its earlier edges. It may be repeated.");
      options.describe("--removed", "Ids, one a line, that lose their edges after all changes.");
      options.describe(
          "--changes-since",
          "Takes only the rows that the table of --changes gained after this snapshot.");
      options.describe(
          "--batch-by",
          "KEY[,KEY]: in --changes, later directories KEY=value replace earlier ones. Or day, name or none.");
      return new Changes(
          options.optionalLocations("--changes"),
          options.optionalLocation("--removed"),
          AddedOptions.among(options)
              .optionalText("--changes-since")
              .map(_ -> options.integer("--changes-since", 0, Long.MAX_VALUE, 0)),
          AddedOptions.among(options).optionalText("--batch-by"));
    }

    /** The paths and the file. */
    public List<String> locations() {
      return Stream.concat(paths.stream(), removed.stream()).toList();
    }
  }

  /** What the ids in the files are. */
  public enum Ids {
    /** 64-bit integers, which kernels see as they are. */
    NUMBERS,
    /** Any strings of up to 16 KiB, such as URLs. Kernels see numbers; see {@link VertexIds}. */
    TEXT;

    /**
     * Reads {@code --ids}. With an option that needs URLs, ids are text unless it says otherwise.
     */
    public static Ids from(Options options) {
      options.describe("--ids", "64-bit numbers by default, or any strings, such as URLs.");
      String usual =
          options.optionalText("--by").isPresent()
                  || AddedOptions.among(options).flag("--normalize")
                  || AddedOptions.among(options).number("--internal-weight", 0, 1000, 1) != 1
              ? "text"
              : "numbers";
      return options.choice("--ids", "numbers", "text").orElse(usual).equals("text")
          ? TEXT
          : NUMBERS;
    }
  }

  /** How kernels go through the edges. Each way keeps them in an order of its own. */
  public enum Use {
    /** All at once, by {@link Graph.View#sendAlong}: for rounds in which every vertex sends. */
    SEND_ALONG,
    /** A vertex at a time, by {@link Graph.View#forEachEdge}: for rounds in which few do. */
    FOLLOW,
    /** Both ways, for twice the memory. */
    BOTH,
    /** Neither way: the edges are only to be saved, by the job {@code import}. */
    SAVE,
    /** Not at all: kernels use only the vertices, with their degrees and columns. */
    VERTICES;

    public boolean sendsAlong() {
      return this == SEND_ALONG || this == BOTH;
    }

    public boolean follows() {
      return this == FOLLOW || this == BOTH;
    }
  }

  public GraphInput {
    if (files.columns().size() == 1 || files.columns().size() > 3) {
      throw new BadInputException(
          "--columns: expected source,target or source,target,weight, found \"%s\""
              .formatted(String.join(",", files.columns())));
    }
    GraphColumn.requireUnreserved(kept.into());
    if (!kept.into().isEmpty() && kept.source().isEmpty()) {
      throw new BadInputException(
          "--into saves a column of a kept graph, so it needs --graph NAME in place of --input");
    }
    if (!kept.into().isEmpty()
        && (edgeOptions.grouping().isPresent()
            || vertices.isPresent()
            || !changes.locations().isEmpty())) {
      throw new BadInputException(
          "--into needs the kept graph's own vertices, which --by, --vertices, --changes and --removed alter; keep the altered graph with \"run import\" first");
    }
  }

  /** Of files, and not of a kept graph. */
  public GraphInput(
      FileInput files,
      Optional<String> vertices,
      Optional<String> vertexColumn,
      boolean undirected,
      boolean weighted,
      Use use,
      Ids ids,
      EdgeOptions edgeOptions,
      Changes changes) {
    this(
        files,
        vertices,
        vertexColumn,
        undirected,
        weighted,
        use,
        ids,
        edgeOptions,
        changes,
        Kept.NONE);
  }

  /** With every record an edge. */
  public GraphInput(
      FileInput files,
      Optional<String> vertices,
      boolean undirected,
      boolean weighted,
      Use use,
      Ids ids) {
    this(
        files,
        vertices,
        Optional.empty(),
        undirected,
        weighted,
        use,
        ids,
        EdgeOptions.NONE,
        Changes.NONE);
  }

  /** Edges with numeric ids at one location, in the usual columns. */
  public GraphInput(
      String location, Optional<String> vertices, boolean undirected, boolean weighted, Use use) {
    this(FileInput.of(location), vertices, undirected, weighted, use, Ids.NUMBERS);
  }

  /**
   * Reads the options of {@link FileInput#from}, {@code --graph}, {@code --into}, {@code --ids},
   * {@code --rows}, {@code --list-separator}, {@code --skip-if}, {@code --by}, {@code --vertices},
   * {@code --vertices-column}, {@code --changes}, {@code --removed} and {@code --undirected}.
   */
  public static GraphInput from(Options options, Use use) {
    options.describe("--graph", "A graph that the cluster keeps, in place of --input.");
    Options added = AddedOptions.among(options);
    Optional<String> source = added.optionalText("--graph");
    if (source.isPresent() && !options.optionalLocations("--input").isEmpty()) {
      throw new BadInputException(
          "give --graph or --input, and not both; further links go in --changes");
    }
    FileInput files =
        source
            .map(name -> FileInput.from(options, List.of(KEPT + name)))
            .orElseGet(() -> FileInput.from(options));
    GraphInput input =
        new GraphInput(
            files.withSyntax(files.syntax().withListsFrom(added)),
            options.optionalLocation("--vertices"),
            options.optionalText("--vertices-column"),
            options.flag("--undirected"),
            false,
            use,
            Ids.from(options),
            EdgeOptions.NONE
                .withRows(options.flag("--rows"))
                .withLinks(LinkRules.from(added))
                .withIdChoice(idChoice(options)),
            Changes.from(options),
            new Kept(
                source, List.of(), use == Use.SAVE ? List.of() : into(added), Optional.empty()));
    input = input.withColumnsOfCondition();
    options.describe(
        "--columns", "SOURCE,TARGET[,WEIGHT], by name or position from 0. TARGET may be a list.");
    options.describe("--vertices", "Further vertices, one id a line.");
    options.describe("--vertices-column", "The column of --vertices that holds the ids.");
    options.describe("--undirected", "Each edge also leads the other way.");
    options.describe("--rows", "Each line of text is a vertex and then all its targets.");
    options.describe("--skip-if", "Leaves out edges for which this boolean column is true.");
    Optional<String> skipIf = options.optionalText("--skip-if");
    if (skipIf.isPresent()) {
      input = input.filter(List.of(skipIf.get()), link -> link.isNull(2) || !link.getBoolean(2));
    }
    GraphInput pages = input;
    options.describe(
        "--by", "Replaces each URL by its host or domain, and drops edges within one.");
    return options
        .choice("--by", "host", "domain")
        .map(by -> by.equals("host") ? pages.byHost() : pages.byDomain())
        .orElse(pages);
  }

  private GraphInput withColumnsOfCondition() {
    return vertexCondition()
        .map(VertexCondition::columnsOf)
        .map(
            columns ->
                with(
                    new Kept(
                        kept.source(),
                        columns,
                        kept.into(),
                        kept.target(),
                        VertexCondition.MENTION)))
        .orElse(this);
  }

  /**
   * For the engine: {@code --where}, if it tests a kept graph's columns. With {@code --changes} it
   * tests their records.
   */
  public Optional<Expression> vertexCondition() {
    return edgeOptions
        .links()
        .reading()
        .where()
        .filter(_ -> keptName().isPresent() && changes.paths.isEmpty());
  }

  /** For the engine: with only the rules that apply to records and links. */
  public GraphInput withoutVertexCondition() {
    LinkRules.Reading given = edgeOptions.links().reading();
    return vertexCondition().isEmpty()
        ? this
        : with(
            new LinkRules.Reading(
                Optional.empty(),
                given.normalize(),
                given.latestBy(),
                given.redirects(),
                given.redirectColumns()));
  }

  private static EdgeOptions.IdChoice idChoice(Options options) {
    Optional<String> stated = options.optionalText("--ids");
    if (stated.equals(Optional.of("numbers"))) {
      return EdgeOptions.IdChoice.STATED_NUMBERS;
    }
    return stated.isEmpty()
            && options.optionalText("--by").isEmpty()
            && Ids.from(options) == Ids.TEXT
        ? EdgeOptions.IdChoice.TEXT_FOR_RULES
        : EdgeOptions.IdChoice.USUAL;
  }

  private static List<String> into(Options options) {
    options.describe(
        "--into",
        "Saves the result as this column of --graph, or as A,B. Then --output is optional.");
    return options
        .optionalText("--into")
        .map(names -> List.of(names.split(",", -1)))
        .orElse(List.of());
  }

  /**
   * The graph that the cluster keeps under a name. A job reads it, and its columns, as they were
   * when the job was submitted.
   */
  public static GraphInput kept(String name, Use use) {
    return new GraphInput(KEPT + name, Optional.empty(), false, false, use)
        .with(new Kept(Optional.of(name), List.of(), List.of(), Optional.empty()));
  }

  /** The name of the kept graph that this is, if it is one. */
  public Optional<String> keptName() {
    return kept.source();
  }

  /**
   * Has the job's main output saved as columns of this kept graph, which all appear when the job
   * ends. Each line is then one of the partition's own vertices, and a number or a vertex for each
   * column. A vertex without a line gets NaN, or -1 in a column of integers, or itself in one of
   * vertices.
   *
   * @param columns one name may stand for several: NAME_COLUMN if the output declares its columns,
   *     and otherwise NAME, NAME2 and so on
   */
  public GraphInput into(List<String> columns) {
    return with(new Kept(kept.source(), kept.columns(), columns, kept.target(), kept.mention()));
  }

  /** For the engine: has the cluster keep the loaded graph under a name. */
  public GraphInput keptAs(Optional<String> name) {
    return with(new Kept(kept.source(), kept.columns(), kept.into(), name, kept.mention()));
  }

  /** The graph of registered domains, by the public suffix list. */
  public GraphInput byDomain() {
    return with(undirected, weighted, use, edgeOptions.withGrouping(new Grouping.ByDomain()));
  }

  /**
   * For a job that divides a vertex's value among its edges, and reads no weights. The edges have
   * {@linkplain #withRelativeWeights relative weights} only if {@code --internal-weight} gives them
   * some.
   */
  public GraphInput withEvenWeights() {
    LinkRules.Shaping shaping = edgeOptions.links().shaping();
    return shaping.reweighs()
        ? with(
            undirected,
            true,
            use,
            edgeOptions.withRelativeWeights().withShaping(shaping.withUnitWeights()))
        : this;
  }

  /** For the engine: how to read the table of redirects. */
  public Optional<FileInput> redirectFiles() {
    LinkRules.Reading rules = edgeOptions.links().reading();
    List<String> columns = rules.redirectColumns();
    FileInput.Header header;
    if (columns.isEmpty()) {
      header =
          files.header() == FileInput.Header.NONE
              ? FileInput.Header.NAMED
              : FileInput.Header.DETECTED;
    } else {
      boolean positions = columns.stream().allMatch(ChosenColumns::isPosition);
      header = positions ? FileInput.Header.NONE : FileInput.Header.AFTER_COMMENTS;
    }
    return rules
        .redirects()
        .map(
            table ->
                new FileInput(
                    List.of(table),
                    columns,
                    header,
                    false,
                    files.backslashEscapes(),
                    files.maxBadRecords()));
  }

  /** For the engine: with {@code --normalize} if the graph's names are all normal. */
  public GraphInput normalizingIf(boolean normal) {
    LinkRules.Reading given = edgeOptions.links().reading();
    var reading =
        new LinkRules.Reading(
            given.where(),
            given.normalize() || normal,
            given.latestBy(),
            given.redirects(),
            given.redirectColumns());
    return with(reading);
  }

  private GraphInput with(LinkRules.Reading reading) {
    return with(
        undirected,
        weighted,
        use,
        edgeOptions.withLinks(new LinkRules(reading, edgeOptions.links().shaping())));
  }

  /** For the engine: without the rules for records, as for the rows of a saved graph. */
  public GraphInput alreadyRead() {
    return with(
        undirected,
        weighted,
        use,
        edgeOptions.withLinks(
            new LinkRules(LinkRules.Reading.NONE, edgeOptions.links().shaping())));
  }

  /**
   * Only the edges that pass a test. An edge that fails leaves its source a vertex, but not its
   * target. A saved graph has no columns to test, so there this applies only to its changes.
   *
   * @param columns what the test sees after the source and the target, which are columns 0 and 1.
   *     If the targets are a list, it sees one element at a time, with any fields of the same
   *     struct
   * @param keeps is called on several threads, and perhaps again after a fault, so its result must
   *     depend on the edge alone. It may throw {@link BadRecordException}
   */
  public GraphInput filter(List<String> columns, Predicate<Fields> keeps) {
    EdgeOptions.Filter filter = new EdgeOptions.Filter(List.copyOf(columns), keeps);
    return with(undirected, weighted, use, edgeOptions.withFilter(filter));
  }

  /**
   * The graph of groups of vertices, such as hosts. It has the edges between different groups,
   * repeats included, and every group as a vertex. Ids must be text.
   *
   * @param group gives the id of an id's group. It may return the slice that it was given, pointed
   *     at another range, but must not change its bytes. It is called as a {@link #filter}'s test
   *     is
   */
  public GraphInput groupBy(UnaryOperator<ByteSlice> group) {
    return with(undirected, weighted, use, edgeOptions.withGrouping(new Grouping.Custom(group)));
  }

  /**
   * The graph of hosts, as {@code --by host} gives it. All the spellings of a host are one vertex,
   * which has the name that a browser would look up.
   */
  public GraphInput byHost() {
    return with(undirected, weighted, use, edgeOptions.withGrouping(new Grouping.ByHost()));
  }

  /**
   * For a job that writes the graph's ids to this output. A text id that its format cannot hold is
   * then a bad record of the input, and does not fail the job after its last round.
   */
  public GraphInput writtenTo(Output output) {
    int values = output.columns().size() - 1;
    if (kept.into().size() == 1 && values > 1) {
      GraphColumn.requireUnreserved(
          Keeper.namesOfFields(kept.into().getFirst(), output.columns(), values));
    }
    return with(undirected, weighted, use, edgeOptions.withOutputFormat(output.limitingFormat()));
  }

  /**
   * For the engine: as the release that had these rules read it. If its job has an option that only
   * later releases read here, such as {@code --reverse}, that is the job's own.
   */
  public GraphInput under(InputRules rules) {
    if (!rules.isEarlier()) {
      return this;
    }
    return new GraphInput(
        files.withSyntax(new FileInput.Syntax("", "", files.syntax().headerLine())),
        vertices,
        vertexColumn,
        undirected,
        weighted,
        use,
        idsWithoutRules(),
        edgeOptions.under(rules).withLinks(LinkRules.NONE),
        new Changes(changes.paths, changes.removed),
        kept);
  }

  /** For the engine: what the ids would be if no rule for links needed URLs. */
  public Ids idsWithoutRules() {
    return edgeOptions.idChoice() == EdgeOptions.IdChoice.TEXT_FOR_RULES ? Ids.NUMBERS : ids;
  }

  /** Where the edges are, for messages. */
  public String location() {
    return files.name();
  }

  /** How to read {@link #vertices}. */
  public Optional<FileInput> vertexFiles() {
    // A column that is given by name needs a header, whether or not the edges' files have one.
    boolean named = vertexColumn.filter(column -> !column.matches("[0-9]+")).isPresent();
    return vertices
        .map(files::auxiliary)
        .map(list -> list.withColumns(vertexColumn.stream().toList()))
        .map(list -> named ? list.withHeader() : list);
  }

  /** The same edges with their weights. */
  public GraphInput withWeights() {
    return with(undirected, true, use, edgeOptions);
  }

  /**
   * The same edges with weights that matter only in proportion to the others of their source. Each
   * source's are scaled by a power of two, so that a value can be divided by their sum whatever
   * their magnitude. A null weight is a bad record.
   */
  public GraphInput withRelativeWeights() {
    return with(undirected, true, use, edgeOptions.withRelativeWeights());
  }

  /** For the engine: with weights that are not checked until a job uses them. */
  public GraphInput withWeightsToSave() {
    return with(undirected, true, use, edgeOptions.savingWeights());
  }

  /** Whether the edges have {@linkplain #withRelativeWeights relative weights}. */
  public boolean relativeWeights() {
    return edgeOptions.relativeWeights();
  }

  /** The same edges, each leading the other way. */
  public GraphInput reversed() {
    return with(
        undirected,
        weighted,
        use,
        edgeOptions.withShaping(edgeOptions.links().shaping().reversed()));
  }

  /** The same edges, each also the other way. */
  public GraphInput bothWays() {
    return with(true, weighted, use, edgeOptions);
  }

  /**
   * For the engine: the edges before they are grouped or reversed, as {@code import} loads them.
   */
  public GraphInput asSaved() {
    return with(false, weighted, Use.SAVE, edgeOptions.ungrouped());
  }

  /** For the engine: the edges before they are reversed, as a serving job saves them. */
  public GraphInput toBeSaved() {
    return with(false, weighted, Use.SAVE, edgeOptions);
  }

  private GraphInput with(boolean undirected, boolean weighted, Use use, EdgeOptions options) {
    return new GraphInput(
        files, vertices, vertexColumn, undirected, weighted, use, ids, options, changes, kept);
  }

  private GraphInput with(Kept other) {
    return new GraphInput(
        files, vertices, vertexColumn, undirected, weighted, use, ids, edgeOptions, changes, other);
  }
}
