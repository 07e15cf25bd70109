package tessera.graph;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.core.job.Arguments;
import tessera.core.spi.InputRules;

class GraphInputTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "--reverse",
        "--distinct",
        "--normalize",
        "--internal-weight=0",
        "--latest-by=2",
        "--where=a>1",
        "--redirects=r",
        "--comment=%",
        "--separator=;",
        "--batch-by=day",
        "--changes-since=3"
      })
  void optionThatEarlierReleasesLeftToTheJobDoesNotChangeTheirGraph(String own) {
    assertThat(inputOf(" " + own).under(InputRules.SECOND))
        .isEqualTo(inputOf("").under(InputRules.SECOND));
  }

  @ParameterizedTest
  @ValueSource(strings = {"--normalize", "--internal-weight=0"})
  void suchAnOptionDoesNotMakeTheirIdsText(String own) {
    GraphInput input =
        GraphInput.from(new Arguments(List.of("--input=links", own), "/"), GraphInput.Use.FOLLOW);
    assertThat(input.under(InputRules.SECOND).ids()).isEqualTo(GraphInput.Ids.NUMBERS);
    assertThat(input.under(InputRules.CURRENT).ids()).isEqualTo(GraphInput.Ids.TEXT);
  }

  private static GraphInput inputOf(String more) {
    List<String> words = List.of(("--input=links --changes=new --ids=text" + more).split(" "));
    return GraphInput.from(new Arguments(words, "/"), GraphInput.Use.FOLLOW);
  }
}
