package tessera.jobs.lcc;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import tessera.api.LongTable;
import tessera.api.ObjectTable;
import tessera.internal.IdNumbering;

/**
 * Finds the triangles whose lowest vertex is in one partition. Such a vertex lists the middle and
 * the highest one, and the middle one lists the highest. The list of each middle vertex is fetched
 * once, marked in an array, and compared with each of this partition's lists that holds it.
 *
 * <p>Vertices are numbered within the partition. A <em>link</em> is a neighbour's number times two,
 * plus one if there are edges both ways.
 */
final class Triangles {
  private static final int LISTS_PER_FETCH = 1 << 13;

  private final ObjectTable.View<Long, long[]> table;
  private final IdNumbering numbering = new IdNumbering();

  /** This partition's lists: the number of each one's vertex, and then its links. */
  private final List<int[]> lists = new ArrayList<>();

  /** By number: which lists hold that vertex, as a link to the list's index. */
  private final int[][] holders;

  /** By number: how many edges join that vertex and the present middle one. */
  private final byte[] marks;

  /** By number: how many edges were found among that vertex's neighbours. */
  private final long[] found;

  private final int[] neighbourCounts;

  Triangles(ObjectTable.View<Long, long[]> table) {
    this.table = table;
    table.forEach((vertex, ids) -> lists.add(toLinks(vertex, ids)));
    marks = new byte[numbering.size()];
    found = new long[numbering.size()];
    neighbourCounts = new int[numbering.size()];
    for (int[] list : lists) {
      for (int i = 1; i < list.length; i++) {
        neighbourCounts[list[i] >>> 1]++;
      }
    }
    holders = Arrays.stream(neighbourCounts).mapToObj(int[]::new).toArray(int[][]::new);
    int[] filled = new int[holders.length];
    for (int index = 0; index < lists.size(); index++) {
      int[] list = lists.get(index);
      neighbourCounts[list[0]] += list.length - 1;
      for (int i = 1; i < list.length; i++) {
        holders[list[i] >>> 1][filled[list[i] >>> 1]++] = index << 1 | (list[i] & 1);
      }
    }
  }

  /** Sends this partition's share of each vertex's neighbours, and of the edges among them. */
  void count(LongTable.View neighbours, LongTable.View edgesAmong) {
    long[] ids = numbering.toArray();
    int[] middles = IntStream.range(0, ids.length).filter(n -> holders[n].length > 0).toArray();
    for (int from = 0; from < middles.length; from += LISTS_PER_FETCH) {
      int[] batch =
          Arrays.copyOfRange(middles, from, Math.min(middles.length, from + LISTS_PER_FETCH));
      List<Optional<long[]>> fetched =
          table.fetch(Arrays.stream(batch).mapToObj(number -> ids[number]).toList()).await();
      for (int i = 0; i < batch.length; i++) {
        int middle = batch[i];
        fetched.get(i).ifPresent(highest -> countAround(middle, highest));
      }
    }
    for (int number = 0; number < ids.length; number++) {
      neighbours.update(ids[number], neighbourCounts[number]);
      if (found[number] > 0) {
        edgesAmong.update(ids[number], found[number]);
      }
    }
  }

  private void countAround(int middle, long[] highest) {
    int[] marked = new int[highest.length];
    int count = 0;
    for (long id : highest) {
      int number = numbering.find(id);
      if (number >= 0) {
        marks[number]++;
        marked[count++] = number;
      }
    }
    if (count > 0) {
      for (int holder : holders[middle]) {
        compare(lists.get(holder >>> 1), middle, edgesOf(holder));
      }
    }
    for (int i = 0; i < count; i++) {
      marks[marked[i]] = 0;
    }
  }

  /** Each corner of a triangle is credited with the edges of the opposite side. */
  private void compare(int[] list, int middle, int edgesToMiddle) {
    long forLowest = 0;
    long forMiddle = 0;
    for (int i = 1; i < list.length; i++) {
      int highest = list[i] >>> 1;
      if (marks[highest] != 0) {
        forLowest += marks[highest];
        forMiddle += edgesOf(list[i]);
        found[highest] += edgesToMiddle;
      }
    }
    found[list[0]] += forLowest;
    found[middle] += forMiddle;
  }

  private int[] toLinks(long vertex, long[] ids) {
    int[] list = new int[1 + ids.length];
    list[0] = numbering.add(vertex);
    int length = 1;
    for (int i = 0; i < ids.length; i++) {
      if (i > 0 && ids[i] == ids[i - 1]) {
        list[length - 1] |= 1;
      } else {
        list[length++] = numbering.add(ids[i]) << 1;
      }
    }
    return length == list.length ? list : Arrays.copyOf(list, length);
  }

  private static int edgesOf(int link) {
    return 1 + (link & 1);
  }
}
