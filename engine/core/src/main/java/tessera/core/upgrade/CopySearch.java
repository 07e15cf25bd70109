package tessera.core.upgrade;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.core.metadata.Term;
import tessera.core.rpc.RequestClient;
import tessera.core.upgrade.CopyPart.Name;
import tessera.protocol.Member;
import tessera.protocol.Message.Heartbeat;
import tessera.protocol.Reply;
import tessera.protocol.Request;

/**
 * Asks workers for their copies of the metadata store, and keeps the latest. It fetches only those
 * that are later than what it has. Runs on the event loop.
 */
final class CopySearch {
  /** One worker's answer, which is complete when it has no part left that is worth fetching. */
  private static final class Search {
    final Heartbeat worker;
    final Map<String, byte[]> entries = new TreeMap<>();
    @Nullable Queue<Name> parts;
    long copy;
    int nextIndex;
    boolean asked;

    Search(Heartbeat worker) {
      this.worker = worker;
    }
  }

  private final RequestClient requests;
  private final Map<Member, Search> searches = new HashMap<>();
  private Entries latest;
  private Optional<Heartbeat> holder = Optional.empty();

  /** Whether any worker has listed a copy that is later than the store. */
  boolean sawLater;

  CopySearch(Entries own, RequestClient requests) {
    this.requests = requests;
    latest = own;
  }

  Entries latest() {
    return latest;
  }

  /** Whose copy that is; empty if none is later than the store. */
  Optional<Heartbeat> holder() {
    return holder;
  }

  /** A namesake with another disk tells nothing: the witness's disk may just not be mounted. */
  boolean hasAnswerFrom(String witness) {
    WitnessDisks disks = latest.witnessDisks();
    return answerers()
        .anyMatch(each -> each.worker().name().equals(witness) && disks.isWitness(each));
  }

  private Stream<Heartbeat> answerers() {
    return searches.values().stream()
        .map(search -> search.worker)
        .filter(each -> hasAnswered(each.worker()));
  }

  private boolean hasAnswered(Member worker) {
    Search search = searches.get(worker);
    return search != null && search.parts != null && search.parts.isEmpty();
  }

  /** How many worker processes have ever answered, of those whose disks are not new. */
  long answers() {
    return answerers().filter(each -> each.seen().term() > 0).count();
  }

  boolean isFetchingFrom(Member worker) {
    Search search = searches.get(worker);
    return search != null && search.parts != null && !search.parts.isEmpty();
  }

  /** Asks the worker, unless it has answered or is about to. */
  void ask(Heartbeat worker) {
    proceed(searches.computeIfAbsent(worker.worker(), _ -> new Search(worker)));
  }

  private void proceed(Search search) {
    if (search.asked || hasAnswered(search.worker.worker())) {
      return;
    }
    search.asked = true;
    Request request =
        search.parts == null
            ? new Request.ListCopyParts()
            : new Request.ReadCopyPart(search.parts.element().toString());
    requests.ask(
        search.worker.worker().address(),
        request,
        reply -> {
          search.asked = false;
          if (reply instanceof Reply.Files(Map<String, byte[]> files)) {
            take(search, files);
            proceed(search);
          }
        });
  }

  private void take(Search search, Map<String, byte[]> files) {
    if (search.parts == null) {
      List<Name> names = files.keySet().stream().flatMap(at -> Name.parse(at).stream()).toList();
      List<Long> later = names.stream().filter(this::isLater).map(Name::copy).distinct().toList();
      sawLater |= !later.isEmpty();
      search.parts =
          new ArrayDeque<>(
              names.stream().filter(at -> later.contains(at.copy())).sorted(Name.ORDER).toList());
      return;
    }
    Name name = search.parts.remove();
    if (name.copy() != search.copy) {
      search.copy = name.copy();
      search.nextIndex = 0;
      search.entries.clear();
    }
    Optional<CopyPart> part =
        Optional.ofNullable(files.get(name.toString())).flatMap(CopyPart::decode);
    if (part.isEmpty() || name.index() != search.nextIndex++) {
      // Its last part was never acknowledged, or the copy was being deleted.
      search.parts.removeIf(rest -> rest.copy() == name.copy());
      return;
    }
    part.get().applyTo(search.entries);
    if (isLater(name)) {
      latest = new Entries(new TreeMap<>(search.entries));
      holder = Optional.of(search.worker);
    }
  }

  private boolean isLater(Name name) {
    return name.revision() > 0 && latest.isOlderThan(Term.of(name.copy()), name.revision());
  }
}
