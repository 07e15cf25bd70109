package tessera.graph.input;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tessera.api.BadInputException;
import tessera.core.input.Split;
import tessera.graph.input.BatchDoubts.Doubt;
import tessera.graph.input.BatchPath.Day;
import tessera.graph.input.BatchPath.Source;

/**
 * The batches in one {@code --changes}. A page's rows within a batch add up, and a later batch
 * replaces them. {@code --batch-by} says what the batches are. Without it they are the {@linkplain
 * BatchPath days}, or else all is one batch, unless a name {@linkplain BatchDoubts leaves a doubt}.
 *
 * @param batches the earliest first. There is at least one
 * @param note tells the user the option that gives these batches, if there was anything to decide
 */
public record ChangeBatches(List<List<Split>> batches, Optional<String> note) {
  private static final String NONE = "none";
  private static final String NAME = "name";
  private static final String DAY = "day";

  /** Each of these counts within the one before. */
  private static final List<String> UNITS = List.of("year", "month", DAY, "hour", "minute");

  /** As one batch. */
  public static ChangeBatches whole(List<Split> splits) {
    return new ChangeBatches(List.of(splits), Optional.empty());
  }

  /** Cuts the splits of a path. */
  public static ChangeBatches of(String path, Optional<String> batchBy, List<Split> splits) {
    List<String> locations = splits.stream().map(ChangeBatches::nameOf).distinct().toList();
    if (locations.size() < 2) {
      return whole(splits);
    }
    int shared = sharedDirectories(locations);
    Listing listing =
        new Listing(path, locations.stream().map(each -> BatchPath.of(each, shared)).toList());
    String keys = batchBy.orElseGet(listing::impliedKey);
    List<List<BatchPath>> files = listing.batchesBy(keys);
    Map<String, List<Split>> batchOfFile = new HashMap<>();
    List<List<Split>> batches = new ArrayList<>();
    for (List<BatchPath> batch : files) {
      batches.add(new ArrayList<>());
      batch.forEach(file -> batchOfFile.put(file.location(), batches.getLast()));
    }
    splits.forEach(
        split -> batchOfFile.computeIfAbsent(nameOf(split), _ -> new ArrayList<>()).add(split));
    String note =
        "Applying --changes %s --batch-by %s: ".formatted(path, keys)
            + (files.size() == 1
                ? "one batch, whose files add up"
                : "%d batches, the last with %s"
                    .formatted(files.size(), files.getLast().getFirst().location()));
    return new ChangeBatches(batches, Optional.of(note));
  }

  /** A table counts as one file in its directory, since the names of its own files are no order. */
  private static String nameOf(Split split) {
    return split.part().map(part -> part.table() + "/*").orElse(split.location());
  }

  private static int sharedDirectories(List<String> locations) {
    List<List<String>> files = locations.stream().map(BatchPath::componentsOf).toList();
    int least = files.stream().mapToInt(List::size).min().orElse(0);
    return (int)
        IntStream.range(0, least)
            .takeWhile(
                at ->
                    files.stream()
                        .allMatch(names -> names.get(at).equals(files.getFirst().get(at))))
            .count();
  }

  /** The files that a path names. */
  private record Listing(String path, List<BatchPath> files) {
    /** What {@code --batch-by} is by default. It throws if the names have two readings. */
    String impliedKey() {
      BatchPath first = files.getFirst();
      Optional<Day> firstDay = dayOf(first);
      Map<Optional<String>, BatchPath> firstOfDay = new HashMap<>();
      for (BatchPath file : files) {
        Optional<Day> day = dayOf(file);
        if (!day.map(Day::source).equals(firstDay.map(Day::source))) {
          throw refusal(first, file, "whose days are not named alike", "");
        }
        BatchPath other = firstOfDay.computeIfAbsent(day.map(Day::value), _ -> file);
        requireSame(other, file, Listing::doubtsWithin);
        requireSame(first, file, Listing::doubtsAcross);
      }
      String key = firstDay.isEmpty() ? NONE : DAY;
      List<List<BatchPath>> batches = batchesBy(key);
      for (int at = 0; at < batches.size(); at++) {

        List<BatchPath> uncounted = BatchDoubts.uncountedAmong(batches.get(at)).orElse(List.of());
        if (!uncounted.isEmpty()) {
          BatchPath one = uncounted.getFirst();
          throw doubt(one, uncounted.getLast(), one.names().size() - 1);
        } else if (at > 0) {
          requireOrder(batches.get(at - 1).getFirst(), batches.get(at).getFirst());
        }
      }
      return key;
    }

