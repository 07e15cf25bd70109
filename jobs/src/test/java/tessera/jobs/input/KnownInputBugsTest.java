package tessera.jobs.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tessera.testkit.JobTester;

/** Text that is read otherwise than its writer meant. Each test passes only while that is so. */
@Tag("known-bug")
class KnownInputBugsTest {
  /** The same bytes are a frame with a link from 0 to 1. */
  @Test
  void repeatedHeaderOfNumbersIsALink() {
    assertThat(graphOf("links.csv", "0,1\n5,6\n0,1\n6,7\n", "--header")).contains("0>1");
  }

  @Test
  void headerBelowTheFirstLinesIsALink() {
    String sorted = "http://a/,http://b/\n".repeat(4000) + "source,target\n";

    assertThat(graphOf("links.csv", sorted, "--ids=text")).contains("source>target");
  }

  @Test
  void unusualHeaderBelowTheFirstLineIsALink() {
    assertThat(graphOf("links.csv", "http://a/,http://b/\nurl,link\n", "--ids=text"))
        .contains("url>link");
  }

  @Test
  void unusualHeaderAbovePlainWordsIsALink() {
    assertThat(graphOf("links.txt", "buyer seller\nann bob\n", "--ids=text"))
        .contains("buyer>seller");
  }

  @Test
  void sourceWithTheCommentSignIsDroppedAmongUrls() {
    assertThat(graphOf("links.txt", "http://a/ http://b/\n#top http://a/\n", "--ids=text"))
        .containsExactly("http://a/>http://b/");
  }

  @Test
  void rowNumbersBeforeTextIdsThatSpellALinkAndAFractionAreSources() {
    assertThat(graphOf("links.csv", "1,7,7.0\n", "--ids=text")).containsExactly("1>7");
  }

  @Test
  void idsThatOpenAndCloseAQuoteAroundATabCannotBeRead() {
    assertThatThrownBy(() -> graphOf("links.tsv", "a/1\tb\n\"open\t5\"\n", "--ids=text"))
        .hasMessageContaining("no tab within quotes");
  }

  private static List<String> graphOf(String name, String text, String option) {
    JobTester tester = new JobTester().crashRuns(0).file(name, text);
    return PrintGraph.graphOf(tester.run(PrintGraph::new, "--input=" + name, option));
  }
}
