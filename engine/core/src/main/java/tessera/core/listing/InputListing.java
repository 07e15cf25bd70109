package tessera.core.listing;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import tessera.core.spi.FileStore.Entry;
import tessera.protocol.Volumes;
import tessera.protocol.Wire;

/**
 * What a store answered when a job's input was listed.
 *
 * @param children of each directory that was listed, in the order of their locations
 * @param described the other locations that were asked about
 * @param volumes the identities of the mounted and linked directories among them
 */
public record InputListing(
    Map<String, List<Entry>> children, Map<String, Optional<Entry>> described, Volumes volumes) {
  /** Makes a page of some hundred kilobytes. */
  private static final int ENTRIES_A_PAGE = 20_000;

  /**
   * Some of a directory's children, by column, which compresses best.
   *
   * @param bytes -1 for a directory
   */
  public record Run(
      String directory, String prefix, List<String> names, long[] bytes, List<String> versions) {}

  /** The stored form of a part of a listing. */
  public record Page(List<Run> runs, Map<String, Optional<Entry>> described, Volumes volumes) {}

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
          pages.add(deflate(new Page(runs, Map.of(), Volumes.NONE)));
          runs = new ArrayList<>();
          room = ENTRIES_A_PAGE;
        }
      } while (!rest.isEmpty());
    }
    pages.add(deflate(new Page(runs, described, volumes)));
    return pages;
  }

  /** The inverse of {@link #encode}. */
  public static InputListing decode(List<byte[]> pages) throws IOException {
    Map<String, List<Entry>> children = new TreeMap<>();
    Page last = new Page(List.of(), Map.of(), Volumes.NONE);
    for (byte[] bytes : pages) {
      try (InputStream in = new InflaterInputStream(new ByteArrayInputStream(bytes))) {
        last = Wire.decode(Page.class, in.readAllBytes());
      }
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
    return new InputListing(children, last.described, last.volumes);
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

  private static byte[] deflate(Page page) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (OutputStream out = new DeflaterOutputStream(bytes)) {
      out.write(Wire.encode(Page.class, page));
    }
    return bytes.toByteArray();
  }
}
