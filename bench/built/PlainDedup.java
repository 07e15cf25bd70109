import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * MinHash on one thread, in memory: {@code INPUT COUNT OUTPUT}, for the files of {@link Documents}.
 * Each document is compared with the last one before it in each of its buckets.
 */
public final class PlainDedup {
  private static final int HASHES = 128;
  private static final int BANDS = 16;
  private static final int WORDS = 5;
  private static final long ODD = 0x9e3779b97f4a7c15L;
  private static final int[] FACTORS =
      new SplittableRandom(1).ints(HASHES).map(each -> each | 1).toArray();

  private final int[] least = new int[HASHES];
  private final long[] words = new long[1 << 16];
  private final long[][] bands;
  private final byte[] signatures;
  private final int[] parents;

  private PlainDedup(int count) {
    bands = new long[BANDS][count];
    signatures = new byte[Math.multiplyExact(count, HASHES)];
    parents = new int[count];
    Arrays.setAll(parents, each -> each);
  }

  public static void main(String[] args) throws IOException {
    PlainDedup all = new PlainDedup(Integer.parseInt(args[1]));
    try (var files = Files.newDirectoryStream(Path.of(args[0]), "part-*")) {
      for (Path file : files) {
        byte[] bytes = Files.readAllBytes(file);
        for (int at = "id,text\n".length(); at < bytes.length; ) {
          at = all.readLine(bytes, at);
        }
      }
    }
    Arrays.stream(all.bands).forEach(all::join);
    try (Writer out = Files.newBufferedWriter(Path.of(args[2]))) {
      for (int document = 0; document < all.parents.length; document++) {
        out.write(document + " " + all.rootOf(document) + "\n");
      }
    }
  }

  private int readLine(byte[] bytes, int start) {
    int at = start;
    int id = 0;
    while (bytes[at++] != ',') {
      id = 10 * id + bytes[at - 1] - '0';
    }
    int count = 0;
    for (long word = 0; bytes[at - 1] != '\n'; at++) {
      int inWord = (' ' - bytes[at]) >> 31;
      words[count] = word;
      count += 1 + inWord;
      word = (word * ODD + (bytes[at] | ' ')) & inWord;
    }
    Arrays.fill(least, Integer.MAX_VALUE);
    for (int first = 0; first + WORDS <= count; first++) {
      long hash = 0;
      for (int i = 0; i < WORDS; i++) {
        hash = Long.rotateLeft((hash + words[first + i]) * ODD, 31);
      }
      add(least, (int) (hash >>> 32), (int) hash);
    }
    for (int band = 0, i = 0; band < BANDS; band++) {
      long hash = 0;
      for (int end = i + HASHES / BANDS; i < end; i++) {
        hash = (hash + least[i]) * ODD;
        signatures[id * HASHES + i] = (byte) least[i];
      }
      bands[band][id] = hash;
    }
    return at;
  }

  private static void add(int[] least, int high, int low) {
    for (int i = 0; i < HASHES; i++) {
      least[i] = Math.min(least[i], FACTORS[i] * high + low);
    }
  }

  private void join(long[] keys) {
    int[] slots = new int[4 * Integer.highestOneBit(keys.length)];
    for (int one = 0; one < keys.length; one++) {
      int slot = (int) (keys[one] >>> 32) & (slots.length - 1);
      while (slots[slot] > 0 && keys[slots[slot] - 1] != keys[one]) {
        slot = (slot + 1) & (slots.length - 1);
      }
      int other = slots[slot] - 1;
      slots[slot] = one + 1;
      if (other >= 0 && rootOf(one) != rootOf(other)) {
        int equal = 0;
        for (int i = 0; i < HASHES; i++) {
          equal += signatures[one * HASHES + i] == signatures[other * HASHES + i] ? 1 : 0;
        }
        if (equal >= 0.8 * HASHES) {
          parents[Math.max(rootOf(one), rootOf(other))] = Math.min(rootOf(one), rootOf(other));
        }
      }
    }
  }

  private int rootOf(int document) {
    int at = document;
    while (parents[at] != at) {
      parents[at] = parents[parents[at]];
      at = parents[at];
    }
    return at;
  }
}
