package tessera.engine.output;

import java.io.IOException;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tessera.api.BadInputException;
import tessera.engine.port.FileStore;

/**
 * One job's hold on its output directory. Methods block.
 *
 * <p>Publishing only moves files into or out of the staging directory, and ends by removing that.
 * So it can be repeated, and a deposed leader that wakes halfway through can do nothing.
 */
public final class OutputDirectory {
  private static final String SUCCESS = "_SUCCESS";
  private static final String STAGING = "_staging-";

  private final FileStore files;
  private final String location;
  private final String staging;

  public OutputDirectory(FileStore files, String location, long stagingId) {
    this.files = files;
    this.location = location;
    staging = location + "/" + STAGING + Long.toHexString(stagingId);
  }

  /** Refuses an output that may not be written, and otherwise makes the staging directory. */
  public void claim(boolean overwrite) throws IOException {
    if (files.describe(location).filter(entry -> !entry.directory()).isPresent()) {
      throw new BadInputException(location + " is a file; --output needs a directory");
    }
    refuseContent(overwrite, contents());
    files.makeDirectory(staging);
  }

  /** Where kernels write. A machine that does not see it has a different directory at this path. */
  public String staging() {
    return staging;
  }

  /** Stages a file that the program made, and returns its staged name. */
  public String stage(String name, byte[] content, long epoch) throws IOException {
    String staged = name + "-" + Long.toHexString(epoch);
    write(staging + "/" + staged, content);
    return staged;
  }

  /** Checks that the winners are all there, and works out what publishing them will take. */
  public Publication prepare(Map<String, String> winners, boolean overwrite, long epoch)
      throws IOException {
    Map<String, String> all = new TreeMap<>(winners);
    all.put(SUCCESS, stage(SUCCESS, new byte[0], epoch));
    requireAll(all.values(), staging);
    List<String> present = contents();
    refuseContent(overwrite, present);
    return new Publication(
        location,
        all,
        present.stream().filter(name -> !all.containsKey(name)).toList(),
        names().filter(name -> name.startsWith(STAGING)).toList());
  }

  /** Carries out a recorded publication, from wherever an earlier attempt stopped. */
  public void publish(Publication publication) throws IOException {
    Map<String, String> parts = new TreeMap<>(publication.winners());
    String success = staging + "/" + parts.remove(SUCCESS);
    if (files.describe(success).isPresent()) {
      Set<String> present = new HashSet<>(contents());
      // The old mark goes first, and alone: it must never stand beside a mix of old and new.
      displace(List.of(SUCCESS), present);
      displace(publication.displaced(), present);
      Map<String, String> moves = new TreeMap<>();
      parts.forEach((name, staged) -> moves.put(staging + "/" + staged, location + "/" + name));
      files.move(moves);
      files.move(Map.of(success, location + "/" + SUCCESS));
    }
    for (String name : publication.stagings()) {
      files.delete(location + "/" + name);
    }
    if (files.describe(location + "/" + SUCCESS).isEmpty()) {
      // A deposed leader took the new mark for the old one, just before the staging went.
      requireAll(parts.keySet(), location);
      write(location + "/" + SUCCESS, new byte[0]);
    }
  }

  private void displace(List<String> names, Set<String> present) throws IOException {
    Map<String, String> moves = new TreeMap<>();
    names.stream()
        .filter(present::contains)
        .forEach(name -> moves.put(location + "/" + name, staging + "/old-" + name));
    files.move(moves);
  }

  private void requireAll(Collection<String> names, String directory) throws IOException {
    Set<String> present =
        files.list(directory).stream().map(FileStore.Entry::name).collect(Collectors.toSet());
    for (String name : names) {
      if (!present.contains(name)) {
        throw new IllegalStateException(
            directory + "/" + name + " was removed while the job ran; run it again");
      }
    }
  }

  private void refuseContent(boolean overwrite, List<String> present) {
    if (!overwrite && !present.isEmpty()) {
      throw new BadInputException(
          location + " is not empty; choose another --output, or add --overwrite");
    }
  }

  private List<String> contents() throws IOException {
    return names().filter(name -> !name.startsWith(STAGING)).toList();
  }

  private Stream<String> names() throws IOException {
    return files.list(location).stream().map(FileStore.Entry::name);
  }

  private void write(String file, byte[] content) throws IOException {
    try (FileStore.Writer writer = files.create(file)) {
      writer.write(content);
      writer.commit();
    }
  }
}
