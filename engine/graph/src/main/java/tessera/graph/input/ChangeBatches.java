package tessera.graph.input;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import tessera.api.BadInputException;
import tessera.core.input.Split;

/**
 * Cuts one {@code --changes} into the batches that it holds. A page's rows within a batch add up,
 * and a later batch replaces them. So the days of {@code changes/day=*} must be told from the parts
 * of one day, which only their names can do. If those do not, the path is refused.
 */
public final class ChangeBatches {
  private ChangeBatches() {}

  /** The batches, the earliest first. There is at least one. */
  public static List<List<Split>> of(String path, List<Split> splits) {
    if (splits.stream().map(ChangeBatches::nameOf).distinct().count() < 2) {
      return List.of(splits);
    }
    SortedMap<String, List<Split>> batches = byTime(splits, /* withInnerDates= */ true);
    if (!TimesInNames.areOrdered(batches.keySet())) {
      throw refusal(path, "holds several days or batches whose order their names do not show");
    }
    List<List<Split>> ordered = List.copyOf(batches.values());
    if (!ordered.equals(List.copyOf(byTime(splits, /* withInnerDates= */ false).values()))) {
      throw refusal(path, "has dates within a batch, which may be days or parts of it");
    }
    for (List<Split> batch : batches.values()) {
      requireOneBatch(path, batch);
    }
    requireSureCuts(path, ordered, sharedDirectories(splits));
    return ordered;
  }

  /** A table counts as one file in its directory, since the names of its own files are no order. */
  private static String nameOf(Split split) {
    return split.part().map(part -> part.table() + "/*").orElse(split.location());
  }

  /**
   * Files that add up must not differ in what may be a date, and others not just in what may number
   * a part.
   */
  private static void requireSureCuts(String path, List<List<Split>> batches, int shared) {
    List<String> unread =
        TimesInNames.unreadAboveDay(nameOf(batches.getFirst().getFirst()), shared);
    Map<String, String> ofEarlierBatches = new HashMap<>();
    for (List<Split> batch : batches) {
      String first = nameOf(batch.getFirst());
      List<String> dates = TimesInNames.doubtfulDatesIn(first, shared);
      Map<String, String> own = new HashMap<>();
      for (String file : batch.stream().map(ChangeBatches::nameOf).distinct().toList()) {
        String stem = TimesInNames.withoutPartNumber(file, shared);
        if (ofEarlierBatches.containsKey(stem)
            || !TimesInNames.unreadAboveDay(file, shared).equals(unread)
            || !TimesInNames.doubtfulDatesIn(file, shared).equals(dates)) {
          throw refusal(
              path,
              "holds %s and %s, whose names do not show whether one replaces the other"
                  .formatted(
                      ofEarlierBatches.getOrDefault(
                          stem, first.equals(file) ? nameOf(batches.getFirst().getFirst()) : first),
                      file));
        }
        own.put(stem, file);
      }
      ofEarlierBatches.putAll(own);
    }
  }

  private static SortedMap<String, List<Split>> byTime(List<Split> splits, boolean withInnerDates) {
    int shared = sharedDirectories(splits);
    SortedMap<String, List<Split>> batches = new TreeMap<>();
    Map<String, String> timeOfFile = new HashMap<>();
    for (Split split : splits) {
      String time =
          timeOfFile.computeIfAbsent(
              nameOf(split), file -> TimesInNames.timeOf(file, shared, withInnerDates));
      batches.computeIfAbsent(time, _ -> new ArrayList<>()).add(split);
    }
    return batches;
  }

  /** A glob may also have been meant to give one batch for each match. A directory is one input. */
  private static void requireOneBatch(String path, List<Split> batch) {
    List<String> pattern = List.of(path.split("/"));
    List<List<String>> files =
        batch.stream().map(ChangeBatches::nameOf).distinct().map(TimesInNames::namesIn).toList();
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
          && !TimesInNames.areParts(matches)) {
        throw refusal(
            path,
            "matches %s and %s, whose names do not show whether one replaces the other"
                .formatted(matches.get(0), matches.get(1)));
      }
    }
  }

  private static int sharedDirectories(List<Split> splits) {
    List<List<String>> files =
        splits.stream()
            .filter(split -> split.start() == 0)
            .map(split -> TimesInNames.namesIn(nameOf(split)))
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
        "--changes %s %s; give each batch its own --changes, the latest last, or put the parts of one batch in one directory, with names such as part-1, and name that"
            .formatted(path, reason));
  }
}
