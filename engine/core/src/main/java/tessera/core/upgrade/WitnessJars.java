package tessera.core.upgrade;

import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import tessera.core.jar.JarStore;
import tessera.core.jar.PartialJar;
import tessera.core.metadata.Term;
import tessera.core.rpc.RequestClient;
import tessera.protocol.JarPart;
import tessera.protocol.Member;
import tessera.protocol.Request;

/**
 * Brings to the controllers the jars whose third copy format 8 kept elsewhere: in the metadata
 * store, or on a worker that the store names. Once three controllers have every record and jar, it
 * deletes those copies and all else that the witnesses kept. Runs on the event loop.
 */
public final class WitnessJars {
  private static final String JAR = "jar-";
  private static final String KEEPER = "keeper-";

  /** Is in every store that had a {@link Roster}, and stays until there is nothing left to do. */
  private static final String DISKS = WitnessDisks.KEY;

  private final Term term;
  private final JarStore store;
  private final RequestClient requests;
  private final Supplier<List<Member>> workers;
  private final Map<String, byte[]> jars;
  private final Map<String, String> keepers;
  private boolean pending;
  private boolean writing;

  public WitnessJars(
      Term term, JarStore store, RequestClient requests, Supplier<List<Member>> workers) {
    this.term = term;
    this.store = store;
    this.requests = requests;
    this.workers = workers;
    pending = term.inherits(DISKS) && term.incompatibility().isEmpty();
    jars = pending ? term.inheritedUnder(JAR, byte[].class) : Map.of();
    keepers = pending ? term.inheritedUnder(KEEPER, String.class) : Map.of();
  }

  /** The addresses of the workers that may have a jar. */
  public List<String> keepers() {
    return pending
        ? workers.get().stream()
            .filter(worker -> keepers.containsValue(worker.name()))
            .map(Member::address)
            .toList()
        : List.of();
  }

  /** Takes the digests of the jars in use, and whether they and the records are on three disks. */
  public void tick(Supplier<List<String>> inUse, BooleanSupplier onThreeDisks) {
    if (pending && onThreeDisks.getAsBoolean()) {
      finish();
    } else if (pending && !writing) {
      inUse.get().stream()
          .filter(digest -> jars.containsKey(JAR + digest) && !store.held().containsKey(digest))
          .findFirst()
          .ifPresent(this::write);
    }
  }

  private void write(String digest) {
    byte[] content = jars.getOrDefault(JAR + digest, new byte[0]);
    PartialJar whole = new PartialJar(digest);
    whole.add(new JarPart(digest, content.length, 0, content));
    writing = true;
    store.write(whole, 0, _ -> writing = false);
  }

  private void finish() {
    pending = false;
    Term.Changes changes = new Term.Changes().delete(DISKS);
    jars.keySet().forEach(changes::delete);
    keepers.keySet().forEach(changes::delete);
    Request delete = new Request.DeleteWitnessFiles();
    term.write(
        changes,
        () -> workers.get().forEach(each -> requests.ask(each.address(), delete, _ -> {})));
  }
}
