package tessera.core.metadata;

import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import tessera.protocol.Message.MetadataVersion;
import tessera.protocol.Wire;

/**
 * What one copy of the metadata store says about its own history. It needs no term, so controllers
 * can compare their copies before any of them leads.
 *
 * @param entries gives the value of a key
 */
public record Ancestry(Function<String, Optional<byte[]>> entries) {
  public static final Ancestry NONE = new Ancestry(_ -> Optional.empty());

  /** The entry behind {@link #lacks}. */
  static final String LACKS = "lacks";

  public static Ancestry of(Map<String, byte[]> entries) {
    return new Ancestry(key -> Optional.ofNullable(entries.get(key)));
  }

  /** A version that workers have seen and this copy has not, if its last leader halted for that. */
  public Optional<MetadataVersion> lacks() {
    return read(LACKS, MetadataVersion.class);
  }

  /** The version that this copy is at, if a term has written to it. */
  public Optional<MetadataVersion> version() {
    return head()
        .flatMap(
            head ->
                lineage().terms().reversed().stream()
                    .findFirst()
                    .map(last -> new MetadataVersion(last.term(), head.revision(), last.author())));
  }

  public boolean includes(MetadataVersion version) {
    return head().filter(head -> lineage().includes(version, head.revision())).isPresent();
  }

  /**
   * Whether this copy has every confirmed write of a history that ends at that version. It may lack
   * the last writes of a term that another has followed, since that one began with all that was
   * confirmed.
   */
  public boolean accountsFor(MetadataVersion version) {
    return includes(version) || (head().isPresent() && lineage().hasSuccessorOf(version));
  }

  /**
   * Whether this copy should replace one that lacks that version. One that lacks something itself
   * replaces none, or two could each give way to the other.
   */
  public boolean supplies(MetadataVersion lacked) {
    return lacks().isEmpty() && includes(lacked);
  }

  private Optional<Term.Head> head() {
    return read(Term.HEAD, Term.Head.class).filter(head -> Term.canRead(head.format()));
  }

  Lineage lineage() {
    return read(Lineage.KEY, Lineage.class).orElse(Lineage.NONE);
  }

  private <T> Optional<T> read(String key, Class<T> type) {
    return entries.apply(key).map(bytes -> Wire.decode(type, bytes));
  }
}
