package tessera.core.coordinator;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import tessera.core.metadata.RollbackMarks;
import tessera.core.metadata.Term;
import tessera.core.spi.MetadataStore;
import tessera.core.upgrade.WitnessRecords;
import tessera.protocol.Message.Heartbeat;
import tessera.protocol.Message.MetadataVersion;

/**
 * Brings an elected controller to where it may act. Runs on the event loop.
 *
 * <p>Nothing is done in a term before its first write. So every stamp is of a term in the lineage,
 * and what the term inherited is saved before any file is deleted because of it. A store that is in
 * another format, or older than a worker has seen, gets no new version: its leader only tells
 * clients why it does nothing.
 */
final class Takeover {
  private final ControllerNode node;
  private final MetadataStore store;
  private final long author;
  private final Consumer<Term> begin;
  private final WitnessRecords upgrade;
  private boolean closed;

  /** The author is a number that no other term has had. */
  Takeover(ControllerNode node, MetadataStore store, long author, Consumer<Term> begin) {
    this.node = node;
    this.store = store;
    this.author = author;
    this.begin = begin;
    upgrade =
        new WitnessRecords(
            store,
            node.peers.requests,
            node.failureDetector::heartbeats,
            node.controllers::formerDisks,
            this::record);
  }

  void start() {
    upgrade.start();
  }

  void tick() {
    upgrade.tick();
  }

  private void record(Map<String, byte[]> entries) {
    if (closed) {
      return;
    }
    var marks =
        new RollbackMarks(node.environment.scheduler(), node.peers.requests, this::connected);
    Term term = new Term(store, entries, author, marks);
    List<MetadataVersion> seen =
        node.failureDetector.heartbeats().stream().map(Heartbeat::seen).distinct().toList();
    if (term.incompatibility().isPresent() || seen.stream().anyMatch(term::isBehind)) {
      begin.accept(term);
      return;
    }
    long followed = seen.stream().mapToLong(MetadataVersion::term).max().orElse(0);
    term.write(
        WitnessRecords.finish(term.addToLineage(followed)),
        () -> {
          if (!closed) {
            begin.accept(term);
          }
        });
  }

  /** On a large cluster those are the heartbeat relays. A new leader must open no connection. */
  private List<Heartbeat> connected() {
    return node.failureDetector.heartbeats().stream()
        .filter(each -> node.failureDetector.isHeardDirectly(each.worker()))
        .toList();
  }

  /** What holds this controller up, in words that follow its name; or empty. */
  String problem() {
    return upgrade.problem();
  }

  /** The term is over. */
  void close() {
    closed = true;
  }
}
