package tessera.formats.records;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import tessera.api.FileInput;
import tessera.core.input.Dialect;
import tessera.core.input.Split;
import tessera.formats.compression.Compression;
import tessera.protocol.Wire;

/**
 * Gives the splits of an input their dialects, in the driver. The files that one location gives
 * under one suffix share a dialect. It is bound from their first lines, so short files are opened
 * until there are enough.
 */
record InputBinding(RecordFiles records, FileInput input, Function<Split, RecordSink> sinks) {
  /** Files that are named so say themselves what their columns are. */
  private static final List<String> TYPED =
      List.of("parquet", "orc", "wat", "json", "jsonl", "ndjson");

  /**
   * Further locations share their dialects, and after so many files of nothing but comments the
   * readers bind their own.
   */
  private static final int MOST_OPENED = 64;

  /** Each is opened in turn, which may take a round trip to a store. */
  private static final int MOST_SAMPLED = 8;

  private record Group(String location, String suffix, String headerLine) {}

  /** What is recorded. It is empty if the files are not text. */
  record Bound(Optional<Dialect> dialect) {}

  List<Split> apply(List<Split> splits) throws IOException {
    List<String> prefixes =
        input.locations().stream()
            .limit(MOST_OPENED)
            .map(location -> location.split("[*?\\[{]", 2)[0])
            .sorted(Comparator.comparingInt(String::length).reversed())
            .toList();
    Map<Group, List<Integer>> groups = new LinkedHashMap<>();
    for (int at = 0; at < splits.size(); at++) {
      Split split = splits.get(at);
      String suffix = suffixOf(split.location());
      if (split.dialect().isEmpty()
          && split.part().isEmpty()
          && !TYPED.contains(suffix)
          && !split.location().startsWith("generated:")) {
        Group group =
            new Group(locationOf(split, prefixes), suffix, split.settings().syntax().headerLine());
        groups.computeIfAbsent(group, _ -> new ArrayList<>()).add(at);
      }
    }
    List<Split> bound = new ArrayList<>(splits);
    for (List<Integer> group : groups.values()) {
      dialectOf(group.stream().map(splits::get).toList())
          .ifPresent(
              dialect -> group.forEach(at -> bound.set(at, bound.get(at).withDialect(dialect))));
    }
    return withSamples(bound, prefixes);
  }

  private static String locationOf(Split split, List<String> prefixes) {
    return prefixes.stream().filter(split.location()::startsWith).findFirst().orElse("");
  }

  /**
   * Of each location's files that are not text, marks the largest, since a first one may have no
   * rows. Its reader judges it: a group of rows may be more than a driver can hold.
   */
  private static List<Split> withSamples(List<Split> splits, List<String> prefixes) {
    Map<String, Split> longest = new HashMap<>();
    splits.stream()
        .filter(split -> split.dialect().isEmpty())
        .forEach(
            split ->
                longest.merge(
                    locationOf(split, prefixes),
                    split,
                    (one, other) -> other.end() > one.end() ? other : one));
    Set<String> files = longest.values().stream().map(Split::location).collect(Collectors.toSet());
    splits.replaceAll(split -> files.contains(split.location()) ? split.sampled() : split);
    return splits;
  }

  private Optional<Dialect> dialectOf(List<Split> group) throws IOException {
    Split first = group.getFirst();
    // One file may be two of a job's inputs.
    int reading = (sinks.apply(first).content() + " " + first.settings()).hashCode();
    String recorded =
        records
            .files()
            .bindingOf(
                first.location() + " " + reading,
                _ -> HexFormat.of().formatHex(Wire.encode(Bound.class, bind(group))));
    return Wire.decode(Bound.class, HexFormat.of().parseHex(recorded)).dialect;
  }

  private Bound bind(List<Split> group) throws IOException {
    List<TextBinding> sample = new ArrayList<>();
    for (Split file :
        group.stream().filter(each -> each.start() == 0).limit(MOST_OPENED).toList()) {
      try (OpenSplit open = records.open(file)) {
        Optional<TextBinding> text = FormatDetection.textBinding(open, sinks.apply(file));
        text.filter(TextBinding::hasLines).ifPresent(sample::add);
        if (text.isEmpty() || sample.size() == MOST_SAMPLED || TextBinding.areEnough(sample)) {
          break;
        }
      }
    }
    return new Bound(
        sample.stream().findFirst().map(first -> first.bind(sample.subList(1, sample.size()))));
  }

  /** The letters after the last dot, before any suffix for compression. */
  private static String suffixOf(String location) {
    String name = location.substring(location.lastIndexOf('/') + 1).toLowerCase(Locale.ROOT);
    String[] parts = name.split("\\.", -1);
    for (int at = parts.length - 1; at > 0; at--) {
      if (TYPED.contains(parts[at]) || List.of("csv", "tsv").contains(parts[at])) {
        return parts[at];
      }
    }
    int last = parts.length - (Compression.ofName(name) == Compression.NONE ? 1 : 2);
    // A longer one is rather part of a name, and each file might have its own.
    return last > 0
            && parts[last].length() <= 5
            && parts[last].chars().allMatch(Character::isLetter)
        ? parts[last]
        : "";
  }
}
