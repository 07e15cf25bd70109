package tessera.engine.checkpoint;

import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import tessera.engine.checkpoint.Restoration.BadCopy;
import tessera.engine.checkpoint.Restoration.Result;
import tessera.engine.exchange.Seat;
import tessera.engine.step.Lanes;
import tessera.engine.step.Share;
import tessera.engine.step.Step;
import tessera.engine.wire.PieceName;
import tessera.engine.wire.Wire;

/**
 * One worker's part in a restore: it finds each segment of its chains, and applies them in order.
 */
public final class RestoreStep implements Step {
  private final Share share;
  private final Restoration.Order order;
  private final PieceSources sources;
  private final Map<PieceName, Manifest.Piece> pieces = new HashMap<>();
  private final Queue<BadCopy> bad = new ConcurrentLinkedQueue<>();
  private final Queue<PieceName> lost = new ConcurrentLinkedQueue<>();
  private final Queue<PieceName> unavailable = new ConcurrentLinkedQueue<>();

  /** An empty order restores nothing. */
  public RestoreStep(Seat seat, PieceStore store, Share share, byte[] order) {
    this.share = share;
    this.order =
        order.length == 0
            ? new Restoration.Order(List.of(), List.of(), Map.of())
            : Wire.decode(Restoration.Order.class, order);
    sources = PieceSources.inEpoch(seat, store, this.order.addresses());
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
        new Result(bad.stream().distinct().toList(), List.copyOf(lost), List.copyOf(unavailable)));
  }

  @Override
  public byte[] combine(byte[] report, byte[] other) {
    Result both = Wire.decode(Result.class, report).plus(Wire.decode(Result.class, other));
    return Wire.encode(Result.class, both);
  }

  /** Returns whether the segment was found. */
  private boolean restore(Manifest.Chain chain, Manifest.Segment segment) throws IOException {
    Manifest.Piece piece = Objects.requireNonNull(pieces.get(segment.piece()));
    SegmentSearch search = new SegmentSearch(sources, piece, segment, bad::add);
    Optional<InputStream> bytes = search.find();
    if (bytes.isEmpty()) {
      (search.hasHope() ? unavailable : lost).add(piece.name());
      return false;
    }
    share.restore(chain.table(), chain.partition(), bytes.get());
    search.release();
    return true;
  }
}
