package tessera.protocol;

import java.util.Optional;

/**
 * Names the file that one worker wrote for one checkpoint. No name is ever used for other content.
 *
 * @param writer the worker's rank, plus a multiple of the number of workers if it had to try again
 */
public record SavedFileName(long checkpoint, int writer) {
  /** The bound on {@link #writer}. */
  public static final int WRITERS = 1_000_000_000;

  public String fileName() {
    return Long.toHexString(checkpoint) + "-" + writer;
  }

  /** Empty if the name is not that of a checkpoint file. */
  public static Optional<SavedFileName> parse(String fileName) {
    if (!fileName.matches("[0-9a-f]{1,15}-[0-9]{1,9}")) {
      return Optional.empty();
    }
    int dash = fileName.indexOf('-');
    return Optional.of(
        new SavedFileName(
            Long.parseLong(fileName, 0, dash, 16), Integer.parseInt(fileName.substring(dash + 1))));
  }
}
