package tessera.core.listing;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import tessera.core.input.Deflated;
import tessera.core.spi.FileStore.Entry;
import tessera.protocol.Since;
import tessera.protocol.Volumes;

/**
 * What a store answered when a job's input was listed.
 *
 * @param children of each directory that was listed, in the order of their locations
 * @param described the other locations that were asked about
 * @param volumes the identities of the mounted and linked directories among them
 * @param pins by the location of a table, what {@link TablePins} gave for it; and by that of an
 *     output's {@code _SUCCESS}, its content
 */
public record InputListing(
    Map<String, List<Entry>> children,
    Map<String, Optional<Entry>> described,
    Volumes volumes,
    Map<String, byte[]> pins) {
  /** Makes a page of some hundred kilobytes. */
  private static final int ENTRIES_A_PAGE = 20_000;

  private static final int PIN_BYTES_A_PAGE = 768 << 10;

  /** With no tables. */
  public InputListing(
      Map<String, List<Entry>> children, Map<String, Optional<Entry>> described, Volumes volumes) {
    this(children, described, volumes, Map.of());
  }

  /**
   * Some of a directory's children, by column, which compresses best.
   *
   * @param bytes -1 for a directory
   */
  public record Run(
      String directory, String prefix, List<String> names, long[] bytes, List<String> versions) {}

  /**
   * The stored form of a part of a listing.
   *
   * @param pins the next bytes of each
   */
  public record Page(
      List<Run> runs,
      Map<String, Optional<Entry>> described,
      Volumes volumes,
      @Since(10) Map<String, byte[]> pins) {}

  /** What was at a location: empty if the listing cannot tell. */
  Optional<Optional<Entry>> find(String location) {
    if (described.containsKey(location)) {
      return Optional.ofNullable(described.get(location));
    }
    List<Entry> siblings = children.get(location.substring(0, location.lastIndexOf('/') + 1));
    if (siblings == null || location.endsWith("/")) {
      return Optional.empty();
    }
    int at =
        Collections.binarySearch(
            siblings, new Entry(location, false, 0, ""), Comparator.comparing(Entry::location));
    if (at < 0) {
      return Optional.of(Optional.empty());
    }
    // In an object store a file and a directory can have one name, and only the store can choose.
    long namesakes =
        siblings.subList(Math.max(0, at - 1), Math.min(siblings.size(), at + 2)).stream()
            .filter(each -> each.location().equals(location))
            .count();
    return namesakes > 1
        ? Optional.empty()
        : Optional.of(Optional.of(siblings.get(at)).filter(each -> !each.isBrokenLink()));
  }

  /** Of all files in it. */
  public long bytes() {
    return Stream.concat(
            children.values().stream().flatMap(List::stream),
            described.values().stream().flatMap(Optional::stream))
        .mapToLong(Entry::bytes)
        .sum();
  }

  /** The key of a directory in {@link #children}, however it is written. */
  static String keyOf(String directory) {
    return directory.endsWith("/") ? directory : directory + "/";
  }

  /** The listing as compressed pages. */
  public List<byte[]> encode() throws IOException {
    List<byte[]> pages = new ArrayList<>();
    List<Run> runs = new ArrayList<>();
    int room = ENTRIES_A_PAGE;
    for (Map.Entry<String, List<Entry>> directory : children.entrySet()) {
      List<Entry> rest = directory.getValue();
      do {
        int taken = Math.min(room, rest.size());
        runs.add(runOf(directory.getKey(), rest.subList(0, taken)));
        rest = rest.subList(taken, rest.size());
        room -= taken + 1;
        if (room <= 0) {
          pages.add(deflate(new Page(runs, Map.of(), Volumes.NONE, Map.of())));
          runs = new ArrayList<>();
          room = ENTRIES_A_PAGE;
        }
      } while (!rest.isEmpty());
    }
    Map<String, byte[]> pieces = new TreeMap<>();
    int roomBytes = PIN_BYTES_A_PAGE;
    for (Map.Entry<String, byte[]> pin : pins.entrySet()) {
      byte[] bytes = pin.getValue();
      for (int at = 0, end; at < bytes.length; at = end) {
        end = Math.min(bytes.length, at + roomBytes);
        pieces.put(pin.getKey(), Arrays.copyOfRange(bytes, at, end));
        roomBytes -= end - at + pin.getKey().length();
        if (roomBytes <= 0) {
          pages.add(deflate(new Page(List.of(), Map.of(), Volumes.NONE, pieces)));
          pieces = new TreeMap<>();
          roomBytes = PIN_BYTES_A_PAGE;
        }
      }
    }
    if (!pieces.isEmpty()) {
      pages.add(deflate(new Page(List.of(), Map.of(), Volumes.NONE, pieces)));
    }
    pages.add(deflate(new Page(runs, described, volumes, Map.of())));
    return pages;
  }

  /** The inverse of {@link #encode}. */
  public static InputListing decode(List<byte[]> pages) throws IOException {
    Map<String, List<Entry>> children = new TreeMap<>();
    Map<String, ByteArrayOutputStream> pieces = new TreeMap<>();
    Page last = new Page(List.of(), Map.of(), Volumes.NONE, Map.of());
    for (byte[] bytes : pages) {
      last = Deflated.decode(Page.class, bytes);
      last.pins.forEach(
          (table, piece) ->
              pieces.computeIfAbsent(table, _ -> new ByteArrayOutputStream()).writeBytes(piece));
      for (Run run : last.runs) {
        List<Entry> entries = children.computeIfAbsent(run.directory, _ -> new ArrayList<>());
        for (int i = 0; i < run.names.size(); i++) {
          entries.add(
              new Entry(
                  run.prefix + run.names.get(i),
                  run.bytes[i] < 0,
                  Math.max(0, run.bytes[i]),
                  run.versions.get(i)));
        }
      }
    }
    Map<String, byte[]> pins = new TreeMap<>();
    pieces.forEach((table, pin) -> pins.put(table, pin.toByteArray()));
    return new InputListing(children, last.described, last.volumes, pins);
  }

  private static Run runOf(String directory, List<Entry> entries) {
    boolean plain = entries.stream().allMatch(entry -> entry.location().startsWith(directory));
    String prefix = plain ? directory : "";
    return new Run(
        directory,
        prefix,
        entries.stream().map(entry -> entry.location().substring(prefix.length())).toList(),
        entries.stream().mapToLong(entry -> entry.directory() ? -1 : entry.bytes()).toArray(),
        entries.stream().map(Entry::version).toList());
  }

  private static byte[] deflate(Page page) {
    return Deflated.encode(Page.class, page);
  }
}
