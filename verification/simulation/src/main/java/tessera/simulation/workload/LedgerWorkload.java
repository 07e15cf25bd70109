package tessera.simulation.workload;

import java.util.List;
import java.util.Map;
import tessera.jobs.ledger.Ledger;
import tessera.jobs.ledger.LedgerReference;
import tessera.simulation.invariant.MergedExactlyOnce;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.Lines;
import tessera.testkit.world.SeededRandom;

/** The bundled ledger, against its definition. */
public final class LedgerWorkload extends Batch {
  private final Size size;

  /** The ledger's options. */
  public record Size(int rounds, int senders, int updates, int keys) {
    public static Size random(SeededRandom random) {
      return new Size(
          random.between(3, 14),
          random.between(1, 12),
          (int) random.span(4, 150),
          (int) random.span(4, 500));
    }

    public List<String> options() {
      return List.of(
          "--rounds=" + rounds, "--senders=" + senders, "--updates=" + updates, "--keys=" + keys);
    }

    /** The right output, sorted. */
    public List<String> lines() {
      return LedgerReference.lines(rounds, senders, updates, keys).stream().sorted().toList();
    }
  }

  public LedgerWorkload(Cluster cluster, String name) {
    this(cluster, name, Size.random(cluster.world().random()));
  }

  private LedgerWorkload(Cluster cluster, String name, Size size) {
    super(cluster, name, Ledger::new, size.options(), Workload.anyPartitions(cluster));
    this.size = size;
  }

  @Override
  void check(String name, Map<String, byte[]> files) {
    new MergedExactlyOnce(world).checkOutput(name, Lines.ofParts(files), size.lines());
  }
}
