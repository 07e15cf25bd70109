package tessera.protocol;

import java.util.Optional;

/**
 * Names the file that one worker wrote for one checkpoint. No name is ever used for other content.
 */
public record SavedFileName(long checkpoint, int writer) {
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
