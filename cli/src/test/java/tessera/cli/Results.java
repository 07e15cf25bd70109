package tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** What a job leaves behind. */
final class Results {
  private static final JsonMapper JSON = new JsonMapper();

  private Results() {}

  /** The sorted lines of a whole output. */
  static List<String> lines(Path output) throws IOException {
    assertThat(output.resolve("_SUCCESS")).exists();
    List<String> lines = new ArrayList<>();
    try (DirectoryStream<Path> parts = Files.newDirectoryStream(output, "part-*")) {
      for (Path part : parts) {
        lines.addAll(Files.readAllLines(part));
      }
    }
    lines.sort(null);
    return lines;
  }

  static JsonNode json(String text) {
    try {
      return JSON.readTree(text);
    } catch (IOException e) {
      throw new AssertionError("not JSON: " + text, e);
    }
  }

  /** The whole lines so far of an events file. */
  static List<JsonNode> events(Path file) {
    String text = Command.read(file);
    return text.substring(0, text.lastIndexOf('\n') + 1).lines().map(Results::json).toList();
  }

  static List<JsonNode> events(Path file, String kind) {
    return events(file).stream().filter(event -> kind(event).equals(kind)).toList();
  }

  static String kind(JsonNode event) {
    return event.get("event").asText();
  }

  /** The names in a directory, hidden ones too; none if it does not exist. */
  static List<String> names(Path directory) throws IOException {
    if (!Files.exists(directory)) {
      return List.of();
    }
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.map(entry -> entry.getFileName().toString()).sorted().toList();
    }
  }

  /** The live processes whose command line names something in this directory. */
  static List<ProcessHandle> processesUsing(Path directory) {
    return ProcessHandle.allProcesses()
        .filter(process -> process.info().commandLine().orElse("").contains(directory + "/"))
        .toList();
  }
}
