package tessera.core.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import tessera.api.BadInputException;
import tessera.core.spi.FileStore;
import tessera.protocol.Failure;

/**
 * The output commit protocol: one job's claim on its output directory, and the moving of its staged
 * files into place. Methods block.
 *
 * <pre>
 * claimed --prepare--> pending --publish--> published --a later job publishes--> replaced
 *    `--------------------`-----a job with a higher claim publishes--> revoked
 * </pre>
 *
 * <p>Each state is held in the store, so it is the same under every name of the directory and for
 * every cluster. A claim is a staging directory that holds an owner entry and a <em>bin</em>, which
 * is a trash directory; {@link Claims} numbers them. It is pending while it also holds the file
 * that is to become {@code _SUCCESS}, the marker. It is published while {@code _SUCCESS} names it.
 *
 * <p>A deposed leader, or a job that was taken for dead, may wake at any step of publishing, so the
 * store itself must refuse each step once it is out of date. An old file is removed only into the
 * bin, which goes before the first new file comes. A new file comes only out of the staging
 * directory. A job revokes all lower claims before it touches anything, and never a higher one.
 * Neither a bin nor a staged file is ever made twice.
 */
public final class OutputDirectory {
  private static final String SUCCESS = "_SUCCESS";
  private static final String STAGING = "_staging-";
  private static final Pattern ANY_STAGING = Pattern.compile(STAGING + "([0-9a-f]{1,16})");
  private static final String BIN = "_bin";
  private static final String OWNER = "_owner-";
  private static final Pattern MARKER =
      Pattern.compile("\\{\"job\":\"([^\"]*)\",\"claim\":\"([0-9a-f]+)\"}\n");
  private static final int MAX_MARKER_BYTES = 1024;

  private final FileStore files;
  private final String location;
  private final long claim;
  private final String staging;

  public OutputDirectory(FileStore files, String location, long claim) {
    this.files = files;
    this.location = location;
    this.claim = claim;
    staging = location + "/" + STAGING + Long.toHexString(claim);
  }

  /** Where kernels write. A machine that does not see it has a different directory at this path. */
  public String staging() {
    return staging;
  }

  String bin() {
    return staging + "/" + BIN;
  }

  /** Makes the staging directory. The bin is first, so that it is there for anyone who revokes. */
  void create(String job) throws IOException {
    files.makeBin(bin());
    files.makeDirectory(staging + "/" + OWNER + job);
  }

  /** Whether the job may still stage files and prepare to publish them. */
  public boolean isClaimed() throws IOException {
    return isClaimed(files.list(staging));
  }

  private static boolean isClaimed(List<FileStore.Entry> staged) {
    return owner(staged).isPresent() && staged.stream().anyMatch(each -> each.name().equals(BIN));
  }

  /** The name of the job whose staging directory has these entries. */
  static Optional<String> owner(List<FileStore.Entry> staged) {
    return staged.stream()
        .map(FileStore.Entry::name)
        .filter(name -> name.startsWith(OWNER))
        .map(name -> name.substring(OWNER.length()))
        .findFirst();
  }

  /** Stages a file that the program made, and returns its staged name. */
  public String stage(String name, byte[] content, long epoch) throws IOException {
    String staged = name + "-" + Long.toHexString(epoch);
    try (FileStore.Writer writer = files.create(staging + "/" + staged)) {
      writer.write(content);
      writer.commit();
    }
    return staged;
  }

  /** Checks that the winners are all there, and works out what publishing them will take. */
  public Publication prepare(Map<String, String> winners, boolean overwrite, long epoch)
      throws IOException {
    String job = owner(files.list(staging)).orElseThrow(this::revoked);
    // A job's name has no character that JSON must escape.
    String marker = "{\"job\":\"" + job + "\",\"claim\":\"" + Long.toHexString(claim) + "\"}";
    Map<String, String> all = new TreeMap<>(winners);
    all.put(SUCCESS, stage(SUCCESS, (marker + "\n").getBytes(UTF_8), epoch));
    // Listed after the marker was staged: whoever removes the owner entry later will see it.
    List<FileStore.Entry> staged = files.list(staging);
    if (!isClaimed(staged)) {
      throw revoked();
    }
    requireAll(all.values(), staged);
    List<FileStore.Entry> present = files.list(location);
    refuseContent(location, overwrite, present);
    List<String> lower =
        present.stream()
            .filter(entry -> claimOf(entry).filter(this::isHigherThan).isPresent())
            .map(FileStore.Entry::name)
            .toList();
    return new Publication(location, all, overwrite, BIN, lower);
  }

  private boolean isHigherThan(long other) {
    return Long.compareUnsigned(claim, other) > 0;
  }

