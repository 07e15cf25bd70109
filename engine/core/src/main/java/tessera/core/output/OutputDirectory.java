package tessera.core.output;

import static tessera.core.output.OutputFiles.SUCCESS;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.api.BadInputException;
import tessera.core.output.CommitCheck.Progress;
import tessera.core.spi.FileStore;
import tessera.protocol.Failure;
import tessera.protocol.Volumes;
import tessera.protocol.encoding.Bytes;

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
 *
 * <p>A commit that has begun is finished. Whoever has begun it keeps the staging directory for as
 * long as it {@link #canFinish}. If it never comes back, the next job to claim the directory
 * finishes the commit from the <em>plan</em>, a copy of the {@link Publication} that is staged too.
 * {@link CommitCheck} knows a file that was moved before the interruption by its version, or else
 * by its checksum.
 *
 * <p>Nothing but the {@link OldFiles} is ever removed or replaced, and of those only what the
 * commit was {@link PreparedOver}.
 */
public record OutputDirectory(FileStore files, String location, long claim) {
  private static final Logger LOG = LoggerFactory.getLogger(OutputDirectory.class);
  private static final String STAGING = "_staging-";
  private static final Pattern ANY_STAGING = Pattern.compile(STAGING + "([1-9a-f][0-9a-f]{12,15})");
  static final String BIN = "_bin";
  private static final String OWNER = "_owner-";
  private static final String PLAN = "_plan-";
  private static final String BLANKS = "_blanks-";

  /** An epoch is a stamp: a term, and then a small count in 38 bits. No date looks like that. */
  private static final String EPOCH = "[0-9a-f]*[048c]00[0-9a-f]{7}";

  /** The files left of a claim that was partly removed, or was written to after its removal. */
  private static final Pattern LEFTOVER =
      Pattern.compile(
          "_replaces(-versions)?|(_lease|_plan|_versions|_SUCCESS)-[0-9a-f]+(-\\d+)?|part-\\d{5,}-\\d{1,3}|.+-"
              + EPOCH
              + "(-\\d+)?");

  private static final int PUBLISH_ATTEMPTS = 10;
  private static final Duration RETRY_DELAY = Duration.ofSeconds(2);

  /** Where kernels write. A machine that does not see it has a different directory at this path. */
  public String staging() {
    return location + "/" + stagingName(claim);
  }

  public static String stagingName(long claim) {
    return STAGING + Long.toHexString(claim);
  }

  String bin() {
    return staging() + "/" + BIN;
  }

  /** Makes the staging directory. The bin is first, so that it is there for anyone who revokes. */
  void create(String job) throws IOException {
    files.makeBin(bin());
    files.makeDirectory(staging() + "/" + OWNER + job);
  }

  /** Throws if the staging directory may be missing only because its file system is. */
  public void requireMounted(Volumes volumes) throws IOException {
    if (location.startsWith("/") && files.describe(staging()).isEmpty()) {
      volumes.requireSame(location, files.mounts());
    }
  }

  /** Whether all output that is here was so when the claim was made. Some may have gone since. */
  public boolean holdsOnlyOldFiles() throws IOException {
    return OldFiles.areUnchanged(this);
  }

  /** Whether the job may still stage files and prepare to publish them. */
  public boolean isClaimed() throws IOException {
    return isClaimed(files.list(staging()));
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
    String staged = write(name, content, epoch);
    recordChecksums(Map.of(staged, Bytes.checksum(content, content.length)), epoch);
    return staged;
  }

  private String write(String name, byte[] content, long epoch) throws IOException {
    String staged = name + "-" + Long.toHexString(epoch);
    files.write(staging() + "/" + staged, content);
    return staged;
  }

  /**
   * Notes, for the marker, that a staged part of text has a blank within a field that passes for a
   * separator.
   */
  public static void recordBlanksIn(FileStore files, String part) throws IOException {
    int name = part.lastIndexOf('/') + 1;
    files.write(part.substring(0, name) + BLANKS + part.substring(name), new byte[0]);
  }

  /** Keeps the CRC-32C of parts that have been staged, by their staged names. */
  public void recordChecksums(Map<String, Integer> checksums, long epoch) throws IOException {
    Checksums.record(files, staging(), checksums, epoch);
  }

  /** Checks that the winners are all there, and works out what publishing them will take. */
  public Publication prepare(Map<String, String> winners, boolean overwrite, long epoch)
      throws IOException {
    List<FileStore.Entry> staged = files.list(staging());
    String job = owner(staged).orElseThrow(this::revoked);
    Map<String, Long> lengths = OutputFiles.lengthsOf(staged);
    Map<String, String> all = new TreeMap<>(winners);
    List<Long> bytes = all.values().stream().map(name -> lengths.getOrDefault(name, 0L)).toList();
    Map<String, Integer> recorded = Checksums.recordedAmong(files, staged);
    List<String> checksums =
        all.values().stream()
            .map(name -> Optional.ofNullable(recorded.get(name)))
            .map(checksum -> checksum.map(Checksums::toHex).orElse(Marker.UNKNOWN))
            .toList();
    List<String> dialects =
        all.entrySet().stream()
            .map(
                file ->
                    lengths.containsKey(BLANKS + file.getValue())
                        ? Marker.TEXT_WITH_BLANKS
                        : Marker.dialectOf(file.getKey()))
            .toList();
    Marker marker = new Marker(job, claim, List.copyOf(all.keySet()), bytes, checksums, dialects);
    all.put(SUCCESS, write(SUCCESS, marker.encode(), epoch));
    // Listed after the marker was staged: whoever removes the owner entry later will see it.
    staged = files.list(staging());
    if (!isClaimed(staged)) {
      throw revoked();
    }
    Set<String> names = OutputFiles.lengthsOf(staged).keySet();
    for (String name : all.values()) {
      if (!names.contains(name)) {
        throw new Failure.Expected(
            staging() + "/" + name + " was removed while the job ran; run it again");
      }
    }
    Claims.Listing present = Claims.Listing.of(files, location);
    OldFiles old = OldFiles.of(this, overwrite);
    List<FileStore.Entry> found = old.among(present.content(), all.keySet());
    if (old.followsOthers()) {
      new OtherCommits(this, old).requireAuthorsOf(found, present.claims(), epoch);
    }
    List<String> lower =
        present.claims().stream()
            .filter(this::isHigherThan)
            .map(OutputDirectory::stagingName)
            .toList();
    Publication publication = new Publication(location, all, overwrite, BIN, lower);
    new CommitCheck(this, publication).recordVersions(staged);
    new PreparedOver(this, publication).record(found, old.marker());
    files.write(staging() + "/" + PLAN + Long.toHexString(epoch), publication.encode());
    return publication;
  }

  private boolean isHigherThan(long other) {
    return Long.compareUnsigned(claim, other) > 0;
  }

  /** Whether a recorded publication has yet to end, and no later job has revoked it. */
  public boolean isPending(Publication publication) throws IOException {
    return files.describe(stagedSuccessFile(publication)).isPresent();
  }

  /**
   * Whether a publication is pending, and may give a whole output. It cannot if somebody has
   * removed a file of it, or has copied another output over the files that it has moved.
   */
  public boolean canFinish(Publication publication) throws IOException {
    return new CommitCheck(this, publication).progress() != Progress.CHANGED
        && isPending(publication);
  }

  /**
   * Whether a publication cannot be finished as the directory is now, and its output is not in
   * place.
   */
  public boolean isGivenUp(Publication publication) throws IOException {
    return (!canFinish(publication) || new CommitCheck(this, publication).hasFileInTheWay())
        && whyNotInPlace().isPresent();
  }

  void clearAfterDiscard(Publication publication) throws IOException {
    Set<String> replacedNext = new HashSet<>(publication.winners().keySet());
    replacedNext.remove(SUCCESS);
    files.clearAfterDiscard(location, replacedNext, bin());
  }

  /** As {@link #publish}, but waits about 20 s for a store that fails. */
  public void publishPatiently(Publication publication, Consumer<Duration> sleep)
      throws IOException {
    for (int attempt = 1; ; attempt++) {
      try {
        publish(publication);
        return;
      } catch (IOException | UncheckedIOException e) {
        if (attempt == PUBLISH_ATTEMPTS) {
          throw new IOException(
              ("cannot finish the commit in %s (%s). The new files are kept: once the store works,"
                      + " resume the job, or repeat the command")
                  .formatted(location, e),
              e);
        }
        LOG.warn("cannot publish {} yet: {}", location, e.toString());
        sleep.accept(RETRY_DELAY);
      }
    }
  }

  /**
   * Finishes the commit of a job that has stopped, if that has left the directory with no whole
   * output. Like a deposed leader, the caller may do so at the same time as anyone else.
   */
  public void finishInterruptedCommit() throws IOException {
    finishInterruptedCommit(/* recorded= */ false);
  }

  /** One whose publication is known to be recorded has begun, even if the store shows nothing. */
  void finishInterruptedCommit(boolean recorded) throws IOException {
    Optional<Publication> plan = planAmong(files.list(staging()));
    if (plan.isPresent() && (recorded || hasBegun(plan.get())) && isPending(plan.get())) {
      LOG.info("finishing the interrupted commit of {}", staging());
      try {
        publish(plan.get());
      } catch (BadInputException | Failure.Expected e) {
        LOG.warn("cannot finish the commit of {}: {}", staging(), e.getMessage());
      }
    }
  }

  /** The latest, since no epoch follows the one whose publication was recorded. */
  Optional<Publication> planAmong(List<FileStore.Entry> staged) throws IOException {
    Optional<FileStore.Entry> latest =
        staged.stream()
            .filter(entry -> entry.name().startsWith(PLAN))
            .max(
                Comparator.comparingInt((FileStore.Entry entry) -> entry.name().length())
                    .thenComparing(FileStore.Entry::name));
    return latest.isEmpty()
        ? Optional.empty()
        : OutputFiles.read(files, latest.get().location())
            .flatMap(text -> Publication.parse(location, text));
  }

  /** A job that has only prepared may yet be cancelled, so its plan is not enough. */
  private boolean hasBegun(Publication plan) throws IOException {
    Set<String> others = new HashSet<>(OutputFiles.lengthsOf(files.list(location)).keySet());
    if (others.remove(SUCCESS)) {
      // It may be what an interrupted discard has left of the old marker.
      files.clearAfterDiscard(location, others, bin());
    }
    Set<String> present = OutputFiles.lengthsOf(files.list(location)).keySet();
    if (files.describe(bin()).isEmpty()) {
      return true;
    }
    return plan.overwrite()
        && !present.contains(SUCCESS)
        && (!present.containsAll(
                OldFiles.of(this, /* overwrite= */ true).recorded().orElse(Set.of()))
            || (Claims.followsOthers(claim) && hasRevokedAll(plan)));
  }

  private boolean hasRevokedAll(Publication plan) throws IOException {
    for (String name : plan.earlierStagings()) {
      if (files.describe(location + "/" + name).isPresent()) {
        return false;
      }
    }
    return true;
  }

  /** Carries out a recorded publication, from wherever an earlier attempt stopped. */
  public void publish(Publication publication) throws IOException {
    if (isPending(publication)) {
      CommitCheck check = new CommitCheck(this, publication);
      Progress progress = check.progress();
      if (progress == Progress.CHANGED && isPending(publication)) {
        throw new Failure.Expected(
            location
                + " was changed during the commit: files were removed or written; run the job again");
      }
      if (progress == Progress.UNVERIFIED && isPending(publication)) {
        throw new Failure.Expected(
            ("no checksums were recorded of the files that were moved into %s. If"
                    + " nothing has been copied there since, make the empty file %s and resume the"
                    + " job; otherwise remove %s and run the job again")
                .formatted(location, staging() + "/" + CommitCheck.UNCHANGED, staging()));
      }
      PreparedOver old = new PreparedOver(this, publication);
      for (String earlier : publication.earlierLocations()) {
        revoke(earlier, old);
      }
      if (progress == Progress.SOME_MOVED) {
        check.requireFreeNames();
        // It is gone, unless the store has carried out the request that made it a second time.
        files.delete(bin());
      } else {
        old.keepFingerprintsOfMarker();
        discardOld(publication);
      }
    }
    // Asked again: if the bin was gone because of a revocation, the old files are still there.
    if (isPending(publication)) {
      clearAfterDiscard(publication);
      Map<String, String> parts = new TreeMap<>();
      publication
          .winners()
          .forEach((name, staged) -> parts.put(staging() + "/" + staged, location + "/" + name));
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

  /**
   * Nothing if {@code _SUCCESS} and all that it lists are this job's; else a message for the user.
   */
  public Optional<String> whyNotPublished() throws IOException {
    return whyNotInPlace().map(why -> why + "; run the job again");
  }

  /** The same, without the advice. */
  public Optional<String> whyNotInPlace() throws IOException {
    Optional<String> text = OutputFiles.read(files, location + "/" + SUCCESS);
    if (text.isEmpty()) {
      return Optional.of(location + " does not hold this job's output");
    }
    Optional<Marker> marker = Marker.parse(text.get());
    if (marker.isEmpty() || marker.get().claim() != claim) {
      String author =
          marker.map(other -> "another job, named " + other.job()).orElse("another program");
      return Optional.of("%s holds the output of %s".formatted(location, author));
    }
    return marker
        .get()
        .firstDamage(files.list(location))
        .map(damage -> "%s/%s".formatted(location, damage));
  }

  /**
   * Removes the staging directory before the job is recorded as done, since the next leader would
   * tell clients so at once. It is removed again afterwards, until that works.
   */
  private void tidy() {
    try {
      files.delete(staging());
    } catch (IOException | UncheckedIOException _) {
      // The output is whole, and a job must not fail for what is only left over.
    }
  }

  /**
   * Removes another job's staging directory, which no store does in one step. Without its owner
   * entry that job cannot prepare, and without its marker it cannot publish what is left.
   */
  private void revoke(String otherStaging, PreparedOver old) throws IOException {
    deleteByPrefix(otherStaging, OWNER);
    old.keepFingerprintsIn(otherStaging);
    deleteByPrefix(otherStaging, SUCCESS);
    files.delete(otherStaging);
  }

  private void deleteByPrefix(String directory, String prefix) throws IOException {
    for (FileStore.Entry entry : files.list(directory)) {
      if (entry.name().startsWith(prefix)) {
        files.delete(entry.location());
      }
    }
  }

  /** Makes room for the new files. Once the bin is gone, that has been done. */
  private void discardOld(Publication publication) throws IOException {
    String bin = staging() + "/" + publication.bin();
    // Listed before the bin is seen to exist, so none of these is one of the new files.
    List<FileStore.Entry> present = Claims.Listing.of(files, location).content();
    if (files.describe(bin).isEmpty()) {
      new CommitCheck(this, publication).requireFreeNames();
      return;
    }
    // A file with a winner's name is left for the move to replace.
    List<String> old =
        OldFiles.of(this, publication.overwrite())
            .among(present, publication.winners().keySet())
            .stream()
            .map(FileStore.Entry::name)
            .filter(name -> !publication.winners().containsKey(name))
            .toList();
    // The old marker goes first, and alone: it must never stand beside a mix of old and new.
    files.discard(location, List.of(SUCCESS), bin);
    files.discard(location, old, bin);
    files.delete(bin);
  }

  /** The file that is to become {@code _SUCCESS}. Without it, nothing can be published. */
  public String stagedSuccessFile(Publication publication) {
    return staging() + "/" + publication.winners().get(SUCCESS);
  }

  /** Whether the location is a staging directory, or a file in one. */
  public static boolean isStaged(String location) {
    return location.matches(".*/" + ANY_STAGING + "(/[^/]+)?");
  }

  Failure.Expected revoked() {
    return new Failure.Expected(
        staging()
            + " is gone: another job has taken over the output, or it was removed; run this job again");
  }

  /** The output and claim that a staging directory belongs to. */
  public static OutputDirectory ofStaging(FileStore files, String staging) {
    int at = staging.lastIndexOf("/" + STAGING);
    String number = staging.substring(at + 1 + STAGING.length());
    return new OutputDirectory(files, staging.substring(0, at), Long.parseUnsignedLong(number, 16));
  }

  /**
   * The claim that an entry stands for, if both its name and its content are those of a staging
   * directory. Anything else is the user's.
   */
  static Optional<Long> claimOf(FileStore files, FileStore.Entry entry) throws IOException {
    Matcher name = ANY_STAGING.matcher(entry.name());
    if (!entry.directory() || !name.matches()) {
      return Optional.empty();
    }
    List<FileStore.Entry> staged = files.list(entry.location());
    boolean ours =
        owner(staged).isPresent()
            || staged.stream().anyMatch(each -> each.name().equals(BIN))
            || staged.stream()
                .allMatch(each -> !each.directory() && LEFTOVER.matcher(each.name()).matches());
    return ours ? Optional.of(Long.parseUnsignedLong(name.group(1), 16)) : Optional.empty();
  }
}
