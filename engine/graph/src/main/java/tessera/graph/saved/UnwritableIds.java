package tessera.graph.saved;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import tessera.api.BadRecordException;
import tessera.api.Codec;
import tessera.api.Output;
import tessera.core.spi.FileStore;
import tessera.formats.records.OutputLimits;
import tessera.formats.records.Printable;

/**
 * The formats of output that cannot hold some id of a saved graph. {@code import} records them in a
 * file of the graph, if there are any, so that a later job is refused before its first round.
 *
 * @param problems by the name of each such format, what is wrong with one id
 */
public record UnwritableIds(Map<String, String> problems) {
  static final String FILE = "unwritable-ids";
  static final Codec<UnwritableIds> CODEC = Codec.ofRecord(UnwritableIds.class);

  private static final int MOST_BYTES = 1 << 16;

  public UnwritableIds() {
    this(new TreeMap<>());
  }

  /** Notes what cannot hold this id. */
  public void add(byte[] id, int length) {
    if (OutputLimits.isPrintableAscii(id, 0, length)) {
      return;
    }
    for (Output.Format format : Output.Format.values()) {
      try {
        OutputLimits.require(
            problems.containsKey(format.name()) ? Output.Format.BINARY : format, id, 0, length);
      } catch (BadRecordException e) {
        problems.put(
            format.name(),
            "expected %s, found %s".formatted(e.getMessage(), Printable.quoted(id, 0, length)));
      }
    }
  }

  /** The same in any order. */
  UnwritableIds with(UnwritableIds other) {
    Map<String, String> both = new TreeMap<>(problems);
    other.problems.forEach(
        (format, problem) -> both.merge(format, problem, (a, b) -> a.compareTo(b) < 0 ? a : b));
    return new UnwritableIds(both);
  }

  /** A line for each format. */
  byte[] toText() {
    return problems.entrySet().stream()
        .map(each -> each.getKey() + ": " + each.getValue() + "\n")
        .collect(Collectors.joining())
        .getBytes(UTF_8);
  }

  /** What is wrong with an id of the graph, if the format cannot hold it. */
  public static Optional<String> of(SavedGraph graph, Output.Format format, FileStore files)
      throws IOException {
    String location = graph.directory() + "/" + FILE;
    String text =
        format == Output.Format.BINARY || files.describe(location).isEmpty()
            ? ""
            : new String(files.read(location, 0, MOST_BYTES), UTF_8);
    String prefix = format.name() + ": ";
    return text.lines()
        .filter(line -> line.startsWith(prefix))
        .map(line -> line.substring(prefix.length()))
        .findFirst();
  }
}
