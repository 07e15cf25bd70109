package tessera.graph.names;

import java.util.Arrays;
import tessera.protocol.encoding.Bytes;

/**
 * Turns the names of a {@link NameTable} into keys where they lie, and sorts them. One thread uses
 * an instance many times.
 *
 * <p>A key is its <em>site</em>, up to the scheme, and then a path. Names arrive in streaks of one
 * site, with single ones of other sites among them. So a host is reversed and looked up only once a
 * streak, the distinct sites are sorted, and a counting sort then leaves only each site's paths.
 */
final class NameSorter {
  /** The sites of so many names are looked up together. */
  private static final int BATCH = 1024;

  private static final int USUAL_NAME_BYTES = 96;

  /** A longer site makes no streak. */
  private static final int STREAK_WORDS = 5;

  /** For each length, the masks of so many bytes in those words. */
  private static final long[] MASKS = new long[STREAK_WORDS * (Long.BYTES * STREAK_WORDS + 1)];

  static {
    Arrays.setAll(
        MASKS,
        at -> ByteString.lowBytes(Math.clamp(at / STREAK_WORDS - 8 * (at % STREAK_WORDS), 0, 8)));
  }

  private final SortKeys sortKeys = new SortKeys();
  private final KeySorter sorter = new KeySorter();
  private final NameTable sites;

  // By a name's number: its key, as the sorter takes it, and its site.
  private long[] keys = {};
  private int[] siteOfName = {};

  /** By a site's number: how many names it has, and later where the next of them goes. */
  private int[] places = {};

  // The sites that a batch must look up. One may be that of the streak which it continues.
  private final int[] siteStarts = new int[BATCH + 1];
  private final int[] siteEnds = new int[BATCH + 1];
  private final int[] siteNumbers = new int[BATCH + 1];
  private int listed;

  /** The site of the streak, and that of the last name outside it. */
  private Head streak = new Head();

  private Head other = new Head();

  /** Keeps the loads that warm the cache from being optimised away. */
  @SuppressWarnings("UnusedVariable")
  private int touched;

  /** How the names of one site begin, and how their keys do. */
  private static final class Head {
    /** The first words of a name, and then masks for its scheme, its host and a slash. */
    private final long[] words = new long[2 * STREAK_WORDS];

    /** Of that scheme and host. If no name has so much, it matches none. */
    int nameBytes = Integer.MAX_VALUE;

    int keyStart;
    int keyBytes;

    /** Its place among the batch's sites. */
    int index;

    /** Call it before the name is overwritten. */
    void remember(byte[] text, int start) {
      for (int word = 0; word < STREAK_WORDS; word++) {
        words[word] = Bytes.getLong(text, start + Long.BYTES * word);
      }
    }

    /**
     * Takes the name's site, as its key has it. It then matches the names with that and a slash.
     */
    void found(int start, int end, int siteStart, int siteBytes) {
      int bytes = siteStart + siteBytes - start;
      keyStart = siteStart;
      keyBytes = siteBytes;
      nameBytes = Integer.MAX_VALUE;
      if (start + bytes < end && bytes < Long.BYTES * STREAK_WORDS) {
        nameBytes = bytes;
        System.arraycopy(MASKS, STREAK_WORDS * (bytes + 1), words, STREAK_WORDS, STREAK_WORDS);
      }
    }

    boolean matches(byte[] text, int start, int end) {
      long[] own = words;
      long differing = (end - start - 1L - nameBytes) >> 63;
      for (int word = STREAK_WORDS - 1; word >= 0; word--) {
        differing |=
            (Bytes.getLong(text, start + Long.BYTES * word) ^ own[word]) & own[STREAK_WORDS + word];
      }
      return differing == 0;
    }

    /** Turns a name that matches into its key, and returns where that starts. */
    int toKey(byte[] text, int start) {
      int to = start + nameBytes - keyBytes;
      System.arraycopy(text, keyStart, text, to, keyBytes);
      return to;
    }
  }

  NameSorter(int expectedBytes) {
    sites = new NameTable(expectedBytes);
  }

  /** For a table whose strings are keys already. */
  void sortKeys(NameTable table, long seed, KeySorter.Visitor visitor) {
    byte[] text = table.text();
    sorter.begin(text, table.size());
    for (int key = 0, start = NameTable.firstStart(); key < table.size(); key++) {
      int end = start + NameTable.lengthAt(text, start);
      sorter.add(start, end);
      start = NameTable.nextStart(end);
    }
    sorter.sort(seed, visitor);
  }

