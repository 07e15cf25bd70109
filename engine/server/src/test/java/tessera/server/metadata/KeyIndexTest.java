package tessera.server.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.proto.CreateRequest;
import org.apache.zookeeper.proto.SetDataRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyIndexTest {
  private final ZnodeLayout layout = new ZnodeLayout("/root");
  private final Nodes nodes = new Nodes();
  private Random random = new Random(1);
  private long term;
  private KeyIndex index = new KeyIndex(layout, term);

  @Test
  void smallChangeOfALargeValueWritesLittleInOneRequest() throws Exception {
    byte[] value = randomBytes(1 << 20);
    for (int write = 0; write < 1000; write++) {
      value = edited(value);
      index.plan(Map.of("manifest", Optional.of(value))).forEach(nodes::apply);
      collect();
    }

    assertThat(nodes.requests).isLessThan(1100);
    assertThat(nodes.writtenBytes).isLessThan(12 << 20);
    assertThat(nodes.children(layout.chunks())).hasSizeLessThan(300);
    assertThat(beginTerm().get("manifest")).isEqualTo(value);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void termThatEndsBeforeAnyRequestLeavesTheLastWholeWrite(int seed) throws Exception {
    random = new Random(seed);
    Map<String, byte[]> expected = new TreeMap<>();
    for (int write = 0; write < 600; write++) {
      Map<String, Optional<byte[]>> changes = randomChanges(expected);
      List<List<Op>> requests = index.plan(changes);
      boolean ends = random.nextInt(25) == 0;
      int applied = ends ? random.nextInt(requests.size() + 1) : requests.size();
      requests.subList(0, applied).forEach(nodes::apply);
      if (applied == requests.size()) {
        changes.forEach((key, value) -> expected.compute(key, (_, _) -> value.orElse(null)));
      }
      if (ends) {
        assertThat(beginTerm()).containsExactlyEntriesOf(expected);
      }
      collect();
    }

    expected
        .keySet()
        .forEach(key -> index.plan(Map.of(key, Optional.empty())).forEach(nodes::apply));
    collect();
    assertThat(nodes.data).isEmpty();
  }

  private Map<String, Optional<byte[]>> randomChanges(Map<String, byte[]> present) {
    Map<String, Optional<byte[]>> changes = new TreeMap<>();
    for (int count = random.nextInt(4); count >= 0; count--) {
      String key = "key" + random.nextInt(5);
      changes.put(
          key,
          switch (present.containsKey(key) ? random.nextInt(12) : 0) {
            case 0 -> Optional.of(randomBytes(random.nextInt(1 << (14 + random.nextInt(6)))));
            case 1 -> Optional.empty();
            default -> Optional.of(edited(present.get(key)));
          });
    }
    return changes;
  }

  private Map<String, byte[]> beginTerm() throws Exception {
    index = new KeyIndex(layout, ++term);
    return index.load(nodes, (_, value) -> value);
  }

  private void collect() {
    while (index.hasOrphans()) {
      nodes.apply(index.planCollection());
    }
  }

  private byte[] edited(byte[] value) {
    int from = random.nextInt(value.length + 1);
    int to = Math.min(value.length, from + random.nextInt(300));
    byte[] added = randomBytes(random.nextInt(300));
    return ByteBuffer.allocate(value.length - (to - from) + added.length)
        .put(value, 0, from)
        .put(added)
        .put(value, to, value.length - to)
        .array();
  }

  private byte[] randomBytes(int count) {
    byte[] bytes = new byte[count];
    random.nextBytes(bytes);
    return bytes;
  }

  /** Refuses what ZooKeeper would. */
  private static final class Nodes implements Session {
    final Map<String, byte[]> data = new HashMap<>();
    int requests;
    long writtenBytes;

    @Override
    public void apply(List<Op> operations) {
      long before = writtenBytes;
      for (Op operation : operations) {
        switch (operation.toRequestRecord()) {
          case CreateRequest create ->
              assertThat(put(create.getPath(), create.getData())).isFalse();
          case SetDataRequest set -> assertThat(put(set.getPath(), set.getData())).isTrue();
          default -> assertThat(data.remove(operation.getPath())).isNotNull();
        }
      }
      requests++;
      assertThat(writtenBytes - before).isLessThan(512 << 10);
    }

    /** Returns whether the node was there. */
    private boolean put(String path, byte[] bytes) {
      writtenBytes += bytes.length;
      return data.put(path, bytes) != null;
    }

    @Override
    public Versioned read(String path) {
      return new Versioned(Objects.requireNonNull(data.get(path)), 0);
    }

    @Override
    public List<String> children(String path) {
      return data.keySet().stream()
          .filter(each -> each.startsWith(path + "/"))
          .map(each -> each.substring(path.length() + 1))
          .toList();
    }

    @Override
    public void close() {}
  }
}
