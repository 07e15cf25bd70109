package tessera.core.coordinator.catalog;

import static tessera.protocol.KeptInfo.BASE;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.core.metadata.JobMetadata.Pins;
import tessera.core.metadata.MetadataEntry;
import tessera.core.metadata.Requester;
import tessera.core.metadata.Term;
import tessera.core.metadata.Writes;

/**
 * Who owns each published table, and each piece of a kept input. Runs on the event loop.
 *
 * <p>A name belongs to whoever first saves something under it, until it is dropped. So one repair
 * by somebody else does not lock its owner out. An input's owner may change all of its columns, or
 * one column of another's would stop the next import. An owner changes in the same write as its
 * name.
 */
public final class Ownership {
  private static final Logger LOG = LoggerFactory.getLogger(Ownership.class);

  /** By a table's name, or by those of an input and its piece. What has no owner is left out. */
  private record Recorded(Map<String, Requester> owners) {}

  private final MetadataEntry<Recorded> entry;

  Ownership(Term term) {
    entry = new MetadataEntry<>(term, "ownership", Recorded.class);
  }

  /** Empty if it has none. */
  String ofTable(String name) {
    return nameOf(name).orElse("");
  }

  String ofPiece(String input, String piece) {
    return nameOf(keyOf(input, piece)).orElse("");
  }

  /** The error, unless it may replace all that a job writes. */
  public Optional<String> refusal(Requester who, Writes writes) {
    return writes
        .table()
        .flatMap(name -> refusalOfTable(who, name))
        .or(() -> refusalOfPieces(who, writes.kept(), writes.pieces()));
  }

  public Optional<String> refusalOfTable(Requester who, String name) {
    return who.refusal("the table " + name, ofTable(name));
  }

  /** With the base go all columns, whoever owns them. */
  public Optional<String> refusalOfPieces(Requester who, String input, Collection<String> pieces) {
    if (ofPiece(input, BASE).equals(who.name())) {
      return Optional.empty();
    }
    return (pieces.contains(BASE) ? List.of(BASE) : pieces)
        .stream()
            .sorted()
            .flatMap(
                piece ->
                    who.refusal(KeptInputs.nameOf(input, piece), ofPiece(input, piece)).stream())
            .findFirst();
  }

  void savedTable(String name, boolean existed, Requester who, Term.Changes changes) {
    saved(name, "the table " + name, existed, who, changes);
  }

  void savedPiece(
      String input, String piece, boolean existed, Requester who, Term.Changes changes) {
    saved(keyOf(input, piece), KeptInputs.nameOf(input, piece), existed, who, changes);
  }

  /** What is nobody's or an administrator's passes on, since an administrator is never refused. */
  private void saved(
      String key, String what, boolean existed, Requester who, Term.Changes changes) {
    if (existed) {
      log(who, "replaced", what, key, changes);
    }
    boolean isFree = owners().getOrDefault(key, Requester.NOBODY).isAdministrator();
    if (isFree && !who.name().isEmpty() && !(existed && who.isAdministrator())) {
      Map<String, Requester> next = new TreeMap<>(owners());
      next.put(key, who);
      entry.set(new Recorded(next), changes);
    }
  }

  /** Says in the leader's log who did what to a table, once that is recorded. */
  void logTable(Requester who, String verb, String name, Term.Changes changes) {
    log(who, verb, "the table " + name, name, changes);
  }

  void logPiece(Requester who, String verb, String input, String piece, Term.Changes changes) {
    log(who, verb, KeptInputs.nameOf(input, piece), keyOf(input, piece), changes);
  }

  private void log(Requester who, String verb, String what, String key, Term.Changes changes) {
    String owner = nameOf(key).orElse("nobody");
    String name = who.name().isEmpty() ? "a job without an owner" : who.name();
    changes.then(() -> LOG.info("{} {} {}, owned by {}", name, verb, what, owner));
  }

  void forgetTable(String name, Term.Changes changes) {
    forget(name::equals, changes);
  }

  void retainPieces(String input, Collection<String> pieces, Term.Changes changes) {
    String prefix = keyOf(input, BASE);
    forget(
        key -> key.startsWith(prefix) && !pieces.contains(key.substring(prefix.length())), changes);
  }

  private void forget(Predicate<String> keys, Term.Changes changes) {
    Map<String, Requester> next = new TreeMap<>(owners());
    if (next.keySet().removeIf(keys)) {
      entry.set(new Recorded(next), changes);
    }
  }

  private Optional<String> nameOf(String key) {
    return Optional.ofNullable(owners().get(key)).map(Requester::name);
  }

  private Map<String, Requester> owners() {
    return entry.get().map(Recorded::owners).orElse(Map.of());
  }

  private static String keyOf(String input, String piece) {
    return input + Pins.PIECE + piece;
  }
}
