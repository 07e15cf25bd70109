package tessera.engine.checkpoint;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import tessera.engine.exchange.Grid;
import tessera.engine.port.FileStore;
import tessera.engine.task.Scope;
import tessera.engine.wire.Payload;
import tessera.engine.wire.Plan;

/**
 * Reads pieces wherever they are, for one worker's restore: on its own disk, in shared storage or
 * on another worker's. Safe to use from any task.
 */
final class PieceSources {
  /**
   * How many ways there are to another worker: along the grid, whose paths are in use already;
   * straight; and through either of two others, since one of them may be the holder itself.
   */
  static final int WAYS = 4;

  private static final int FETCHES_AHEAD = 16;

  private final Scope scope;
  private final PieceStore store;
  private final Plan plan;
  private final int self;
  private final Optional<PieceDirectory> shared;
  private final Map<String, String> addresses;
  private final Map<String, Integer> seats = new HashMap<>();
  private final Set<List<String>> silent = ConcurrentHashMap.newKeySet();

  /** The addresses are those of the holders that are alive, by name. */
  PieceSources(
      Scope scope,
      FileStore files,
      PieceStore store,
      Plan plan,
      int self,
      Map<String, String> addresses) {
    this.scope = scope;
    this.store = store;
    this.plan = plan;
    this.self = self;
    this.addresses = addresses;
    shared = PieceDirectory.shared(files, plan.spec());
    for (int seat = 0; seat < plan.members().size(); seat++) {
      seats.put(plan.nameOf(seat), seat);
    }
  }

  boolean isMember(String holder) {
    return seats.containsKey(holder);
  }

  /** As much of a stretch as a holder has, or nothing if it does not answer by that way. */
  Optional<List<Payload>> read(String holder, int way, Stretch stretch) throws IOException {
    if (holder.isEmpty() || holder.equals(plan.nameOf(self))) {
      return Optional.of(read(stretch));
    }
    String address = addresses.get(holder);
    if (address == null) {
      return Optional.empty();
    }
    String first = firstHop(holder, address, way);
    List<String> route = first.equals(address) ? List.of(address) : List.of(first, address);
    return silent.contains(route) ? Optional.empty() : fetch(route, stretch);
  }

  private String firstHop(String holder, String address, int way) {
    Integer seat = seats.get(holder);
    int next =
        switch (way) {
          case 0 -> seat == null ? self : Grid.of(plan).next(self, seat);
          case 1 -> self;
          default -> (self + way - 1) % plan.members().size();
        };
    return next == self ? address : plan.addressOf(next);
  }

  private List<Payload> read(Stretch stretch) throws IOException {
    List<Payload> chunks = new ArrayList<>();
    PieceDirectory directory = shared.orElse(store.directoryOf(plan.job()));
    try (FileStore.Reader reader = directory.files().open(directory.locationOf(stretch.piece()))) {
      for (long at = 0; at < stretch.bytes(); at += stretch.chunkBytes()) {
        PieceDirectory.read(reader, stretch.offset() + at, stretch.lengthAt(at))
            .ifPresent(chunks::add);
      }
    } catch (IOException e) {
      // A worker's failing disk is one bad copy of several, but shared storage may yet come back.
      if (shared.isPresent() && !(e instanceof NoSuchFileException)) {
        throw e;
      }
    }
    return chunks;
  }

  private Optional<List<Payload>> fetch(List<String> route, Stretch stretch) {
    List<Payload> chunks = new ArrayList<>();
    Queue<CompletableFuture<PieceStore.Fetched>> asked = new ArrayDeque<>();
    for (long at = 0; at < stretch.bytes() || !asked.isEmpty(); ) {
      for (; at < stretch.bytes() && asked.size() < FETCHES_AHEAD; at += stretch.chunkBytes()) {
        asked.add(
            store.fetch(
                route, plan.job(), stretch.piece(), stretch.offset() + at, stretch.lengthAt(at)));
      }
      PieceStore.Fetched fetched = scope.await(asked.remove());
      if (!fetched.answered()) {
        silent.add(route);
        return Optional.empty();
      }
      fetched.bytes().ifPresent(chunks::add);
    }
    return Optional.of(chunks);
  }
}
