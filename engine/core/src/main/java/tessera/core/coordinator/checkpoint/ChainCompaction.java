package tessera.core.coordinator.checkpoint;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tessera.core.store.Manifest;
import tessera.core.store.Manifest.Chain;
import tessera.core.store.Manifest.SavedFile;
import tessera.core.store.ReplicaSet;
import tessera.core.table.partition.TablePartition;
import tessera.protocol.EpochMessage.SegmentRewrite;
import tessera.protocol.EpochPlan;
import tessera.protocol.Member;
import tessera.protocol.SavedFileName;

/**
 * Chooses segments for checkpoints to rewrite, so that the old files which hold them can be
 * deleted. A file is worth deleting for any of these reasons:
 *
 * <ul>
 *   <li>It is <em>unsafe</em>: it is lost, or has too few copies. No checkpoint may name it, so it
 *       is rewritten at once. This is the only reason that applies to large chains that do not
 *       last, and to a saved input.
 *   <li>It is <em>inherited</em> from an earlier epoch, so its holders may have lost their copies.
 *       One that has a spare copy is left to repair.
 *   <li>It is <em>wasteful</em>: many chains share a file, and one live segment keeps all of it on
 *       disk.
 * </ul>
 *
 * <p>Clients wait for each checkpoint of a serving job, so there the work is spread over many. But
 * what is moved shares a file with the checkpoint's new segments, most of which soon die. If every
 * checkpoint moved a little, every file would become wasteful in its turn. So waste is removed in
 * batches that are large beside the new segments.
 */
public final class ChainCompaction {
  /** About how much a worker rewrites in one checkpoint of a serving job. */
  private static final long PACE_BYTES = 3 << 20;

  /** A batch is so many times a checkpoint's new bytes, and at most so many times the pace. */
  private static final int BATCH_FACTOR = 32;

  private static final int MAX_BATCH_PACES = 8;

  /** Dead bytes may be this fraction of the live ones, and a few checkpoints' worth besides. */
  private static final int WASTE_FRACTION = 8;

  private static final int CHECKPOINTS_OF_SLACK = 4;

  /** Twice the most that a serving partition has of recent writes. */
  private static final long MAX_SLACK_BYTES = 32 << 20;

  private static final long SMALL_CHAIN_BYTES = 256 << 10;

  /** Bounds the messages of one checkpoint. The next one goes on with the rest. */
  private static final int MAX_REWRITES = 1 << 17;

  private record Use(SavedFileName file, SegmentRewrite rewrite, long bytes) {}

  private final int[] owners;
  private final Set<String> members;
  private final boolean ownDisks;
  private final long epoch;
  private final long paceBytes;

  /** About how much of the last checkpoint was its own choice, and so nothing new. */
  private long lastMovedBytes;

  ChainCompaction(int[] owners, Set<String> members, boolean ownDisks, long epoch, long paceBytes) {
    this.owners = owners;
    this.members = members;
    this.ownDisks = ownDisks;
    this.epoch = epoch;
    this.paceBytes = paceBytes;
  }

  public ChainCompaction(EpochPlan plan, long epoch, boolean serves) {
    this(
        plan.owners(),
        plan.members().stream().map(Member::name).collect(Collectors.toSet()),
        plan.spec().savesOnWorkers(),
        epoch,
        serves ? PACE_BYTES : Long.MAX_VALUE);
  }

  /** The names of the epoch's workers. */
  public Set<String> members() {
    return members;
  }

  long epoch() {
    return epoch;
  }

  /** What each worker is to write again in the checkpoint that follows this one. */
  public Map<Integer, List<SegmentRewrite>> choose(Manifest base, Predicate<SavedFile> isSafe) {
    return choose(base, isSafe, /* keepsInherited= */ false);
  }

  /** The same. {@code keepsInherited} is for a time when new files are costly to keep. */
  public Map<Integer, List<SegmentRewrite>> choose(
      Manifest base, Predicate<SavedFile> isSafe, boolean keepsInherited) {
    List<SavedFile> unsafe = base.files().stream().filter(isSafe.negate()).toList();
    Set<SegmentRewrite> chosen = new LinkedHashSet<>();
    usesOf(base, unsafe).forEach(use -> chosen.add(use.rewrite));
    Stream<SavedFile> inherited =
        base.files().stream()
            .filter(file -> ownDisks && !keepsInherited && file.name().checkpoint() < epoch)
            .filter(file -> file.isStriped() || file.holders().size() <= ReplicaSet.COPIES)
            .sorted(Comparator.comparingInt(file -> file.copiesAmong(members)));
    long[] spent = new long[members.size()];
    Map<SavedFileName, Long> movable = movableBytes(base);
    long batchBytes = batchBytes(base);
    List<SavedFile> wasteful = wasteful(base, movable, batchBytes * members.size()).toList();
    long mostBytes = wasteful.isEmpty() ? paceBytes : Math.max(paceBytes, batchBytes);
    List<SavedFile> toFree =
        Stream.of(unsafe.stream(), inherited, wasteful.stream())
            .flatMap(each -> each)
            .filter(file -> movable.containsKey(file.name()))
            .distinct()
            .toList();
    Map<SavedFileName, List<Use>> uses =
        usesOf(base, toFree).stream().collect(Collectors.groupingBy(Use::file));
    for (SavedFile file : toFree) {
      for (Use use : uses.getOrDefault(file.name(), List.of())) {
        int owner = owners[use.rewrite.partition()];
        if (spent[owner] < mostBytes) {
          spent[owner] += use.bytes;
          chosen.add(use.rewrite);
        }
      }
    }
    lastMovedBytes = Arrays.stream(spent).sum();
    return chosen.stream()
        .limit(MAX_REWRITES)
        .collect(
            Collectors.groupingBy(
                each -> owners[each.partition()], TreeMap::new, Collectors.toList()));
  }

