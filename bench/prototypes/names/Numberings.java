package tessera.graph.names;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import tessera.api.Partitioner;
import tessera.core.input.Split;
import tessera.formats.Storage;
import tessera.formats.compression.BlockCodec;
import tessera.formats.compression.Compression;
import tessera.formats.edges.EdgeOptions;
import tessera.formats.edges.EdgeReader;
import tessera.formats.edges.TextEdges;
import tessera.internal.ByteSink;
import tessera.protocol.encoding.Bytes;

/**
 * Three ways to give names the same ids, as repeatable tasks that one thread runs in turn, in
 * memory. It prints each stage's nanoseconds a link, the bytes that would be sent and kept, and a
 * checksum of all (name, id) pairs, which must agree. Rows are left out, since all treat them alike.
 *
 * <p>Usage, with the graph module on the class path: {@code Numberings ROWS_OF_URLS CHUNK_MB
 * runs|dealt|fingerprints}. See journal/decisions/names-in-buckets.md.
 */
public final class Numberings {
  private static final int BUCKETS = 64;
  private static final int BLOCK_BYTES = 32 << 10;
  private static final BlockCodec ZSTD = Compression.libraries().blocks();
  private static final Map<String, Long> NANOS = new LinkedHashMap<>();
  private static final KeySorter SORTER = new KeySorter();
  private static final byte[] BUFFER = new byte[1 << 20];
  private static long lapStart;
  private static long sent;
  private static long kept;

  private Numberings() {}

  private interface Design {
    /** Takes the distinct names of a chunk. */
    void scan(NameTable names);

    /** For each chunk, the ids of its names in the order of their arrival. */
    List<long[]> number() throws IOException;
  }

  private record Packed(byte[] first, byte[] bytes, int length) {
    static Packed of(byte[] first, ByteSink plain) {
      int length = ZSTD.compress(plain.array(), plain.length(), BUFFER, 0);
      return new Packed(first, Arrays.copyOf(BUFFER, length), plain.length());
    }

    ByteBuffer unpack(byte[] into) {
      ZSTD.decompress(bytes, 0, bytes.length, into);
      return ByteBuffer.wrap(into, 0, length);
    }
  }

  private static void lap(String stage) {
    long now = System.nanoTime();
    NANOS.merge(stage, now - lapStart, Long::sum);
    lapStart = now;
  }

  /** Visits the start, end and number of each name. */
  private interface Names {
    void visit(int start, int end, int number);
  }

  private static void forEach(byte[] text, int count, Names visitor) {
    for (int number = 0, start = NameTable.firstStart(); number < count; number++) {
      int end = start + NameTable.lengthAt(text, start);
      visitor.visit(start, end, number);
      start = NameTable.nextStart(end);
    }
  }

  /** Each chunk sorts its names into a run, and each bucket merges its range of all runs. */
  private static final class SortedRuns implements Design {
    final List<List<Packed>> runs = new ArrayList<>();
    final List<int[]> orders = new ArrayList<>();
    final List<Integer> sizes = new ArrayList<>();

    @Override
    public void scan(NameTable names) {
      scan(names.text(), names.size(), _ -> true);
    }

    void scan(byte[] text, int count, IntPredicate wanted) {
      SortKeys keys = new SortKeys();
      SORTER.begin(text, count);
      forEach(text, count, (start, end, number) -> {
        if (wanted.test(number)) {
          SORTER.add(keys.toKeyInPlace(text, start, end), end);
        }
      });
      List<Packed> run = new ArrayList<>();
      int[] order = new int[count];
      FrontCoder block = new FrontCoder();
      int[] state = new int[3];
      byte[][] first = {null};
      Runnable flush = () -> {
        lap("sort");
        run.add(Packed.of(first[0], block.bytes));
        sent += run.getLast().bytes.length;
        kept += run.getLast().bytes.length;
        block.clear();
        lap("compress");
      };
      SORTER.sort((start, end) -> {
        order[state[0]++] = NameTable.numberAt(text, end);
        int shared = ByteString.shared(text, state[1], text, start, Math.min(state[2], end - start));
        if (block.count() == 0) {
          first[0] = Arrays.copyOfRange(text, start, end);
          shared = 0;
        }
        block.add(text, start, end, shared);
        state[1] = start;
        state[2] = end - start;
        if (block.bytes.length() >= BLOCK_BYTES) {
          flush.run();
        }
      });
      if (block.count() > 0) {
        flush.run();
      }
      runs.add(run);
      orders.add(order);
      sizes.add(count);
    }

