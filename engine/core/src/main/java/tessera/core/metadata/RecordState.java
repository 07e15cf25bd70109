package tessera.core.metadata;

import java.util.List;
import java.util.Map;
import tessera.protocol.Message.MetadataVersion;

/**
 * One state of the records, as a point in the tree of all their histories. Histories branch when
 * disks are put back, copied or erased, and when writes are given up. Controllers' disks and the
 * store each carry such a state, and a worker's mark the version of one.
 */
public record RecordState(Lineage lineage, long revision) {
  /** Records that have never held anything. Every history begins there. */
  public static final RecordState BLANK = new RecordState(Lineage.NONE, 0);

  /** How one state stands to another. */
  public enum Order {
    SAME,

    /** The other has been in this state, and has gone on. */
    EARLIER,

    LATER,

    /** Each has a write that the other never had. */
    DIVERGED,

    /** One has forgotten the part of its past that would tell. */
    UNKNOWN
  }

  public static RecordState of(Map<String, byte[]> entries) {
    if (Term.isBlank(entries) || !entries.containsKey(Term.HEAD)) {
      return BLANK;
    }
    Ancestry ancestry = Ancestry.of(entries);
    return ancestry
        .version()
        .map(version -> new RecordState(ancestry.lineage(), version.revision()))
        // The first releases kept no lineage, so nothing provably comes before or after these.
        .orElseGet(() -> at(new MetadataVersion(0, 1, 1)));
  }

  /** A state of which only the version is known. */
  public static RecordState at(MetadataVersion version) {
    var term = new Lineage.Ancestor(version.term(), version.author(), version.revision());
    return version.revision() == 0
        ? BLANK
        : new RecordState(new Lineage(List.of(term)), version.revision());
  }

  /** Any answer but {@link Order#UNKNOWN} is proven. */
  public Order orderTo(RecordState other) {
    boolean isPast = hasBeenAt(other);
    boolean isPassed = other.hasBeenAt(this);
    if (isPast || isPassed) {
      return isPast && isPassed ? Order.SAME : isPast ? Order.LATER : Order.EARLIER;
    }
    return mayHaveBeenAt(other) || other.mayHaveBeenAt(this) ? Order.UNKNOWN : Order.DIVERGED;
  }

  public boolean isBlank() {
    return revision == 0;
  }

  private boolean hasBeenAt(RecordState other) {
    return other.isBlank()
        || (mayHaveBeenAt(other) && other.lineage.lastTerm() >= lineage.terms().getFirst().term());
  }

  private boolean mayHaveBeenAt(RecordState other) {
    Lineage.Ancestor last = other.lineage.terms().getLast();
    return lineage.includes(
        new MetadataVersion(last.term(), other.revision, last.author()), revision);
  }
}
