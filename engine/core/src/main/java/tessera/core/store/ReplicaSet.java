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
import tessera.api.Partitioner;
import tessera.core.shuffle.Grid;
import tessera.protocol.Member;

/**
 * The workers on whose disks one worker's checkpoint files go, itself first. They come from small
 * fixed groups (as in Cidon et al., "Copysets", 2013), so that losing several disks at random
 * seldom loses anything. Each group spans as many racks and machines as it can, and is otherwise
 * made of neighbours in the grid, so that saving opens no new path and a death changes the groups
 * of one row only.
 *
 * @param copies the holders of a full copy
 * @param striped the holders if the file is written as {@link Stripes}; none if that would save
 *     nothing, or would survive fewer lost racks or machines than copies do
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
            && spread(at(members, nearCopies), COPIES) >= spread(at(members, anyCopies), COPIES);
    List<Integer> copies = nearWillDo ? nearCopies : anyCopies;
    if (spread(at(members, copies), COPIES) < spread(members, COPIES)) {
      // Racks or machines differ in size, so some groups lack a small one.
      Stream<Integer> others =
          all.stream()
              .sorted(Comparator.comparing(each -> Partitioner.mix((long) self << 32 | each)));
      copies =
          spreadOut(
              Stream.concat(copies.stream(), others).distinct().toList(), members::get, COPIES);
    }
    List<Integer> striped = choose(members, near, self, MAX_STRIPED);
    Function<Member, String> domain =
        count(members, ReplicaSet::rack) > 1 ? ReplicaSet::rack : Member::host;
    if (count(members, domain) > 1) {
      striped = striped.subList(0, count(at(members, striped), domain));
    }
    return new ReplicaSet(copies, striped.size() > COPIES ? striped : List.of());
  }

  /** Whether a large checkpoint file goes to this worker. */
  public boolean uses(int holder) {
    return (striped.isEmpty() ? copies : striped).contains(holder);
  }

  /**
   * The spare holders: the worker's row and column, to which its paths are open, and then a few
   * others. Each writer starts after its own rank, so that writers which share a holder choose
   * different spares.
   */
  public static List<Integer> spares(int workers, Grid grid, int self) {
    List<Integer> all = IntStream.range(0, workers).mapToObj(i -> (self + i) % workers).toList();
    Stream<Integer> column =
        all.stream().filter(other -> other % grid.columns() == self % grid.columns());
    return Stream.of(
            neighbours(all, grid.columns(), self).stream(),
            column,
            all.stream().limit(2 * MAX_STRIPED))
        .flatMap(Function.identity())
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

  /** The worker and others of its group, on as many racks and machines as possible. */
  private static List<Integer> choose(
      List<Member> members, List<Integer> among, int self, int count) {
    List<Integer> left = groupOf(members, among, self, count);
    Collections.rotate(left, -left.indexOf(self));
    return spreadOut(left, members::get, count);
  }

  /**
   * Takes {@code count} items in order of preference, but uses every rack before it repeats one,
   * and every machine before it repeats one.
   */
  static <T> List<T> spreadOut(List<T> preferred, Function<T, Member> workerOf, int count) {
    List<T> left = new ArrayList<>(preferred);
    List<T> chosen = new ArrayList<>();
    Set<String> racks = new HashSet<>();
    Set<String> hosts = new HashSet<>();
    Comparator<Member> unusedFirst =
        Comparator.comparing((Member each) -> racks.contains(rack(each)))
            .thenComparing(each -> hosts.contains(each.host()));
    while (chosen.size() < count && !left.isEmpty()) {
      T next = Collections.min(left, Comparator.comparing(workerOf, unusedFirst));
      left.remove(next);
      chosen.add(next);
      racks.add(rack(workerOf.apply(next)));
      hosts.add(workerOf.apply(next).host());
    }
    return chosen;
  }

  /**
   * Assigns members to groups round-robin by rack and machine, which spreads each of those over the
   * groups.
   */
  private static List<Integer> groupOf(
      List<Member> members, List<Integer> among, int self, int size) {
    List<Integer> order =
        among.stream()
            .sorted(
                Comparator.comparing(
                    members::get,
                    Comparator.comparing(ReplicaSet::rack).thenComparing(Member::host)))
            .toList();
    // Any three of a group may destroy a file, so a stripe fewer is better than a larger group.
    int least = size > COPIES && among.size() == members.size() ? size - 1 : size;
    int groups = Math.clamp(order.size() / least, 1, Math.ceilDiv(order.size(), size));
    List<Integer> group = new ArrayList<>();
    for (int at = order.indexOf(self) % groups; at < order.size(); at += groups) {
      group.add(order.get(at));
    }
    return group;
  }

  /** How widely workers lie: their racks plus their machines, counting at most so many of each. */
  public static int spread(List<Member> workers, int most) {
    return Math.min(most, count(workers, ReplicaSet::rack))
        + Math.min(most, count(workers, Member::host));
  }

  private static int count(List<Member> workers, Function<Member, String> domain) {
    return (int) workers.stream().map(domain).distinct().count();
  }

  private static List<Member> at(List<Member> members, List<Integer> ranks) {
    return ranks.stream().map(members::get).toList();
  }

  /** Without a label, a machine is a rack of its own. */
  private static String rack(Member member) {
    return member.rack().isEmpty() ? member.host() : member.rack();
  }
}
