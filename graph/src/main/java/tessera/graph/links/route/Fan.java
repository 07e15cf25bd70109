package tessera.graph.links.route;

import java.util.ArrayList;
import java.util.List;
import tessera.engine.step.Lane;
import tessera.graph.links.ids.Ranges;
import tessera.graph.links.packed.Bins;
import tessera.graph.links.packed.Pile;
import tessera.graph.links.packed.Run;

/**
 * A page with so many links that a value for each target would hold up the round. All of its
 * targets get the same value, so it sends that once to each partition, whose owner fans it out.
 *
 * @param channel its number in its bundle, from 1
 * @param partitions those that hold its targets
 */
public record Fan(int channel, int slot, int[] partitions) {
  /** The least degree of a fan. Weighted links make none, as their values differ. */
  public static final int DEGREE = 1 << 18;

  /** Drains a pile of targets into keys, repeats included. */
  public static List<KeyBlock> keys(int channel, Pile targets, Ranges ranges, Lane lane) {
    List<KeyBlock> keys = new ArrayList<>();
    Bins.Outlet outlet =
        (range, run) -> keys.add(KeyBlock.ofFan(ranges.partition(range), channel, run));
    Bins bins = new Bins(ranges.count(), 1, targets.links());
    long[][] batch = new long[1][Run.MAX_LINKS];
    int[] rangeOf = new int[Run.MAX_LINKS];
    targets.drain(
        lane,
        run -> {
          run.unpack(0, batch[0]);
          ranges.rangesOf(batch[0], run.count(), rangeOf);
          bins.deal(batch, rangeOf, run.count(), outlet);
        });
    bins.flush(outlet);
    return keys;
  }
}
