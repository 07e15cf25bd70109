package tessera.graph.names;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyMergeTest {
  private final Random random = new Random(1);

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 5, 64, 300})
  void eachRunsKeysInTheRangeComeOnceAndInOrder(int count) throws IOException {
    List<String> keys = Names.awkward(400, random).stream().map(Names::keyOf).sorted().toList();
    for (int attempt = 0; attempt < 60; attempt++) {
      List<List<String>> runs = Stream.generate(() -> some(keys)).limit(count).toList();
      int from = random.nextInt(keys.size());
      String lower = random.nextInt(4) == 0 ? "" : beginningOf(keys.get(from));
      String upper =
          random.nextInt(4) == 0 ? "" : beginningOf(keys.get(random.nextInt(from, keys.size())));
      Predicate<String> inRange =
          key -> key.compareTo(lower) >= 0 && (upper.isEmpty() || key.compareTo(upper) < 0);

      List<List<String>> merged =
          merge(runs, new KeyRange(Names.bytes(lower).toArray(), Names.bytes(upper).toArray()));

      assertThat(merged)
          .isEqualTo(runs.stream().map(run -> run.stream().filter(inRange).toList()).toList());
    }
  }

  /** Checks what the merge says of each key and the one before, and returns each run's keys. */
  private List<List<String>> merge(List<List<String>> runs, KeyRange range) throws IOException {
    List<List<String>> merged =
        Stream.<List<String>>generate(ArrayList::new).limit(runs.size()).toList();
    String last = "";
    for (KeyMerge merge = new KeyMerge(runs.stream().map(this::inBlocks).toList(), range);
        merge.next(); ) {
      String key = Names.text(merge.key());
      assertThat(key).isGreaterThanOrEqualTo(last);
      assertThat(merge.isRepeat()).isEqualTo(key.equals(last));
      assertThat(merge.shared()).isEqualTo(Names.shared(last, key));
      merged.get(merge.run()).add(key);
      last = key;
    }
    return merged;
  }

  private List<String> some(List<String> keys) {
    double share = Math.pow(random.nextDouble(), 3);
    return keys.stream().filter(_ -> random.nextDouble() < share).toList();
  }

  private String beginningOf(String key) {
    return random.nextBoolean() ? key : key.substring(0, 1 + random.nextInt(key.length()));
  }

  private KeyMerge.Run inBlocks(List<String> keys) {
    Iterator<String> unread = keys.iterator();
    return () -> {
      FrontCoder block = new FrontCoder();
      String last = "";
      for (int left = 1 + random.nextInt(6); left > 0 && unread.hasNext(); left--) {
        String key = unread.next();
        block.add(Names.bytes(key).array(), 0, key.length(), Names.shared(last, key));
        last = key;
      }
      int length = block.bytes.reserve(ByteString.PADDING);
      return ByteBuffer.wrap(block.bytes.array(), 0, length);
    };
  }
}
