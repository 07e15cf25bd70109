package tessera.jobs.input;

import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** Runs the tables in {@code src/test/input}. {@code -Drows=REGEX} picks tables or rows by name. */
class InputTablesTest {
  static final Path TABLES = Path.of("src/test/input");

  private static final Path ORDINARY = TABLES.resolve("ordinary.rows");
  private static final Pattern PICKED = Pattern.compile(System.getProperty("rows", ""));

  @TestFactory
  List<DynamicTest> ordinaryFilesGiveTheirGraphHoweverTheyAreSaved() throws IOException {
    return tests(ORDINARY, List.of(Saving.values()));
  }

  @TestFactory
  List<DynamicTest> unusualFilesGiveTheirGraphOrAreRefused() throws IOException {
    List<DynamicTest> tests = new ArrayList<>();
    try (Stream<Path> tables = Files.list(TABLES)) {
      for (Path table : tables.sorted().toList()) {
        if (table.toString().endsWith(".rows") && !table.equals(ORDINARY)) {
          tests.addAll(tests(table, List.of(Saving.AS_WRITTEN)));
        }
      }
    }
    return tests;
  }

  /** A row fails once, for the first way of saving that it cannot take. */
  private static List<DynamicTest> tests(Path table, List<Saving> savings) throws IOException {
    return TableRow.readAll(table).stream()
        .filter(row -> PICKED.matcher(table.getFileName() + " " + row.name()).find())
        .map(
            row ->
                dynamicTest(
                    row.name(),
                    () -> {
                      boolean hasText =
                          row.steps().stream().anyMatch(step -> step.verb().equals("file"));
                      for (Saving saving : hasText ? savings : List.of(Saving.AS_WRITTEN)) {
                        new RowRun(saving).run(row);
                      }
                    }))
        .toList();
  }
}
