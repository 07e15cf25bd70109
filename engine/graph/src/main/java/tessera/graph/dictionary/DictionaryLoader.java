package tessera.graph.dictionary;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import tessera.core.input.Scan;
import tessera.core.step.Steps;
import tessera.formats.edges.ReadSummary;
import tessera.graph.dictionary.Findings.Batch;
import tessera.graph.dictionary.Findings.Merged;
import tessera.graph.dictionary.Findings.Placed;
import tessera.graph.dictionary.Findings.Sample;
import tessera.protocol.Placement.Machine;
import tessera.protocol.Wire;

/**
 * Numbers a graph's names in the order of their {@linkplain SortKeys keys}, by a distributed
 * external sort. This is the driver's side; {@link DictionaryWorker} is the other.
 *
 * <pre>
 * Survey     workers report the rows and shards that they hold from earlier epochs
 * for each wave of the splits that nobody holds:
 *   Read     the splits become chunks: sorted names, and rows of their positions
 *   Sample   if there are no shards yet, the keys are cut into some
 *   Merge    each shard takes in the chunks' names in its range, and lastly a saved graph's;
 *            a new shard belongs to the worker that claims it
 *   Trim     the chunks' names are deleted
 * Resolve    the shards' sizes give their first ids; each chunk fetches the ids of its names, and
 *            writes its rows with them; shards without a replica get one
 * Fetch      workers get what to add to a saved graph's numbers
 *            (the graph's loader then takes the rows)
 * Serve      does nothing but answer, since a request may reach a worker in the step before its own
 * Label      workers fetch the names of their hot vertices
 * Release    what only loading needs is freed
 * </pre>
 *
 * <p>A crawl repeats each name in many chunks. Waves keep only a fraction of those on the disks.
 *
 * <p>Every epoch runs the same steps. After a death, replicas stand in for the dead worker's
 * shards, and only its splits are read again. If both copies of a shard are lost, all splits are.
 * An id is a name's position among all names, whoever read it and however the shards were cut.
 */
final class DictionaryLoader {
  private static final int SAMPLES_PER_THREAD = 1 << 10;

  /** With the longest samples, they are 32 MiB, which one message can hold. */
  private static final int MAX_SAMPLES = 1 << 17;

  /**
   * A worker's text in a wave is so many times the room on the fullest disk. Its names take a fifth
   * to a third as much, and a fast machine reads half again as much as others.
   */
  private static final double ROOMS_PER_WAVE = 1.5;

  /** Each wave writes the shards anew. */
  private static final int MAX_WAVES = 8;

  /** With fewer splits each in a wave, threads would wait long for the last. */
  private static final int MIN_SPLITS_PER_THREAD = 4;

  sealed interface Command {
    /** Workers drop what they hold if it is from another load, or if they are to start afresh. */
    record Survey(long loadId, boolean afresh) implements Command {}

    record Read(long hashSeed, boolean numbered) implements Command {}

    /** In place of Read: takes the names of groups from {@link Groups}. */
    record Collect(long hashSeed) implements Command {}

    record Sample(int count, boolean numbered) implements Command {}

    /**
     * @param shards all of them, which are unclaimed if they have just been cut
     * @param saved those at the input's location, in the last wave
     */
    record Merge(
        List<Placed> shards,
        List<ChunkId> chunks,
        SavedNames saved,
        boolean last,
        String location,
        boolean numbered)
        implements Command {}

    /** Also deletes all batches but these; and once they are resolved, the shards' positions. */
    record Trim(List<Batch> kept, boolean resolved) implements Command {}

    /** By worker, the shards that it is to copy because they have one holder. */
    record Resolve(ShardLayout layout, Map<Integer, List<Integer>> replicas) implements Command {}

    /**
     * Every worker gets the whole of a {@link StepFunction}.
     *
     * @param offsets what to add to the values of each shard's part
     * @param numbers the function is defined below this
     */
    record Fetch(List<Merged> parts, long[] offsets, long numbers) implements Command {}

