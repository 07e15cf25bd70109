package tessera.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.formats.edges.EdgeReader.Columns;

/** Drawn links, saved in drawn styles, are read as they were meant with no option given. */
class DefaultSeparatorTest {
  private static final int SEEDS = 300;

  @ParameterizedTest
  @ValueSource(strings = {" ", "\t", ",", ", ", ";", "|", "\u0001"})
  void numbersAreReadWithEachSeparator(String separator) throws IOException {
    for (int seed = 0; seed < SEEDS; seed++) {
      Random random = new Random(seed);
      boolean weighted = random.nextBoolean();
      List<String> lines = new ArrayList<>();
      List<String> expected = new ArrayList<>();
      for (int left = 1 + random.nextInt(200); left > 0; left--) {
        long source = 10 + (random.nextLong() >>> random.nextInt(2, 60));
        long target = 10 + (random.nextLong() >>> random.nextInt(2, 60));
        double weight = weighted ? random.nextInt(1, 1000) / 8.0 : 1;
        lines.add(source + separator + target + (weighted ? separator + weight : ""));
        expected.add(Read.line(Columns.WEIGHTED_LINKS, source, target, weight));
      }
      OneFile file = saved(lines, random);

      Read.Result read =
          Read.numbers(file, Read.input("file"), splitBytes(random), Columns.WEIGHTED_LINKS);

      assertThat(read.lines()).as("seed %d", seed).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {" ", "\t", "\u0001"})
  void otherSeparatorsInsideUrlsSplitNothing(String separator) throws IOException {
    for (int seed = 0; seed < SEEDS; seed++) {
      Random random = new Random(seed);
      List<String> lines = new ArrayList<>();
      List<String> expected = new ArrayList<>();
      for (int left = 1 + random.nextInt(200); left > 0; left--) {
        String source = url(random);
        String target = url(random);
        lines.add(source + separator + target);
        expected.add(source + "|" + target + "|1.0");
      }

      Read.Result read = Read.texts(saved(lines, random), Read.input("file"), splitBytes(random));

      assertThat(read.lines()).as("seed %d", seed).isEqualTo(expected);
    }
  }

  private static String url(Random random) {
    List<String> tails = List.of("", "", "?at=1,2", ";session=3", "?in=a|b", "#top");
    return "http://a.example/" + random.nextInt(1000) + tails.get(random.nextInt(tails.size()));
  }

  private static OneFile saved(List<String> lines, Random random) {
    String end = random.nextBoolean() ? "\n" : "\r\n";
    String mark = random.nextBoolean() ? "" : "\ufeff";
    String comment = random.nextBoolean() ? "" : "# links; from, to" + end;
    String text = mark + comment + String.join(end, lines) + end.repeat(random.nextInt(3));
    return new OneFile(text.getBytes(UTF_8));
  }

  private static long splitBytes(Random random) {
    return random.nextBoolean() ? 1 << 20 : random.nextInt(200, 2000);
  }
}
