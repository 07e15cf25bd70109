package tessera.formats.hdfs;

import java.io.IOException;

/** Ends a transfer that would do better with other DataNodes. */
final class RestartTransferException extends IOException {
  private static final long serialVersionUID = 1;

  RestartTransferException(String why) {
    super(why);
  }
}
