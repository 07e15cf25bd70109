package tessera.core.store;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tessera.core.shuffle.Grid;
import tessera.protocol.Member;

/**
 * The workers on whose disks one worker's checkpoint files go, itself first. They come from small
 * fixed groups (as in Cidon et al., "Copysets", 2013), so that losing several disks at random
 * seldom loses anything. Each group spans as many racks as it can, and is otherwise made of
 * neighbours in the grid, so that saving opens no new path and a death changes the groups of one
 * row only.
 *
 * @param copies the holders of a full copy
 * @param striped the holders if the file is written as {@link Stripes}; none if that would save
 *     nothing, or would survive fewer lost racks than copies do
 */
public record ReplicaSet(List<Integer> copies, List<Integer> striped) {
  /** Three copies survive any two lost disks. */
  public static final int COPIES = 3;

  /** The writer, four stripes and their parity. Six stripes would send only 7% less. */
  private static final int MAX_STRIPED = 6;

  public static ReplicaSet of(List<Member> members, Grid grid, int self) {
    List<Integer> all = IntStream.range(0, members.size()).boxed().toList();
    List<Integer> near = neighbours(all, grid.columns(), self);
    List<Integer> nearCopies = choose(members, near, self, COPIES);
    List<Integer> anyCopies = choose(members, all, self, COPIES);
    boolean nearWillDo =
        nearCopies.size() == anyCopies.size()
            && racks(members, nearCopies) >= racks(members, anyCopies);
    List<Integer> striped = choose(members, near, self, MAX_STRIPED);
    if (racks(members, all) > 1) {
      striped = striped.subList(0, racks(members, striped));
    }
    return new ReplicaSet(
        nearWillDo ? nearCopies : anyCopies, striped.size() > COPIES ? striped : List.of());
  }

  /** Whether a large checkpoint file goes to this worker. */
  public boolean uses(int holder) {
    return (striped.isEmpty() ? copies : striped).contains(holder);
  }

  /**
   * The spare holders: the worker's neighbours, and then a few others. Each writer starts after its
   * own rank, so that writers which share a holder choose different spares.
   */
  public static List<Integer> spares(int workers, Grid grid, int self) {
    List<Integer> all = IntStream.range(0, workers).mapToObj(i -> (self + i) % workers).toList();
    return Stream.concat(
            neighbours(all, grid.columns(), self).stream(), all.stream().limit(2 * MAX_STRIPED))
        .distinct()
        .toList();
  }

  /** Everyone if exchange is direct. Otherwise the worker's row, or its column if that is short. */
  private static List<Integer> neighbours(List<Integer> all, int columns, int self) {
    if (columns == 1) {
      return all;
    }
    List<Integer> row = all.stream().filter(other -> other / columns == self / columns).toList();
    return row.size() >= Math.min(columns, MAX_STRIPED)
        ? row
        : all.stream().filter(other -> other % columns == self % columns).toList();
  }

  /** The worker and others of its group, on as many racks as possible. */
  private static List<Integer> choose(
      List<Member> members, List<Integer> among, int self, int count) {
    List<Integer> left = groupOf(members, among, self, count);
    Collections.rotate(left, -left.indexOf(self));
    return acrossRacks(left, member -> rack(members.get(member)), count);
  }

  /**
   * Takes {@code count} items in order of preference, but uses every rack before it repeats one.
   */
  public static <T> List<T> acrossRacks(List<T> preferred, Function<T, String> rackOf, int count) {
    List<T> left = new ArrayList<>(preferred);
    List<T> chosen = new ArrayList<>();
    Set<String> racks = new HashSet<>();
    while (chosen.size() < count && !left.isEmpty()) {
      T next =
          left.stream()
              .filter(other -> !racks.contains(rackOf.apply(other)))
              .findFirst()
              .orElse(left.getFirst());
      left.remove(next);
      chosen.add(next);
      racks.add(rackOf.apply(next));
    }
    return chosen;
  }

  /**
   * Assigns members to groups round-robin in rack order, which spreads each rack over the groups.
   */
  private static List<Integer> groupOf(
      List<Member> members, List<Integer> among, int self, int size) {
    List<Integer> order =
        among.stream().sorted(Comparator.comparing(member -> rack(members.get(member)))).toList();
    int groups = Math.max(1, order.size() / size);
    List<Integer> group = new ArrayList<>();
    for (int at = order.indexOf(self) % groups; at < order.size(); at += groups) {
      group.add(order.get(at));
    }
    return group;
  }

  public static int racks(List<Member> members, List<Integer> some) {
    return (int) some.stream().map(member -> rack(members.get(member))).distinct().count();
  }

  /** Without a label, a machine is a rack of its own. */
  public static String rack(Member member) {
    return member.rack().isEmpty() ? member.host() : member.rack();
  }
}
