package tessera.cli.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import picocli.CommandLine;
import picocli.CommandLine.Model.OptionSpec;
import tessera.core.job.Arguments;

class JobOptionsTest {
  @Test
  void helpAfterAJobListsItsOptions() {
    CommandLine parser = RunCommand.parser();
    parser.parseArgs("pagerank");
    assertThat(parser.getUsageMessage())
        .containsPattern("--input PATH +required")
        .containsPattern("--damping X +0 to 1; by default 0.85")
        .contains("--overwrite");
  }

  @Test
  void misspeltOptionsGetSuggestions() {
    assertRefused(
        "pagerank --inptu a --output b", "needs the option --input; did you mean that by --inptu?");
    assertRefused("pagerank --input a --output b --dampng 1", "did you mean --damping?");
    assertRefused("pagerank --input a --output b --clutser c", "did you mean --cluster?");
  }

  @Test
  void everyOptionOfRunCanBeSuggested() {
    assertThat(RunCommand.parser().getCommandSpec().options())
        .extracting(OptionSpec::longestName)
        .isSubsetOf(Arguments.RUN_OPTIONS);
  }

  private static void assertRefused(String words, String message) {
    RunCommand command = new RunCommand();
    RunCommand.parser(command).parseArgs(words.split(" "));
    assertThatThrownBy(command.job::check).hasMessageContaining(message);
  }
}
