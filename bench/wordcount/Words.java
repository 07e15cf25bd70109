import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Text for timing wordcount, and the plain loop to compare it with.
 *
 * <pre>
 * java Words.java generate DIR WORDS SEED
 * java Words.java count DIR OUTPUT_FILE
 * </pre>
 */
public final class Words {
  private static final int FILES = 16;
  private static final int VOCABULARY = 5_000_000;

  // The loop's hash table, with linear probing. A slot is two longs: the word's hash and where its
  // length and bytes are in the arena, and then its count. Nothing is allocated for a word.
  private long[] slots = new long[2 << 16];
  private byte[] arena = new byte[1 << 20];
  private int arenaBytes = 1;
  private int size;

  public static void main(String[] args) throws IOException {
    Path directory = Path.of(args[1]);
    if (args[0].equals("generate")) {
      Files.createDirectories(directory);
      long each = Long.parseLong(args[2]) / FILES;
      long seed = Long.parseLong(args[3]) * FILES;
      IntStream.range(0, FILES)
          .parallel()
          .forEach(file -> generate(directory.resolve("part-" + file), each, seed + file));
      return;
    }
    Words words = new Words();
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file : files.toList()) {
        words.count(file);
      }
    }
    words.write(Path.of(args[2]));
  }

  /** Ranks follow Zipf's law, and frequent words are short. */
  private static void generate(Path file, long words, long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    byte[] line = new byte[1 << 10];
    try (OutputStream out = new BufferedOutputStream(Files.newOutputStream(file), 1 << 20)) {
      for (long left = words; left > 0; ) {
        int length = 0;
        for (int inLine = random.nextInt(1, 24); inLine > 0 && left > 0; inLine--, left--) {
          long rank = (long) Math.exp(random.nextDouble() * Math.log(VOCABULARY));
          for (long letters = rank * rank * 31; letters > 0; letters /= 26) {
            line[length++] = (byte) ('a' + letters % 26);
          }
          line[length++] = ' ';
        }
        line[length - 1] = '\n';
        out.write(line, 0, length);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The generated words are short, and each file ends with a newline. */
  private void count(Path file) throws IOException {
    byte[] text = new byte[1 << 17];
    try (InputStream in = Files.newInputStream(file)) {
      int kept = 0;
      for (int read; (read = in.read(text, kept, text.length - kept)) > 0; ) {
        int start = 0;
        int hash = 0;
        for (int at = 0; at < kept + read; at++) {
          if (text[at] > ' ') {
            hash = (hash + text[at]) * 0x9e3779b1;
            continue;
          }
          if (at > start) {
            add(text, start, at - start, hash ^ hash >>> 15);
          }
          start = at + 1;
          hash = 0;
        }
        kept += read - start;
        System.arraycopy(text, start, text, 0, kept);
      }
    }
  }

  private void add(byte[] text, int start, int length, int hash) {
    int mask = slots.length - 1;
    int slot = 2 * hash & mask;
    for (; slots[slot] != 0; slot = slot + 2 & mask) {
      int at = (int) slots[slot];
      if ((int) (slots[slot] >> 32) == hash
          && Arrays.equals(arena, at + 1, at + 1 + arena[at], text, start, start + length)) {
        slots[slot + 1]++;
        return;
      }
    }
    if (arenaBytes + 1 + length > arena.length) {
      arena = Arrays.copyOf(arena, 2 * arena.length);
    }
    slots[slot] = (long) hash << 32 | arenaBytes;
    slots[slot + 1] = 1;
    arena[arenaBytes] = (byte) length;
    System.arraycopy(text, start, arena, arenaBytes + 1, length);
    arenaBytes += 1 + length;
    if (++size > slots.length / 4) {
      grow();
    }
  }

  private void grow() {
    long[] old = slots;
    slots = new long[2 * old.length];
    int mask = slots.length - 1;
    for (int from = 0; from < old.length; from += 2) {
      if (old[from] != 0) {
        int slot = 2 * (int) (old[from] >> 32) & mask;
        while (slots[slot] != 0) {
          slot = slot + 2 & mask;
        }
        System.arraycopy(old, from, slots, slot, 2);
      }
    }
  }

  private void write(Path file) throws IOException {
    try (OutputStream out = new BufferedOutputStream(Files.newOutputStream(file), 1 << 20)) {
      for (int slot = 0; slot < slots.length; slot += 2) {
        if (slots[slot] != 0) {
          int at = (int) slots[slot];
          out.write(arena, at + 1, arena[at]);
          out.write((" " + slots[slot + 1] + "\n").getBytes(StandardCharsets.US_ASCII));
        }
      }
    }
  }
}