    record Serve() implements Command {}

    /** With {@code check}, workers also make sure that each of their vertices has a name. */
    record Label(boolean check, String location) implements Command {}

    record Release() implements Command {}
  }

  /** What the first load found. The ids follow from the input, and the shards may change. */
  record Recorded(Scan.Fingerprint splits, long loadId, long keys, long badRecords) {}

  record ChunkId(int worker, int batch, int index) {}

  private final Steps steps;
  private final List<Machine> machines;
  private final String location;
  private final boolean numbered;
  private final SavedNames saved;
  private final List<Batch> batches = new ArrayList<>();
  private List<Placed> shards = List.of();
  private List<Placed> surveyed = List.of();
  private long leastRoom;
  private double[] speeds = {};
  private ReadSummary summary = ReadSummary.EMPTY;

  /**
   * @param location the input's
   * @param numbered whether the input is a list of numbered names, as in Common Crawl's graphs
   * @param saved the names of the saved graph at that location, if it is one
   */
  DictionaryLoader(Steps steps, String location, boolean numbered, SavedNames saved) {
    this.steps = steps;
    this.location = location;
    this.numbered = numbered;
    this.saved = saved;
    machines = steps.placement().machines();
  }

  /** The steps up to Resolve, in the first load. */
  Recorded load(Scan.Source source) throws IOException {
    Scan scan = Scan.list(source, steps.placement());
    long loadId = scan.fingerprint().files() + saved.fingerprint();
    survey(loadId, true);
    long keys = number(scan, IntStream.range(0, scan.splits().size()).toArray(), loadId);
    summary.notes().forEach(steps::note);
    return new Recorded(scan.fingerprint(), loadId, keys, scan.badRecords().count());
  }

  /** The same in a later epoch. */
  Recorded reload(Scan.Source source, Recorded recorded) throws IOException {
    if (recorded.splits.files() + saved.fingerprint() != recorded.loadId) {
      throw Scan.changed(location);
    }
    int[] lost = unheldSplits(recorded.loadId, recorded.splits.checksums().length);
    long keys =
        lost.length == 0
            ? number(1, _ -> List.of(), true)
            : number(Scan.listAgain(source, recorded.splits, location), lost, recorded.loadId);
    if (keys != recorded.keys) {
      throw Scan.changed(location);
    }
    return recorded;
  }

  /**
   * The same for the names of groups, which are few enough to be numbered anew in each epoch.
   * Workers then fetch the function from so many pages to their groups, whose parts a step offers.
   */
  void collect(long loadId, Supplier<List<Merged>> lookUp, long pages) {
    survey(loadId, true);
    number(1, _ -> run(new Command.Collect(loadId)).only(Batch.class), false);
    run(new Command.Serve());
    List<Merged> parts = lookUp.get();
    run(new Command.Fetch(parts, new long[parts.size()], pages));
  }

  /** How fast each worker has read: see {@link Scan.Result}. Empty if nothing was read. */
  double[] speeds() {
    return speeds;
  }

  /** The steps after the graph's loader. See {@link Command.Label}. */
  void finish(boolean check) {
    run(new Command.Serve());
    run(new Command.Label(check, location));
    run(new Command.Release());
  }

  /**
   * Learns what workers hold, and returns the splits that must be read. A worker that was away may
   * hold what has been replaced since.
   */
  private int[] unheldSplits(long loadId, int splits) {
    Findings held = survey(loadId, false);
    shards = cover(held.only(Placed.class));
    BitSet covered = new BitSet();
    if (shards.isEmpty()) {
      survey(loadId, true);
    } else {
      surveyed = held.only(Placed.class);
      Comparator<Batch> largestFirst = Comparator.comparingInt(batch -> -batch.splits().length);
      for (Batch batch : held.only(Batch.class).stream().sorted(largestFirst).toList()) {
        if (Arrays.stream(batch.splits()).noneMatch(covered::get)) {
          Arrays.stream(batch.splits()).forEach(covered::set);
          batches.add(batch);
        }
      }
    }
    return IntStream.range(0, splits).filter(split -> !covered.get(split)).toArray();
  }

