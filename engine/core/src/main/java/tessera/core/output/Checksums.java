package tessera.core.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import tessera.core.spi.FileStore;
import tessera.protocol.encoding.Bytes;

/**
 * The CRC-32C of each staged file, as its writer computed it. They are kept in the staging
 * directory and then in the marker, for files that cannot be known by their versions. Methods
 * block.
 */
final class Checksums {
  private static final String FILE = "_checksums-";
  private static final int READ_BYTES = 1 << 20;

  /** With its end, since a writer that died may have left half a line. */
  private static final Pattern LINE = Pattern.compile("(?m)^([^/\n]+)/([0-9a-f]{8})\n");

  private Checksums() {}

  /** Adds these, by staged name. The file is named by its content, so that it replaces no other. */
  static void record(FileStore files, String staging, Map<String, Integer> checksums, long epoch)
      throws IOException {
    StringBuilder lines = new StringBuilder();
    new TreeMap<>(checksums).forEach((name, sum) -> lines.append("%s/%08x\n".formatted(name, sum)));
    byte[] content = lines.toString().getBytes(UTF_8);
    String name = FILE + Bytes.sha256(content).substring(0, 16) + "-" + Long.toHexString(epoch);
    files.write(staging + "/" + name, content);
  }

  /** By staged name. A file need not have one. */
  static Map<String, Integer> recordedAmong(FileStore files, List<FileStore.Entry> staged)
      throws IOException {
    Map<String, Integer> checksums = new HashMap<>();
    for (FileStore.Entry entry : staged) {
      if (entry.name().startsWith(FILE)) {
        Matcher line = LINE.matcher(OutputFiles.read(files, entry.location()).orElse(""));
        while (line.find()) {
          checksums.put(line.group(1), Integer.parseUnsignedInt(line.group(2), 16));
        }
      }
    }
    return checksums;
  }

  static String toHex(int checksum) {
    return HexFormat.of().toHexDigits(checksum);
  }

  static boolean matches(FileStore files, FileStore.Entry file, int checksum) throws IOException {
    return of(files, file).equals(Optional.of(checksum));
  }

  /** Reads the whole file. Empty if it is gone. */
  static Optional<Integer> of(FileStore files, FileStore.Entry file) throws IOException {
    CRC32C found = new CRC32C();
    byte[] buffer = new byte[(int) Math.min(READ_BYTES, file.bytes())];
    try (FileStore.Reader reader = files.open(file.location())) {
      for (long at = 0; at < file.bytes(); at += buffer.length) {
        int wanted = (int) Math.min(buffer.length, file.bytes() - at);
        found.update(buffer, 0, reader.read(at, buffer, 0, wanted));
      }
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
    return Optional.of((int) found.getValue());
  }
}
