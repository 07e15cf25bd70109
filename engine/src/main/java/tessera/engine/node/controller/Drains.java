package tessera.engine.node.controller;

import java.util.ArrayList;
import java.util.List;
import tessera.engine.record.Term;
import tessera.engine.recovery.Cluster;
import tessera.engine.wire.Member;
import tessera.engine.wire.Wire;

/** The drained worker processes. They are recorded, so that a new leader gives them no work. */
final class Drains {
  private static final String KEY = "drained";

  /** Workers that were drained and never came back are forgotten, oldest first, beyond this. */
  private static final int MOST_REMEMBERED = 2000;

  private record Listed(List<Member> workers) {}

  private final Cluster cluster;
  private final List<Member> drained = new ArrayList<>();

  Drains(Cluster cluster) {
    this.cluster = cluster;
  }

  /** Takes over the drains of earlier leaders. */
  void inherit() {
    byte[] recorded = cluster.term().initial().get(KEY);
    if (recorded != null) {
      drained.addAll(Wire.decode(Listed.class, recorded).workers);
      drained.forEach(cluster.exclusions()::drain);
    }
  }

  /** The write is ordered before any that confirms a reply to the client. */
  void add(Member worker) {
    if (drained.contains(worker)) {
      return;
    }
    cluster.exclusions().drain(worker);
    drained.removeIf(earlier -> earlier.name().equals(worker.name()));
    drained.add(worker);
    drained.subList(0, Math.max(0, drained.size() - MOST_REMEMBERED)).clear();
    cluster.term().write(new Term.Changes().put(KEY, Listed.class, new Listed(drained)));
  }
}
