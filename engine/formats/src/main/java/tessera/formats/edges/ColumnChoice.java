package tessera.formats.edges;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tessera.api.BadInputException;
import tessera.core.spi.InputRules;
import tessera.formats.edges.EdgeReader.Columns;
import tessera.formats.records.ChosenColumns;
import tessera.formats.records.RecordSink.Naming;
import tessera.formats.records.Schema;
import tessera.formats.records.Selection;
import tessera.formats.records.ValueType;

/**
 * Decides which columns of one file hold the ids, and which the weight or value.
 *
 * @param requested the user's {@code --columns}, or none
 * @param joinsTargets whether {@code --list-separator} is given
 */
record ColumnChoice(
    Schema schema,
    Columns kind,
    List<String> requested,
    boolean textIds,
    boolean joinsTargets,
    EdgeOptions options,
    InputRules rules) {
  static final String IDS_ARE_NUMBERS =
      "the graph's ids are numbers, so these must be too, unless its links are read with --ids text";

  /** How a line without a header is described in an error. */
  static String layout(Columns kind) {
    return switch (kind) {
      case VERTICES, IDS -> "\"id\"";
      case WEIGHTED_IDS -> "\"id [weight]\"";
      case VALUES -> "\"id value\"";
      case LINKS -> "\"source target\"";
      case WEIGHTED_LINKS -> "\"source target [weight]\"";
    };
  }

  /** The columns of the ids and any weight, and then the others that filters read. */
  Selection select() {
    if (isTextRows()) {
      return new Selection(List.of(0, 1), 2, 1, Integer.MAX_VALUE, "\"source target...\"");
    }
    List<Integer> chosen = choose();
    int ids = kind.areEdges() ? 2 : 1;
    refuseDoubtfulWeight(chosen);
    List<Integer> columns = Stream.concat(chosen.stream(), filtered().stream()).distinct().toList();
    for (int i = 0; i < columns.size(); i++) {
      if (i != 1 || !splitsTargets()) {
        checkType(columns.get(i), i < ids, i < chosen.size());
      }
      checkList(
          columns.get(i), i > 0 && kind.areEdges() ? schema.field(columns.get(1)).list() : "");
    }
    int fewest = Collections.max(columns) + 1;
    int most = requested.isEmpty() ? fewest : Integer.MAX_VALUE;
    String layout =
        requested.isEmpty() && filtered().isEmpty()
            ? layout(kind)
            : (requested.isEmpty() ? "" : "at least ") + fewest + " fields";
    if (schema.hasNames()) {
      fewest = schema.fields().size();
      most = fewest;
      layout = most + " fields, as the header has";
    } else if (layout.startsWith("\"") && schema.format() == Schema.Format.CSV) {
      layout = layout.replace(" [", "[,").replace(' ', ',');
    }
    // A weight at the end of a line may be left out. CSV with a header leaves it empty instead.
    boolean fixedWidth = schema.hasNames() && schema.format() == Schema.Format.CSV;
    if (kind.mayHaveWeight()
        && chosen.size() > ids
        && chosen.getLast() == fewest - 1
        && !fixedWidth) {
      fewest--;
    }
    // So may joined targets, if there are none.
    if (splitsTargets() && chosen.get(1) == fewest - 1 && !fixedWidth) {
      fewest--;
    }
    return new Selection(columns, textIds ? ids : 0, fewest, most, layout);
  }

  /** Whether the targets are joined in a field of text, and in no list of the format's own. */
  boolean splitsTargets() {
    return joinsTargets && (isTextRows() || hasTargetsInText());
  }

  boolean hasTargetsInText() {
    Schema.Field targets = schema.field(choose().get(1));
    return targets.list().isEmpty() && targets.element() == ValueType.TEXT;
  }

  /** Whether the selection's column after the ids is a weight or value. */
  boolean hasNumber() {
    return !isTextRows() && choose().size() > (kind.areEdges() ? 2 : 1);
  }

  /** Whether a named column that looks like a weight is left unread. */
  boolean skipsWeight() {
    boolean third = !schema.isTyped() && schema.fields().size() == 3 && !filtered().contains(2);
    if (!kind.areEdges() || isTextRows() || hasNumber()) {
      return false;
    }
    String list = schema.field(choose().get(1)).list();
    return (third && requested.isEmpty() && kind == Columns.LINKS && !choose().contains(2))
        || schema.find(list.isEmpty() ? "weight" : list + ".weight").isPresent();
  }

  /** For edges whose columns have names, but may have been chosen by their positions. */
  Optional<ChosenColumns> byPosition() {
    if (!kind.areEdges() || !schema.hasNames() || isTextRows()) {
      return Optional.empty();
    }
    List<Integer> tested =
        options.filterColumns().stream()
            .filter(ChosenColumns::isPosition)
            .map(this::filtered)
            .toList();
    boolean positions =
        requested.isEmpty()
            ? !schema.isTyped()
            : requested.stream().anyMatch(ChosenColumns::isPosition);
    Stream<Integer> chosen = choose().stream().limit(Math.max(2, requested.size()));
    return positions || !tested.isEmpty()
        ? Optional.of(ChosenColumns.of(schema, Stream.concat(chosen, tested.stream()).toList()))
        : Optional.empty();
  }

  /** Tells a user which columns are read as what. */
  String note() {
    return "Loading %s: %s".formatted(schema.location(), describe());
  }

  private String describe() {
    if (isTextRows()) {
      return "each line is a source and its targets";
    }
    List<Integer> chosen = choose();
    List<String> shown =
        chosen.stream()
            .map(
                column ->
                    schema.hasNames() ? '"' + schema.nameOf(column) + '"' : "column " + column)
            .toList();
    String weight =
        kind != Columns.WEIGHTED_LINKS
            ? ""
            : chosen.size() < 3
                ? ", no weight"
                : ", weight "
                    + shown.get(2)
                    + (schema.hasNames() && !schema.isAbsent(chosen.get(2)) ? "" : " if any");
    return "source " + shown.get(0) + ", target " + shown.get(1) + weight;
  }

  /** The position of a column that a filter reads. */
  int filtered(String column) {
    LinkRules.Reading reading = options.links().reading();
    String option =
        reading.latestBy().stream().flatMap(by -> by.columns()).anyMatch(column::equals)
            ? "--latest-by"
            : reading.columns().contains(column) ? "--where" : "--skip-if";
    return schema.resolve(option, column);
  }

  private List<Integer> filtered() {
    return kind.areEdges()
        ? options.filterColumns().stream().map(this::filtered).toList()
        : List.of();
  }

  /**
   * A column that a rule reads is not taken for the weight, unless it is called so. It may be one.
   */
  private void refuseDoubtfulWeight(List<Integer> chosen) {
    if (kind != Columns.WEIGHTED_LINKS || !requested.isEmpty() || chosen.size() > 2) {
      return;
    }
    for (String name : options.links().reading().columns()) {
      int column = filtered(name);
      boolean third = !schema.isTyped() && schema.fields().size() <= 3 && column == 2;
      if (!chosen.contains(column) && (third || EdgeColumnNames.isWeight(schema.nameOf(column)))) {
        throw refusal(
            "\"%s\" may be the weight too; say which columns to read with --columns"
                .formatted(name));
      }
    }
  }

  private boolean isTextRows() {
    boolean rows = options.rows() && kind.areEdges() && !schema.isTyped();
    if (rows
        && (schema.format() == Schema.Format.CSV
            || !requested.isEmpty()
            || !options.filterColumns().isEmpty())) {
      throw refusal(
          "--rows reads text whose lines are a page and its targets, with spaces or tabs between them; it cannot be CSV, or have columns for --columns, --where, --latest-by or --skip-if");
    }
    return rows;
  }

  private List<Integer> choose() {
    if (!requested.isEmpty()) {
      return schema.resolve(requested);
    }
    if (!schema.hasNames()) {
      boolean weight = kind.areEdges() && !filtered().contains(2);
      return weight ? List.of(0, 1, 2) : kind.areIds() ? List.of(0) : List.of(0, 1);
    }
    Optional<List<Integer>> stored = kind.areEdges() ? Optional.empty() : besideRowNumbers();
    if (stored.isPresent()) {
      return stored.get();
    } else if (kind == Columns.WEIGHTED_IDS) {
      return idAndWeight();
    } else if (!kind.areEdges()) {
      List<String> names = kind.areIds() ? List.of("id") : List.of("id", "value");
      boolean fits = schema.fields().size() == names.size();
      // A directory's name may have nothing to do with the file, so it is the last resort.
      if (names.stream()
          .allMatch(name -> fits ? schema.stores(name) : schema.find(name).isPresent())) {
        return schema.resolve(names);
      } else if (fits && names.size() == 2 && !rules.isEarlier() && idsAmong(0, 1) == 1) {
        return List.of(1, 0);
      } else if (fits) {
        return IntStream.range(0, names.size()).boxed().toList();
      }
      throw refusal("expected the columns " + String.join(", ", names) + ", found " + schema);
    }
    List<Integer> columns = new ArrayList<>(sourceAndTarget());
    if (kind == Columns.WEIGHTED_LINKS) {
      weight(columns).ifPresent(columns::add);
    }
    return columns;
  }

  /**
   * The columns of a list whose row numbers are named {@code id}, if another column holds its ids.
   * Throws if one may.
   */
  private Optional<List<Integer>> besideRowNumbers() {
    OptionalInt id = schema.find("id");
    if (id.isEmpty() || schema.field(id.getAsInt()).origin() != Schema.Origin.ROW_NUMBER) {
      return Optional.empty();
    }
    List<Integer> others = new ArrayList<>(IntStream.range(0, id.getAsInt()).boxed().toList());
    List<Integer> rivals = others.stream().filter(this::mayHoldIds).toList();
    List<Integer> named =
        rivals.stream().filter(each -> EdgeColumnNames.namesVertices(schema.nameOf(each))).toList();
    int needed = kind == Columns.VALUES ? 2 : 1;
    if (rivals.isEmpty() || (named.isEmpty() && !textIds && others.size() != needed)) {
      return Optional.empty();
    }
    others.removeAll(named);
    boolean hasNumber =
        others.size() == 1
            && (kind == Columns.VALUES
                || EdgeColumnNames.isWeight(schema.nameOf(others.getFirst())));
    if (named.size() == 1 && (hasNumber || (others.isEmpty() && needed == 1))) {
      return Optional.of(
          hasNumber && !kind.areIds() ? List.of(named.getFirst(), others.getFirst()) : named);
    }
    throw refusal(
        "its index \"id\" counts the rows, and \"%s\" may hold the ids; write the frame with the ids in a column named id"
            .formatted(schema.nameOf((named.isEmpty() ? rivals : named).getFirst())));
  }

  /**
   * Which of a list's two columns has the ids, by the rule in {@code docs/reference/input.md}. It
   * may be the second, since pandas writes an index last. Words such as {@code score} only refuse.
   */
  private int idsAmong(int first, int second) {
    String one = schema.nameOf(first);
    String other = schema.nameOf(second);
    String number = kind == Columns.VALUES ? "value" : "weight";
    boolean parquet = schema.format() == Schema.Format.PARQUET;
    if (other.equalsIgnoreCase(number) || namesIds(one) || one.matches("(?i).*_id")) {
      return first;
    } else if (one.equalsIgnoreCase(number)) {
      return second;
    } else if (parquet && hasTypeOfIds(first) && !hasTypeOfIds(second)) {
      return first;
    }
    boolean textBesideNumber =
        schema.typeOf(first).isNumber() && schema.typeOf(second) == ValueType.TEXT;
    // A plural, such as "pages", may be a count.
    if (namesIds(other) && (textBesideNumber || !other.matches("(?i).*s"))) {
      return second;
    } else if (textBesideNumber && !schema.typeOf(first).isInteger()) {
      return second;
    } else if ((namesIds(other) && EdgeColumnNames.ofIds(List.of(one)) != Naming.KNOWN)
        || (EdgeColumnNames.isWeight(one) && !EdgeColumnNames.isWeight(other))) {
      throw refusal(
          "either \"%s\" or \"%s\" may hold the ids; name the columns id and %s"
              .formatted(one, other, number));
    }
    return first;
  }

  private static boolean namesIds(String name) {
    return name.equalsIgnoreCase("id") || EdgeColumnNames.namesVertices(name);
  }

  private boolean hasTypeOfIds(int column) {
    ValueType type = schema.typeOf(column);
    return type.isInteger() || (textIds && type == ValueType.TEXT);
  }

  private boolean mayHoldIds(int column) {
    return hasTypeOfIds(column) && !EdgeColumnNames.isWeight(schema.nameOf(column));
  }

  /** No option names a list's columns, so any that might be its weights or its sets is refused. */
  private List<Integer> idAndWeight() {
    List<Integer> all =
        IntStream.range(0, schema.fields().size())
            .filter(each -> !schema.isPandasIndex(each))
            .boxed()
            .toList();
    List<Integer> likely =
        all.stream()
            .filter(each -> all.size() == 2 && EdgeColumnNames.isWeight(schema.nameOf(each)))
            .filter(each -> rules.isEarlier() || each != idsAmong(all.getFirst(), all.getLast()))
            .toList();
    List<Integer> weights =
        schema.stores("weight") || (likely.isEmpty() && schema.find("weight").isPresent())
            ? schema.resolve(List.of("weight"))
            : likely;
    List<Integer> others = all.stream().filter(each -> !weights.contains(each)).toList();
    OptionalInt id = others.size() == 1 ? OptionalInt.of(others.getFirst()) : schema.find("id");
    boolean doubtful =
        id.isEmpty()
            || weights.size() > 1
            || schema.find("set").isPresent()
            || (weights.isEmpty()
                && others.stream().anyMatch(each -> each != id.getAsInt() && mayBeWeight(each)));
    if (doubtful) {
      throw refusal("expected the column id, or the columns id and weight, found " + schema);
    }
    return Stream.concat(Stream.of(id.getAsInt()), weights.stream()).toList();
  }

  private boolean mayBeWeight(int column) {
    ValueType type = schema.typeOf(column);
    boolean mayHoldNumber = type.isNumber() || type == ValueType.NESTED || type == ValueType.LIST;
    return !schema.isPandasIndex(column)
        && !EdgeColumnNames.isRowNumber(schema.nameOf(column))
        && (!schema.isTyped() || mayHoldNumber || EdgeColumnNames.isWeight(schema.nameOf(column)));
  }

  private List<Integer> sourceAndTarget() {
    List<String> names = schema.fields().stream().map(Schema.Field::name).toList();
    Optional<List<Integer>> named =
        EdgeColumnNames.USUAL.stream()
            .filter(usual -> usual.stream().allMatch(schema::stores))
            .findFirst()
            .map(schema::resolve)
            .or(() -> EdgeColumnNames.sourceAndTarget(names).filter(_ -> !rules.isEarlier()));
    if (named.isPresent()) {
      List<String> ends = named.get().stream().map(schema::nameOf).toList();
      if (!rules.isEarlier() && EdgeColumnNames.mayBeTimes(ends, names)) {
        throw refusal(
            "%s may be times, and two others of %s the ids; choose source and target with --columns A,B"
                .formatted(String.join(" and ", ends), schema));
      }
      return named.get();
    } else if (!schema.isTyped()
        && (names.size() == 2 || names.size() == 3)
        && EdgeColumnNames.areInOrder(names, rules)) {
      return List.of(0, 1);
    }
    boolean commas =
        schema.format() == Schema.Format.TEXT && schema.fields().getFirst().name().contains(",");
    String csv = "if the file is CSV, add --csv or name it *.csv";
    String advice = commas ? csv : "choose source and target with --columns A,B";
    throw refusal(
        "expected the columns src and dst, found "
            + schema
            + "; "
            + advice
            + schema.doubtAboutHeader());
  }

  /** Refuses to go on without a weight if some column may be it: all distances would be wrong. */
  private OptionalInt weight(List<Integer> ids) {
    OptionalInt named = schema.find("weight");
    if (named.isPresent() && schema.stores("weight") && !ids.contains(named.getAsInt())) {
      return named;
    }
    if (!schema.isTyped()
        && schema.fields().size() == 3
        && !ids.contains(2)
        && !filtered().contains(2)) {
      return OptionalInt.of(2);
    }
    for (int column = 0; column < schema.fields().size(); column++) {
      String name = schema.nameOf(column);
      if (mayBeWeight(column) && !ids.contains(column) && !filtered().contains(column)) {
        String ends = ids.stream().map(schema::nameOf).collect(Collectors.joining(","));
        throw refusal(
            ("no column is called weight, but \"%s\" may be the weight; add --columns %s,%s to use"
                    + " it, or --columns %s to give every edge the weight 1")
                .formatted(name, ends, name, ends));
      }
    }
    return named.isPresent() && !ids.contains(named.getAsInt()) ? named : OptionalInt.empty();
  }

  /** A row's one list is that of its targets. */
  private void checkList(int column, String targets) {
    String list = schema.field(column).list();
    if (!list.isEmpty() && !list.equalsIgnoreCase(targets)) {
      throw refusal(
          "\"%s\" is a list, but only the targets may be, with other fields of their structs; found %s"
              .formatted(schema.nameOf(column), schema));
    }
  }

  private void checkType(int column, boolean isId, boolean isIdOrNumber) {
    ValueType type = schema.field(column).element();
    boolean text = type == ValueType.TEXT;
    boolean other =
        type.isNumber()
            || text
            || (!isIdOrNumber && (type == ValueType.BOOLEAN || type == ValueType.TIME));
    if (schema.format() != Schema.Format.PARQUET
        || (isId ? type.isNumber() || (text && textIds) : other)) {
      return;
    }
    String ids = textIds ? "strings or integers" : "integers";
    String expected =
        isId
            ? ids
            : isIdOrNumber
                ? "numbers"
                : options.links().reading().columns().isEmpty()
                    ? "booleans"
                    : "booleans, numbers, strings or times";
    String advice =
        !text
            ? "--columns chooses another"
            : kind.areEdges() || kind == Columns.VERTICES || !isId
                ? "--ids text reads strings as ids"
                : IDS_ARE_NUMBERS;
    throw refusal(
        "expected %s in the column \"%s\", found %s; %s"
            .formatted(expected, schema.nameOf(column), schema, advice));
  }

  private BadInputException refusal(String reason) {
    return new BadInputException(schema.location() + ": " + reason);
  }
}
