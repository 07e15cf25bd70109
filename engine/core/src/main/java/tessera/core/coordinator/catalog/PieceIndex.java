package tessera.core.coordinator.catalog;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import tessera.core.published.StoredPiece;
import tessera.core.step.KeptInput;
import tessera.core.store.Manifest;

/**
 * Where a version's pieces lie among the chains of its manifest. It is made once, since a repair
 * moves no chain and changes no size. So a request costs the leader the sum of the columns and
 * partitions, and not their product.
 */
final class PieceIndex {
  /**
   * One piece.
   *
   * @param layout its place among the {@link #layouts}
   */
  record Entry(int firstShard, long bytes, int layout) {}

  /** The pieces' distinct lists of parts, with shards that count from a piece's first. */
  final List<List<KeptInput.Part>> layouts = new ArrayList<>();

  private final Map<String, Entry> byName = new HashMap<>();

  PieceIndex(long version, Map<String, StoredPiece> pieces, Manifest manifest) {
    Map<Integer, int[]> byTable = new HashMap<>();
    for (StoredPiece piece : pieces.values()) {
      byTable.put(piece.table(), piece.summaries().stream().mapToInt(_ -> -1).toArray());
    }
    List<Manifest.Chain> chains = manifest.chains();
    for (int shard = 0; shard < chains.size(); shard++) {
      // A column that was dropped while it was carried over has chains too.
      int[] shards = byTable.get(chains.get(shard).table());
      if (shards != null) {
        shards[chains.get(shard).partition()] = shard;
      }
    }
    new TreeMap<>(pieces)
        .forEach(
            (name, piece) -> {
              int[] shards = Objects.requireNonNull(byTable.get(piece.table()));
              int first = Arrays.stream(shards).filter(shard -> shard >= 0).min().orElse(0);
              List<KeptInput.Part> parts =
                  IntStream.range(0, shards.length)
                      .mapToObj(
                          at ->
                              new KeptInput.Part(
                                  version,
                                  Math.max(0, shards[at] - first),
                                  shards[at] < 0 ? 0 : KeptPiece.bytesOf(chains.get(shards[at])),
                                  piece.summaries().get(at),
                                  List.of()))
                      .toList();
              int layout = (int) layouts.stream().takeWhile(each -> !areAlike(each, parts)).count();
              if (layout == layouts.size()) {
                layouts.add(parts);
              }
              byName.put(
                  name,
                  new Entry(first, parts.stream().mapToLong(KeptInput.Part::bytes).sum(), layout));
            });
  }

  Entry of(String piece) {
    return Objects.requireNonNull(byName.get(piece));
  }

  private static boolean areAlike(List<KeptInput.Part> some, List<KeptInput.Part> others) {
    return some.size() == others.size()
        && IntStream.range(0, some.size())
            .allMatch(
                at ->
                    some.get(at).shard() == others.get(at).shard()
                        && some.get(at).bytes() == others.get(at).bytes()
                        && Arrays.equals(some.get(at).summary(), others.get(at).summary()));
  }
}