  /** For each worker. A job that does not serve moves all that is due at once, and no more. */
  private long batchBytes(Manifest base) {
    long newBytes = Math.max(0, base.bytes() - lastMovedBytes) / members.size();
    return paceBytes == Long.MAX_VALUE
        ? 0
        : Math.min(BATCH_FACTOR * newBytes, MAX_BATCH_PACES * paceBytes);
  }

  /** What it takes to do without these files. */
  private static List<Use> usesOf(Manifest base, List<SavedFile> files) {
    Set<SavedFileName> names = files.stream().map(SavedFile::name).collect(Collectors.toSet());
    List<Use> uses = new ArrayList<>();
    for (Chain chain : names.isEmpty() ? List.<Chain>of() : base.chains()) {
      for (int position = 0; position < chain.segments().size(); position++) {
        Manifest.Segment segment = chain.segments().get(position);
        if (names.contains(segment.file())) {
          uses.add(new Use(segment.file(), rewriteOf(chain, position), segment.bytes()));
        }
      }
    }
    return uses;
  }

  /**
   * Enough files to bring the waste within its bound and to fill a batch, best first. Older files
   * are preferred, as in a log-structured file system: the live data in a young file will soon be
   * dropped anyway.
   */
  private Stream<SavedFile> wasteful(
      Manifest base, Map<SavedFileName, Long> movable, long batchBytes) {
    record Waste(SavedFile file, long live, long dead, double worth) {}
    List<Waste> wastes = new ArrayList<>();
    long excess = -CHECKPOINTS_OF_SLACK * PACE_BYTES * members.size();
    if (paceBytes < Long.MAX_VALUE) {
      excess -= base.chains().stream().mapToLong(ChainCompaction::slackOf).sum();
    }
    for (SavedFile file : base.files()) {
      long live = movable.getOrDefault(file.name(), 0L);
      if (live > 0) {
        long dead = file.bytes() - live;
        double age = base.id() - file.name().checkpoint();
        wastes.add(new Waste(file, live, dead, age * dead / live));
        excess += dead - live / WASTE_FRACTION;
      }
    }
    if (excess <= 0) {
      return Stream.empty();
    }
    wastes.sort(Comparator.comparingDouble(Waste::worth).reversed());
    List<SavedFile> files = new ArrayList<>();
    for (Waste waste : wastes) {
      if (excess > 0 || (batchBytes > 0 && 2 * waste.dead >= waste.live)) {
        files.add(waste.file);
        excess -= waste.dead;
        batchBytes -= waste.live;
      }
    }
    return files.stream();
  }

  /**
   * A serving partition that has spilled drops its recent segments whenever it writes a run. They
   * share files with those of others, which will soon do the same, so they are not worth moving.
   * One in memory has some slack too, since joining its segments leaves as many dead bytes as it
   * adds.
   */
  private static long slackOf(Chain chain) {
    boolean hasSpilled =
        !chain.segments().isEmpty()
            && chain.segments().getFirst().bytes() == TablePartition.SUMMARY_BYTES;
    long bytes = chain.isInput() ? 0 : bytesOf(chain);
    return Math.min(MAX_SLACK_BYTES, hasSpilled ? 2 * bytes : bytes / 2);
  }

  /**
   * The live bytes of each file that can be freed. A saved input is too large to be written again
   * without need. A chain that does not last must be written as a whole, which is done only for a
   * small one that would otherwise keep the dead segments of lasting ones.
   */
  private static Map<SavedFileName, Long> movableBytes(Manifest base) {
    Map<SavedFileName, Long> live = new HashMap<>();
    Set<SavedFileName> fixed = new HashSet<>();
    boolean anyLasts =
        base.chains().stream().anyMatch(chain -> chain.lasting() && !chain.isInput());
    for (Chain chain : base.chains()) {
      boolean movable = !chain.isInput() && (chain.lasting() || (anyLasts && isSmall(chain)));
      for (Manifest.Segment segment : chain.segments()) {
        if (movable) {
          live.merge(segment.file(), segment.bytes(), Long::sum);
        } else {
          fixed.add(segment.file());
        }
      }
    }
    live.keySet().removeAll(fixed);
    return live;
  }

  private static boolean isSmall(Chain chain) {
    return bytesOf(chain) <= SMALL_CHAIN_BYTES;
  }

  private static long bytesOf(Chain chain) {
    long bytes = 0;
    for (Manifest.Segment segment : chain.segments()) {
      bytes += segment.bytes();
    }
    return bytes;
  }

  private static SegmentRewrite rewriteOf(Chain chain, int position) {
    return new SegmentRewrite(chain.table(), chain.partition(), chain.lasting() ? position : 0);
  }
}
