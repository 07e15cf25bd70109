package tessera.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.BadInputException;
import tessera.jobs.dedup.Dedup;
import tessera.testkit.JobResult;
import tessera.testkit.JobTester;
import tessera.testkit.TesseraExtension;

@ExtendWith(TesseraExtension.class)
@Tag("slow")
class DedupTest {
  @ParameterizedTest
  @ValueSource(doubles = {0.5, 0.8})
  void pairsAreGroupedAsTheirExactSimilaritySays(double similarity, JobTester tester) {
    Random random = new Random(1);
    List<List<String>> texts = new ArrayList<>();
    for (int pair = 0; pair < 600; pair++) {
      texts.add(words(random));
      texts.add(edited(texts.getLast(), 0.12 * random.nextDouble(), random));
    }
    Map<String, String> groups =
        tester
            .file("docs.csv", csv(texts, ""))
            .crashRuns(0)
            .run(Dedup::new, "--input=docs.csv", "--header", "--similarity=" + similarity)
            .byKey();
    int wrong = 0;
    for (int first = 0; first < texts.size(); first += 2) {
      double excess = jaccard(texts.get(first), texts.get(first + 1)) - similarity;
      assertThat(groups).containsEntry("" + first, "" + first);
      assertThat(groups.get("" + (first + 1))).isIn("" + first, "" + (first + 1));
      if (groups.get("" + (first + 1)).equals("" + first) != (excess >= 0)) {
        assertThat(Math.abs(excess)).isLessThan(0.13);
        wrong++;
      }
    }
    // About 7% of these pairs are nearer to 0.5 than the error of their estimate.
    assertThat(wrong).isLessThan(600 * 9 / 100);
  }

  @ParameterizedTest
  @CsvSource({"numbers, -1", "text, https://example.org/a/path/that/is/longer/than/one/message/"})
  void unevenFamiliesGiveTheSameGroupsOnAnyClusterThroughCrashes(
      String ids, String prefix, JobTester tester) {
    Random random = new Random(2);
    List<List<String>> texts = new ArrayList<>();
    for (int family = 1; family <= 60; family++) {
      List<String> head = words(random);
      IntStream.range(0, 200 / family)
          .forEach(copy -> texts.add(edited(head, copy % 4 * 0.01, random)));
    }
    Collections.shuffle(texts, random);
    String[] options = {"--input=docs.csv", "--header", "--ids=" + ids};
    JobResult alone =
        tester
            .file("docs.csv", csv(texts, prefix))
            .workers(1)
            .partitions(1)
            .crashRuns(0)
            .run(Dedup::new, options);
    assertThat(tester.workers(4).partitions(9).crashRuns(10).run(Dedup::new, options).lines())
        .isEqualTo(alone.lines());

    Map<String, String> groups = alone.byKey();
    Comparator<String> order =
        ids.equals("text") ? Comparator.naturalOrder() : Comparator.comparingLong(Long::parseLong);
    for (int i = 0; i < texts.size(); i++) {
      String group = groups.get(prefix + i);
      assertThat(group)
          .isEqualTo(groups.get(prefix + texts.indexOf(texts.get(i))))
          .isEqualTo(groups.get(group));
      assertThat(order.compare(group, prefix + i)).isNotPositive();
    }
  }

  @Test
  void caseAndPunctuationDoNotCountInAnyScript(JobTester tester) {
    String chinese =
        IntStream.range(0x4e00, 0x4f00).mapToObj(Character::toString).collect(Collectors.joining());
    List<List<String>> texts =
        Stream.of(
                "Grüße aus Köln!",
                "grüße — aus KÖLN",
                "Grüße aus Bonn",
                chinese,
                chinese + "好",
                "",
                "",
                "?",
                "!")
            .map(List::of)
            .toList();
    assertThat(
            tester
                .crashRuns(0)
                .file("docs.csv", csv(texts, ""))
                .run(Dedup::new, "--input=docs.csv", "--header")
                .lines())
        .containsExactly("0 0", "1 0", "2 2", "3 3", "4 3", "5 5", "6 5", "7 7", "8 8");
  }

  @Test
  void withoutDuplicatesEachIsAloneAndATextIdNeedsItsOption(JobTester tester) {
    tester.file(
        "docs.jsonl", "{\"id\": \"a\", \"text\": \"one\"}\n{\"id\": \"b\", \"text\": \"two\"}\n");
    assertThat(tester.run(Dedup::new, "--input=docs.jsonl", "--ids=text").lines())
        .containsExactly("a a", "b b");
    assertThatThrownBy(() -> tester.run(Dedup::new, "--input=docs.jsonl"))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("--ids text");
  }

