package tessera.graph.saved;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import tessera.api.BadInputException;
import tessera.api.Codec;
import tessera.core.spi.FileStore;
import tessera.core.step.InputTable.Loaded;
import tessera.formats.generate.Recipes;
import tessera.formats.records.RecordFiles;
import tessera.formats.records.TableLog;
import tessera.graph.GraphInput;

/**
 * The Delta tables that a graph was made from. One that is made anew counts its versions from 0
 * again, so only its id shows that {@code --changes-since} means a version of another table.
 *
 * <p>They are hidden counts of the load, which a kept graph keeps. A saved graph has them in a
 * file.
 *
 * @param ids by a hash of each table's directory, a hash of its id
 */
public record SourceTables(SortedMap<String, Long> ids) {
  static final String FILE = "source-tables";

  private static final String PREFIX = Loaded.HIDDEN + "table-";

  /** The controllers keep them. Beyond so many, those that the last job did not read go first. */
  private static final int MOST = 1000;

  /** Those among a load's counts. */
  public static SourceTables in(Map<String, Long> counts) {
    SortedMap<String, Long> ids = new TreeMap<>(counts);
    ids.keySet().removeIf(name -> !name.startsWith(PREFIX));
    return new SourceTables(ids);
  }

  /**
   * Those of a graph that is about to be loaded, if it is to be saved. Throws if its changes are to
   * continue a table that has been replaced.
   */
  public static SourceTables of(GraphInput input, Optional<SavedGraph> saved, FileStore store)
      throws IOException {
    boolean continues = saved.isPresent() && input.changes().since().isPresent();
    if (!continues && input.use() != GraphInput.Use.SAVE) {
      return in(Map.of());
    }
    Map<String, Long> earlier = saved.isPresent() ? read(saved.get(), store).ids : Map.of();
    List<String> locations =
        new ArrayList<>(saved.isPresent() ? List.of() : input.files().locations());
    locations.addAll(input.changes().paths());
    locations.removeIf(Recipes::isRecipe);
    Map<String, Long> all = new LinkedHashMap<>();
    for (String location : locations) {
      for (TableLog.Identity table : new RecordFiles(store).tablesAt(location)) {
        long id = Codec.STRING.hash(table.id());
        for (String name : List.of(table.directory(), store.resolveLinks(table.directory()))) {
          String key =
              PREFIX + Long.toHexString(Codec.STRING.hash(name.replaceFirst("^s3a:", "s3:")));
          if (continues && earlier.getOrDefault(key, id) != id) {
            throw new BadInputException(
                "%s has been replaced by another table since the graph was made from it, so --changes-since cannot give its changes; import the whole table again"
                    .formatted(table.directory()));
          }
          all.put(key, id);
        }
      }
    }
    earlier.forEach(all::putIfAbsent);
    return in(
        all.entrySet().stream()
            .limit(MOST)
            .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)));
  }

  private static SourceTables read(SavedGraph graph, FileStore store) throws IOException {
    if (store instanceof PartFiles held && held.directory.equals(graph.directory())) {
      return in(held.counts());
    }
    String location = graph.directory() + "/" + FILE;
    Optional<FileStore.Entry> file = store.describe(location);
    Map<String, Long> ids = new TreeMap<>();
    if (file.isPresent()) {
      byte[] text = store.read(location, 0, Math.clamp(file.get().bytes(), 0, 1 << 20));
      for (String line : new String(text, UTF_8).lines().toList()) {
        if (!line.matches("\\S+ [0-9a-f]{1,16}")) {
          throw GraphManifest.damaged(location, "cannot be read");
        }
        int space = line.indexOf(' ');
        ids.put(line.substring(0, space), Long.parseUnsignedLong(line.substring(space + 1), 16));
      }
    }
    return in(ids);
  }

  /** The same load, with these among its counts. */
  public Loaded addTo(Loaded loaded) {
    if (ids.isEmpty()) {
      return loaded;
    }
    Map<String, Long> counts = new TreeMap<>(loaded.counts());
    counts.putAll(ids);
    return new Loaded(counts, loaded.layout(), loaded.sizes());
  }

  byte[] toText() {
    return ids.entrySet().stream()
        .map(each -> each.getKey() + " " + Long.toHexString(each.getValue()) + "\n")
        .collect(Collectors.joining())
        .getBytes(UTF_8);
  }
}
