package tessera.engine.checkpoint;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tessera.engine.step.Placement;
import tessera.engine.wire.PieceName;
import tessera.engine.wire.Wire;

/** The controller's side of the step that fills every worker's tables from a checkpoint. */
public final class Restoration {
  /** One worker's chains, and the addresses of the live holders of their pieces. */
  record Order(
      List<Manifest.Chain> chains, List<Manifest.Piece> pieces, Map<String, String> addresses) {}

  /**
   * A copy or stripe that is missing or fails its checksum. The holder is empty for shared storage.
   */
  public record BadCopy(PieceName piece, String holder) {}

  /**
   * How a restore went.
   *
   * @param lost pieces of which too many copies or stripes are bad
   * @param unavailable pieces whose only hope is a holder that did not answer
   */
  public record Result(List<BadCopy> bad, List<PieceName> lost, List<PieceName> unavailable) {
    public boolean isWhole() {
      return lost.isEmpty() && unavailable.isEmpty();
    }

    Result plus(Result other) {
      return new Result(
          union(bad, other.bad), union(lost, other.lost), union(unavailable, other.unavailable));
    }

    private static <T> List<T> union(List<T> some, List<T> others) {
      return Stream.concat(some.stream(), others.stream()).distinct().toList();
    }
  }

  private Restoration() {}

  /**
   * What to tell each worker.
   *
   * @param addresses of the workers that are alive, by name, whether or not they are in the epoch
   */
  public static Map<Integer, byte[]> orders(
      Manifest manifest, Placement placement, Map<String, String> addresses) {
    Map<PieceName, Manifest.Piece> pieces = new HashMap<>();
    manifest.pieces().forEach(piece -> pieces.put(piece.name(), piece));
    Map<Integer, List<Manifest.Chain>> byOwner =
        manifest.chains().stream()
            .collect(Collectors.groupingBy(chain -> placement.ownerOf(chain.partition())));
    Map<Integer, byte[]> orders = new TreeMap<>();
    byOwner.forEach(
        (owner, chains) -> {
          List<Manifest.Piece> needed =
              chains.stream()
                  .flatMap(chain -> chain.segments().stream())
                  .map(Manifest.Segment::piece)
                  .distinct()
                  .map(pieces::get)
                  .toList();
          Map<String, String> live = new TreeMap<>();
          needed.stream()
              .flatMap(piece -> piece.holders().stream())
              .filter(addresses::containsKey)
              .forEach(holder -> live.put(holder, addresses.get(holder)));
          orders.put(owner, Wire.encode(Order.class, new Order(chains, needed, live)));
        });
    return orders;
  }

  /** A piece that cannot be had because too few of its holders are alive. */
  public static Optional<Manifest.Piece> outOfReach(Manifest manifest, Set<String> alive) {
    return manifest.pieces().stream()
        .filter(piece -> !piece.holders().isEmpty() && piece.copiesAmong(alive) == 0)
        .findFirst();
  }
}
