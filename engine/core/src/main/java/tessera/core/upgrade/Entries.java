package tessera.core.upgrade;

import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import tessera.core.metadata.Lineage;
import tessera.core.metadata.Term;
import tessera.protocol.Message.MetadataVersion;
import tessera.protocol.Wire;

/** All entries of the metadata store, or of a witness's copy of it. */
record Entries(Map<String, byte[]> byKey) {
  <T> Optional<T> get(String key, Class<T> type) {
    return Optional.ofNullable(byKey.get(key)).map(bytes -> Wire.decode(type, bytes));
  }

  Term.Head head() {
    return get(Term.HEAD, Term.Head.class).orElse(new Term.Head(Term.FORMAT, 0));
  }

  Lineage lineage() {
    return get(Lineage.KEY, Lineage.class).orElse(Lineage.NONE);
  }

  Roster roster() {
    return get(Roster.KEY, Roster.class).orElse(Roster.NONE);
  }

  WitnessDisks witnessDisks() {
    return get(WitnessDisks.KEY, WitnessDisks.class).orElse(WitnessDisks.NONE);
  }

  /** Orders by term, and then by revision, as Raft orders logs. */
  boolean isOlderThan(long term, long revision) {
    long own = lineage().lastTerm();
    return own != term ? own < term : head().revision() < revision;
  }

  /** Whether these entries descend from every one of the versions. */
  boolean include(Collection<MetadataVersion> versions) {
    Lineage lineage = lineage();
    long revision = head().revision();
    return versions.stream()
        .allMatch(version -> version.revision() == 0 || lineage.includes(version, revision));
  }
}
