package tessera.engine.checkpoint;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tessera.engine.checkpoint.Restoration.BadCopy;
import tessera.engine.checkpoint.Restoration.Result;
import tessera.engine.port.FileStore;
import tessera.engine.step.Lanes;
import tessera.engine.step.Share;
import tessera.engine.step.Step;
import tessera.engine.task.Scope;
import tessera.engine.wire.Payload;
import tessera.engine.wire.PieceName;
import tessera.engine.wire.Plan;
import tessera.engine.wire.Wire;

/**
 * One worker's part in a restore. Each segment comes from the first copy that passes its checksum,
 * this worker's own if it has one, or else from stripes; no byte reaches a table unchecked.
 */
public final class RestoreStep implements Step {
  private final int self;
  private final String name;
  private final Share share;
  private final Restoration.Order order;
  private final PieceSources sources;
  private final Map<PieceName, Manifest.Piece> pieces = new HashMap<>();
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
    this.self = self;
    this.share = share;
    name = plan.nameOf(self);
    this.order =
        order.length == 0
            ? new Restoration.Order(List.of(), List.of(), Map.of())
            : Wire.decode(Restoration.Order.class, order);
    sources = new PieceSources(scope, files, store, plan, self, this.order.addresses());
    this.order.pieces().forEach(piece -> pieces.put(piece.name(), piece));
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
    Search search = new Search(Objects.requireNonNull(pieces.get(segment.piece())), segment);
    // The only good copy may lie beyond a broken path, and then another worker fetches it.
    for (int way = 0; way < PieceSources.WAYS; way++) {
      for (String holder : List.copyOf(search.unheard)) {
        Optional<List<ByteBuffer>> bytes = search.ask(holder, way);
        if (bytes.isPresent()) {
          share.restore(chain.table(), chain.partition(), streamOf(bytes.get()));
          search.held.forEach(Payload::recycle);
          return true;
        }
      }
    }
    (search.unheard.isEmpty() ? lost : unavailable).add(segment.piece());
    return false;
  }

  /** The search for one segment among its piece's holders. */
  private final class Search {
    final List<String> unheard;
    final List<Payload> held = new ArrayList<>();
    private final Manifest.Piece piece;
    private final Manifest.Segment segment;
    private final Optional<StripedSegment> striped;

    Search(Manifest.Piece piece, Manifest.Segment segment) {
      this.piece = piece;
      this.segment = segment;
      unheard = new ArrayList<>(piece.holders().isEmpty() ? List.of("") : piece.holders());
      if (piece.isStriped()) {
        striped = Optional.of(new StripedSegment(piece, segment));
      } else {
        striped = Optional.empty();
        Collections.rotate(unheard, self);
        unheard.sort(Comparator.comparing(holder -> !holder.equals(name)));
      }
      // A holder that was left out of the epoch is likely to be slow, or hard to reach.
      unheard.sort(Comparator.comparing(holder -> !sources.isMember(holder)));
    }

    /** Returns the segment, if what this holder has completes it. */
    Optional<List<ByteBuffer>> ask(String holder, int way) throws IOException {
      int stripe = piece.isStriped() ? piece.holders().indexOf(holder) - 1 : -1;
      Stretch stretch = stripe < 0 ? Stretch.of(segment) : striped.orElseThrow().stretchOf(stripe);
      Optional<List<Payload>> answer = sources.read(holder, way, stretch);
      if (answer.isEmpty()) {
        return Optional.empty();
      }
      unheard.remove(holder);
      List<Payload> chunks = answer.get();
      List<ByteBuffer> bytes = chunks.stream().map(Payload::contents).toList();
      if (!(stripe < 0 ? segment.matches(bytes) : stretch.isAllOf(chunks))) {
        blame(holder);
        return Optional.empty();
      }
      held.addAll(chunks);
      return stripe < 0
          ? Optional.of(bytes)
          : striped
              .orElseThrow()
              .add(stripe, chunks, corrupt -> blame(piece.holders().get(1 + corrupt)));
    }

    private void blame(String holder) {
      bad.add(new BadCopy(piece.name(), holder));
    }
  }

  private static InputStream streamOf(List<ByteBuffer> bytes) {
    List<InputStream> streams = new ArrayList<>();
    bytes.forEach(
        each ->
            streams.add(new ByteArrayInputStream(each.array(), each.position(), each.remaining())));
    return new SequenceInputStream(Collections.enumeration(streams));
  }

  private static <T> List<T> union(Collection<T> some, Collection<T> others) {
    return Stream.concat(some.stream(), others.stream()).distinct().toList();
  }
}