    @Override
    public List<long[]> number() throws IOException {
      Buckets buckets = Buckets.cut(
          runs.stream().flatMap(List::stream).map(each -> new Buckets.Sample(each.first, 1000)).toList(), BUCKETS / 4);
      List<long[]> ids = sizes.stream().map(long[]::new).toList();
      int[] next = new int[runs.size()];
      List<byte[]> buffers = runs.stream().map(_ -> new byte[2 * BLOCK_BYTES]).toList();
      FrontCoder dictionary = new FrontCoder();
      long id = -1;
      lap("-");
      for (int bucket = 0; bucket < buckets.count(); bucket++) {
        KeyRange range = buckets.range(bucket);
        List<KeyMerge.Run> inputs = new ArrayList<>();
        for (List<Packed> run : runs) {
          long below = run.stream().filter(each -> Arrays.compareUnsigned(each.first, range.lower()) <= 0).count();
          Iterator<Packed> blocks = run.listIterator((int) Math.max(0, below - 1));
          byte[] buffer = buffers.get(inputs.size());
          inputs.add(() -> blocks.hasNext() ? blocks.next().unpack(buffer) : ByteBuffer.allocate(0));
        }
        for (KeyMerge merge = new KeyMerge(inputs, range); merge.next(); sent++, kept++) {
          if (!merge.isRepeat()) {
            id++;
            dictionary.add(merge.key().array(), 0, merge.key().length(), merge.shared());
          }
          ids.get(merge.run())[orders.get(merge.run())[next[merge.run()]++]] = id;
        }
        kept += dictionary.bytes.length();
        dictionary.clear();
      }
      lap("buckets");
      return ids;
    }
  }

  /** Chunks deal their names to buckets unsorted, and each bucket sorts its distinct names once. */
  private static final class Dealt implements Design {
    final Buckets buckets;
    final List<List<List<Packed>>> pieces = new ArrayList<>();
    final List<byte[]> bucketsOfNames = new ArrayList<>();

    Dealt(Buckets buckets) {
      this.buckets = buckets;
    }

    @Override
    public void scan(NameTable names) {
      byte[] text = names.text();
      byte[][] lowers = buckets.lowers().toArray(byte[][]::new);
      SortKeys keys = new SortKeys();
      FrontCoder[] blocks = Stream.generate(FrontCoder::new).limit(lowers.length).toArray(FrontCoder[]::new);
      List<List<Packed>> own = Stream.<List<Packed>>generate(ArrayList::new).limit(lowers.length).toList();
      int[] lastStart = new int[lowers.length];
      int[] lastLength = new int[lowers.length];
      byte[] chosen = new byte[names.size()];
      IntConsumer flush = bucket -> {
        lap("deal");
        own.get(bucket).add(Packed.of(null, blocks[bucket].bytes));
        sent += own.get(bucket).getLast().bytes.length;
        kept += own.get(bucket).getLast().bytes.length;
        blocks[bucket].clear();
        lastLength[bucket] = 0;
        lap("compress");
      };
      forEach(text, names.size(), (nameStart, end, number) -> {
        int start = keys.toKeyInPlace(text, nameStart, end);
        IntPredicate reaches = each -> each < lowers.length && Arrays.compareUnsigned(text, start, end, lowers[each], 0, lowers[each].length) >= 0;
        int bucket = number == 0 ? 0 : chosen[number - 1];
        if (!reaches.test(bucket) || reaches.test(bucket + 1)) {
          bucket = 0;
          for (int step = BUCKETS; step > 0; step /= 2) {
            bucket += reaches.test(bucket + step) ? step : 0;
          }
        }
        chosen[number] = (byte) bucket;
        int common = Math.min(lastLength[bucket], end - start);
        blocks[bucket].add(text, start, end, ByteString.shared(text, lastStart[bucket], text, start, common));
        lastStart[bucket] = start;
        lastLength[bucket] = end - start;
        if (blocks[bucket].bytes.length() >= BLOCK_BYTES) {
          flush.accept(bucket);
        }
      });
      IntStream.range(0, lowers.length).filter(each -> blocks[each].count() > 0).forEach(flush);
      pieces.add(own);
      bucketsOfNames.add(chosen);
    }

