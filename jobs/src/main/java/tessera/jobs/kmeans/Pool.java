package tessera.jobs.kmeans;

import java.util.function.LongPredicate;
import tessera.api.Codec;
import tessera.api.Controller;
import tessera.api.Partition;
import tessera.api.Points;
import tessera.api.Shared;
import tessera.api.StratifiedSample;
import tessera.api.Tables;

/**
 * The points that a start draws from, and how many it is to draw. They are all the points, unless
 * those are a sample: a start is exact, so it then gets few enough to cost less than the rounds.
 */
final class Pool {
  /** More hardly improve a start. */
  private static final int MOST_FOR_A_CLUSTER = 16;

  /** So many cost too little to save any. */
  private static final int LEAST = 8 << 10;

  record Setting(int clusters, StratifiedSample members) {}

  private final Training training;
  private final long seed;
  private final Shared<Setting> setting;

  Pool(Tables tables, Training training, long seed) {
    this.training = training;
    this.seed = seed;
    setting = tables.shared("start", Codec.ofRecord(Setting.class));
  }

  void fill(Controller controller, int clusters) {
    long count = training.count(controller);
    // Comparing so many with every centroid costs as much as half a round.
    long halfRound = (long) ((double) count * training.searchedShare(clusters) / 2);
    long size = Math.clamp(halfRound, 2L * clusters, (long) MOST_FOR_A_CLUSTER * clusters);
    size = training.isSampled() ? Math.max(size, LEAST) : count;
    controller.set(setting, new Setting(clusters, new StratifiedSample(count, size, ~seed)));
  }

  int clusters(Partition partition) {
    return partition.get(setting).clusters;
  }

  /** They are numbered from 0. */
  Points.View of(Partition partition) {
    Points.View all = training.of(partition);
    StratifiedSample members = partition.get(setting).members;
    if (members.size() == members.count()) {
      return all;
    }
    long first = members.countBelow(all.first());
    int size = (int) (members.countBelow(all.first() + all.size()) - first);
    return new DerivedView(all.dimensions(), first, size) {
      private long index;
      private long member;

      @Override
      public void forEach(LongPredicate wanted, Points.Visitor visitor) {
        index = first;
        member = members.member(index);
        all.forEach(
            number -> {
              if (number > member) {
                member = members.member(++index);
              }
              return number == member && wanted.test(index);
            },
            (_, values, offset) -> visitor.visit(index, values, offset));
      }
    };
  }
}
