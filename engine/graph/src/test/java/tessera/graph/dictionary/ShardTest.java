package tessera.graph.dictionary;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.graph.dictionary.Names.bytes;
import static tessera.graph.dictionary.Names.keyOf;
import static tessera.graph.dictionary.Names.text;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The data structures that one shard of the dictionary is made with. */
class ShardTest {
  private final Random random = new Random(1);

  @Test
  void everyNameComesBackFromItsKey() {
    for (String name : Names.awkward(50_000, random)) {
      assertThat(text(new SortKeys().toName(bytes(keyOf(name))))).isEqualTo(name);
    }
  }

  @Test
  void keysKeepADomainAndThenAHostTogether() {
    assertThat(
            List.of(
                "not a URL",
                "https://zoo.example.com/a",
                "http://example.com/z",
                "https://example.com/a",
                "https://aaa.other.com/",
                "https://aaa.example.org"))
        .isSortedAccordingTo(Comparator.comparing(Names::keyOf));
  }

  @Test
  void namesWithEqualHashesStayApart() {
    List<String> names = Names.awkward(600, random);
    NameInterner table = new NameInterner();
    for (int pass = 0; pass < 2; pass++) {
      for (int index = 0; index < names.size(); index++) {
        assertThat(add(table, names.get(index), true)).isEqualTo(index);
      }
    }
  }

  @Test
  void aShardFindsExactlyItsKeysByRankAndByKey() {
    List<String> names = Names.awkward(40_000, random);
    List<String> present = names.subList(0, 30_000);
    NameInterner table = new NameInterner();
    add(table, "forgotten", false);
    table.clear();
    present.forEach(name -> add(table, name, false));
    int[] ranks = new int[table.size()];
    Shard shard = Shard.build(table, ranks);

    List<String> sorted = present.stream().sorted().toList();
    Shard.Cursor cursor = new Shard.Cursor();
    for (int rank = 0; rank < sorted.size(); rank++) {
      assertThat(text(cursor.keyAt(shard, rank))).isEqualTo(sorted.get(rank));
    }
    for (int index = 0; index < names.size(); index++) {
      int rank = cursor.rankOf(shard, bytes(names.get(index)));
      assertThat(rank).isEqualTo(index < ranks.length ? ranks[index] : Shard.ABSENT);
      if (index < ranks.length) {
        assertThat(text(cursor.keyAt(shard, rank))).isEqualTo(names.get(index));
      }
    }
  }

  @Test
  void splittersSendEachKeyToTheShardWhoseRangeHoldsIt() {
    List<String> keys = Names.awkward(20_000, random);
    List<byte[]> bounds =
        Splitters.chooseBounds(
            keys.stream()
                .limit(3000)
                .map(key -> new Splitters.Sample(bytes(key).toArray(), 1))
                .toList(),
            200);
    List<String> expected = bounds.stream().map(bound -> text(ByteString.of(bound))).toList();
    assertThat(expected).hasSize(200).isSorted().doesNotHaveDuplicates();
    Splitters splitters = new Splitters(bounds);
    for (String key : keys) {
      int found = Collections.binarySearch(expected, key);
      assertThat(splitters.shardOf(bytes(key))).isEqualTo(found >= 0 ? found : -found - 2);
    }
  }

  @Test
  void anEdgeBufferReturnsItsEdgesInOrder() {
    record Edge(long source, long target, double weight) {}
    List<Edge> edges =
        IntStream.range(0, 50_000)
            .mapToObj(
                i ->
                    new Edge(anyId(), anyId(), i % 3 == 0 ? random.nextDouble() : (double) (i % 2)))
            .toList();
    EncodedEdges buffer = new EncodedEdges();
    edges.forEach(edge -> buffer.add(edge.source, edge.target, edge.weight));
    List<Edge> read = new ArrayList<>();
    buffer.forEachBatch(
        (sources, targets, weights, count) ->
            IntStream.range(0, count)
                .forEach(i -> read.add(new Edge(sources[i], targets[i], weights[i]))));
    assertThat(read).isEqualTo(edges);
  }

  private long anyId() {
    return random.nextLong(1L << random.nextInt(56));
  }

  private static int add(NameInterner table, String name, boolean collide) {
    ByteString bytes = bytes(name);
    NameBatch batch = new NameBatch(7);
    batch.add(bytes.array(), 0, bytes.length());
    if (collide) {
      batch.hashes[0] = 0;
    }
    int[] index = new int[1];
    table.addAll(bytes.array(), batch, index, 0);
    return index[0];
  }
}
