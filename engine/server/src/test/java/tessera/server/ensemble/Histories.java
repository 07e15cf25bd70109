package tessera.server.ensemble;

import java.util.List;
import java.util.Map;
import tessera.core.metadata.Lineage;
import tessera.core.metadata.Term;
import tessera.protocol.Message.MetadataVersion;
import tessera.protocol.Wire;

/** Records that one first term has written, up to some revision. */
final class Histories {
  private static final Lineage.Ancestor FIRST = new Lineage.Ancestor(1, 71, 0);

  private Histories() {}

  static MetadataVersion version(long revision) {
    return new MetadataVersion(FIRST.term(), revision, FIRST.author());
  }

  static Map<String, byte[]> endingAt(long revision) {
    return entries(revision, FIRST);
  }

  static Map<String, byte[]> withSuccessorFrom(long revision) {
    return entries(revision + 1, FIRST, new Lineage.Ancestor(2, 72, revision));
  }

  private static Map<String, byte[]> entries(long revision, Lineage.Ancestor... terms) {
    return Map.of(
        Term.HEAD,
        Wire.encode(Term.Head.class, new Term.Head(Term.FORMAT, revision)),
        Lineage.KEY,
        Wire.encode(Lineage.class, new Lineage(List.of(terms))));
  }
}
