package tessera.jobs.input;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A row of a table in {@code src/test/input}, whose README has the notation. */
record TableRow(String name, List<Step> steps) {
  /** A line that starts with a verb, and the indented lines below it. */
  record Step(String place, String verb, String rest, List<String> below) {}

  static List<TableRow> readAll(Path table) throws IOException {
    List<TableRow> rows = new ArrayList<>();
    int number = 0;
    for (String line : Files.readAllLines(table)) {
      number++;
      if (line.startsWith("== ")) {
        rows.add(new TableRow(line.substring(3), new ArrayList<>()));
      } else if (line.startsWith("    ")) {
        rows.getLast().steps().getLast().below().add(line.substring(4));
      } else if (!line.isEmpty() && !line.startsWith("#")) {
        String[] words = (line + " ").split(" ", 2);
        String place = table.getFileName() + ":" + number;
        rows.getLast().steps().add(new Step(place, words[0], words[1].strip(), new ArrayList<>()));
      }
    }
    return rows;
  }
}
