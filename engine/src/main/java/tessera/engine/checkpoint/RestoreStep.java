package tessera.engine.checkpoint;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.file.NoSuchFileException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import tessera.engine.checkpoint.Restoration.BadCopy;
import tessera.engine.checkpoint.Restoration.Result;
import tessera.engine.exchange.Scope;
import tessera.engine.port.FileStore;
import tessera.engine.step.Lanes;
import tessera.engine.step.Share;
import tessera.engine.step.Step;
import tessera.engine.wire.Payload;
import tessera.engine.wire.PieceName;
import tessera.engine.wire.Plan;
import tessera.engine.wire.Wire;

/**
 * One worker's part in a restore. Each segment comes from the first copy that passes its checksum,
 * this worker's own if it has one; no byte reaches a table unchecked.
 */
public final class RestoreStep implements Step {
  private static final int FETCHES_AHEAD = 16;

  /** Two, since one of them may be the holder itself. */
  private static final int DETOURS = 2;

  private final Scope scope;
  private final PieceStore store;
  private final long job;
  private final String self;
  private final Optional<PieceDirectory> shared;
  private final Share share;
  private final List<String> detours;
  private final Restoration.Order order;
  private final Map<PieceName, List<String>> holders = new HashMap<>();
  private final Set<List<String>> silent = ConcurrentHashMap.newKeySet();
  private final Queue<BadCopy> bad = new ConcurrentLinkedQueue<>();
  private final Queue<PieceName> lost = new ConcurrentLinkedQueue<>();
  private final Queue<PieceName> unavailable = new ConcurrentLinkedQueue<>();

  /** An empty order restores nothing. */
  public RestoreStep(
      Scope scope,
      FileStore files,
      PieceStore store,
      Plan plan,
      int self,
      Share share,
      byte[] order) {
    this.scope = scope;
    this.store = store;
    this.share = share;
    this.self = plan.nameOf(self);
    this.order =
        order.length == 0
            ? new Restoration.Order(List.of(), List.of(), Map.of())
            : Wire.decode(Restoration.Order.class, order);
    job = plan.job();
    int workers = plan.members().size();
    detours =
        IntStream.range(1, Math.min(workers, 1 + DETOURS))
            .mapToObj(next -> plan.addressOf((self + next) % workers))
            .toList();
    shared = PieceDirectory.shared(files, plan.spec());
    for (Manifest.Piece piece : this.order.pieces()) {
      List<String> nearestFirst =
          new ArrayList<>(shared.isPresent() ? List.of("") : piece.holders());
      Collections.rotate(nearestFirst, self);
      nearestFirst.sort(Comparator.comparing(holder -> !holder.equals(this.self)));
      holders.put(piece.name(), nearestFirst);
    }
  }

  @Override
  public void send(Lanes lanes) throws IOException {
    List<List<Manifest.Chain>> partitions =
        List.copyOf(
            order.chains().stream()
                .collect(Collectors.groupingBy(Manifest.Chain::partition))
                .values());
    lanes.forEach(
        partitions.size(),
        (lane, item) -> {
          for (Manifest.Chain chain : partitions.get(item)) {
            for (Manifest.Segment segment : chain.segments()) {
              lane.checkAborted();
              if (!restore(chain, segment)) {
                return;
              }
            }
          }
        });
  }

  @Override
  public byte[] finish(Lanes lanes) {
    return Wire.encode(
        Result.class,
        new Result(union(bad, List.of()), List.copyOf(lost), List.copyOf(unavailable)));
  }

  @Override
  public byte[] combine(byte[] report, byte[] other) {
    Result a = Wire.decode(Result.class, report);
    Result b = Wire.decode(Result.class, other);
    return Wire.encode(
        Result.class,
        new Result(
            union(a.bad(), b.bad()),
            union(a.lost(), b.lost()),
            union(a.unavailable(), b.unavailable())));
  }