    private void requireOrder(BatchPath earlier, BatchPath later) {
      Optional<Integer> rival = BatchDoubts.rivalOf(later, later.days().getFirst());
      if (rival.isPresent()) {
        throw doubt(later, earlier, rival.get());
      }
      for (Day date : BatchDoubts.rivalDatesOf(later)) {
        if (earlier.dates().stream()
            .anyMatch(each -> each.to() == date.to() && each.value().compareTo(date.value()) > 0)) {
          throw doubt(later, earlier, date.to());
        }
      }
    }

    private static List<Doubt> doubtsWithin(BatchPath file) {
      return BatchDoubts.within(file, dayOf(file));
    }

    private static List<Doubt> doubtsAcross(BatchPath file) {
      return dayOf(file).map(day -> BatchDoubts.across(file, day)).orElse(List.of());
    }

    private void requireSame(
        BatchPath one, BatchPath other, Function<BatchPath, List<Doubt>> doubtsOf) {
      List<Doubt> ours = doubtsOf.apply(one);
      List<Doubt> theirs = doubtsOf.apply(other);
      if (!ours.equals(theirs)) {
        Doubt differing =
            Stream.concat(ours.stream(), theirs.stream())
                .filter(each -> !ours.contains(each) || !theirs.contains(each))
                .max(
                    Comparator.comparing(
                            Doubt::text, Comparator.comparing(text -> text.matches(".*\\d.*")))
                        .thenComparingInt(Doubt::place))
                .orElseThrow();
        throw ours.contains(differing)
            ? doubt(one, other, differing.place())
            : doubt(other, one, differing.place());
      }
    }

    List<List<BatchPath>> batchesBy(String keys) {
      if (keys.equals(NONE)) {
        return List.of(files);
      }
      List<String> names =
          Stream.of(keys.toLowerCase(Locale.ROOT).split(",", -1)).map(String::strip).toList();
      if (!names.getFirst().equals(DAY) && UNITS.contains(names.getFirst())) {
        for (String longer : UNITS.subList(0, UNITS.indexOf(names.getFirst())).reversed()) {
          if (files.stream().map(file -> valueOf(file, longer)).distinct().count() > 1) {
            throw new BadInputException(
                "--changes %s has more than one %s, in each of which %s starts again; give --batch-by %2$s,%s"
                    .formatted(path, longer, names.getFirst(), keys));
          }
        }
      }
      return group(names);
    }

    private String requiredValueOf(BatchPath file, String key) {
      return valueOf(file, key)
          .orElseThrow(
              () ->
                  new BadInputException(
                      "--batch-by %s: %s lies in no directory %1$s=VALUE; give keys that all of --changes %s has, or day, name or none"
                          .formatted(key, file.location(), path)));
    }

    private Optional<String> valueOf(BatchPath file, String key) {
      Optional<String> value = file.valueOf(key);
      if (key.equals(DAY)) {
        // The value of day= may have a time of day too, which its date leaves out.
        return dayOf(file)
            .filter(day -> day.rest().isEmpty() || !file.keyAt(day.to()).equalsIgnoreCase(DAY))
            .map(Day::value)
            .or(() -> value);
      }
      return value.isEmpty() && key.equals(NAME) ? Optional.of(matchOf(file)) : value;
    }

    /** What the path's wildcards matched, or else the entry in its directory. */
    private String matchOf(BatchPath file) {
      int last = lastWildcard() < 0 ? BatchPath.componentsOf(path).size() : lastWildcard();
      List<String> names = file.names().subList(0, Math.min(last + 1, file.names().size()));
      return String.join(
          "/", names.subList(Math.min(firstWildcard(last), names.size() - 1), names.size()));
    }

