package tessera.formats.local;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;

/** The random id that Linux draws when it boots, and that its containers share. */
final class BootId {
  /** 0 on another system. */
  static final long VALUE = read();

  private BootId() {}

  private static long read() {
    try {
      String id = Files.readString(Path.of("/proc/sys/kernel/random/boot_id"));
      return UUID.fromString(id.strip()).getLeastSignificantBits();
    } catch (IOException _) {
      return 0;
    }
  }
}
