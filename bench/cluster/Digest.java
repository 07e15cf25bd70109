import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import tessera.api.Aggregate;
import tessera.api.Codec;
import tessera.api.FileInput;
import tessera.api.Job;
import tessera.api.Kernel;
import tessera.api.Options;
import tessera.api.Partitioner;
import tessera.api.Program;
import tessera.api.Records;
import tessera.api.Shared;
import tessera.api.Tables;
import tessera.core.spi.FileStore;
import tessera.formats.Storage;
import tessera.formats.compression.Compression;
import tessera.jobs.ledger.LedgerReference;

/**
 * Sums up an output: its lines, the sum of its second column, and a hash that does not depend on
 * the order of lines or on how they are cut into files. As a job it reads each part on a machine
 * that holds it, so billions of lines take seconds and open no new paths.
 *
 * <pre>
 * tessera run --jar rig.jar DigestJob --input OUTPUT --cluster CLUSTER   as a note event
 *     [--parquet numbers|text]                          if it is Parquet, with such ids
 * java Digest OUTPUT                                    the same in one plain process
 * java Digest ROUNDS SENDERS UPDATES KEYS               what that ledger must give
 * </pre>
 */
public final class Digest implements Job {
  private static final FileStore FILES = Storage.files();
  private static final Codec<String> TEXT =
      Codec.of((text, out) -> out.writeUTF(text), in -> in.readUTF());

  /** Sums as Kahan did, or billions of tiny ranks would lose their last digits. */
  private static final class Total {
    static final Codec<Total> CODEC =
        Codec.of(
            (total, out) -> {
              out.writeLong(total.lines);
              out.writeLong(total.hash);
              out.writeDouble(total.sum);
            },
            in -> {
              Total total = new Total();
              total.lines = in.readLong();
              total.hash = in.readLong();
              total.sum = in.readDouble();
              return total;
            });

    long lines;
    long hash;
    double sum;
    double lost;

    void addLine(byte[] text, int start, int end) {
      lines++;
      int from = start;
      while (text[from++] != ' ') {}
      int numberStart = text[start] == 'h' ? replaceUrlWithNumber(text, from - 1) : start;
      hash += hashOf(text, numberStart, end);
      int to = from;
      while (to < end && text[to] != ' ') {
        to++;
      }
      double value =
          Double.parseDouble(new String(text, from, to - from, StandardCharsets.ISO_8859_1)) - lost;
      double next = sum + value;
      lost = (next - sum) - value;
      sum = next;
    }

    /** Moves a generated URL's last digits to its end, and returns where they now start. */
    private static int replaceUrlWithNumber(byte[] text, int urlEnd) {
      int end = urlEnd;
      while (!Character.isDigit(text[end - 1])) {
        end--;
      }
      int start = end;
      while (Character.isDigit(text[start - 1])) {
        start--;
      }
      System.arraycopy(text, start, text, urlEnd - (end - start), end - start);
      return urlEnd - (end - start);
    }

