package tessera.core.metadata;

import java.util.ArrayList;
import java.util.List;
import tessera.protocol.Message.MetadataVersion;

/**
 * The terms that made a metadata store what it is, oldest first. Counters alone cannot show that a
 * store was rolled back, because every restart advances them.
 */
public record Lineage(List<Ancestor> terms) {
  public static final String KEY = "lineage";
  public static final Lineage NONE = new Lineage(List.of());

  private static final int TERMS_KEPT = 256;

  /** The author of a term that stands for an import of the records from a store. */
  private static final long IMPORT = 0;

  /** One term, and the revision that it began with. */
  public record Ancestor(long term, long author, long inherited) {}

  Lineage with(Ancestor next) {
    List<Ancestor> longer = new ArrayList<>(terms);
    longer.add(next);
    return new Lineage(longer);
  }

  /** An import goes on from that revision, and gives up whatever else earlier terms wrote. */
  public Lineage withImport(long term, long revision) {
    return with(new Ancestor(term, IMPORT, revision));
  }

  public boolean hasImportAfter(MetadataVersion version) {
    return terms.stream().anyMatch(it -> it.author == IMPORT && it.term > version.term());
  }

  /** 0 if there is none. */
  public long lastTerm() {
    return terms.isEmpty() ? 0 : terms.getLast().term;
  }

  /**
   * Forgets the oldest terms, but only those before one that a worker has followed. So no number of
   * restarts without workers can push out the term in which the store was rolled back.
   */
  Lineage trimmed(long followedTerm) {
    int first = 0;
    while (first < terms.size() - TERMS_KEPT && terms.get(first).term < followedTerm) {
      first++;
    }
    return new Lineage(terms.subList(first, terms.size()));
  }

  /** Whether a later term went on from the one that made that version, or in its place. */
  boolean hasSuccessorOf(MetadataVersion version) {
    return hasImportAfter(version)
        || (version.term() < lastTerm()
            && terms.stream()
                .anyMatch(it -> it.term == version.term() && it.author == version.author()));
  }

  /** As {@link #includes}, but nothing is lost with any version of a blank store. */
  public boolean mayInclude(MetadataVersion version, long revision) {
    return version.revision() == 0 || includes(version, revision);
  }

  /** Whether the store, now at this revision, has ever been at that version. */
  public boolean includes(MetadataVersion version, long revision) {
    long end = revision;
    for (Ancestor ancestor : terms.reversed()) {
      if (ancestor.term <= version.term()) {
        return ancestor.term == version.term()
            && ancestor.author == version.author()
            && version.revision() <= end;
      }
      end = ancestor.inherited;
    }
    // Its term is forgotten, or was led by a release that kept no lineage.
    return version.revision() <= end;
  }
}
