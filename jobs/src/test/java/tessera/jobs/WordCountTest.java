package tessera.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import tessera.jobs.wordcount.WordCount;
import tessera.testkit.JobTester;
import tessera.testkit.TesseraExtension;

@ExtendWith(TesseraExtension.class)
@Tag("slow")
class WordCountTest {
  private static final String[] GAPS = {
    " ", " ", "  ", "\t", "\n", "\r\n", "\n\n", "\f", "\13", "\r"
  };
  private static final String[] STEMS = {
    "a", "#b", "\"c,", "é\u00a0", "long-word-".repeat(3), "\1"
  };

  private final Random random = new Random(7);
  private final Map<String, Long> made = new HashMap<>();

  @Test
  void countsAreThoseOfTheWordsThatWereWrittenThroughCrashes(JobTester tester) throws IOException {
    ByteArrayOutputStream zipped = new ByteArrayOutputStream();
    try (GZIPOutputStream out = new GZIPOutputStream(zipped)) {
      out.write(text(2000).getBytes(UTF_8));
    }
    tester
        .file("in/a", text(20_000))
        .file("in/b.gz", zipped.toByteArray())
        .file("in/c.csv", text(500))
        .file("in/d.jsonl", text(500));
    Map<String, String> expected = new HashMap<>();
    made.forEach((word, count) -> expected.put(word, count.toString()));

    assertThat(tester.crashRuns(6).run(WordCount::new, "--input=in").byKey()).isEqualTo(expected);
  }

  @Test
  void columnsChoosesTheTextOfATable(JobTester tester) {
    tester.crashRuns(0).file("in.csv", "id,body\n1,\"to be,\nor\"\n2,\n3,to\n");
    assertThat(tester.run(WordCount::new, "--input=in.csv", "--header", "--columns=body").lines())
        .containsExactly("be, 1", "or 1", "to 2");
  }

  /** Ends without a line break. */
  private String text(int words) {
    StringBuilder text = new StringBuilder();
    for (int i = 0; i < words; i++) {
      String word = STEMS[random.nextInt(STEMS.length)] + random.nextInt(1 + random.nextInt(300));
      made.merge(word, 1L, Long::sum);
      text.append(GAPS[random.nextInt(GAPS.length)]).append(word);
    }
    return text.toString();
  }
}
