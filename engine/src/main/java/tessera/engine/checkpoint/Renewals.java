package tessera.engine.checkpoint;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tessera.engine.checkpoint.Manifest.Chain;
import tessera.engine.checkpoint.Manifest.Piece;
import tessera.engine.wire.EpochMessage.Renewal;
import tessera.engine.wire.Member;
import tessera.engine.wire.PieceName;
import tessera.engine.wire.Plan;

/**
 * Chooses the segments of lasting chains that one epoch's checkpoints write again, so that the
 * pieces they lie in can go. There are two reasons to want a piece gone:
 *
 * <ul>
 *   <li>It is <em>inherited</em> from an earlier epoch, so its holders may have lost their copies.
 *   <li>It is <em>wasteful</em>: many chains share a piece, and one segment keeps all of it.
 * </ul>
 *
 * <p>Clients wait for each checkpoint of a job that serves, so there the work is spread over many.
 */
public final class Renewals {
  /** What a worker writes again in one such checkpoint, but for the end of its last segment. */
  private static final long PACE_BYTES = 3 << 20;

  /** Dead bytes may be this fraction of the live ones, and a few checkpoints' worth besides. */
  private static final int WASTE_FRACTION = 8;

  private static final int CHECKPOINTS_OF_SLACK = 4;

  private record Use(Renewal renewal, long bytes) {}

  private final long epoch;
  private final int[] owners;
  private final Set<String> members;
  private final boolean ownDisks;
  private final long paceBytes;

  public Renewals(Plan plan, long epoch, boolean serves) {
    this(
        plan.owners(),
        plan.members().stream().map(Member::name).collect(Collectors.toSet()),
        plan.spec().savesOnWorkers(),
        epoch,
        serves ? PACE_BYTES : Long.MAX_VALUE);
  }

  Renewals(int[] owners, Set<String> members, boolean ownDisks, long epoch, long paceBytes) {
    this.owners = owners;
    this.members = members;
    this.ownDisks = ownDisks;
    this.epoch = epoch;
    this.paceBytes = paceBytes;
  }

  /** Whether any inherited piece is left. */
  public boolean unfinished(Manifest base) {
    return base.pieces().stream().anyMatch(this::inherited);
  }

  /** What each worker is to write again in the checkpoint that follows this one. */
  public Map<Integer, List<Renewal>> choose(Manifest base) {
    Map<PieceName, List<Use>> uses = uses(base);
    Stream<Piece> inherited =
        base.pieces().stream()
            .filter(this::inherited)
            .sorted(Comparator.comparingInt(piece -> piece.copiesAmong(members)));
    Map<Integer, List<Renewal>> chosen = new TreeMap<>();
    long[] spent = new long[members.size()];
    for (Piece piece : Stream.concat(inherited, wasteful(base, uses)).distinct().toList()) {
      // No checkpoint is recorded with a piece that was given fewer copies than it could have now.
      boolean urgent =
          ownDisks && piece.holders().size() < Math.min(Holders.COPIES, members.size());
      for (Use use : uses.getOrDefault(piece.name(), List.of())) {
        int owner = owners[use.renewal.partition()];
        if (urgent || spent[owner] < paceBytes) {
          spent[owner] += use.bytes;
          chosen.computeIfAbsent(owner, _ -> new ArrayList<>()).add(use.renewal);
        }
      }
    }
    return chosen;
  }

  private boolean inherited(Piece piece) {
    return ownDisks && piece.name().checkpoint() < epoch;
  }

  /**
   * Enough pieces to bring the waste within its bound, best first. Age counts, as in a
   * log-structured file system: what is left of a young piece will soon be dropped anyway.
   */
  private Stream<Piece> wasteful(Manifest base, Map<PieceName, List<Use>> uses) {
    record Waste(Piece piece, long dead, double worth) {}
    List<Waste> wastes = new ArrayList<>();
    long excess = -CHECKPOINTS_OF_SLACK * PACE_BYTES * members.size();
    for (Piece piece : base.pieces()) {
      long live = uses.getOrDefault(piece.name(), List.of()).stream().mapToLong(Use::bytes).sum();
      if (live > 0) {
        long dead = piece.bytes() - live;
        double age = base.id() - piece.name().checkpoint();
        wastes.add(new Waste(piece, dead, age * dead / live));
        excess += dead - live / WASTE_FRACTION;
      }
    }
    wastes.sort(Comparator.comparingDouble(Waste::worth).reversed());
    int needed = 0;
    for (; excess > 0; needed++) {
      excess -= wastes.get(needed).dead;
    }
    return wastes.subList(0, needed).stream().map(Waste::piece);
  }

  /** The segments in each piece that only lasting chains use. No other piece can be made to go. */
  private static Map<PieceName, List<Use>> uses(Manifest base) {
    Map<PieceName, List<Use>> uses = new HashMap<>();
    Set<PieceName> fixed = new HashSet<>();
    for (Chain chain : base.chains()) {
      for (int position = 0; position < chain.segments().size(); position++) {
        Manifest.Segment segment = chain.segments().get(position);
        if (chain.lasting()) {
          Renewal renewal = new Renewal(chain.table(), chain.partition(), position);
          uses.computeIfAbsent(segment.piece(), _ -> new ArrayList<>())
              .add(new Use(renewal, segment.bytes()));
        } else {
          fixed.add(segment.piece());
        }
      }
    }
    uses.keySet().removeAll(fixed);
    return uses;
  }
}
