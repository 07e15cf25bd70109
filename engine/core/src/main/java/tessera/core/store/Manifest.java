package tessera.core.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import tessera.core.spi.FileStore;
import tessera.protocol.EpochMessage;
import tessera.protocol.Member;
import tessera.protocol.SavedFileName;

/**
 * Describes one checkpoint: where every partition's bytes are, and how far the program had run.
 *
 * @param round the last numbered round that it includes
 * @param history what the program had observed, encoded
 * @param files all that the chains refer to, some perhaps from earlier checkpoints
 * @param bytes written by this checkpoint, not counting replicas
 */
public record Manifest(
    long id, long round, byte[] history, List<SavedFile> files, List<Chain> chains, long bytes) {
  /**
   * A file, and the workers on whose disks it is, its writer first; none if it is in shared
   * storage.
   *
   * @param cellBytes 0 if every holder has a whole copy; otherwise see {@link Stripes}
   */
  public record SavedFile(SavedFileName name, List<String> holders, int cellBytes, long bytes) {
    /** The holder name that means shared storage. */
    public static final String SHARED = "";

    /** The holders, or else {@link #SHARED}. */
    public List<String> places() {
      return holders.isEmpty() ? List.of(SHARED) : holders;
    }

    public boolean isShared() {
      return holders.isEmpty();
    }

    public boolean isStriped() {
      return cellBytes > 0;
    }

    Stripes stripes() {
      return Stripes.across(holders.size(), cellBytes);
    }

    /** Which stripe a holder has; negative if it has a full copy, as the writer always does. */
    int stripeOf(String holder) {
      return isStriped() ? holders.indexOf(holder) - 1 : -1;
    }

    /** What one of its {@link #places} should have. */
    public EpochMessage.ExpectedFile expectedOn(String holder) {
      int stripe = stripeOf(holder);
      return new EpochMessage.ExpectedFile(
          name, stripe < 0 ? bytes : stripes().stripeBytes(stripe, bytes));
    }

    /**
     * The fewest of these workers' disks that must be lost to destroy it; 0 if it is lost already.
     */
    public int copiesAmong(Set<String> workers) {
      return copiesWhere(workers::contains);
    }

    int copiesWhere(Predicate<String> holderCounts) {
      return copiesAt(place -> holderCounts.test(holders.get(place)));
    }

    /** The same, by the places of its holders. */
    int copiesAt(IntPredicate holderCounts) {
      int present = 0;
      for (int place = 0; place < holders.size(); place++) {
        present += holderCounts.test(place) ? 1 : 0;
      }
      if (!isStriped()) {
        return present;
      }
      int whole = holderCounts.test(0) ? 1 : 0;
      int spareStripes = present - whole - stripes().width();
      return whole + Math.max(0, 1 + spareStripes);
    }
  }

  /**
   * The segments that, applied in order, give one partition of one table. A <em>lasting</em> chain
   * is continued by the next epoch; any other is started afresh.
   */
  public record Chain(int table, int partition, boolean lasting, List<Segment> segments) {
    /** Whether it is a part of a serving job's saved input, which never changes. */
    public boolean isInput() {
      return table >= FIRST_INPUT_TABLE;
    }
  }

  /** A byte range of a checkpoint file, with its CRC-32C. */
  public record Segment(SavedFileName file, long offset, long bytes, int crc) {
    long end() {
      return offset + bytes;
    }

    /** Reads it from its file, a buffer at a time, and compares it with its checksum. */
    public boolean isIntactIn(FileStore.Reader file, byte[] buffer) throws IOException {
      CRC32C sum = new CRC32C();
      for (long at = offset; at < end(); at += buffer.length) {
        int length = (int) Math.min(buffer.length, end() - at);
        if (file.read(at, buffer, 0, length) < length) {
          return false;
        }
        sum.update(buffer, 0, length);
      }
      return (int) sum.getValue() == crc;
    }

    boolean matches(List<ByteBuffer> content) {
      CRC32C sum = new CRC32C();
      content.forEach(part -> sum.update(part.duplicate()));
      return content.stream().mapToLong(ByteBuffer::remaining).sum() == bytes
          && (int) sum.getValue() == crc;
    }
  }

  /**
   * A file that replaces another after re-replication.
   *
   * @param segments where each segment of the source that was still in use now lies
   */
  public record Relocation(SavedFile file, Map<Segment, Segment> segments) {
    /** The file stays where it is, and only these of its holders keep their copies. */
    static Relocation keepingOnly(SavedFile file, List<String> holders) {
      return new Relocation(new SavedFile(file.name, holders, 0, file.bytes), Map.of());
    }

    /** The segments, in the order of their offsets, lie at the same ones in a new file. */
    static Relocation atSameOffsets(List<Segment> live, SavedFileName name, List<String> holders) {
      Map<Segment, Segment> moved = new HashMap<>();
      live.forEach(each -> moved.put(each, new Segment(name, each.offset, each.bytes, each.crc)));
      return new Relocation(new SavedFile(name, holders, 0, live.getLast().end()), moved);
    }

    /** Concatenates the segments in a new file, of which each holder has a full copy. */
    public static Relocation of(List<Segment> live, SavedFileName name, List<String> holders) {
      Map<Segment, Segment> moved = new HashMap<>();
      long bytes = 0;
      for (Segment segment : live) {
        moved.put(segment, new Segment(name, bytes, segment.bytes, segment.crc));
        bytes += segment.bytes;
      }
      return new Relocation(new SavedFile(name, holders, 0, bytes), moved);
    }
  }

  /** The table of a saved input's chains is this, plus the input's index. */
  public static final int FIRST_INPUT_TABLE = 1 << 20;

  /** What a job's first checkpoint builds on. */
  public static final Manifest EMPTY = new Manifest(0, 0, new byte[0], List.of(), List.of(), 0);

  /** The files of a published table, in which each shard is one partition's chain. */
  public static Manifest of(long id, List<EpochMessage.SavedFileReport> saved) {
    return EMPTY.next(id, 0, new byte[0], saved);
  }

  /** What the first checkpoint of an epoch that restored this one builds on. */
  public Manifest lastingPart() {
    return only(Chain::lasting);
  }

  /** Some of the chains, and their files. */
  public Manifest only(Predicate<Chain> wanted) {
    List<Chain> kept = chains.stream().filter(wanted).toList();
    return new Manifest(id, round, history, neededBy(kept, files), kept, 0);
  }

  /** Whether it holds a serving job's input. It then holds all of that. */
  public boolean hasInput() {
    return chains.stream().anyMatch(Chain::isInput);
  }

  /** The checkpoint that follows this one, from what the workers saved. */
  public Manifest next(
      long nextId, long nextRound, byte[] nextHistory, List<EpochMessage.SavedFileReport> saved) {
    Map<Long, Chain> nextChains = new TreeMap<>();
    chains.forEach(chain -> nextChains.put(key(chain.table, chain.partition), chain));
    List<SavedFile> nextFiles = new ArrayList<>(files);
    long written = 0;
    for (EpochMessage.SavedFileReport report : saved) {
      long fileBytes = 0;
      for (EpochMessage.ChainChange change : report.changes()) {
        fileBytes += change.bytes();
        nextChains.compute(
            key(change.table(), change.partition()),
            (_, chain) ->
                changed(chain == null ? List.of() : chain.segments, report.file(), change));
      }
      nextFiles.add(new SavedFile(report.file(), report.holders(), report.cellBytes(), fileBytes));
      written += fileBytes;
    }
    nextChains.values().removeIf(chain -> chain.segments.isEmpty());
    List<Chain> kept = List.copyOf(nextChains.values());
    return new Manifest(nextId, nextRound, nextHistory, neededBy(kept, nextFiles), kept, written);
  }

  /** What each of these workers should have on its disk, by its place among them. */
  public Map<Integer, List<EpochMessage.ExpectedFile>> expectedOn(List<Member> workers) {
    Map<String, Integer> ranks = new HashMap<>();
    workers.forEach(worker -> ranks.put(worker.name(), ranks.size()));
    Map<Integer, List<EpochMessage.ExpectedFile>> expected = new TreeMap<>();
    for (SavedFile file : files) {
      for (String holder : file.holders) {
        Integer rank = ranks.get(holder);
        if (rank != null) {
          expected.computeIfAbsent(rank, _ -> new ArrayList<>()).add(file.expectedOn(holder));
        }
      }
    }
    return expected;
  }

  public Manifest withHistory(byte[] other) {
    return new Manifest(id, round, other, files, chains, bytes);
  }

  /** The same checkpoint, with some of its files replaced. */
  public Manifest relocated(List<Relocation> relocations) {
    Map<Segment, Segment> moved = new HashMap<>();
    Map<SavedFileName, SavedFile> all = new LinkedHashMap<>();
    files.forEach(file -> all.put(file.name, file));
    for (Relocation relocation : relocations) {
      moved.putAll(relocation.segments);
      if (relocation.segments.isEmpty()) {
        all.replace(relocation.file.name, relocation.file);
      } else {
        all.putIfAbsent(relocation.file.name, relocation.file);
      }
    }
    List<Chain> next = new ArrayList<>();
    for (Chain chain : chains) {
      List<Segment> segments =
          chain.segments.stream().map(each -> moved.getOrDefault(each, each)).toList();
      next.add(new Chain(chain.table, chain.partition, chain.lasting, segments));
    }
    return new Manifest(id, round, history, neededBy(next, List.copyOf(all.values())), next, bytes);
  }

  /** The same checkpoint, with those segments in shared storage for which a place is given. */
  Manifest withShared(Function<Segment, Optional<Segment>> place) {
    Map<SavedFileName, Map<Segment, Segment>> byFile = new LinkedHashMap<>();
    for (Segment from : segments().toList()) {
      place
          .apply(from)
          .ifPresent(to -> byFile.computeIfAbsent(to.file, _ -> new HashMap<>()).put(from, to));
    }
    List<Relocation> relocations = new ArrayList<>();
    byFile.forEach(
        (name, moved) -> {
          long end = moved.values().stream().mapToLong(Segment::end).max().orElseThrow();
          relocations.add(new Relocation(new SavedFile(name, List.of(), 0, end), moved));
        });
    return relocated(relocations);
  }

  /** Chain by chain. */
  Stream<Segment> segments() {
    return chains.stream().flatMap(chain -> chain.segments.stream());
  }

  /** The segments that are in use, in the order in which they lie in their checkpoint files. */
  public Map<SavedFileName, List<Segment>> segmentsByFile() {
    return segmentsByFile(_ -> true);
  }

  /** The same, of some files. */
  Map<SavedFileName, List<Segment>> segmentsByFile(Predicate<SavedFileName> wanted) {
    Map<SavedFileName, List<Segment>> byFile = new HashMap<>();
    for (Chain chain : chains) {
      for (Segment segment : chain.segments) {
        if (wanted.test(segment.file)) {
          byFile.computeIfAbsent(segment.file, _ -> new ArrayList<>()).add(segment);
        }
      }
    }
    byFile.values().forEach(ofFile -> ofFile.sort(Comparator.comparingLong(Segment::offset)));
    return byFile;
  }

  private static List<SavedFile> neededBy(List<Chain> chains, List<SavedFile> files) {
    Set<SavedFileName> needed = new HashSet<>();
    chains.forEach(chain -> chain.segments.forEach(each -> needed.add(each.file)));
    return files.stream().filter(file -> needed.remove(file.name)).toList();
  }

  private static Chain changed(
      List<Segment> before, SavedFileName file, EpochMessage.ChainChange change) {
    int from = Math.min(before.size(), change.dropsOldest());
    int to = Math.max(from, before.size() - change.dropsNewest());
    List<Segment> segments = new ArrayList<>(before.subList(from, to));
    Segment added = new Segment(file, change.offset(), change.bytes(), change.crc());
    if (change.rewrites().isPresent() && change.bytes() == 0) {
      segments.remove((int) change.rewrites().get());
    } else if (change.rewrites().isPresent()) {
      segments.set(change.rewrites().get(), added);
    } else if (change.bytes() > 0) {
      segments.add(added);
    }
    return new Chain(change.table(), change.partition(), change.lasting(), segments);
  }

  private static long key(int table, int partition) {
    return (long) partition << 32 | table;
  }
}
