package tessera.core.store;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import tessera.core.shuffle.EpochContext;
import tessera.core.shuffle.Grid;
import tessera.core.spi.FileStore;
import tessera.core.store.FileCopier.Place;
import tessera.core.task.Scope;
import tessera.protocol.EpochPlan;
import tessera.protocol.Member;
import tessera.protocol.Payload;
import tessera.protocol.Reply;
import tessera.protocol.Request;

/**
 * Reads checkpoint files for one worker: from its own disk, from shared storage, or from another
 * worker. Safe to use from any task.
 */
public final class SavedFileReader {
  private static final int FETCHES_AHEAD = 16;

  /** A reader that {@linkplain #pace paces} itself has its fetches queue for about this long. */
  private static final Duration PACED_DELAY = Duration.ofSeconds(1);

  /** How often such a reader asks again for a chunk in its last try, once others have arrived. */
  private static final int PACED_REPEATS = 2;

  private static final Duration OWN_DISK_PATIENCE = Duration.ofSeconds(2);
  private static final int OWN_DISK_BYTES_PER_MILLI = 20_000;
  private static final Duration STORE_PATIENCE = Duration.ofMinutes(1);
  private static final int STORE_BYTES_PER_MILLI = 100;

  /**
   * The worker that reads, among those that can relay its requests.
   *
   * @param self its place in {@code relays}
   */
  private record Reader(List<String> relays, Grid grid, int self) {}

  /**
   * One way of asking a holder. One that has timed out is not repeated for other segments.
   *
   * @param first the address that is asked
   * @param onward the holder's, if the first is to relay the request
   */
  private record Attempt(String first, String onward, boolean lastTry) {}

  /**
   * The way to a holder that does not answer this worker.
   *
   * @param address the leader's, which relays the read
   * @param onlyWayTo the holders' addresses for which that was needed, and that have not answered
   *     since. It outlasts a reader, so that only the first file waits for them
   */
  record ThroughLeader(String address, Set<String> onlyWayTo) {}

  /** Those that searches through this reader have come upon. */
  public final Queue<SegmentSearch.BadCopy> badCopies = new ConcurrentLinkedQueue<>();

  private final Scope scope;
  private final WorkerStore store;
  private final Place place;
  private final Reader reader;
  private final Map<String, String> addresses;
  private final Map<String, Integer> members = new HashMap<>();
  private final Set<Attempt> unanswered = ConcurrentHashMap.newKeySet();
  private Optional<ThroughLeader> leader = Optional.empty();
  private volatile boolean ownDiskIsSlow;
  private volatile boolean hasFetched;
  private boolean paced;
  private boolean spreadsByFile;
  private Runnable onChunk = () -> {};
  private int fetchesAhead = FETCHES_AHEAD;

  private SavedFileReader(
      Scope scope, WorkerStore store, Place place, Reader reader, Map<String, String> addresses) {
    this.scope = scope;
    this.store = store;
    this.place = place;
    this.reader = reader;
    this.addresses = addresses;
    reader.relays.forEach(name -> members.put(name, members.size()));
  }

  /** For a restore. The addresses are those of the holders that are alive, by name. */
  public static SavedFileReader inEpoch(
      EpochContext context, WorkerStore store, Map<String, String> holders) {
    EpochPlan plan = context.plan();
    Map<String, String> addresses = new HashMap<>(holders);
    // A member's executor reads its worker's disk too, and has the connections already.
    for (int member = 0; member < plan.members().size(); member++) {
      addresses.put(plan.nameOf(member), plan.addressOf(member));
    }
    List<String> names = plan.members().stream().map(Member::name).toList();
    Reader reader = new Reader(names, Grid.of(plan), context.self());
    return new SavedFileReader(
        context.scope(), store, Place.ofJob(plan.job(), plan.spec()), reader, addresses);
  }

  /** For re-replication and backups. The addresses include this worker's own. */
  static SavedFileReader outsideAnEpoch(
      Scope scope,
      WorkerStore store,
      Place place,
      String self,
      Map<String, String> addresses,
      ThroughLeader leader) {
    List<String> names = addresses.keySet().stream().sorted().toList();
    Reader reader = new Reader(names, new Grid(names.size(), 1), names.indexOf(self));
    SavedFileReader outside = new SavedFileReader(scope, store, place, reader, addresses);
    outside.leader = Optional.of(leader);
    return outside;
  }

