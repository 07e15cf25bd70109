package tessera.graph.dictionary;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongToIntFunction;
import java.util.stream.IntStream;
import tessera.core.step.Steps;
import tessera.formats.edges.ReadSummary;
import tessera.protocol.Placement;
import tessera.protocol.Wire;

/**
 * The driver's side of the dictionary, for one epoch.
 *
 * <pre>
 * the first load:   Scan, Collect (build), Resolve,             the edges' loader, Replicate
 * a later epoch:    Survey, Collect (look up), Resolve,         the edges' loader, Replicate
 * a shard is lost:  Survey, Scan, Collect (build), Resolve,     the edges' loader, Replicate
 * </pre>
 *
 * <ul>
 *   <li>{@link DictionaryCommand.Scan}: workers read until one has finished or filled its budget,
 *       and send samples, from which the shards' bounds are chosen.
 *   <li>{@link DictionaryCommand.Collect}: they read the rest, and send the names to the shards'
 *       workers, who sort them. The shards' sizes then give each its first id.
 *   <li>{@link DictionaryCommand.Resolve}: each name's rank goes back to its reader, who keeps its
 *       splits as numeric edges for the rest of the job. The edges' loader reads those in place of
 *       files.
 *   <li>{@link DictionaryCommand.Replicate}: shards are copied to the owners of their vertices, and
 *       so that each is on two hosts.
 * </ul>
 *
 * <p>When a worker is lost, its shards are still elsewhere, and only the splits that it had read
 * are read again, by all the others. If every copy of some shard is lost, all of the input is read
 * again. That gives the same ids, so the edges and the checkpoint that workers hold stay valid.
 */
final class DictionaryLoader {
  /**
   * What the first load found, and what later ones are checked against.
   *
   * @param fingerprint of the splits and their files' versions
   * @param edgeSplits how many splits hold edges; the rest list vertices
   * @param records how many each split holds
   * @param checksums of each split's bytes
   */
  record Recorded(
      long splitBytes,
      long fingerprint,
      long vertices,
      int edgeSplits,
      long[] records,
      int[] checksums) {}

  /** Sorting a shard of about this size stays in the processor's caches. */
  private static final int NAMES_PER_SHARD = 1 << 16;

  /**
   * Unless there are more workers. Readers have a buffer for each, and small requests cost more.
   */
  private static final int MAX_SHARDS = 1 << 12;

  private static final int MAX_SHARDS_PER_THREAD = 16;
  private static final int SAMPLES_PER_WORKER = 512;
  private static final int MIN_SAMPLES = 1 << 13;

  /** With the longest keys, the samples are 32 MiB, half of what a message can hold. */
  private static final int MAX_SAMPLES = 1 << 17;

  private static final int NOBODY = -1;

  private final TextInput input;
  private final Steps steps;
  private final Placement placement;
  private final List<List<Integer>> shardHolders = new ArrayList<>();
  private ShardLayout layout = ShardLayout.of(List.of(), new long[0]);
  private int[] splitHolders = new int[0];
  private ReadSummary summary = ReadSummary.EMPTY;

  DictionaryLoader(TextInput input, Steps steps) {
    this.input = input;
    this.steps = steps;
    placement = steps.placement();
  }

  /** The first load. */
  Recorded load() throws IOException {
    TextInput.Listing listing = input.list(placement, 0);
    List<TextSplit.Contents> read = build(listing);
    summary =
        read.stream().map(TextSplit.Contents::summary).reduce(ReadSummary.EMPTY, ReadSummary::with);
    summary.check(input.graph().files());
    summary.notes(input.graph().files(), input.graph().weighted()).forEach(steps::note);
    resolve();
    return new Recorded(
        listing.splitBytes(),
        listing.fingerprint(),
        layout.vertices(),
        (int) listing.splits().stream().filter(split -> !split.verticesOnly()).count(),
        read.stream().mapToLong(TextSplit.Contents::records).toArray(),
        read.stream().mapToInt(split -> split.summary().checksum()).toArray());
  }

  /** Makes sure that some worker holds each shard, and some worker each split. */
  Recorded reload(Recorded recorded) throws IOException {
    boolean hasAllShards = survey(recorded.records.length);
    if (hasAllShards && Arrays.stream(splitHolders).noneMatch(holder -> holder == NOBODY)) {
      return recorded;
    }
    TextInput.Listing listing = input.list(placement, recorded.splitBytes);
    if (listing.fingerprint() != recorded.fingerprint) {
      throw input.changed();
    }
    for (TextSplit.Contents split : hasAllShards ? readLostSplits(listing) : build(listing)) {
      if (split.records() != recorded.records[split.index()]
          || split.summary().checksum() != recorded.checksums[split.index()]) {
        throw input.changed();
      }
    }
    if (layout.vertices() != recorded.vertices) {
      throw input.changed();
    }
    resolve();
    return recorded;
  }

  /** After {@link #load}: what reading found, such as bad records. */
  ReadSummary summary() {
    return summary;
  }

  /** For each split, the worker that holds it as numbers. */
  int[] splitHolders() {
    return splitHolders;
  }

