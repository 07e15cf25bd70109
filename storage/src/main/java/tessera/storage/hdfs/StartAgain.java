package tessera.storage.hdfs;

import java.io.IOException;

/** Ends a transfer that would do better with other DataNodes. */
final class StartAgain extends IOException {
  private static final long serialVersionUID = 1;

  StartAgain(String why) {
    super(why);
  }
}