    private int firstWildcard(int otherwise) {
      return wildcards().min().orElse(otherwise);
    }

    private int lastWildcard() {
      return wildcards().max().orElse(-1);
    }

    private IntStream wildcards() {
      List<String> pattern = BatchPath.componentsOf(path);
      return IntStream.range(0, pattern.size())
          .filter(at -> pattern.get(at).matches(".*[*?\\[{].*"));
    }

    private List<List<BatchPath>> group(List<String> keys) {
      Map<List<String>, List<BatchPath>> byValues =
          files.stream()
              .collect(
                  Collectors.groupingBy(
                      file -> keys.stream().map(key -> requiredValueOf(file, key)).toList(),
                      LinkedHashMap::new,
                      Collectors.toList()));
      Comparator<List<String>> order = (_, _) -> 0;
      for (int at = 0; at < keys.size(); at++) {
        int key = at;
        List<String> values =
            byValues.keySet().stream().map(all -> all.get(key)).distinct().toList();
        order =
            order.thenComparing(
                all -> all.get(key),
                BatchOrder.of(values).orElseThrow(() -> unordered(keys.get(key), values)));
      }
      SortedMap<List<String>, List<BatchPath>> batches = new TreeMap<>(order);
      byValues.forEach(
          (values, batch) -> batches.computeIfAbsent(values, _ -> new ArrayList<>()).addAll(batch));
      return List.copyOf(batches.values());
    }

    private static Optional<Day> dayOf(BatchPath file) {
      return file.days().stream().findFirst();
    }

    private BadInputException unordered(String key, List<String> values) {
      return new BadInputException(
          "--changes %s has batches whose order by %s is not clear, such as %s and %s; give each batch its own --changes, the latest last"
              .formatted(path, key, values.getFirst(), values.getLast()));
    }

    /** Two files differ in a name, which the first has at this place. */
    private BadInputException doubt(BatchPath one, BatchPath other, int place) {
      String options =
          "give %s if the later replaces the earlier, ".formatted(optionToOrder(one, place));
      if (dayOf(one).filter(day -> day.source() != Source.MONTH).isEmpty()) {
        options += "--batch-by none if they add up, ";
      } else if (!one.keyAt(place).equalsIgnoreCase(DAY)) {
        options += "--batch-by day if only their days count, ";
      }
      return refusal(
          one, other, "whose names do not show whether one replaces the other", options + "or ");
    }

    private String optionToOrder(BatchPath file, int place) {
      if (file.keyAt(place).isEmpty()) {
        int below = place + 1 - BatchPath.componentsOf(path).size();
        boolean isMatch = lastWildcard() < 0 ? below == 1 : below <= 0;
        String pattern = path.replaceFirst("/+$", "") + "/*".repeat(Math.max(0, below));
        return (isMatch ? "" : "--changes '%s' ".formatted(pattern)) + "--batch-by " + NAME;
      }
      SortedMap<Integer, String> keys = new TreeMap<>(Map.of(place, file.keyAt(place)));
      Stream.concat(doubtsWithin(file).stream(), doubtsAcross(file).stream())
          .filter(each -> each.place() < place && each.text().matches(".*=.*\\d.*"))
          .forEach(each -> keys.put(each.place(), file.keyAt(each.place())));
      dayOf(file)
          .filter(day -> day.source() != Source.DATE || day.to() < place)
          .ifPresent(
              day ->
                  keys.putIfAbsent(
                      day.to(), day.source() == Source.MONTH ? file.keyAt(day.to()) : DAY));
      return "--batch-by " + String.join(",", keys.values());
    }

    private BadInputException refusal(
        BatchPath one, BatchPath other, String cause, String options) {
      return new BadInputException(
          "--changes %s holds %s and %s, %s; %sgive each batch its own --changes, the latest last"
              .formatted(path, one.location(), other.location(), cause, options));
    }
  }
}