  @Test
  void spacesNeverCutATextShort(JobTester tester) {
    tester.crashRuns(0).file("part-0", "1\tthe cat sat\n2\tthe dog ran\n3\tThe cat sat.\n");
    assertThat(tester.run(Dedup::new, "--input=part-0", "--columns=0,1").lines())
        .containsExactly("1 1", "2 2", "3 1");
    tester.file("words", "1 the cat sat\n2 the dog ran\n");
    assertThatThrownBy(() -> tester.run(Dedup::new, "--input=words", "--columns=0,1"))
        .hasMessageContaining("spaces cannot separate");
  }

  @Test
  void quotedLineBreakBetweenTabsIsRefusedUntilAnOptionSaysWhatQuotesMean(JobTester tester) {
    tester.crashRuns(0).file("d.tsv", "a\t\"one\ntwo\tthree\"\nb\t\"one\nfour\tfive\"\n");
    assertThatThrownBy(() -> tester.run(Dedup::new, "--input=d.tsv", "--ids=text"))
        .hasMessageContainingAll("--csv", "--literal-quotes");
    assertThat(
            tester
                .run(Dedup::new, "--input=d.tsv", "--ids=text", "--csv", "--separator=tab")
                .lines())
        .containsExactly("a a", "b b");
    assertThat(tester.run(Dedup::new, "--input=d.tsv", "--ids=text", "--literal-quotes").lines())
        .containsExactly("a a", "b a", "four four", "two two");
  }

  @Test
  void fileWithoutTheColumnOfTextsIsRefused(JobTester tester) {
    tester.crashRuns(0).file("in/1.jsonl", "{\"id\": 1, \"text\": \"one\"}\n");
    tester.file("in/2.jsonl", "{\"id\": 2, \"body\": \"two\"}\n{\"id\": 3, \"body\": \"three\"}\n");
    assertThatThrownBy(() -> tester.run(Dedup::new, "--input=in"))
        .hasMessageContainingAll("2.jsonl", "text");
  }

  @Test
  void caseAndPunctuationCountInNoScript(JobTester tester) {
    List<String> pairs =
        List.of(
            "ο δρόμος της πόλης", "Ο ΔΡΌΜΟΣ ΤΗΣ ΠΌΛΗΣ",
            "die große Straße", "DIE GROSSE STRAẞE",
            "ılık bir gün", "ILIK BİR GÜN",
            "ジョン・スミス", "ジョン スミス",
            "မင်္ဂလာပါ။ နေကောင်းလား။", "မင်္ဂလာပါ နေကောင်းလား",
            "សួស្តី។ អរគុណ។", "សួស្តី អរគុណ");
    StringBuilder texts = new StringBuilder();
    List<String> expected = new ArrayList<>();
    for (int id = 0; id < pairs.size(); id++) {
      texts.append(id).append('\t').append(pairs.get(id)).append('\n');
      expected.add(id + " " + (id & ~1));
    }
    tester.crashRuns(0).file("d.tsv", texts.toString());
    assertThat(tester.run(Dedup::new, "--input=d.tsv").lines())
        .containsExactlyInAnyOrderElementsOf(expected);
  }

  @Test
  void idThatTheOutputCannotHoldIsABadRecord(JobTester tester) {
    tester
        .crashRuns(0)
        .file("d.jsonl", "{\"id\": \"a\", \"text\": \"x\"}\n{\"id\": \"b\\n\", \"text\": \"x\"}\n");
    assertThatThrownBy(() -> tester.run(Dedup::new, "--input=d.jsonl", "--ids=text"))
        .hasMessageContainingAll("d.jsonl", "line break");
    assertThat(
            tester.run(Dedup::new, "--input=d.jsonl", "--ids=text", "--max-bad-records=1").lines())
        .containsExactly("a a");
  }

  private static List<String> words(Random random) {
    return random
        .ints((long) (30 * Math.pow(20, random.nextDouble())), 0, 5000)
        .mapToObj(word -> "w" + word)
        .toList();
  }

  private static List<String> edited(List<String> text, double share, Random random) {
    return text.stream()
        .map(word -> random.nextDouble() < share ? "e" + random.nextInt(5000) : word)
        .toList();
  }

  private static double jaccard(List<String> one, List<String> other) {
    Set<List<String>> union = shingles(one);
    union.addAll(shingles(other));
    return (double) (shingles(one).size() + shingles(other).size()) / union.size() - 1;
  }

  private static Set<List<String>> shingles(List<String> text) {
    return IntStream.rangeClosed(5, text.size())
        .mapToObj(end -> text.subList(end - 5, end))
        .collect(Collectors.toCollection(HashSet::new));
  }

  private static String csv(List<List<String>> texts, String prefix) {
    return IntStream.range(0, texts.size())
        .mapToObj(i -> prefix + i + "," + String.join(" ", texts.get(i)) + "\n")
        .collect(Collectors.joining("", "id,text\n", ""));
  }
}
