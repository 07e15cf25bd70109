package tessera.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.formats.TableWriter.Type.BOOLEAN;
import static tessera.formats.TableWriter.Type.DOUBLE;
import static tessera.formats.TableWriter.Type.FLOAT;
import static tessera.formats.TableWriter.Type.LONG;
import static tessera.formats.TableWriter.Type.STRING;
import static tessera.formats.TableWriter.Type.STRUCTS;
import static tessera.formats.TableWriter.Type.TIME;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tessera.formats.TableWriter.Column;

/**
 * The same rows, in any format, order of columns and division into files, give the graph that H2
 * selects under a random condition. {@code -Dseeds=N} runs more seeds.
 */
@Tag("slow")
class SameAnswerAsSqlTest {
  private static final List<Column> OF_PAGE =
      List.of(
          LONG.named("clicks"),
          LONG.named("bounces"),
          FLOAT.named("score"),
          DOUBLE.named("spam"),
          STRING.named("lang"),
          STRING.named("title"),
          BOOLEAN.named("ok"),
          TIME.named("fetched"),
          TIME.named("changed"));
  private static final List<Column> OF_LINK =
      List.of(
          STRING.named("rel"), LONG.named("place"), FLOAT.named("trust"), BOOLEAN.named("paid"));
  private static final String LINKS = "outlinks";