    @Override
    public List<long[]> number() {
      NameTable table = new NameTable(1 << 28);
      byte[] plain = new byte[2 * BLOCK_BYTES];
      int[] starts = new int[BLOCK_BYTES];
      int[] ends = new int[BLOCK_BYTES];
      int[] numbers = new int[BLOCK_BYTES];
      ByteString key = new ByteString();
      ByteSink spelt = new ByteSink(0);
      FrontCoder dictionary = new FrontCoder();
      long[][][] answers = new long[pieces.size()][buckets.count()][];
      long[] id = {0};
      for (int bucket = 0; bucket < buckets.count(); bucket++) {
        table.clear(bucket);
        for (int chunk = 0; chunk < pieces.size(); chunk++) {
          LongStream.Builder own = LongStream.builder();
          for (Packed block : pieces.get(chunk).get(bucket)) {
            block.unpack(plain);
            int count = 0;
            spelt.clear();
            for (int at = 0; at < block.length; ends[count++] = spelt.length()) {
              at = key.readNext(plain, at);
              starts[count] = spelt.length();
              spelt.write(key.array(), 0, key.length());
            }
            spelt.reserve(ByteString.PADDING);
            table.addAll(spelt.array(), starts, ends, count, numbers);
            for (int i = 0; i < count; i++) {
              own.add(numbers[i]);
            }
            sent += 3L * count;
            kept += 3L * count;
          }
          answers[chunk][bucket] = own.build().toArray();
        }
        byte[] text = table.text();
        long[] ids = new long[table.size()];
        int[] last = new int[2];
        SORTER.begin(text, table.size());
        forEach(text, table.size(), (start, end, _) -> SORTER.add(start, end));
        SORTER.sort((start, end) -> {
          ids[NameTable.numberAt(text, end)] = id[0]++;
          dictionary.add(text, start, end, ByteString.shared(text, last[0], text, start, Math.min(last[1], end - start)));
          last[0] = start;
          last[1] = end - start;
        });
        for (long[][] ofChunk : answers) {
          long[] answer = ofChunk[bucket];
          Arrays.setAll(answer, i -> ids[(int) answer[i]]);
        }
        kept += dictionary.bytes.length();
        dictionary.clear();
      }
      List<long[]> all = new ArrayList<>();
      for (byte[] chosen : bucketsOfNames) {
        long[][] own = answers[all.size()];
        int[] next = new int[buckets.count()];
        all.add(IntStream.range(0, chosen.length).mapToLong(i -> own[chosen[i]][next[chosen[i]]++]).toArray());
      }
      lap("buckets");
      return all;
    }
  }

  /**
   * Chunks send fingerprints to a directory, and keep their names aside. Only the first to mention
   * a name then sorts and sends it, and tells the directory its id.
   *
   * <p>A fingerprint is two passes of NH on 64-bit words, each collides with odds of 2^-64 under a
   * random key, and then a multilinear step to 128 bits. With 2^-124 for a pair, 100B names have
   * odds of 2e-16. The prototype's last step only stands in for that, at the same cost.
   */
  private static final class Fingerprints implements Design {
    final long[] key = new SplittableRandom(7).longs(4096).toArray();
    final List<long[]> prints = new ArrayList<>();
    final List<byte[]> texts = new ArrayList<>();
    long touched;

    @Override
    public void scan(NameTable names) {
      byte[] text = names.text();
      long[] own = new long[2 * names.size()];
      int[] used = {0};
      forEach(text, names.size(), (start, end, number) -> {
        print(text, start, end, own, 2 * number);
        used[0] = NameTable.nextStart(end);
      });
      prints.add(own);
      sent += 16L * names.size();
      lap("fingerprint");
      // A repeatable task cannot ask the directory as it goes, so all names wait on the disk.
      texts.add(Arrays.copyOf(text, used[0] + ByteString.PADDING));
      kept += used[0] + 16L * names.size();
      lap("keep");
    }

    private void print(byte[] text, int start, int end, long[] into, int at) {
      long low = end - start;
      long high = 0;
      long otherLow = low;
      long otherHigh = 0;
      for (int word = 0; start + 8 * word < end; word += 2) {
        int from = Math.min(start + 8 * word, end - 16);
        long x = Bytes.getLong(text, from);
        long y = Bytes.getLong(text, from + 8);
        low += (x + key[word]) * (y + key[word + 1]);
        high += Math.multiplyHigh(x + key[word], y + key[word + 1]);
        otherLow += (x + key[word + 2]) * (y + key[word + 3]);
        otherHigh += Math.multiplyHigh(x + key[word + 2], y + key[word + 3]);
      }
      into[at] = Math.multiplyHigh(low, key[4090]) + high * key[4091] + otherLow * key[4092] | 1;
      into[at + 1] = Math.multiplyHigh(otherLow, key[4093]) + otherHigh * key[4094] + low * key[4095];
    }

