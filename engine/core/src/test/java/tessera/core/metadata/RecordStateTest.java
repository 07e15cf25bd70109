package tessera.core.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import tessera.core.metadata.RecordState.Order;
import tessera.protocol.Message.MetadataVersion;
import tessera.protocol.Wire;

/** Compares the order of states with a model that remembers every write of every history. */
class RecordStateTest {
  /** {@code writes} names each write that has led here. */
  private record Model(RecordState state, List<Long> writes, boolean hasForgotten) {
    static final Model BLANK = new Model(RecordState.BLANK, List.of(), false);

    Order orderTo(Model other) {
      int both = Math.min(writes.size(), other.writes.size());
      if (!writes.subList(0, both).equals(other.writes.subList(0, both))) {
        return Order.DIVERGED;
      }
      int more = writes.size() - other.writes.size();
      return more == 0 ? Order.SAME : more > 0 ? Order.LATER : Order.EARLIER;
    }

    Model write(Lineage lineage, long revision, long name) {
      List<Long> longer = new ArrayList<>(writes);
      longer.add(name);
      return new Model(new RecordState(lineage, revision), longer, hasForgotten);
    }

    Model forget(int terms) {
      List<Lineage.Ancestor> all = state.lineage().terms();
      var rest = new Lineage(all.subList(terms, all.size()));
      return new Model(new RecordState(rest, state.revision()), writes, true);
    }
  }

  @Test
  void orderIsThatOfTheHistoriesOrUnknownOnlyAfterForgetting() {
    Set<Order> found = EnumSet.noneOf(Order.class);
    for (int seed = 0; seed < 300; seed++) {
      List<Model> states = histories(new SplittableRandom(seed));
      for (Model one : states) {
        for (Model other : states) {
          Order order = one.state.orderTo(other.state);
          found.add(order);
          boolean mayBeUnknown = one.hasForgotten || other.hasForgotten;
          if (order != one.orderTo(other) && !(order == Order.UNKNOWN && mayBeUnknown)) {
            assertThat(order).as("seed %d: %s, %s", seed, one, other).isEqualTo(one.orderTo(other));
          }
        }
      }
    }
    assertThat(found).containsExactlyInAnyOrder(Order.values());
  }

  @Test
  void versionAloneShowsWhoHasBeenThereButNotWhereItHasBeen() {
    var first = new Lineage.Ancestor(1, 71, 0);
    var state = new RecordState(new Lineage(List.of(first, new Lineage.Ancestor(2, 72, 5))), 9);

    assertThat(state.orderTo(RecordState.at(new MetadataVersion(1, 5, 71)))).isEqualTo(Order.LATER);
    assertThat(state.orderTo(RecordState.at(new MetadataVersion(1, 6, 71))))
        .isEqualTo(Order.DIVERGED);
    assertThat(state.orderTo(RecordState.at(new MetadataVersion(3, 12, 73))))
        .isEqualTo(Order.UNKNOWN);
  }

  @Test
  void recordsOfAReleaseWithoutALineageAreNotTakenForBlank() {
    var old = RecordState.of(Map.of(Term.HEAD, Wire.encode(Term.Head.class, new Term.Head(5, 40))));
    var upgraded = new RecordState(new Lineage(List.of(new Lineage.Ancestor(3, 73, 30))), 50);

    assertThat(old.orderTo(upgraded)).isEqualTo(Order.UNKNOWN);
  }

  /**
   * Each leader begins at any state that there has been, as after a rollback, a copy or erasure.
   */
  private static List<Model> histories(SplittableRandom random) {
    List<Model> states = new ArrayList<>(List.of(Model.BLANK));
    for (int leaders = 0; leaders < 15; leaders++) {
      Model at =
          random.nextBoolean() ? states.getLast() : states.get(random.nextInt(states.size()));
      Lineage lineage = at.state.lineage();
      long revision = at.state.revision();
      if (revision > 0 && random.nextInt(5) == 0) {
        lineage = lineage.withImport(lineage.lastTerm() + 8, revision);
        revision += 100;
      }
      long term = lineage.lastTerm() + random.nextInt(1, 3);
      lineage = lineage.with(new Lineage.Ancestor(term, random.nextLong(), revision));
      for (int writes = random.nextInt(1, 4); writes > 0; writes--) {
        at = at.write(lineage, ++revision, random.nextLong());
        states.add(at);
      }
      if (random.nextInt(4) == 0) {
        states.add(at.forget(random.nextInt(lineage.terms().size())));
      }
    }
    return states;
  }
}