  /** Whether a recorded publication has yet to end, and no later job has revoked it. */
  public boolean isPending(Publication publication) throws IOException {
    return files.describe(stagedSuccessFile(publication)).isPresent();
  }

  /** Carries out a recorded publication, from wherever an earlier attempt stopped. */
  public void publish(Publication publication) throws IOException {
    if (isPending(publication)) {
      for (String name : publication.earlierStagings()) {
        revoke(location + "/" + name);
      }
      discardOld(publication);
    }
    // Asked again: if the bin was gone because of a revocation, the old files are still there.
    if (isPending(publication)) {
      Map<String, String> parts = new TreeMap<>();
      publication
          .winners()
          .forEach((name, staged) -> parts.put(staging + "/" + staged, location + "/" + name));
      parts.remove(stagedSuccessFile(publication));
      files.move(parts);
      files.move(Map.of(stagedSuccessFile(publication), location + "/" + SUCCESS));
    }
    // A move whose source was revoked returns normally if another job's file has the target's name.
    Optional<String> problem = whyNotPublished();
    if (problem.isPresent()) {
      throw new Failure.Expected(problem.get());
    }
    tidy();
  }

  /** Nothing if {@code _SUCCESS} is this job's, and otherwise a message for the user. */
  public Optional<String> whyNotPublished() throws IOException {
    byte[] bytes = new byte[MAX_MARKER_BYTES];
    int length;
    try (FileStore.Reader reader = files.open(location + "/" + SUCCESS)) {
      length = reader.read(0, bytes, 0, bytes.length);
    } catch (NoSuchFileException _) {
      return Optional.of(location + " does not hold this job's output; run the job again");
    }
    Matcher marker = MARKER.matcher(new String(bytes, 0, length, UTF_8));
    if (marker.matches() && marker.group(2).equals(Long.toHexString(claim))) {
      return Optional.empty();
    }
    String author = marker.matches() ? "another job, named " + marker.group(1) : "another program";
    return Optional.of("%s holds the output of %s; run this job again".formatted(location, author));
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

  /**
   * Removes another job's staging directory, which no store does in one step. Without its owner
   * entry that job cannot prepare, and without its marker it cannot publish what is left.
   */
  private void revoke(String otherStaging) throws IOException {
    for (String prefix : List.of(OWNER, SUCCESS)) {
      for (FileStore.Entry entry : files.list(otherStaging)) {
        if (entry.name().startsWith(prefix)) {
          files.delete(entry.location());
        }
      }
    }
    files.delete(otherStaging);
  }

  /** Makes room for the new files. Once the bin is gone, that has been done. */
  private void discardOld(Publication publication) throws IOException {
    String bin = staging + "/" + publication.bin();
    // Listed before the bin is seen to exist, so none of these is one of the new files.
    List<FileStore.Entry> present = files.list(location);
    if (files.describe(bin).isEmpty()) {
      return;
    }
    refuseContent(location, publication.overwrite(), present);
    // A file with a winner's name is left for the move to replace.
    List<String> old =
        present.stream()
            .filter(entry -> claimOf(entry).isEmpty())
            .filter(entry -> entry.directory() || !publication.winners().containsKey(entry.name()))
            .map(FileStore.Entry::name)
            .toList();
    // The old marker goes first, and alone: it must never stand beside a mix of old and new.
    files.discard(location, List.of(SUCCESS), bin);
    files.discard(location, old, bin);
    files.delete(bin);
  }

  /** The file that is to become {@code _SUCCESS}. Without it, nothing can be published. */
  public String stagedSuccessFile(Publication publication) {
    return staging + "/" + publication.winners().get(SUCCESS);
  }

  private void requireAll(Collection<String> names, List<FileStore.Entry> staged) {
    Set<String> present = staged.stream().map(FileStore.Entry::name).collect(Collectors.toSet());
    for (String name : names) {
      if (!present.contains(name)) {
        throw new Failure.Expected(
            staging + "/" + name + " was removed while the job ran; run it again");
      }
    }
  }

  Failure.Expected revoked() {
    return new Failure.Expected(
        staging
            + " is gone: another job has taken over the output, or it was removed; run this job again");
  }

  static void refuseContent(String location, boolean overwrite, List<FileStore.Entry> present) {
    if (!overwrite && present.stream().anyMatch(entry -> claimOf(entry).isEmpty())) {
      throw new BadInputException(
          location + " is not empty; choose another --output, or add --overwrite");
    }
  }

  /** The claim that an entry stands for. Anything else is the user's, however like its name is. */
  static Optional<Long> claimOf(FileStore.Entry entry) {
    Matcher name = ANY_STAGING.matcher(entry.name());
    return entry.directory() && name.matches()
        ? Optional.of(Long.parseUnsignedLong(name.group(1), 16))
        : Optional.empty();
  }
}