  private Findings survey(long loadId, boolean afresh) {
    Findings held = run(new Command.Survey(loadId, afresh));
    leastRoom =
        held.only(Findings.Room.class).stream().mapToLong(Findings.Room::bytes).min().orElseThrow();
    return held;
  }

  /** Adjacent shards that hold all keys, in order; or none. */
  private static List<Placed> cover(List<Placed> held) {
    Comparator<Placed> order =
        Comparator.<Placed, byte[]>comparing(each -> each.range().lower(), Arrays::compareUnsigned)
            .thenComparing(Placed::replica)
            .thenComparingInt(Placed::worker);
    Map<ByteBuffer, Placed> byUpper = new HashMap<>();
    for (Placed shard : held.stream().sorted(order).toList()) {
      byte[] lower = shard.range().lower();
      if (lower.length == 0 || byUpper.containsKey(ByteBuffer.wrap(lower))) {
        byUpper.putIfAbsent(ByteBuffer.wrap(shard.range().upper()), shard);
      }
    }
    List<Placed> descending = new ArrayList<>();
    for (Placed shard = byUpper.get(ByteBuffer.wrap(KeyRange.UNBOUNDED)); shard != null; ) {
      descending.add(shard);
      byte[] lower = shard.range().lower();
      shard = lower.length == 0 ? null : byUpper.get(ByteBuffer.wrap(lower));
    }
    return descending.reversed();
  }

  private long number(Scan scan, int[] splits, long hashSeed) {
    long bytes = Arrays.stream(splits).mapToLong(split -> scan.splits().get(split).bytes()).sum();

    int most = Math.clamp(splits.length / (MIN_SPLITS_PER_THREAD * threads()), 1, MAX_WAVES);
    double rooms = (double) bytes / machines.size() / Math.max(1, leastRoom);
    int waves = (int) Math.clamp(Math.ceil(rooms / ROOMS_PER_WAVE), 1, most);
    byte[] command = Wire.encode(Command.class, new Command.Read(hashSeed, numbered));
    // Each wave is spread over the whole input, so the first can stand for all in the sample.
    IntFunction<List<Batch>> reader =
        wave -> {
          int[] own =
              IntStream.range(0, splits.length)
                  .filter(i -> i % waves == wave)
                  .map(i -> splits[i])
                  .toArray();
          return own.length == 0 ? List.of() : batchesOf(scan.read(steps, command, own));
        };
    return number(waves, reader, true);
  }

  private List<Batch> batchesOf(Scan.Result result) {
    speeds = result.speeds();
    for (Scan.SplitResult split : result.splits()) {
      if (split.report().length > 0) {
        summary = summary.with(Wire.decode(ReadSummary.class, split.report()));
      }
    }
    return result.workers().stream().map(batch -> Wire.decode(Batch.class, batch)).toList();
  }

  /** Gives every name that is read or saved its id, and returns how many there are. */
  private long number(int waves, IntFunction<List<Batch>> reader, boolean replicate) {
    List<Merged> merged = List.of();
    for (int wave = 0; wave < waves; wave++) {
      List<ChunkId> chunks = new ArrayList<>();
      for (Batch batch : reader.apply(wave)) {
        batches.add(batch);
        for (int index = 0; index < batch.chunks(); index++) {
          chunks.add(new ChunkId(batch.worker(), batch.number(), index));
        }
      }
      if (shards.isEmpty()) {
        shards = cutShards(waves);
      } else {
        run(new Command.Serve());
      }
      boolean last = wave == waves - 1;
      SavedNames taken = last ? saved : SavedNames.NONE;
      merged =
          run(new Command.Merge(shards, chunks, taken, last, location, numbered))
              .only(Merged.class);
      shards = new ArrayList<>(shards);
      for (Merged each : merged) {
        shards.set(
            each.shard(), new Placed(shards.get(each.shard()).range(), each.worker(), false));
      }
      run(new Command.Trim(batches, false));
    }
    resolve(merged, replicate);
    return merged.stream().mapToLong(Merged::keys).sum();
  }