    @Override
    public List<long[]> number() throws IOException {
      int slots = 2 * Integer.highestOneBit(prints.stream().mapToInt(each -> each.length / 2).sum() * 4 / 3);
      long[] directory = new long[2 * slots];
      long[] idOfSlot = new long[slots];
      lap("-");
      List<int[]> slotsOfNames = new ArrayList<>();
      for (long[] own : prints) {
        int[] found = new int[own.length / 2];
        for (int i = 0; i < found.length; i++) {
          for (int ahead = i; i % 64 == 0 && ahead < Math.min(found.length, i + 64); ahead++) {
            touched += directory[2 * ((int) (own[2 * ahead] >>> 32) & slots - 1)];
          }
          int slot = (int) (own[2 * i] >>> 32) & slots - 1;
          while (directory[2 * slot] != 0 && (directory[2 * slot] != own[2 * i] || directory[2 * slot + 1] != own[2 * i + 1])) {
            slot = slot + 1 & slots - 1;
          }
          found[i] = directory[2 * slot] == 0 ? ~slot : slot;
          directory[2 * slot] = own[2 * i];
          directory[2 * slot + 1] = own[2 * i + 1];
        }
        slotsOfNames.add(found);
      }
      lap("directory");
      SortedRuns firsts = new SortedRuns();
      for (int chunk = 0; chunk < texts.size(); chunk++) {
        int[] found = slotsOfNames.get(chunk);
        firsts.scan(texts.get(chunk), found.length, number -> found[number] < 0);
      }
      List<long[]> ids = firsts.number();
      for (int chunk = 0; chunk < ids.size(); chunk++) {
        long[] own = ids.get(chunk);
        int[] found = slotsOfNames.get(chunk);
        for (int i = 0; i < found.length; i++) {
          if (found[i] < 0) {
            idOfSlot[~found[i]] = own[i];
          } else {
            own[i] = idOfSlot[found[i]];
          }
        }
        sent += 5L * found.length;
        kept += 5L * found.length;
      }
      lap("directory");
      return ids;
    }
  }

  public static void main(String[] arguments) throws IOException {
    EdgeReader reader = Storage.links(Storage.files(), EdgeOptions.NONE.withRows(true));
    List<Split> splits = reader.split(arguments[0], 64 << 20);
    int chunkBytes = Integer.parseInt(arguments[1]) << 20;
    Design design = switch (arguments[2]) {
      case "runs" -> new SortedRuns();
      case "dealt" -> new Dealt(sample(reader, splits));
      default -> new Fingerprints();
    };
    NameTable names = new NameTable(chunkBytes);
    names.clear(1);
    List<long[]> hashes = new ArrayList<>();
    Runnable endChunk = () -> {
      long[] own = new long[names.size()];
      ByteString name = new ByteString();
      forEach(names.text(), own.length, (start, end, number) -> {
        name.set(names.text(), start, end);
        own[number] = name.hash();
      });
      hashes.add(own);
      lap("-");
      design.scan(names);
      names.clear(1);
    };
    long[] links = {0};
    int[] numbers = new int[TextEdges.CAPACITY];
    lapStart = System.nanoTime();
    for (Split split : splits) {
      reader.readText(split, EdgeReader.Columns.LINKS, edges -> {
        lap("read");
        names.addAll(edges.bytes(), edges.targetStarts, edges.targetEnds, edges.count(), numbers);
        links[0] += edges.count();
        lap("intern");
        if (names.bytes() > chunkBytes) {
          endChunk.run();
        }
      });
    }
    endChunk.run();
    List<long[]> ids = design.number();
    long checksum = 0;
    for (int chunk = 0; chunk < ids.size(); chunk++) {
      for (int i = 0; i < ids.get(chunk).length; i++) {
        checksum += Partitioner.mix(hashes.get(chunk)[i] + ids.get(chunk)[i]);
      }
    }
    NANOS.remove("-");
    NANOS.forEach((stage, nanos) -> System.out.printf("%s %.0f, ", stage, (double) nanos / links[0]));
    long own = NANOS.values().stream().mapToLong(each -> each).sum() - NANOS.get("read") - NANOS.get("intern");
    System.out.printf("after interning %.0f ns; sent %.1f and kept %.1f bytes; checksum %x%n",
        (double) own / links[0], (double) sent / links[0], (double) kept / links[0], checksum);
  }

  /** A better sample than a pilot could take, and it is not timed. */
  private static Buckets sample(EdgeReader reader, List<Split> splits) throws IOException {
    List<Buckets.Sample> samples = new ArrayList<>();
    SortKeys keys = new SortKeys();
    for (int split = 0; split < splits.size(); split += 1 + splits.size() / 8) {
      reader.readText(splits.get(split), EdgeReader.Columns.LINKS,
          edges -> samples.add(new Buckets.Sample(keys.toKey(edges.bytes(), edges.targetStarts[0], edges.targetEnds[0]).toArray(), 1000)));
    }
    return Buckets.cut(samples, BUCKETS / 4);
  }
}
