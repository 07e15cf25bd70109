package tessera.core.job;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tessera.api.BadInputException;
import tessera.core.spi.FileStore;
import tessera.core.spi.FileStore.Entry;

/**
 * Finds the parts of a local input in which this machine sees no data. Any of them may be a mount
 * point with nothing mounted, even if it holds markers, empty files or other leftovers. Data is a
 * file that the input includes, and that is not empty.
 */
public final class InputGaps {
  private static final int DEEPEST_DIRECTORY = 64;

  /** A directory with more entries is no bare mount point, and too large for all to list. */
  private static final int MOST_LEFTOVERS = 100;

  private InputGaps() {}

  /** Globs that together name what the input would include in those parts. */
  public static List<String> find(FileStore files, String location) {
    if (!location.startsWith("/")) {
      return List.of();
    }
    Map<String, String> passed = new LinkedHashMap<>();
    List<String> gaps = new ArrayList<>();
    Set<String> aboveData = new HashSet<>(Set.of("/"));
    try {
      for (Entry match : expand(files, location, passed)) {
        if (addGaps(files, match, 0, gaps)) {
          addDirectoriesAbove(match.location(), aboveData);
        }
      }
    } catch (IOException _) {
      // An error or a loop of links, which the load reports.
      return List.of();
    }
    // The glob's first directory is asked for too, but one below it says more to an operator.
    Set<String> asked = new HashSet<>();
    String first = passed.keySet().stream().findFirst().orElse("");
    passed.forEach(
        (path, rest) -> {
          if (!aboveData.contains(path)) {
            if (!asked.contains(parentOf(path))) {
              gaps.add(Glob.quote(path) + "/" + rest);
            }
            if (!path.equals(first)) {
              asked.add(path);
            }
          }
        });
    // Workers who see the same files as this machine must find nothing.
    gaps.removeIf(gap -> hasData(files, gap));
    return gaps;
  }

  /** Whether this machine can see data at a location, which may be a glob. */
  public static boolean hasData(FileStore files, String location) {
    try {
      return anyHasData(files, Glob.expandQuoted(files, location), 0);
    } catch (IOException | BadInputException _) {
      // A worker need not be able to list an input's directories.
      return false;
    }
  }

  private static boolean anyHasData(FileStore files, List<Entry> entries, int depth)
      throws IOException {
    for (Entry entry : entries) {
      try {
        if (entry.directory()
            ? anyHasData(files, visibleChildren(files, entry, depth), depth + 1)
            : isData(entry)) {
          return true;
        }
      } catch (AccessDeniedException | BadInputException _) {
        // A lost+found says nothing about the entries beside it.
      }
    }
    return false;
  }

  /** Notes each directory or broken link that a glob passes through, with the rest of the glob. */
  private static List<Entry> expand(FileStore files, String location, Map<String, String> passed)
      throws IOException {
    try {
      return Glob.expand(
          files,
          location,
          (directory, children) -> {
            if (children.size() > MOST_LEFTOVERS) {
              passed.remove(directory);
            }
          },
          (entry, rest) -> {
            if (entry.directory() || entry.isBrokenLink()) {
              passed.putIfAbsent(entry.location(), rest);
            }
          });
    } catch (BadInputException _) {
      // Whoever uses the location will report that.
      return List.of();
    }
  }

  /** Adds the highest places without data at or below an entry, and returns whether it has any. */
  private static boolean addGaps(FileStore files, Entry entry, int depth, List<String> gaps)
      throws IOException {
    if (!entry.directory() && !entry.isBrokenLink()) {
      return isData(entry);
    }
    List<Entry> children;
    try {
      children = entry.directory() ? visibleChildren(files, entry, depth) : List.of();
    } catch (AccessDeniedException | BadInputException _) {
      // Not every table reads the directories below its own.
      return true;
    }
    List<String> below = new ArrayList<>();
    boolean hasData = false;
    for (Entry child : children) {
      hasData |= addGaps(files, child, depth + 1, below);
    }
    boolean isBare = !hasData && children.size() <= MOST_LEFTOVERS;
    gaps.addAll(isBare ? List.of(Glob.quote(entry.location())) : below);
    return !isBare;
  }

  private static List<Entry> visibleChildren(FileStore files, Entry directory, int depth)
      throws IOException {
    if (depth > DEEPEST_DIRECTORY) {
      throw new IOException(directory.location() + ": directories nest too deeply");
    }
    return files.list(directory.location()).stream()
        .filter(child -> !Glob.isHidden(child.name()))
        .toList();
  }

  private static boolean isData(Entry file) {
    return file.bytes() > 0 && !file.isBrokenLink();
  }

  private static void addDirectoriesAbove(String path, Set<String> directories) {
    for (String above = path; !above.isEmpty() && directories.add(above); ) {
      above = parentOf(above);
    }
  }

  private static String parentOf(String path) {
    return path.substring(0, Math.max(0, path.lastIndexOf('/')));
  }
}