  private List<Placed> cutShards(int waves) {
    int count = Math.min(SAMPLES_PER_THREAD * threads(), MAX_SAMPLES) / machines.size();
    List<Sample> samples =
        new ArrayList<>(run(new Command.Sample(count, numbered)).only(Sample.class));
    for (SavedNames.Block block : saved.blocks()) {
      byte[] key = numbered ? Arrays.copyOf(block.firstKey(), Long.BYTES) : block.firstKey();
      samples.add(new Sample(key, Math.ceilDiv(block.keys(), waves)));
    }
    return Splitters.cut(samples, threads());
  }

  private void resolve(List<Merged> merged, boolean replicate) {
    long[] sizes = new long[shards.size()];
    merged.forEach(each -> sizes[each.shard()] = each.keys());
    long[] firstIds = new long[shards.size()];
    for (int shard = 1; shard < shards.size(); shard++) {
      ByteString lower = ByteString.of(shards.get(shard).range().lower());
      firstIds[shard] =
          numbered ? SortKeys.numberOf(lower) : firstIds[shard - 1] + sizes[shard - 1];
    }
    int[] workers = shards.stream().mapToInt(Placed::worker).toArray();
    ShardLayout layout =
        new ShardLayout(
            shards.stream().map(shard -> shard.range().lower()).toList(), workers, firstIds);
    // Merging a saved graph's names again costs no more than copying the shards would.
    Map<Integer, List<Integer>> replicas =
        replicate && saved.blocks().isEmpty() && machines.size() > 1 ? placeReplicas() : Map.of();
    run(new Command.Serve());
    run(new Command.Resolve(layout, replicas));
    if (!numbered && !saved.blocks().isEmpty()) {
      run(new Command.Fetch(merged, firstIds, saved.blocks().getLast().lastNumber() + 1));
    }
    // The next step may be a scan, whose requests must not reach a step that answers ours.
    run(new Command.Trim(batches, true));
  }

  /** Each goes to a worker that holds few shards, on another machine if there is one. */
  private Map<Integer, List<Integer>> placeReplicas() {
    int[] held = new int[machines.size()];
    Map<List<ByteBuffer>, Set<Integer>> holders = new HashMap<>();
    for (Placed shard : surveyed) {
      held[shard.worker()]++;
      holders.computeIfAbsent(shard.range().bounds(), _ -> new HashSet<>()).add(shard.worker());
    }
    Map<Integer, List<Integer>> replicas = new TreeMap<>();
    for (int shard = 0; shard < shards.size(); shard++) {
      int owner = shards.get(shard).worker();
      if (holders.getOrDefault(shards.get(shard).range().bounds(), Set.of()).size() < 2) {
        String host = machines.get(owner).host();
        int chosen =
            IntStream.range(1, held.length)
                .mapToObj(step -> (owner + step) % held.length)
                .min(
                    Comparator.comparing((Integer each) -> machines.get(each).host().equals(host))
                        .thenComparingInt(each -> held[each]))
                .orElseThrow();
        held[chosen]++;
        replicas.computeIfAbsent(chosen, _ -> new ArrayList<>()).add(shard);
      }
    }
    return replicas;
  }

  private int threads() {
    return machines.stream().mapToInt(Machine::threads).sum();
  }

  private Findings run(Command command) {
    return Findings.of(steps, Wire.encode(Command.class, command));
  }
}