  @TempDir Path directory;
  private SplittableRandom random = new SplittableRandom(0);

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 8));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void conditionsSelectWhatSqlDoes(int seed) throws IOException, SQLException {
    random = new SplittableRandom(seed);
    boolean lists = seed % 2 == 0;
    List<Map<String, Object>> pages =
        IntStream.range(0, 260).mapToObj(number -> page(number, lists)).toList();
    List<String> formats =
        lists
            ? List.of("jsonl", "parquet", "orc")
            : List.of("jsonl", "parquet", "orc", "csv", "tsv");
    List<Path> inputs = new ArrayList<>(List.of(write(pages, formats)));
    for (String format : formats) {
      inputs.add(write(pages, List.of(format)));
    }
    try (Connection sql = DriverManager.getConnection("jdbc:h2:mem:;TIME ZONE=UTC")) {
      load(sql, pages);
      for (int round = 0; round < 12; round++) {
        String ofPage = condition("", OF_PAGE, 2);
        // The negation keeps it one part, which is tried on each link.
        String ofLink =
            lists
                ? "NOT (%s OR %s)"
                    .formatted(
                        condition(LINKS + ".", OF_LINK, 1),
                        random.nextInt(4) > 0 ? "FALSE" : test("", OF_PAGE))
                : "TRUE";
        Set<String> expected = select(sql, withoutCasts(ofPage), withoutCasts(ofLink));
        String cast = "--where=%s AND %s".formatted(ofPage, ofLink);
        for (Path input : inputs) {
          // Only CSV and TSV state no types, but a CAST must do no harm to the others beside them.
          String where = input.getFileName().toString().contains("sv") ? cast : withoutCasts(cast);
          assertThat(
                  Read.graph(
                      input,
                      "--header",
                      lists ? "--columns=src,outlinks.dst" : "--columns=src,dst",
                      where))
              .as("%s %s", input.getFileName(), where)
              .isEqualTo(expected);
        }
      }
    }
  }

  /** The first pages lack much, as those do that were written before a column was added. */
  private Map<String, Object> page(int number, boolean lists) {
    Map<String, Object> page = values(OF_PAGE.subList(0, number < 120 ? 3 : OF_PAGE.size()));
    page.put("src", "p" + number);
    List<Map<String, Object>> links = new ArrayList<>();
    for (int left = number < 110 ? 0 : random.nextInt(4); left > 0; left--) {
      links.add(values(number < 170 ? List.of() : OF_LINK));
      links.getLast().putAll(Map.of("src", "p" + number, "dst", "t" + left));
    }
    if (!lists) {
      page.put("dst", "t");
    } else if (!links.isEmpty() || (number > 105 && random.nextBoolean())) {
      page.put(LINKS, links);
    }
    return page;
  }

  private Map<String, Object> values(List<Column> columns) {
    Map<String, Object> row = new HashMap<>();
    for (Column column : columns) {
      if (random.nextInt(5) > 0) {
        row.put(column.name(), value(column.type()));
      }
    }
    return row;
  }

  private Object value(TableWriter.Type type) {
    return switch (type) {
      case LONG ->
          pick(List.of(-20L, -3L, 0L, 9L, 10L, 100L, 9007199254740992L, 9007199254740993L));
      case FLOAT -> pick(List.of(0.1f, 0.7f, 9.5f, 10.3f, -0.3f));
      case DOUBLE -> pick(List.of(0.1, 0.7, 9.0, 10.0, 1e-7, -2.5));
      case STRING -> pick(List.of("en", "EN", "nofollow", "no follow", "möbel", "z"));
      case BOOLEAN -> random.nextBoolean();
      default -> Instant.parse("2027-01-05T00:00:00Z").plusSeconds(28_800L * random.nextInt(6));
    };
  }

  private String condition(String prefix, List<Column> columns, int depth) {
    return depth == 0 || random.nextInt(3) == 0
        ? test(prefix, columns)
        : pick(List.of("(%s AND %s)", "(%s OR %s)", "NOT (%s AND %s)"))
            .formatted(
                condition(prefix, columns, depth - 1), condition(prefix, columns, depth - 1));
  }

  /** In a pattern, 1 and 2 are columns of one type, 3 and 4 are constants, and 5 compares. */
  private String test(String prefix, List<Column> columns) {
    Column column = pick(columns);
    TableWriter.Type type = column.type();
    Column other = pick(columns.stream().filter(each -> each.type() == type).toList());
    List<String> patterns =
        new ArrayList<>(
            List.of(
                "%1$s %5$s %2$s",
                "%1$s %5$s %3$s",
                "%1$s IS NULL",
                "%1$s IS NOT NULL",
                "%1$s NOT IN (%3$s, %4$s)",
                "%1$s BETWEEN %2$s AND %3$s",
                "greatest(%1$s, %2$s) %5$s %3$s",
                "coalesce(%1$s, %2$s, %3$s) %5$s %4$s",
                "CASE WHEN %1$s = %3$s THEN 1 WHEN %1$s %5$s %2$s THEN 2 WHEN %2$s < %4$s THEN 3 ELSE 2 END = 2"));
    if (type == LONG) {
      patterns.add("abs(%1$s * 2 - %2$s) %5$s -(%3$s)");
    } else if (type == STRING) {
      patterns.addAll(
          List.of("%1$s LIKE '%%o_l%%'", "lower(%1$s) %5$s %2$s", "length(%1$s) %5$s 5"));
    }
    return pick(patterns)
        .formatted(
            prefix + column.name(),
            "CAST(%s AS %s)".formatted(prefix + other.name(), castOf(type)),
            constant(type),
            constant(type),
            pick(List.of("=", "<>", "<", "<=", ">", ">=")));
  }

  private static String castOf(TableWriter.Type type) {
    return switch (type) {
      case STRING -> "VARCHAR";
      case BOOLEAN -> "BOOLEAN";
      case TIME -> "TIMESTAMP";
      default -> "DECIMAL";
    };
  }

  private static String withoutCasts(String condition) {
    return condition.replaceAll("CAST\\((\\S+) AS \\w+\\)", "$1");
  }

  private String constant(TableWriter.Type type) {
    return switch (value(type)) {
      case String text -> "'" + text + "'";
      case Instant time ->
          pick(List.of("'", "TIMESTAMP '")) + time.toString().replace('T', ' ').replace('Z', '\'');
      case Object other -> other.toString();
    };
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private Path write(List<Map<String, Object>> pages, List<String> formats) throws IOException {
    Path input = directory.resolve(String.join("-", formats));
    List<Column> all = new ArrayList<>(OF_PAGE);
    all.addAll(
        List.of(
            STRING.named("src"),
            STRING.named("dst"),
            new Column(
                LINKS,
                STRUCTS,
                Stream.concat(OF_LINK.stream(), Stream.of(STRING.named("dst"))).toList())));
    boolean flat = pages.getFirst().containsKey("dst");
    all.removeIf(column -> column.name().equals(flat ? LINKS : "dst"));
    for (int from = 0, to; from < pages.size(); from = to) {
      to = Math.min(pages.size(), from + 1 + random.nextInt(200));
      String format = pick(formats);
      List<Map<String, Object>> rows = pages.subList(from, to);
      TableWriter.write(
          input.resolve(from + "." + format), columnsOf(rows, all, format.endsWith("sv")), rows);
    }
    return input;
  }

  /** In any order. Unless the file is text, it may lack columns in which it has only nulls. */
  private List<Column> columnsOf(List<? extends Map<?, ?>> rows, List<Column> all, boolean text) {
    List<Column> columns = new ArrayList<>();
    for (Column column : all) {
      if (column.type() == STRUCTS) {
        columns.add(new Column(LINKS, STRUCTS, columnsOf(linksOf(rows), column.members(), text)));
      } else if (text
          || column.name().equals("dst")
          || random.nextInt(4) == 0
          || rows.stream().anyMatch(row -> row.containsKey(column.name()))) {
        columns.add(column);
      }
    }
    Collections.shuffle(columns, random);
    return columns;
  }

  private static List<Map<?, ?>> linksOf(List<? extends Map<?, ?>> pages) {
    List<Map<?, ?>> links = new ArrayList<>();
    for (Map<?, ?> page : pages) {
      if (page.get(LINKS) instanceof List<?> list) {
        list.forEach(link -> links.add((Map<?, ?>) link));
      } else if (page.containsKey("dst")) {
        links.add(page);
      }
    }
    return links;
  }

  private static void load(Connection sql, List<Map<String, Object>> pages) throws SQLException {
    createTable(
        sql,
        "pages",
        Stream.concat(OF_PAGE.stream(), Stream.of(STRING.named("src"))).toList(),
        pages);
    createTable(
        sql,
        LINKS,
        Stream.concat(OF_LINK.stream(), Stream.of(STRING.named("src"), STRING.named("dst")))
            .toList(),
        linksOf(pages));
  }

  private static void createTable(
      Connection sql, String name, List<Column> columns, List<? extends Map<?, ?>> rows)
      throws SQLException {
    Map<TableWriter.Type, String> types =
        Map.of(LONG, "BIGINT", FLOAT, "REAL", STRING, "VARCHAR", TIME, "TIMESTAMP");
    List<String> declared =
        columns.stream()
            .map(
                column ->
                    column.name() + " " + types.getOrDefault(column.type(), column.type().name()))
            .toList();
    try (Statement create = sql.createStatement()) {
      create.execute("CREATE TABLE %s (%s)".formatted(name, String.join(",", declared)));
    }
    try (PreparedStatement insert =
        sql.prepareStatement(
            "INSERT INTO %s VALUES (?%s)".formatted(name, ",?".repeat(columns.size() - 1)))) {
      for (Map<?, ?> row : rows) {
        for (int at = 0; at < columns.size(); at++) {
          insert.setObject(at + 1, row.get(columns.get(at).name()));
        }
        insert.execute();
      }
    }
  }

  private static Set<String> select(Connection sql, String ofPage, String ofLink)
      throws SQLException {
    Set<String> graph = new TreeSet<>();
    try (Statement query = sql.createStatement();
        ResultSet rows =
            query.executeQuery(
                "SELECT pages.src, dst, %s FROM pages LEFT JOIN outlinks ON pages.src = outlinks.src WHERE %s"
                    .formatted(ofLink, ofPage))) {
      while (rows.next()) {
        graph.add(rows.getString(1));
        if (rows.getString(2) != null && rows.getBoolean(3)) {
          graph.addAll(List.of(rows.getString(2), rows.getString(1) + ">" + rows.getString(2)));
        }
      }
    }
    return graph;
  }
}
