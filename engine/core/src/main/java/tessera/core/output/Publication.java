package tessera.core.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What is to become of an output directory. It is recorded before anything there is touched, so
 * that any leader can finish the work.
 *
 * @param winners each final name, and the staged file that gets it
 * @param bin the name, in the staging directory, of the bin that old files go to
 * @param earlierStagings the lower claims, to be revoked; never a later job's, however late they go
 */
public record Publication(
    String location,
    Map<String, String> winners,
    boolean overwrite,
    String bin,
    List<String> earlierStagings) {
  private static final String END = "end";

  /** In hexadecimal, as it ends the staged marker's name. */
  String epoch() {
    return winners.getOrDefault(OutputFiles.SUCCESS, "").replaceFirst("(?s).*-", "");
  }

  /** The staging directories of the lower claims, from the lowest up. */
  List<String> earlierLocations() {
    return earlierStagings.stream()
        .sorted(Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder()))
        .map(name -> location + "/" + name)
        .toList();
  }

  /** As lines of text. The location is left out, since a reader may know it by another name. */
  byte[] encode() {
    StringBuilder text = new StringBuilder();
    text.append(overwrite).append('\n').append(bin).append('\n');
    text.append(String.join("/", earlierStagings)).append('\n');
    winners.forEach((name, staged) -> text.append(name).append('/').append(staged).append('\n'));
    return text.append(END).toString().getBytes(UTF_8);
  }

  /** Empty if the text was cut short or is damaged. */
  static Optional<Publication> parse(String location, String text) {
    List<String> lines = text.lines().toList();
    if (lines.size() < 4 || !lines.getLast().equals(END)) {
      return Optional.empty();
    }
    List<String> earlier =
        Stream.of(lines.get(2).split("/", -1)).filter(name -> !name.isEmpty()).toList();
    Map<String, String> winners = new TreeMap<>();
    for (String line : lines.subList(3, lines.size() - 1)) {
      String[] names = line.split("/", -1);
      if (names.length != 2) {
        return Optional.empty();
      }
      winners.put(names[0], names[1]);
    }
    boolean overwrite = Boolean.parseBoolean(lines.getFirst());
    // Whoever can write a plan must not be able to have anything else deleted.
    boolean valid =
        winners.containsKey(OutputFiles.SUCCESS)
            && lines.get(1).equals(OutputDirectory.BIN)
            && earlier.stream().allMatch(name -> OutputDirectory.isStaged("/" + name));
    return valid
        ? Optional.of(new Publication(location, winners, overwrite, lines.get(1), earlier))
        : Optional.empty();
  }
}