  private boolean restore(Manifest.Chain chain, Manifest.Segment segment) throws IOException {
    List<String> untried = new ArrayList<>(holders.getOrDefault(segment.piece(), List.of()));
    // The only good copy may lie beyond a broken path, and then another worker fetches it.
    if (restoreBy(List.of(), untried, chain, segment)) {
      return true;
    }
    for (String detour : detours) {
      if (restoreBy(List.of(detour), untried, chain, segment)) {
        return true;
      }
    }
    (untried.isEmpty() ? lost : unavailable).add(segment.piece());
    return false;
  }

  /** Tries each holder by way of these addresses, and strikes off those whose copies are bad. */
  private boolean restoreBy(
      List<String> via, List<String> untried, Manifest.Chain chain, Manifest.Segment segment)
      throws IOException {
    for (String holder : List.copyOf(untried)) {
      List<Payload> chunks = new ArrayList<>();
      if (holder.isEmpty() || holder.equals(self)) {
        read(segment, chunks);
      } else if (!fetch(via, holder, segment, chunks)) {
        continue;
      }
      if (isIntact(segment, chunks)) {
        List<InputStream> streams = new ArrayList<>();
        chunks.forEach(
            chunk -> streams.add(new ByteArrayInputStream(chunk.array(), 0, chunk.length())));
        share.restore(
            chain.table(),
            chain.partition(),
            new SequenceInputStream(Collections.enumeration(streams)));
        chunks.forEach(Payload::recycle);
        return true;
      }
      bad.add(new BadCopy(segment.piece(), holder));
      untried.remove(holder);
    }
    return false;
  }

  /** Reads as much of the segment as there is. */
  private void read(Manifest.Segment segment, List<Payload> chunks) throws IOException {
    PieceDirectory directory = shared.orElse(store.directoryOf(job));
    try (FileStore.Reader reader = directory.files().open(directory.locationOf(segment.piece()))) {
      for (long at = 0; at < segment.bytes(); at += Payload.CAPACITY) {
        PieceDirectory.read(reader, segment.offset() + at, chunkBytes(segment, at))
            .ifPresent(chunks::add);
      }
    } catch (IOException e) {
      // A worker's failing disk is one bad copy of several, but shared storage may yet come back.
      if (shared.isPresent() && !(e instanceof NoSuchFileException)) {
        throw e;
      }
    }
  }

  /** Fetches as much of the segment as the holder has, and returns whether it answered. */
  private boolean fetch(
      List<String> via, String holder, Manifest.Segment segment, List<Payload> chunks) {
    String address = order.addresses().get(holder);
    if (address == null || via.contains(address)) {
      return false;
    }
    List<String> route = Stream.concat(via.stream(), Stream.of(address)).toList();
    if (silent.contains(route)) {
      return false;
    }
    Queue<CompletableFuture<PieceStore.Fetched>> asked = new ArrayDeque<>();
    for (long at = 0; at < segment.bytes() || !asked.isEmpty(); ) {
      for (; at < segment.bytes() && asked.size() < FETCHES_AHEAD; at += Payload.CAPACITY) {
        asked.add(
            store.fetch(
                route, job, segment.piece(), segment.offset() + at, chunkBytes(segment, at)));
      }
      PieceStore.Fetched fetched = scope.await(asked.remove());
      if (!fetched.answered()) {
        silent.add(route);
        return false;
      }
      fetched.bytes().ifPresent(chunks::add);
    }
    return true;
  }

  private static int chunkBytes(Manifest.Segment segment, long at) {
    return (int) Math.min(Payload.CAPACITY, segment.bytes() - at);
  }

  private static boolean isIntact(Manifest.Segment segment, List<Payload> chunks) {
    CRC32C crc = new CRC32C();
    chunks.forEach(chunk -> crc.update(chunk.contents()));
    return chunks.stream().mapToLong(Payload::length).sum() == segment.bytes()
        && (int) crc.getValue() == segment.crc();
  }

  private static <T> List<T> union(Collection<T> some, Collection<T> others) {
    return Stream.concat(some.stream(), others.stream()).distinct().toList();
  }
}
