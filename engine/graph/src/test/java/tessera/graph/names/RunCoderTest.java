package tessera.graph.names;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import tessera.internal.ByteSink;

class RunCoderTest {
  private final Random random = new Random(1);
  private final List<String> words = Stream.generate(() -> letters(2, 18)).limit(3000).toList();

  @AutoClose private final Packer packer = new Packer();

  @Test
  void anyKeysComeBackWithOrWithoutWords() {
    List<byte[]> blocks = new ArrayList<>(blocks(this::slug));
    blocks.addAll(blocks(this::mixed));
    blocks.addAll(inBlocks(Names.awkward(20_000, random).stream()));
    Vocabulary learnt = RunCoder.learn(blocks(this::slug));
    assertThat(learnt.isEmpty()).isFalse();

    for (Vocabulary vocabulary : List.of(Vocabulary.NONE, learnt)) {
      RunCoder writer = new RunCoder(packer, vocabulary);
      RunCoder reader = new RunCoder(packer, new Vocabulary(vocabulary.list));
      for (byte[] entries : blocks) {
        byte[] packed = writer.pack(RunCoder.Keys.of(entries)).toArray();
        assertThat((int) writer.tag()).isEqualTo(entries.length);
        byte[] back = new byte[entries.length + ByteString.PADDING];
        reader.unpack(packed, packed.length, entries.length, back);

        assertThat(Arrays.mismatch(back, 0, entries.length, entries, 0, entries.length))
            .isEqualTo(-1);
      }
    }
  }

  @Test
  void wordsOfOtherBlocksMakeABlockSmaller() {
    RunCoder with = new RunCoder(packer, RunCoder.learn(blocks(this::slug)));
    RunCoder without = new RunCoder(packer, Vocabulary.NONE);
    List<RunCoder.Keys> others = blocks(this::slug).stream().map(RunCoder.Keys::of).toList();

    assertThat(others.stream().mapToInt(keys -> with.pack(keys).length()).sum())
        .isLessThan(others.stream().mapToInt(keys -> without.pack(keys).length()).sum() * 4 / 5);
  }

  @Test
  void noWordsAreKeptWhereTheySaveLittle() {
    assertThat(RunCoder.learn(blocks(() -> "http://a.org/page/" + letters(30, 40))).list).isEmpty();
    assertThat(RunCoder.learn(List.of()).list).isEmpty();
  }

  private String slug() {
    return Stream.generate(this::word).limit(5).collect(Collectors.joining("-", "http://a.b/", ""));
  }

  /** Words, what is nearly one, and gaps of any length between them. */
  private String mixed() {
    StringBuilder name = new StringBuilder();
    for (int piece = random.nextInt(12); piece > 0; piece--) {
      name.append(
          switch (random.nextInt(8)) {
            case 0 -> letters(0, 600) + "-";
            case 1 -> letters(250, 260) + "-";
            case 2 -> word() + "\0";
            case 3 -> "-".repeat(random.nextInt(70));
            case 4 -> word() + (char) random.nextInt(256);
            default -> word() + "-";
          });
    }
    return name.toString();
  }

  private String word() {
    return words.get(random.nextInt(words.size()));
  }

  private String letters(int least, int bound) {
    return random
        .ints(random.nextInt(least, bound), 'a', 'z' + 1)
        .mapToObj(Character::toString)
        .collect(Collectors.joining());
  }

  private List<byte[]> blocks(Supplier<String> names) {
    return inBlocks(Stream.generate(names).limit(10_000));
  }

  private List<byte[]> inBlocks(Stream<String> names) {
    List<byte[]> blocks = new ArrayList<>();
    FrontCoder block = new FrontCoder();
    ByteSink entries = block.bytes;
    String last = "";
    for (String key : names.map(Names::keyOf).distinct().sorted().toList()) {
      block.add(Names.bytes(key).array(), 0, key.length(), Names.shared(last, key));
      last = key;
      if (random.nextInt(100) == 0) {
        blocks.add(entries.toArray());
        block.clear();
        last = "";
      }
    }
    return blocks;
  }
}
