package tessera.net.cluster;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import tessera.protocol.encoding.Bytes;

/**
 * Random bytes that all nodes share and no client has, in a {@code credentials} folder. The first
 * secret is made with the cluster. Each later one replaces the password for an outside ZooKeeper,
 * and ends in a checksum: a password from one damaged copy would lock out every controller.
 */
record SecretFile(Path folder) {
  private static final int RANDOM_BYTES = 32;

  boolean exists() {
    return Files.exists(path());
  }

  /** The oldest first. Of a file that is half copied or damaged, those before the flaw. */
  List<byte[]> read() throws IOException {
    List<byte[]> all = Pem.readAll(path());
    return all.subList(0, 1 + (int) all.stream().skip(1).takeWhile(SecretFile::isSound).count());
  }

  void write(List<byte[]> secrets) throws IOException {
    Pem.writeAll(path(), "TESSERA SECRET", secrets);
  }

  void writeWithNew(List<byte[]> earlier) throws IOException {
    List<byte[]> secrets = new ArrayList<>(earlier);
    byte[] secret = new byte[RANDOM_BYTES + Integer.BYTES];
    new SecureRandom().nextBytes(secret);
    ByteBuffer.wrap(secret).putInt(RANDOM_BYTES, Bytes.checksum(secret, RANDOM_BYTES));
    secrets.add(secret);
    write(secrets);
  }

  private static boolean isSound(byte[] secret) {
    return secret.length == RANDOM_BYTES + Integer.BYTES
        && ByteBuffer.wrap(secret).getInt(RANDOM_BYTES) == Bytes.checksum(secret, RANDOM_BYTES);
  }

  private Path path() {
    return folder.resolve("secret.pem");
  }
}
