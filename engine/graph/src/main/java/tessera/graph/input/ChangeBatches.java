package tessera.graph.input;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import tessera.api.BadInputException;
import tessera.core.input.Split;

/**
 * Cuts one {@code --changes} into the batches that it holds. A page's rows within a batch add up,
 * and a later batch replaces them. So the days of {@code changes/day=*} must be told from the parts
 * of one day, which only their names can do. If those do not, the path is refused.
 */
public final class ChangeBatches {
  private static final String UNIT =
      "(?:[a-z]+_)?(?:year|month|week|day|date|dt|ds|night|hour|hr|minute|time|timestamp|ts|batch|run|version|snapshot|crawl|fetched|segment)";

  private static final String DATE =
      "(?:19|20)[0-9]{2}[-_.]?[01][0-9](?:[-_.]?[0-3][0-9](?:[-_t ]?[0-9:]+z?)?)?";

  /** The name of a directory, or of a file without its suffixes, that says when it is from. */
  private static final Pattern TIME =
      Pattern.compile(
          "(?i)"
              + UNIT
              + "(?:=.*|[-_]?[0-9]+)|(?:(?!part|shard|chunk)[a-z]+[-_.])*(?:"
              + DATE
              + "|"
              + UNIT
              + "[-_]?[0-9]+)");

  /** Its numbers, from the first to the last, tell which is the later. */
  private static final Pattern ORDERED = Pattern.compile("[^0-9]*([0-9]+|[0-9]{4}.*)");

  /** What writers call the pieces of one table. */
  private static final Pattern PART =
      Pattern.compile("(?i).*(part|shard|chunk|bucket|data_|=|[0-9]{3}|[0-9a-f]{16}).*");

  /** Marks a time such as 01-02-2027. No name has it. */
  private static final String UNORDERED = "//";

  private static final Pattern NUMBER = Pattern.compile("[0-9]+");

  private ChangeBatches() {}

  /** The batches, the earliest first. There is at least one. */
  public static List<List<Split>> of(String path, List<Split> splits) {
    int shared = sharedDirectories(splits);
    SortedMap<String, List<Split>> batches = new TreeMap<>();
    Map<String, String> timeOfFile = new HashMap<>();
    for (Split split : splits) {
      String time = timeOfFile.computeIfAbsent(split.location(), file -> timeOf(file, shared));
      batches.computeIfAbsent(time, _ -> new ArrayList<>()).add(split);
    }
    if (timeOfFile.size() < 2) {
      return List.of(splits);
    }
    long shapes =
        batches.keySet().stream()
            .map(time -> NUMBER.matcher(time).replaceAll("0"))
            .distinct()
            .count();
    if (batches.size() > 1 && (shapes > 1 || batches.firstKey().contains(UNORDERED))) {
      throw refusal(path, "holds several days or batches whose order their names do not show");
    }
    for (List<Split> batch : batches.values()) {
      requireOneBatch(path, batch);
    }
    return List.copyOf(batches.values());
  }

  /**
   * Such that the order of these texts is that of the times, if they differ only in their numbers.
   */
  private static String timeOf(String file, int shared) {
    List<String> names = namesIn(file);
    StringBuilder time = new StringBuilder();
    for (String name : names.subList(shared, names.size())) {
      if (TIME.matcher(name).matches()) {
        String spelt = name.replace("%3A", ":");
        String padded =
            NUMBER
                .matcher(spelt)
                .replaceAll(
                    number ->
                        "0".repeat(Math.max(0, 20 - number.group().length())) + number.group());
        time.append(padded).append(ORDERED.matcher(spelt).matches() ? "/" : UNORDERED);
      }
    }
    return time.toString();
  }

  /** A glob may also have been meant to give one batch for each match. A directory is one input. */
  private static void requireOneBatch(String path, List<Split> batch) {
    List<String> pattern = List.of(path.split("/"));
    List<List<String>> files =
        batch.stream().map(Split::location).distinct().map(ChangeBatches::namesIn).toList();
    for (int depth = 0; depth < pattern.size(); depth++) {
      int at = depth;
      List<String> matches =
          files.stream()
              .filter(names -> at < names.size())
              .map(names -> names.get(at))
              .distinct()
              .toList();
      if (pattern.get(at).matches(".*[*?\\[{].*")
          && matches.size() > 1
          && !matches.stream().allMatch(PART.asMatchPredicate())) {
        throw refusal(
            path,
            "matches %s and %s, whose names do not show whether one replaces the other"
                .formatted(matches.get(0), matches.get(1)));
      }
    }
  }

  private static List<String> namesIn(String file) {
    return List.of(file.replaceFirst("(\\.[A-Za-z][A-Za-z0-9]*)+$", "").split("/"));
  }

  private static int sharedDirectories(List<Split> splits) {
    List<List<String>> files =
        splits.stream()
            .filter(split -> split.start() == 0)
            .map(split -> namesIn(split.location()))
            .toList();
    int least = files.stream().mapToInt(List::size).min().orElse(0);
    return (int)
        IntStream.range(0, least)
            .takeWhile(
                at ->
                    files.stream()
                        .allMatch(names -> names.get(at).equals(files.getFirst().get(at))))
            .count();
  }

  private static BadInputException refusal(String path, String reason) {
    return new BadInputException(
        "--changes %s %s; give each batch its own --changes, the latest last, or put the parts of one batch in one directory and name that"
            .formatted(path, reason));
  }
}
