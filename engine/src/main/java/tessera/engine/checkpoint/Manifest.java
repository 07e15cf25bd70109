package tessera.engine.checkpoint;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import tessera.engine.wire.EpochMessage;
import tessera.engine.wire.PieceName;

/**
 * A checkpoint: where every partition's bytes are, and where the program stood.
 *
 * @param round the last numbered round that it includes
 * @param history what the program had observed, encoded
 * @param pieces all that the chains refer to, some perhaps from earlier checkpoints
 * @param bytes how many this checkpoint wrote, copies aside
 */
public record Manifest(
    long id, long round, byte[] history, List<Piece> pieces, List<Chain> chains, long bytes) {
  /** A file, and the workers on whose disks it is; none if it is in shared storage. */
  public record Piece(PieceName name, List<String> holders) {}

  /** The segments that, applied in order, give one partition of one table. */
  public record Chain(int table, int partition, List<Segment> segments) {}

  /** A stretch of a piece, with its CRC-32C. */
  public record Segment(PieceName piece, long offset, long bytes, int crc) {}

  /** What every epoch's first checkpoint builds on. */
  static final Manifest EMPTY = new Manifest(0, 0, new byte[0], List.of(), List.of(), 0);

  /** The checkpoint that follows this one, from what the workers saved. */
  Manifest next(
      long nextId, long nextRound, byte[] nextHistory, List<EpochMessage.PieceReport> saved) {
    Map<Long, Chain> nextChains = new TreeMap<>();
    chains.forEach(chain -> nextChains.put(key(chain.table, chain.partition), chain));
    List<Piece> nextPieces = new ArrayList<>(pieces);
    long written = 0;
    for (EpochMessage.PieceReport report : saved) {
      nextPieces.add(new Piece(report.piece(), report.holders()));
      for (EpochMessage.ChainChange change : report.changes()) {
        nextChains.compute(
            key(change.table(), change.partition()),
            (_, chain) ->
                changed(chain == null ? List.of() : chain.segments, report.piece(), change));
        written += change.bytes();
      }
    }
    nextChains.values().removeIf(chain -> chain.segments.isEmpty());
    Set<PieceName> needed = new HashSet<>();
    nextChains.values().forEach(chain -> chain.segments.forEach(each -> needed.add(each.piece)));
    nextPieces.removeIf(piece -> !needed.contains(piece.name));
    return new Manifest(
        nextId, nextRound, nextHistory, nextPieces, List.copyOf(nextChains.values()), written);
  }

  /** How many disks can be lost without losing this checkpoint, if it is on the workers' own. */
  public java.util.OptionalInt survivableDiskLosses() {
    return pieces.stream().mapToInt(piece -> piece.holders.size() - 1).filter(n -> n >= 0).min();
  }

  private static Chain changed(
      List<Segment> before, PieceName piece, EpochMessage.ChainChange change) {
    int from = Math.min(before.size(), change.dropsOldest());
    int to = Math.max(from, before.size() - change.dropsNewest());
    List<Segment> segments = new ArrayList<>(before.subList(from, to));
    if (change.bytes() > 0) {
      segments.add(new Segment(piece, change.offset(), change.bytes(), change.crc()));
    }
    return new Chain(change.table(), change.partition(), segments);
  }

  private static long key(int table, int partition) {
    return (long) partition << 32 | table;
  }
}
