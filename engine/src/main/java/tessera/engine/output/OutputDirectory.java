package tessera.engine.output;

import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import tessera.api.BadInputException;
import tessera.engine.port.FileStore;

/**
 * One job's hold on its output directory. Methods block.
 *
 * <p>A deposed leader may wake at any step of publishing, however late, so the store itself must
 * refuse each step once it is out of date. An old file is removed only into a bin, which goes
 * before the first new file comes. A new file comes only out of the staging directory, which a
 * later job removes before it touches anything. Neither a bin nor a staged file is ever made twice.
 */
public final class OutputDirectory {
  private static final String SUCCESS = "_SUCCESS";
  private static final String STAGING = "_staging-";
  private static final Pattern ANY_STAGING = Pattern.compile(STAGING + "[0-9a-f]{1,16}");
  private static final String BIN = "_bin-";

  private final FileStore files;
  private final String location;
  private final String staging;

  public OutputDirectory(FileStore files, String location, long stagingId) {
    this.files = files;
    this.location = location;
    staging = location + "/" + STAGING + Long.toHexString(stagingId);
  }

  /**
   * Refuses an output that may not be written, and otherwise makes the staging directory.
   *
   * @param stamp differs from that of every other claim with this staging directory
   */
  public void claim(boolean overwrite, long stamp) throws IOException {
    if (files.describe(location).filter(entry -> !entry.directory()).isPresent()) {
      throw new BadInputException(location + " is a file; --output needs a directory");
    }
    refuseContent(overwrite, contents());
    files.makeDirectory(staging);
    files.makeBin(staging + "/" + BIN + Long.toHexString(stamp));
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
    List<FileStore.Entry> staged = files.list(staging);
    requireAll(all.values(), staged);
    String bin =
        staged.stream()
            .filter(entry -> entry.directory() && entry.name().startsWith(BIN))
            .map(FileStore.Entry::name)
            .findFirst()
            .orElseThrow(() -> removed(staging));
    refuseContent(overwrite, contents());
    List<String> earlier =
        files.list(location).stream()
            .filter(OutputDirectory::isStaging)
            .map(FileStore.Entry::name)
            .filter(name -> !staging.endsWith("/" + name))
            .toList();
    return new Publication(location, all, overwrite, bin, earlier);
  }

  /** Whether a recorded publication has yet to end, and no later job has removed its files. */
  public boolean isPending(Publication publication) throws IOException {
    return files.describe(stagedMark(publication)).isPresent();
  }

  /** Carries out a recorded publication, from wherever an earlier attempt stopped. */
  public void publish(Publication publication) throws IOException {
    if (isPending(publication)) {
      for (String name : publication.earlierStagings()) {
        revoke(location + "/" + name);
      }
      discardOld(publication);
      Map<String, String> parts = new TreeMap<>();
      publication
          .winners()
          .forEach((name, staged) -> parts.put(staging + "/" + staged, location + "/" + name));
      parts.remove(stagedMark(publication));
      files.move(parts);
      files.move(Map.of(stagedMark(publication), location + "/" + SUCCESS));
    } else if (files.describe(location + "/" + SUCCESS).isEmpty()) {
      throw removed(staging);
    }
    tidy();
  }

  /**
   * Removes the staging directory before the job is recorded as done, since the next leader would
   * tell clients so at once. It is removed again afterwards, until that works.
   */
  private void tidy() {
    try {
      files.delete(staging);
    } catch (IOException _) {
      // The output is whole, and a job must not fail for what is only left over.
    }
  }

  /** Removes another job's staging. Its mark goes first, so that no rest of it is published. */
  private void revoke(String otherStaging) throws IOException {
    for (FileStore.Entry entry : files.list(otherStaging)) {
      if (entry.name().startsWith(SUCCESS)) {
        files.delete(entry.location());
      }
    }
    files.delete(otherStaging);
  }

  /** Makes room for the new files. Once the bin is gone, that has been done. */
  private void discardOld(Publication publication) throws IOException {
    String bin = staging + "/" + publication.bin();
    if (files.describe(bin).isEmpty()) {
      return;
    }
    // A file with a winner's name is left for the move to replace: it may be that winner already.
    List<String> old =
        contents().stream()
            .filter(entry -> entry.directory() || !publication.winners().containsKey(entry.name()))
            .map(FileStore.Entry::name)
            .toList();
    refuseContent(publication.overwrite(), old);
    // The old mark goes first, and alone: it must never stand beside a mix of old and new.
    files.discard(location, List.of(SUCCESS), bin);
    files.discard(location, old, bin);
    files.delete(bin);
  }

  /** The file that is to become {@code _SUCCESS}. Without it, nothing can be published. */
  public String stagedMark(Publication publication) {
    return staging + "/" + publication.winners().get(SUCCESS);
  }

  private void requireAll(Collection<String> names, List<FileStore.Entry> staged) {
    Set<String> present = staged.stream().map(FileStore.Entry::name).collect(Collectors.toSet());
    for (String name : names) {
      if (!present.contains(name)) {
        throw removed(staging + "/" + name);
      }
    }
  }

  private static IllegalStateException removed(String what) {
    return new IllegalStateException(what + " was removed while the job ran; run it again");
  }

  private void refuseContent(boolean overwrite, List<?> present) {
    if (!overwrite && !present.isEmpty()) {
      throw new BadInputException(
          location + " is not empty; choose another --output, or add --overwrite");
    }
  }

  private List<FileStore.Entry> contents() throws IOException {
    return files.list(location).stream().filter(each -> !isStaging(each)).toList();
  }

  /** Anything else is the user's, however much its name is like ours. */
  private static boolean isStaging(FileStore.Entry entry) {
    return entry.directory() && ANY_STAGING.matcher(entry.name()).matches();
  }

  private void write(String file, byte[] content) throws IOException {
    try (FileStore.Writer writer = files.create(file)) {
      writer.write(content);
      writer.commit();
    }
  }
}