  void sortNames(NameTable names, long seed, KeySorter.Visitor visitor) {
    int count = names.size();
    if (keys.length < count) {
      keys = new long[count + count / 8];
      siteOfName = new int[keys.length];
    }
    byte[] text = names.text();
    sites.clear(seed);
    streak = new Head();
    for (int first = 0, start = NameTable.firstStart(); first < count; first += BATCH) {
      prefetch(text, start);
      start = makeKeys(text, start, first, Math.min(count, first + BATCH));
    }
    countNames(count);
    int[] ends = new int[sites.size()];
    char[] depths = new char[sites.size()];
    byte[] siteText = sites.text();
    sortKeys(
        sites,
        seed,
        new KeySorter.Visitor() {
          private int rank;
          private int passed;

          @Override
          public void visit(int start, int end, int shared) {
            int site = NameTable.numberAt(siteText, end);
            int own = places[site];
            places[site] = passed;
            passed += own;
            ends[rank] = passed;
            depths[rank++] = (char) (end - start);
          }
        });
    sorter.begin(text, count);
    distribute(count);
    sorter.sortGroups(ends, depths, seed, visitor);
  }

  /** Each name's length says where the next is, so their own cache misses would not overlap. */
  private void prefetch(byte[] text, int start) {
    int sum = 0;
    int end = Math.min(text.length, start + BATCH * USUAL_NAME_BYTES);
    for (int at = start; at < end; at += ByteString.PADDING) {
      sum += text[at];
    }
    touched = sum;
  }

  /** For the names from one number to another. Returns where the next starts. */
  private int makeKeys(byte[] text, int firstStart, int from, int to) {
    listed = 0;
    if (streak.nameBytes < Integer.MAX_VALUE) {
      streak.index = list(streak.keyStart, streak.keyBytes);
    }
    other.nameBytes = Integer.MAX_VALUE;
    int noSite = -1;
    int start = firstStart;
    for (int name = from; name < to; name++) {
      int end = start + NameTable.lengthAt(text, start);
      int keyStart;
      if (streak.matches(text, start, end)) {
        keyStart = streak.toKey(text, start);
        siteOfName[name] = streak.index;
      } else if (SortKeys.isUrl(text, start, end)) {
        keyStart = toKeyOutsideStreak(text, start, end, name);
      } else {
        keyStart = SortKeys.toKeyOfOther(text, start);
        noSite = noSite < 0 ? list(keyStart, SortKeys.MAX_GROWTH) : noSite;
        siteOfName[name] = noSite;
      }
      keys[name] = KeySorter.keyOf(keyStart, end);
      start = NameTable.nextStart(end);
    }
    sites.addAll(text, siteStarts, siteEnds, listed, siteNumbers);
    for (int name = from; name < to; name++) {
      siteOfName[name] = siteNumbers[siteOfName[name]];
    }
    return start;
  }

  /** Two such URLs of one site in a row begin a streak. */
  private int toKeyOutsideStreak(byte[] text, int start, int end, int name) {
    Head head = other;
    if (head.matches(text, start, end)) {
      other = streak;
      streak = head;
      siteOfName[name] = head.index;
      return head.toKey(text, start);
    }
    head.remember(text, start);
    int keyStart = sortKeys.toKeyInPlace(text, start, end);
    head.found(start, end, keyStart, sortKeys.siteBytesInPlace());
    head.index = list(keyStart, head.keyBytes);
    siteOfName[name] = head.index;
    return keyStart;
  }

  /** Adds a site to the batch, and returns its place there. */
  private int list(int start, int length) {
    siteStarts[listed] = start;
    siteEnds[listed] = start + length;
    return listed++;
  }

  private void countNames(int count) {
    places = places.length < sites.size() ? new int[sites.size() + sites.size() / 8] : places;
    Arrays.fill(places, 0, sites.size(), 0);
    for (int name = 0; name < count; name++) {
      places[siteOfName[name]]++;
    }
  }

  private void distribute(int count) {
    for (int name = 0; name < count; name++) {
      sorter.put(places[siteOfName[name]]++, keys[name]);
    }
  }
}