  /**
   * Has it ask for no more at once than a slow link carries before the requests time out. That is
   * for files with too few holders to pass a slow one over. Only one task may then use it.
   *
   * @param onChunk runs whenever one has come from another worker
   */
  void pace(Runnable onChunk) {
    this.onChunk = onChunk;
    paced = true;
    fetchesAhead = 1;
  }

  /**
   * For files that have one reader each: those that were written together are read from different
   * holders.
   */
  void spreadByFile() {
    spreadsByFile = true;
  }

  /** The file's holders, in the order in which to try them. */
  List<String> bestFirst(Manifest.SavedFile savedFile) {
    List<String> places = new ArrayList<>(savedFile.places());
    if (!savedFile.isStriped()) {
      // Readers spread over the copies, but one's own is best.
      Collections.rotate(
          places,
          spreadsByFile
              ? Math.floorMod(savedFile.name().checkpoint(), places.size())
              : reader.self);
      places.sort(Comparator.comparing(holder -> !isSelf(holder)));
    }
    // A holder that was left out of the epoch is likely to be slow, or hard to reach.
    places.sort(Comparator.comparing(holder -> !members.containsKey(holder)));
    return places;
  }

  /**
   * Reads as much of a range as the holder has. Empty if the holder does not answer.
   *
   * @param lastTry whether every holder has been tried once already
   */
  Optional<List<Payload>> read(String holder, boolean lastTry, FileRange range) throws IOException {
    if (holder.equals(Manifest.SavedFile.SHARED)) {
      return Optional.of(readShared(range));
    }
    if (isSelf(holder)) {
      return readOwnDisk(lastTry, range);
    }
    String address = addresses.get(holder);
    if (address == null) {
      return Optional.empty();
    }
    // The grid's paths are open already. A holder that is not a member is asked directly.
    int first =
        lastTry
            ? reader.self
            : reader.grid.next(reader.self, members.getOrDefault(holder, reader.self));
    String via = first == reader.self ? holder : reader.relays.get(first);
    String firstAddress = addresses.getOrDefault(via, address);
    String onward = firstAddress.equals(address) ? "" : address;
    Attempt usual = new Attempt(firstAddress, onward, lastTry);
    return leader.isEmpty()
        ? fetchUnlessSilent(usual, range)
        : fetchByEitherWay(usual, leader.get(), range);
  }

  /** The leader is a last resort, since it has every other worker to look after. */
  private Optional<List<Payload>> fetchByEitherWay(
      Attempt direct, ThroughLeader through, FileRange range) {
    String holder = direct.first;
    Attempt relayed = new Attempt(through.address, holder, direct.lastTry);
    if (through.onlyWayTo.contains(holder)) {
      var _ =
          probe(direct, range).thenApply(answered -> answered && through.onlyWayTo.remove(holder));
      return fetchUnlessSilent(relayed, range).or(() -> fetchUnlessSilent(direct, range));
    }
    if (!direct.lastTry) {
      return fetchUnlessSilent(direct, range);
    }
    // Asked meanwhile, so that a holder whose disk hangs is not waited for twice.
    CompletableFuture<Boolean> answersLeader = probe(relayed, range);
    Optional<List<Payload>> chunks = fetchUnlessSilent(direct, range);
    if (chunks.isEmpty() && scope.await(answersLeader)) {
      // The other holders were silent too, and the next file may begin with one of them.
      unanswered.stream()
          .filter(each -> each.onward.isEmpty())
          .forEach(each -> through.onlyWayTo.add(each.first));
      return fetchUnlessSilent(relayed, range);
    }
    return chunks;
  }

  /** Whether a read of one byte is answered in time. */
  private CompletableFuture<Boolean> probe(Attempt way, FileRange range) {
    var read = new Request.ReadRange(way.onward, place.dataset(), range.file(), range.offset(), 1);
    return store
        .fetch(way.first, read)
        .thenApply(
            answer -> {
              answer.bytes().recycle();
              return !(answer.reply() instanceof Reply.Busy);
            });
  }

