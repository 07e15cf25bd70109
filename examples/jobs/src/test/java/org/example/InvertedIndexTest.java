package org.example;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import tessera.testkit.JobResult;
import tessera.testkit.JobTester;
import tessera.testkit.TesseraExtension;

@ExtendWith(TesseraExtension.class)
class InvertedIndexTest {
  @Test
  void eachWordListsTheDocumentsThatWereMadeWithItThroughCrashes(JobTester tester) {
    Random random = new Random(3);
    StringBuilder csv = new StringBuilder("text,id\n");
    Map<String, String> expected = new HashMap<>();
    for (int id = 0; id < 400; id++) {
      List<String> words = random.ints(1 + id % 9, 0, 60).mapToObj(word -> "w" + word).toList();
      csv.append('"').append(String.join(",\n", words).replace('w', 'W')).append("\"," + id + "\n");
      for (String word : words.stream().distinct().toList()) {
        expected.merge(word, Integer.toString(id), (ids, next) -> ids + "," + next);
      }
    }
    JobResult result =
        tester
            .crashRuns(3)
            .file("documents.csv", csv.toString())
            .run(InvertedIndex::new, "--input=documents.csv", "--header");

    assertThat(result.byKey()).isEqualTo(expected);
    assertThat(result.lines("lengths"))
        .isEqualTo(
            IntStream.range(0, 400).mapToObj(id -> id + " " + (1 + id % 9)).sorted().toList());
  }
}
