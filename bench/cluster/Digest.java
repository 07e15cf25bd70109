import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.List;
import tessera.api.Partitioner;
import tessera.engine.port.FileStore;
import tessera.storage.Storage;

/**
 * Sums up an output too large for one machine to read: its lines, the sum of its second column, and
 * a hash that does not depend on the order of lines or on how they are cut into files.
 *
 * <pre>
 * java -cp 'TESSERA/lib/*' Digest.java share OUTPUT INDEX COUNT   on each of COUNT machines
 * java -cp 'TESSERA/lib/*' Digest.java total OUTPUT COUNT         once they have ended
 * </pre>
 */
public final class Digest {
  private static final FileStore FILES = Storage.files();

  private long lines;
  private long hash;
  private BigDecimal sum = BigDecimal.ZERO;

  public static void main(String[] arguments) throws IOException {
    String output = arguments[1];
    if (FILES.describe(output + "/_SUCCESS").isEmpty()) {
      throw new IOException(output + " has no _SUCCESS");
    }
    Digest digest = new Digest();
    if (arguments[0].equals("share")) {
      digest.share(output, Integer.parseInt(arguments[2]), Integer.parseInt(arguments[3]));
    } else {
      digest.total(output, Integer.parseInt(arguments[2]));
    }
    System.exit(0);
  }

  /** Leaves its result as a file's name, so that one listing gathers them all. */
  private void share(String output, int index, int count) throws IOException {
    List<FileStore.Entry> parts =
        FILES.list(output).stream().filter(entry -> entry.name().startsWith("part-")).toList();
    for (int part = index; part < parts.size(); part += count) {
      try (FileStore.Reader file = FILES.open(parts.get(part).location())) {
        add(new BufferedReader(new InputStreamReader(streamOf(file), StandardCharsets.US_ASCII)));
      }
    }
    FILES.makeDirectory("%s.digest/%d_%d_%d_%s".formatted(output, index, lines, hash, sum));
  }

  private void add(BufferedReader part) throws IOException {
    double total = 0;
    double lost = 0;
    for (String line = part.readLine(); line != null; line = part.readLine()) {
      long lineHash = 0;
      for (int i = 0; i < line.length(); i++) {
        lineHash = (lineHash ^ line.charAt(i)) * 0x100000001b3L + 1;
      }
      lines++;
      hash += Partitioner.mix(lineHash);
      // Kahan's summation: millions of tiny ranks would otherwise lose their last digits.
      double value = Double.parseDouble(line.split(" ")[1]) - lost;
      double next = total + value;
      lost = (next - total) - value;
      total = next;
    }
    sum = sum.add(BigDecimal.valueOf(total));
  }

  private void total(String output, int count) throws IOException {
    List<FileStore.Entry> shares = FILES.list(output + ".digest");
    if (shares.size() != count) {
      throw new IOException(shares.size() + " of " + count + " shares of " + output + " are there");
    }
    for (FileStore.Entry share : shares) {
      String[] fields = share.name().split("_");
      lines += Long.parseLong(fields[1]);
      hash += Long.parseLong(fields[2]);
      sum = sum.add(new BigDecimal(fields[3]));
    }
    System.out.printf("%s lines=%d hash=%016x sum=%.12f%n", output, lines, hash, sum);
  }

  private static InputStream streamOf(FileStore.Reader file) {
    return new java.io.BufferedInputStream(
        new InputStream() {
          private long position;

          @Override
          public int read() {
            throw new UnsupportedOperationException("read through the buffer");
          }

          @Override
          public int read(byte[] into, int offset, int length) throws IOException {
            int read = file.read(position, into, offset, length);
            position += read;
            return read == 0 ? -1 : read;
          }
        },
        4 << 20);
  }
}
