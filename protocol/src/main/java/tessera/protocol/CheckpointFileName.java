package tessera.protocol;

import java.util.Optional;

/** The file that one worker wrote for one checkpoint. No name is ever used for other content. */
public record CheckpointFileName(long checkpoint, int writer) {
  public String fileName() {
    return Long.toHexString(checkpoint) + "-" + writer;
  }

  /** The checkpoint file that a file holds, unless the file is something else. */
  public static Optional<CheckpointFileName> parse(String fileName) {
    if (!fileName.matches("[0-9a-f]{1,15}-[0-9]{1,9}")) {
      return Optional.empty();
    }
    int dash = fileName.indexOf('-');
    return Optional.of(
        new CheckpointFileName(
            Long.parseLong(fileName, 0, dash, 16), Integer.parseInt(fileName.substring(dash + 1))));
  }
}
