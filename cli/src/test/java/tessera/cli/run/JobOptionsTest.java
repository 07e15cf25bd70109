package tessera.cli.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import picocli.CommandLine.Model.OptionSpec;
import tessera.cli.bundled.BundledJobs;
import tessera.cli.bundled.JobChoice;
import tessera.core.job.Arguments;
import tessera.core.job.OptionListing;

class JobOptionsTest {
  @Test
  void helpAfterAJobListsItsOptions() {
    CommandLine parser = RunCommand.parser();
    parser.parseArgs("pagerank");
    assertThat(parser.getUsageMessage())
        .containsPattern("--damping X +The probability of following")
        .contains("--csv-escape quote|backslash", "--by host", "--overwrite");
  }

  @Test
  void everyOptionOfABundledJobIsDescribed() {
    for (BundledJobs.Entry entry : BundledJobs.listed()) {
      OptionListing.of(entry.job().get())
          .forEach(
              (option, text) ->
                  assertThat(text).as(entry.name() + " " + option).matches("[A-Z0-9].*"));
    }
  }

  @Test
  void selfTestsRunByNameButAreNotListed() throws IOException {
    assertThat(RunCommand.parser().getUsageMessage())
        .contains("kmeans")
        .doesNotContain("ledger", "counters");
    assertThat(parse("counters").job.check()).isEmpty();
  }

  @Test
  void aJobsOptionsMayPrecedeItsName(@TempDir Path work) throws IOException {
    Path jar = work.resolve("job.jar");
    try (ZipOutputStream zip = new ZipOutputStream(Files.newOutputStream(jar))) {
      zip.putNextEntry(new ZipEntry("org/example/Labels.class"));
    }
    JobChoice choice =
        parse("--overwrite --input a.txt --jar " + jar + " org.example.Labels --k 3").job.choice;
    assertThat(choice.code()).isEqualTo("org.example.Labels");
    assertThat(choice.arguments()).containsExactly("--overwrite", "--input", "a.txt", "--k", "3");
    assertThat(parse("--overwrite pagerank").job.choice.code()).isEqualTo("pagerank");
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

  private static RunCommand parse(String words) {
    RunCommand command = new RunCommand();
    RunCommand.parser(command).parseArgs(words.split(" "));
    return command;
  }

  private static void assertRefused(String words, String message) {
    assertThatThrownBy(parse(words).job::check).hasMessageContaining(message);
  }
}