  private Optional<List<Payload>> fetchUnlessSilent(Attempt attempt, FileRange range) {
    if (unanswered.contains(attempt)) {
      return Optional.empty();
    }
    Optional<List<Payload>> chunks = fetch(attempt, range);
    if (chunks.isEmpty()) {
      unanswered.add(attempt);
    }
    return chunks;
  }

  private boolean isSelf(String holder) {
    return holder.equals(reader.relays.get(reader.self));
  }

  /** A store that hangs is treated like one that fails, so that a batch job can do without it. */
  private List<Payload> readShared(FileRange range) throws IOException {
    Place shared = place.ofSharedFiles();
    Duration patience = STORE_PATIENCE.plusMillis(range.bytes() / STORE_BYTES_PER_MILLI);
    try {
      return scope
          .await(store.readLocally(patience, () -> readHere(shared, range)))
          .orElseThrow(() -> new IOException(shared.shared() + " does not answer"));
    } catch (CompletionException e) {
      if (e.getCause() instanceof IOException cause) {
        throw cause;
      }
      throw e;
    }
  }

  /** A hung or very slow local disk is skipped like a silent holder, and tried again last. */
  private Optional<List<Payload>> readOwnDisk(boolean lastTry, FileRange range) throws IOException {
    if (lastTry) {
      return Optional.of(readHere(place, range));
    }
    if (ownDiskIsSlow) {
      return Optional.empty();
    }
    Duration patience = OWN_DISK_PATIENCE.plusMillis(range.bytes() / OWN_DISK_BYTES_PER_MILLI);
    Optional<List<Payload>> chunks =
        scope.await(store.readLocally(patience, () -> readHere(place, range)));
    if (chunks.isEmpty()) {
      ownDiskIsSlow = true;
    }
    return chunks;
  }

  private List<Payload> readHere(Place from, FileRange range) throws IOException {
    List<Payload> chunks = new ArrayList<>();
    try (FileStore.Reader file = store.directoryAt(from).open(range.file())) {
      for (long at = 0; at < range.bytes(); at += range.chunkBytes()) {
        DatasetDirectory.read(file, range.offset() + at, range.lengthAt(at)).ifPresent(chunks::add);
      }
    } catch (IOException e) {
      // A worker's failing disk is one bad copy of several, but shared storage may yet come back.
      if (from.isShared() && !(e instanceof NoSuchFileException)) {
        throw e;
      } else if (from.isShared()) {
        store.directoryAt(from).confirmAbsent(range.file());
      }
    }
    return chunks;
  }

  private Optional<List<Payload>> fetch(Attempt attempt, FileRange range) {
    List<Payload> chunks = new ArrayList<>();
    record Fetch(CompletableFuture<WorkerStore.Fetched> outcome, long at, long askedNanos) {}
    Queue<Fetch> asked = new ArrayDeque<>();
    int timeOuts = 0;
    // Heartbeats share the leader's connections, and must not queue behind many chunks.
    int most = leader.isPresent() && !attempt.onward.isEmpty() ? 1 : FETCHES_AHEAD;
    for (long at = 0; at < range.bytes() || !asked.isEmpty(); ) {
      for (;
          at < range.bytes() && asked.size() < Math.min(most, fetchesAhead);
          at += range.chunkBytes()) {
        var request = range.request(attempt.onward, place.dataset(), at);
        asked.add(new Fetch(store.fetch(attempt.first, request), at, scope.nowNanos()));
      }
      Fetch oldest = asked.remove();
      WorkerStore.Fetched outcome = scope.await(oldest.outcome);
      if (paced) {
        boolean prompt = scope.nowNanos() - oldest.askedNanos < PACED_DELAY.toNanos();
        fetchesAhead = Math.clamp(prompt ? fetchesAhead + 1 : fetchesAhead / 2, 1, FETCHES_AHEAD);
      }
      if (outcome.reply() instanceof Reply.Accepted) {
        hasFetched = true;
        onChunk.run();
        timeOuts = 0;
        chunks.add(outcome.bytes());
      } else if (outcome.reply() instanceof Reply.Busy) {
        if (!paced || !hasFetched || !attempt.lastTry || ++timeOuts > PACED_REPEATS) {
          return Optional.empty();
        }
        // A link that drops packets may stall for seconds, and the whole file would start again.
        asked.clear();
        at = oldest.at;
        fetchesAhead = 1;
      }
    }
    return Optional.of(chunks);
  }
}
