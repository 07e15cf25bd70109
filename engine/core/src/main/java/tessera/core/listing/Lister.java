package tessera.core.listing;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import tessera.api.BadInputException;
import tessera.api.Input;
import tessera.core.job.Glob;
import tessera.core.output.Marker;
import tessera.core.spi.FileStore;
import tessera.protocol.Volumes;

/**
 * Expands an input's globs and walks its directories, asking the store about each place once. It
 * refuses nothing: the input's table does that, from the listing.
 */
public final class Lister extends ReadOnlyFiles {
  /** How far below an input's location its files may lie. */
  public static final int DEEPEST_DIRECTORY = 16;

  /**
   * One location of an input table.
   *
   * @param manifestName see {@link Input#manifestName}
   */
  public record Source(String location, Optional<String> manifestName) {
    /** Those of a table that name files. */
    public static List<Source> of(Input<?> input) {
      return input.locations().stream()
          .filter(location -> !location.startsWith("generated:"))
          .map(location -> new Source(location, input.manifestName()))
          .toList();
    }

    /** Whether any of the tables is read from files. */
    public static boolean anyIn(List<? extends Input<?>> inputs) {
      return inputs.stream().anyMatch(input -> !of(input).isEmpty());
    }
  }

  private final String ownStaging;
  private final Set<String> refused = new HashSet<>();
  private final NavigableMap<String, List<Entry>> children = new ConcurrentSkipListMap<>();
  private final NavigableMap<String, Optional<Entry>> described = new ConcurrentSkipListMap<>();
  private final Map<String, byte[]> pins = new TreeMap<>();

  /**
   * Lists nothing yet.
   *
   * @param ownStaging the name of the job's own staging directory, or empty
   */
  public Lister(FileStore store, String ownStaging) {
    super(store);
    this.ownStaging = ownStaging;
  }

  /** Lists a source, and returns its files. */
  public List<Entry> filesOf(Source source) throws IOException {
    return filesOf(source, (_, _) -> Optional.empty());
  }

  /** The same, and fixes the versions of its tables. It returns no later commit of those. */
  List<Entry> filesOf(Source source, TablePins tables) throws IOException {
    List<Entry> files = new ArrayList<>();
    try {
      List<Entry> matches = Glob.expand(this, source.location);
      listAhead(matches);
      for (Entry match : matches) {
        boolean flat =
            matches.size() == 1
                && match.directory()
                && source.manifestName.isPresent()
                && describe(InputListing.keyOf(match.location()) + source.manifestName.get())
                    .isPresent();
        Optional<InputListing> whenPinned = flat ? Optional.empty() : pin(match, tables);
        int first = files.size();
        walk(match, flat ? DEEPEST_DIRECTORY : 0, flat, files);
        whenPinned.ifPresent(
            then ->
                files
                    .subList(first, files.size())
                    .removeIf(
                        file -> then.find(file.location()).filter(Optional::isEmpty).isPresent()));
      }
    } catch (BadInputException | AccessDeniedException _) {
      // The table will say so.
      refused.add(source.location);
    }
    return files;
  }

  /**
   * Fixes a table's version, and forgets what was listed of it until then. No listing is atomic, so
   * only one that begins after a commit surely has all its files.
   *
   * @return what was forgotten, if a version was fixed
   */
  private Optional<InputListing> pin(Entry input, TablePins tables) throws IOException {
    if (input.directory()) {
      input.requireReadable();
    }
    for (int attempt = 0;
        attempt < TablePins.ATTEMPTS && !pins.containsKey(input.location());
        attempt++) {
      try {
        Optional<byte[]> pin = tables.pin(this, input);
        pin.ifPresent(version -> pins.put(input.location(), version));
        return pin.map(_ -> forget(input));
      } catch (BadInputException _) {
        // If it lasts, the input's table will say so.
        var _ = forget(input);
      }
    }
    return Optional.empty();
  }

  private InputListing forget(Entry directory) {
    String from = InputListing.keyOf(directory.location());
    String to = from + Character.MAX_VALUE;
    var forgotten =
        new InputListing(new TreeMap<>(children.subMap(from, to)), Map.of(), Volumes.NONE);
    children.subMap(from, to).clear();
    described.subMap(from, false, to, false).clear();
    return forgotten;
  }

  /** Keeps the content of any {@code _SUCCESS} beside these files, which are read by it. */
  public void pinMarkersOf(List<Entry> files) throws IOException {
    List<String> beside =
        files.stream()
            .map(file -> file.location().substring(0, file.location().lastIndexOf('/') + 1))
            .distinct()
            .map(directory -> directory + Marker.NAME)
            .toList();
    List<Optional<byte[]>> contents = askEach(beside, this::pinOfMarker);
    for (int at = 0; at < beside.size(); at++) {
      String marker = beside.get(at);
      contents.get(at).ifPresent(content -> pins.put(marker, content));
    }
  }

  private Optional<byte[]> pinOfMarker(String location) throws IOException {
    try {
      Optional<Entry> marker = describe(location);
      return marker.isPresent() ? Marker.pin(store, marker.get()) : Optional.empty();
    } catch (AccessDeniedException _) {
      // Permission may have been given for the input alone.
      return Optional.empty();
    }
  }

  /** Whether the listing of a source ended early, at something that cannot be read. */
  boolean wasCutShort(Source source) {
    return refused.contains(source.location);
  }

  private void walk(Entry entry, int depth, boolean flat, List<Entry> files) throws IOException {
    if (!entry.directory()) {
      files.add(entry);
    } else if (depth <= DEEPEST_DIRECTORY) {
      entry.requireReadable();
      List<Entry> visible =
          list(entry.location()).stream().filter(child -> isRead(child.name())).toList();
      if (depth < DEEPEST_DIRECTORY) {
        listAhead(visible);
      }
      for (Entry child : visible) {
        walk(child, depth + 1, flat, files);
      }
    } else if (!flat) {
      throw new BadInputException(entry.location() + ": directories nest too deeply");
    }
  }

  /** A table's log is listed too. Its hint of the latest version is never read. */
  private static boolean isRead(String name) {
    return name.equals("_delta_log") || !(Glob.isHidden(name) || name.equals("version-hint.text"));
  }

  private void listAhead(List<Entry> entries) throws IOException {
    var _ =
        askEach(
            entries.stream().filter(Entry::directory).map(Entry::location).toList(), this::list);
  }

  /** All that has been listed. */
  public InputListing listing(Volumes volumes) {
    return new InputListing(children, described, volumes, pins);
  }

  @Override
  public Optional<Entry> describe(String location) throws IOException {
    Optional<Optional<Entry>> known = listing(Volumes.NONE).find(location);
    if (known.isPresent()) {
      return known.get();
    }
    Optional<Entry> entry = store.describe(location);
    described.put(location, entry);
    return entry;
  }

  @Override
  public List<Entry> list(String directory) throws IOException {
    List<Entry> entries = children.get(InputListing.keyOf(directory));
    if (entries == null) {
      entries =
          store.list(directory).stream().sorted(Comparator.comparing(Entry::location)).toList();
      if (entries.stream().anyMatch(entry -> entry.name().equals(ownStaging))
          && entries.stream().allMatch(entry -> Glob.isHidden(entry.name()))) {
        // The job's own output, which would pass for another job's unfinished one.
        entries = List.of();
      }
      children.put(InputListing.keyOf(directory), entries);
    }
    return entries;
  }
}