    Total addFile(String location) {
      byte[] text = new byte[4 << 20];
      try (FileStore.Reader file = FILES.open(location);
          InputStream in = Compression.ofName(location).decompress(streamOf(file))) {
        int kept = 0;
        for (int read; (read = in.readNBytes(text, kept, text.length - kept)) > 0; ) {
          int start = 0;
          for (int i = kept; i < kept + read; i++) {
            if (text[i] == '\n') {
              addLine(text, start, i);
              start = i + 1;
            }
          }
          kept += read - start;
          System.arraycopy(text, start, text, 0, kept);
        }
        if (kept > 0) {
          throw new IOException(location + " ends in the middle of a line");
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      return this;
    }

    private static InputStream streamOf(FileStore.Reader file) {
      return new InputStream() {
        private long position;

        @Override
        public int read() throws IOException {
          byte[] one = new byte[1];
          return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
        }

        @Override
        public int read(byte[] into, int offset, int length) throws IOException {
          int count = file.read(position, into, offset, length);
          position += count;
          return count == 0 && length > 0 ? -1 : count;
        }
      };
    }

    Total plus(Total other) {
      lines += other.lines;
      hash += other.hash;
      sum += other.sum;
      return this;
    }

    @Override
    public String toString() {
      return String.format(Locale.ROOT, "lines=%d hash=%016x sum=%.12f", lines, hash, sum);
    }
  }

  @Override
  public Program declare(Tables tables, Options options) {
    String output = options.location("--input");
    Aggregate<Total> total = tables.aggregate("total", Total.CODEC, Total::plus);
    if (options.optionalText("--parquet").isPresent()) {
      return ofParquet(tables, output, options.text("--parquet").equals("text"), total);
    }
    Aggregate<Map<Integer, String>> hosts =
        tables.aggregate(
            "hosts",
            Codec.mapOf(Codec.INT, TEXT),
            (some, others) -> {
              Map<Integer, String> all = new TreeMap<>(some);
              all.putAll(others);
              return all;
            });
    Shared<List<List<String>>> shares = tables.shared("shares", Codec.listOf(Codec.listOf(TEXT)));
    Kernel<Codec.Nothing> locate =
        tables.kernel("locate", at -> at.update(hosts, Map.of(at.index(), hostName())));
    Kernel<Codec.Nothing> read =
        tables.kernel(
            "read",
            at -> {
              for (String part : at.get(shares).get(at.index())) {
                at.update(total, new Total().addFile(output + "/" + part));
              }
            });
    return controller -> {
      try {
        controller.pass(locate);
        controller.set(shares, deal(output, controller.get(hosts).orElseThrow()));
        controller.pass(read);
        controller.note(controller.get(total).orElseThrow() + centroids(output));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    };
  }

  /** Digests each row as the line that a text output would have. */
  private static Program ofParquet(
      Tables tables, String output, boolean textIds, Aggregate<Total> total) {
    Records<String> lines =
        Records.declare(
            tables,
            "lines",
            Records.columns(
                FileInput.of(output),
                List.of("id", "value"),
                row -> (textIds ? row.getString(0) : row.getLong(0)) + " " + row.getDouble(1)));
    Kernel<Codec.Nothing> read =
        tables.kernel(
            "read",
            at -> {
              Total own = new Total();
              at.of(lines)
                  .forEach(
                      line -> own.addLine(line.getBytes(StandardCharsets.UTF_8), 0, line.length()));
              at.update(total, own);
            });
    return controller -> {
      controller.pass(read);
      controller.note(controller.get(total).orElseThrow().toString());
    };
  }

  public static void main(String[] arguments) throws IOException {
    Total total = new Total();
    if (arguments.length == 1) {
      parts(arguments[0]).parallelStream()
          .map(part -> new Total().addFile(part.location()))
          .forEachOrdered(total::plus);
      System.out.println(total + centroids(arguments[0]));
    } else {
      long[] size = List.of(arguments).stream().mapToLong(Long::parseLong).toArray();
      for (String line : LedgerReference.lines(size[0], size[1], size[2], size[3])) {
        total.addLine(line.getBytes(StandardCharsets.US_ASCII), 0, line.length());
      }
      System.out.println(total);
    }
    System.exit(0);
  }

  /** Gives each part to the least busy machine that holds its start, or else to any. */
  private static List<List<String>> deal(String output, Map<Integer, String> hosts)
      throws IOException {
    Map<String, List<FileStore.Block>> blocks = FILES.blocks(output);
    Map<String, Integer> partitions = new TreeMap<>();
    hosts.forEach((partition, host) -> partitions.merge(host, partition, Math::min));
    List<List<String>> shares =
        IntStream.range(0, hosts.size()).<List<String>>mapToObj(_ -> new ArrayList<>()).toList();
    Comparator<Integer> byLoad = Comparator.comparingInt(partition -> shares.get(partition).size());
    for (FileStore.Entry part : parts(output)) {
      int reader =
          blocks.getOrDefault(part.location(), List.of()).stream()
              .limit(1)
              .flatMap(block -> block.hosts().stream())
              .filter(partitions::containsKey)
              .map(partitions::get)
              .sorted()
              .min(byLoad)
              .orElseGet(() -> partitions.values().stream().min(byLoad).orElseThrow());
      shares.get(reader).add(part.name());
    }
    return shares;
  }

  private static List<FileStore.Entry> parts(String output) throws IOException {
    if (FILES.describe(output + "/_SUCCESS").isEmpty()) {
      throw new IOException(output + " has no _SUCCESS");
    }
    return FILES.list(output).stream().filter(entry -> entry.name().startsWith("part-")).toList();
  }

  private static String centroids(String output) throws IOException {
    FileStore.Entry entry = FILES.describe(output + "/centroids.fvecs").orElse(null);
    if (entry == null) {
      return "";
    }
    byte[] bytes = new byte[Math.toIntExact(entry.bytes())];
    try (FileStore.Reader file = FILES.open(entry.location())) {
      return " centroids=%016x".formatted(hashOf(bytes, 0, file.read(0, bytes, 0, bytes.length)));
    }
  }

  private static long hashOf(byte[] bytes, int start, int end) {
    long hash = 0;
    for (int i = start; i < end; i++) {
      hash = (hash ^ bytes[i]) * 0x100000001b3L + 1;
    }
    return Partitioner.mix(hash);
  }

  private static String hostName() {
    try {
      return InetAddress.getLocalHost().getHostName();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