  /**
   * Places the shards, once the vertices have owners.
   *
   * @param lastIds the last id of each range of ids, ascending and unsigned
   * @param partitionOf gives an id's partition
   */
  void replicate(long[] lastIds, LongToIntFunction partitionOf) {
    List<Set<Integer>> owners = new ArrayList<>();
    int range = 0;
    for (int shard = 0; shard < layout.shards(); shard++) {
      Set<Integer> workers = new TreeSet<>();
      long end = layout.firstIds()[shard + 1];
      for (long id = layout.firstIds()[shard]; Long.compareUnsigned(id, end) < 0; ) {
        while (Long.compareUnsigned(lastIds[range], id) < 0) {
          range++;
        }
        workers.add(placement.ownerOf(partitionOf.applyAsInt(id)));
        id = Long.compareUnsigned(lastIds[range], end) < 0 ? lastIds[range] + 1 : end;
      }
      owners.add(workers);
    }
    Replicas replicas = new Replicas(shardHolders, owners, placement);
    Map<Integer, byte[]> own = new TreeMap<>();
    for (int worker = 0; worker < placement.workers(); worker++) {
      own.put(worker, Wire.encode(Replicas.Instructions.class, replicas.instructionsFor(worker)));
    }
    run(new DictionaryCommand.Replicate(layout, replicas.servers()), own);
  }

  private List<TextSplit.Contents> build(TextInput.Listing listing) {
    splitHolders = new int[listing.splits().size()];
    int workers = placement.workers();
    int samplesEach =
        Math.clamp((long) SAMPLES_PER_WORKER * workers, MIN_SAMPLES, MAX_SAMPLES) / workers;
    DictionaryCommand scan = new DictionaryCommand.Scan(listing.fingerprint(), samplesEach);
    List<Splitters.Sample> samples =
        Reports.decode(ScanStep.Report.class, run(scan, input.assign(listing.splits(), placement)))
            .stream()
            .flatMap(report -> report.samples().stream())
            .toList();

    List<byte[]> bounds = Splitters.chooseBounds(samples, shardsFor(samples));
    int[] builders = spreadOverWorkers(bounds.size());
    DictionaryCommand collect =
        new DictionaryCommand.Collect(listing.fingerprint(), bounds, builders, true);
    List<CollectStep.Report> reports =
        Reports.decode(CollectStep.Report.class, run(collect, Map.of()));

    long[] sizes = new long[bounds.size()];
    reports.forEach(report -> report.shardSizes().forEach((shard, size) -> sizes[shard] = size));
    layout = ShardLayout.of(bounds, sizes);
    shardHolders.clear();
    Arrays.stream(builders).forEach(builder -> shardHolders.add(List.of(builder)));
    return splitsIn(reports);
  }

  private List<TextSplit.Contents> readLostSplits(TextInput.Listing listing) {
    List<TextSplit> lost =
        listing.splits().stream().filter(split -> splitHolders[split.index()] == NOBODY).toList();
    int[] holders = shardHolders.stream().mapToInt(List::getFirst).toArray();
    DictionaryCommand collect =
        new DictionaryCommand.Collect(listing.fingerprint(), layout.bounds(), holders, false);
    return splitsIn(
        Reports.decode(CollectStep.Report.class, run(collect, input.assign(lost, placement))));
  }

  private void resolve() {
    run(new DictionaryCommand.Resolve(layout), Map.of());
  }

  /** Learns who holds what, and returns whether some layout still has all of its shards. */
  private boolean survey(int splits) {
    ShardInventoryStep.Report held =
        Wire.decode(ShardInventoryStep.Report.class, run(new DictionaryCommand.Survey(), Map.of()));
    List<ShardInventoryStep.Inventory> inventories =
        held.inventories().stream()
            .sorted(Comparator.comparingInt(ShardInventoryStep.Inventory::worker))
            .toList();
    splitHolders = new int[splits];
    Arrays.fill(splitHolders, NOBODY);
    inventories.forEach(
        each -> each.splits().forEach(split -> splitHolders[split] = each.worker()));

    for (ShardLayout candidate : held.layouts().values()) {
      layout = candidate;
      long fingerprint = layout.fingerprint();
      shardHolders.clear();
      IntStream.range(0, layout.shards()).forEach(_ -> shardHolders.add(new ArrayList<>()));
      for (ShardInventoryStep.Inventory each : inventories) {
        if (each.layout() == fingerprint) {
          each.shards().forEach(shard -> shardHolders.get(shard).add(each.worker()));
        }
      }
      if (shardHolders.stream().noneMatch(List::isEmpty)) {
        return true;
      }
    }
    return false;
  }

  private int shardsFor(List<Splitters.Sample> samples) {
    long names = samples.stream().mapToLong(Splitters.Sample::weight).sum();
    long threads = placement.machines().stream().mapToLong(Placement.Machine::threads).sum();
    int workers = placement.workers();
    long shards =
        Math.min(MAX_SHARDS, Math.min(MAX_SHARDS_PER_THREAD * threads, names / NAMES_PER_SHARD));
    return workers * (int) Math.max(1, shards / workers);
  }

  /** Runs of consecutive shards, in proportion to the workers' partitions. */
  private int[] spreadOverWorkers(int shards) {
    int[] owners = Arrays.stream(placement.owners()).sorted().toArray();
    return IntStream.range(0, shards)
        .map(shard -> owners[(int) ((2L * shard + 1) * owners.length / (2L * shards))])
        .toArray();
  }

  /** Notes who has read each split, which may be a thief, and returns what was in them. */
  private List<TextSplit.Contents> splitsIn(List<CollectStep.Report> reports) {
    for (CollectStep.Report report : reports) {
      report.splits().forEach(split -> splitHolders[split.index()] = report.worker());
    }

    return reports.stream()
        .flatMap(report -> report.splits().stream())
        .sorted(Comparator.comparingInt(TextSplit.Contents::index))
        .toList();
  }

  private byte[] run(DictionaryCommand command, Map<Integer, byte[]> own) {
    return steps.run(Wire.encode(DictionaryCommand.class, command), own);
  }
}
