package tessera.core.coordinator.catalog;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import tessera.core.metadata.Term;
import tessera.core.spi.RecordGate.Need;
import tessera.protocol.Reply;
import tessera.protocol.Request;

/**
 * The tables and kept graphs with a publication, rollback or drop that the cluster's store may
 * lack. A cluster that started from the store would undo it, so nobody learns meanwhile what these
 * names stand for. Runs on the event loop.
 *
 * <p>The names are recorded with their changes, so that a leader which is elected during an outage
 * answers for the others.
 */
public final class UnstoredNames {
  private static final String KEY = "unstored-names";

  private record Recorded(List<String> names) {}

  private record Waiter(Predicate<String> names, Runnable action) {}

  private final Term term;

  /** How many such changes each has. */
  private final Map<String, Integer> changesByName = new TreeMap<>();

  private final Map<String, Long> storedByName = new TreeMap<>();
  private List<Waiter> waiters = new ArrayList<>();

  UnstoredNames(Term term) {
    this.term = term;
  }

  void inherit() {
    List<String> names = term.inherited(KEY, Recorded.class).map(Recorded::names).orElse(List.of());
    names.forEach(name -> changesByName.put(name, 1));
    names.forEach(this::removeOnceStored);
  }

  /** Adds to the write that changes what a name stands for. */
  void add(String name, Term.Changes changes) {
    if (!term.gate().store().isEmpty()) {
      changesByName.merge(name, 1, Integer::sum);
      record(changes).then(() -> removeOnceStored(name));
    }
  }

  /** Adds to the write that publishes what a job has written. */
  public void addResultOf(long job, Term.Changes changes) {
    add(nameOfResult(job), changes);
  }

  public boolean containsResultOf(long job) {
    return contains(nameOfResult(job));
  }

  /** No table or graph has a space in its name. */
  private static String nameOfResult(long job) {
    return "job " + job;
  }

  private Term.Changes record(Term.Changes changes) {
    return changesByName.isEmpty()
        ? changes.delete(KEY)
        : changes.put(KEY, Recorded.class, new Recorded(List.copyOf(changesByName.keySet())));
  }

  private void removeOnceStored(String name) {
    term.await(
        Need.STORED,
        () -> {
          changesByName.computeIfPresent(name, (_, count) -> count == 1 ? null : count - 1);
          storedByName.computeIfPresent(name, (_, count) -> count + 1);
          term.write(record(new Term.Changes()));
          List<Waiter> all = waiters;
          waiters = new ArrayList<>();
          all.forEach(each -> await(each.names, each.action));
        });
  }

  public boolean contains(String name) {
    return changesByName.containsKey(name);
  }

  /** A number that grows whenever the store gets a change of this name. */
  public long storedChanges(String name) {
    return storedByName.computeIfAbsent(name, _ -> 0L);
  }

  /** Runs the action once the store has what the name stands for, perhaps at once. */
  public void await(String name, Runnable action) {
    await(name::equals, action);
  }

  private void await(Predicate<String> names, Runnable action) {
    if (changesByName.keySet().stream().anyMatch(names)) {
      waiters.add(new Waiter(names, action));
    } else {
      action.run();
    }
  }

  /** The same for a client's request. During an outage the client waits, and takes no room. */
  public void admit(Request request, Consumer<Reply> client, Runnable answer) {
    Optional<Predicate<String>> names = namesShownBy(request);
    if (names.isEmpty()) {
      answer.run();
    } else if (changesByName.keySet().stream().anyMatch(names.get())
        && !term.gate().problem().isEmpty()) {
      client.accept(new Reply.NotLeader(term.gate().problem(), List.of()));
    } else {
      await(names.get(), answer);
    }
  }

  /** A client learns the number of a version only from one of these. */
  private static Optional<Predicate<String>> namesShownBy(Request request) {
    return switch (request) {
      case Request.ListTables _, Request.ListKept _ -> Optional.of(_ -> true);
      case Request.DescribeTable it -> Optional.of(it.name()::equals);
      case Request.DescribeVersion it -> Optional.of(it.name()::equals);
      case Request.ListVersions it -> Optional.of(it.name()::equals);
      case Request.IdentifyTable it -> Optional.of(it.name()::equals);
      case Request.OpenKept it -> Optional.of(it.name()::equals);
      case Request.BackUp it -> Optional.of(it.name()::equals);
      default -> Optional.empty();
    };
  }
}
