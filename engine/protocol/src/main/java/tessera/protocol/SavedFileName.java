package tessera.protocol;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Names the file that one worker wrote for one checkpoint. No name is ever used for other content.
 *
 * @param writer the worker's rank, plus a multiple of the number of workers if it had to try again
 * @param fork in shared storage, which fork of the cluster wrote it; 0 for the original
 */
public record SavedFileName(long checkpoint, int writer, @Since(10) int fork) {
  /** The bound on {@link #writer}. */
  public static final int WRITERS = 1_000_000_000;

  private static final Pattern NAME =
      Pattern.compile("([0-9a-f]{1,15})-([0-9]{1,9})(?:-fork([0-9a-f]{1,8}))?");

  public SavedFileName(long checkpoint, int writer) {
    this(checkpoint, writer, 0);
  }

  public String fileName() {
    return Long.toHexString(checkpoint)
        + "-"
        + writer
        + (fork == 0 ? "" : "-fork" + Integer.toHexString(fork));
  }

  /** Empty if the name is not that of a checkpoint file. */
  public static Optional<SavedFileName> parse(String fileName) {
    Matcher name = NAME.matcher(fileName);
    if (!name.matches()) {
      return Optional.empty();
    }
    int fork = name.group(3) == null ? 0 : Integer.parseUnsignedInt(name.group(3), 16);
    return Optional.of(
        new SavedFileName(
            Long.parseLong(name.group(1), 16), Integer.parseInt(name.group(2)), fork));
  }
}
