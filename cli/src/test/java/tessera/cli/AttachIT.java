package tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.client.JobHandle;
import tessera.client.JobRequest;
import tessera.client.RequestException;
import tessera.protocol.JobSpec;
import tessera.protocol.JobState;

/** {@code --attach} succeeds only with the result of the input as it is now. */
class AttachIT {
  @TempDir static Path work;
  private static TestCluster cluster;

  @BeforeAll
  static void start() throws IOException {
    cluster = new TestCluster(work, 1, 1);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void changedInputIsRunAgainOnlyWithRerun() throws IOException {
    write("friday/part-0", "spam");
    count("friday", "--output=friday-counts").succeeds();
    long first = submissionOf("friday");
    count("friday", "--output=friday-counts", "--rerun").succeeds();
    assertThat(submissionOf("friday")).isEqualTo(first);

    write("friday/part-1", "good");

    assertThat(count("friday", "--output=friday-counts").exitsWith(1).err())
        .contains("friday has changed", "--rerun");
    assertThat(Results.lines(work.resolve("friday-counts"))).containsExactly("spam 1");

    count("friday", "--output=friday-counts", "--rerun").succeeds();
    assertThat(Results.lines(work.resolve("friday-counts"))).containsExactly("good 1", "spam 1");
    long second = submissionOf("friday");
    count("friday", "--output=friday-counts").succeeds();
    assertThat(submissionOf("friday")).isEqualTo(second);
  }

  @Test
  void retryOfYesterdayNeitherSucceedsNorReplacesTodaysTable() throws IOException {
    for (String day : List.of("monday", "tuesday")) {
      write(day + "/part-0", day);
      count(day, "--publish=words").succeeds();
    }

    assertThat(count("monday", "--publish=words").exitsWith(1).err())
        .contains("has since been published by tuesday");
    count("monday", "--publish=words", "--partitions=3").exitsWith(1);
    assertThat(onlyWordOf("words")).isEqualTo("tuesday");

    count("monday", "--publish=words", "--rerun").succeeds();
    assertThat(onlyWordOf("words")).isEqualTo("monday");

    cluster.client().dropTable("words");
    assertThat(count("monday", "--publish=words").exitsWith(1).err()).contains("has been dropped");
  }

  @Test
  void failedJobIsResumedOnRepairedInputButNotOverALaterOutput() throws IOException {
    for (String day : List.of("first", "second")) {
      write(day + "/part-0", "1 x");
      rank(day).exitsWith(2);
      write(day + "/part-0", day.equals("first") ? "1 1" : "2 2");
    }
    rank("second").succeeds();

    assertThat(rank("first").exitsWith(1).err()).contains("holds a later output", "--rerun");
    assertThat(Results.lines(work.resolve("ranks"))).containsExactly("2 1.0");
    rank("first", "--rerun").succeeds();
    assertThat(Results.lines(work.resolve("ranks"))).containsExactly("1 1.0");
  }

  @Test
  void javaClientAttachesAndRunsAgain() throws IOException {
    Path input = write("java/part-0", "old");
    Path output = work.resolve("java-counts");
    JobRequest request =
        new JobRequest("wordcount", "--input=" + input, "--output=" + output).name("java").attach();
    cluster.client().run(request).await();
    long first = submissionOf("java");
    cluster.client().run(request).await();
    assertThat(submissionOf("java")).isEqualTo(first);

    Files.delete(output.resolve("_SUCCESS"));

    assertThatThrownBy(() -> cluster.client().run(request))
        .isInstanceOf(RequestException.class)
        .hasMessageContaining("does not hold this job's output");
    cluster.client().run(request.rerun()).await();
    assertThat(Results.lines(output)).containsExactly("old 1");
  }

  @Test
  void runningJobOnOldInputIsCancelledByRerun() throws IOException {
    Path input = write("running/part-0", "1 2");
    List<String> command =
        List.of(
            "run",
            "pagerank",
            "--input=running",
            "--output=running-ranks",
            "--iterations=1000000",
            "--name=running",
            "--attach",
            "--detach");
    cluster.start(command).succeeds();
    Command.eventually().until(() -> cluster.job("running").orElseThrow().round() > 0);
    long first = submissionOf("running");

    Files.writeString(input, "1 2\n2 3\n");

    assertThat(cluster.start(command).exitsWith(1).err()).contains("has changed");
    assertThat(cluster.job("running").orElseThrow().state()).isEqualTo(JobState.RUNNING);
    cluster.start(command, "--rerun").succeeds();
    assertThat(submissionOf("running")).isNotEqualTo(first);
    cluster.client().cancel("running");
  }

  @Test
  void jobThatHasBeenForgottenIsNotRunAgain() throws IOException {
    Path input = write("ancient/part-0", "ancient");
    count("ancient", "--publish=history").succeeds();
    JobHandle ancient = cluster.client().job("ancient");
    write("broken/part-0", "1 x");
    List<String> failed =
        List.of("run", "import", "--input=broken", "--keep=web", "--name=broken", "--attach");
    cluster.start(failed).exitsWith(2);
    write("ancient/part-0", "later");
    while (cluster.job("ancient").or(() -> cluster.job("broken")).isPresent()) {
      cluster.client().run("wordcount", "--input=" + input, "--publish=history").await();
    }
    write("ancient/part-0", "ancient");

    assertThat(count("ancient", "--publish=history").exitsWith(1).err()).contains("so long ago");
    assertThat(onlyWordOf("history")).isEqualTo("later");
    assertThat(cluster.start(failed).exitsWith(1).err()).contains("so long ago");
    assertThatThrownBy(ancient::await)
        .isInstanceOfSatisfying(
            RequestException.class,
            e -> assertThat(e.reason()).isEqualTo(RequestException.Reason.OUTCOME_UNKNOWN));
    count("ancient", "--publish=history", "--rerun").succeeds();
    assertThat(onlyWordOf("history")).isEqualTo("ancient");
  }

  @Test
  void jobThatNeedsAFreeNameLeavesAFinishedOneAlone() throws IOException {
    write("taken/part-0", "word");
    count("taken", "--publish=taken").succeeds();
    long first = submissionOf("taken");
    var other = new JobSpec("taken", 1, "counters", new byte[0], List.of(), "/", 1, 1, "", 0, 0);

    assertThat(cluster.client().submitIfNameIsFree(other)).isFalse();
    assertThat(submissionOf("taken")).isEqualTo(first);
  }

  private static Command count(String day, String... options) {
    return cluster.start(
        "run", "wordcount", "--input", day, "--name", day, "--attach", List.of(options));
  }

  private static Command rank(String day, String... options) {
    return cluster.start(
        "run",
        "pagerank",
        "--input",
        day,
        "--output=ranks",
        "--overwrite",
        "--name",
        day,
        "--attach",
        List.of(options));
  }

  private static Path write(String file, String line) throws IOException {
    Files.createDirectories(work.resolve(file).resolveSibling(""));
    return Files.writeString(work.resolve(file), line + "\n");
  }

  private static long submissionOf(String job) {
    return cluster.client().specification(job).submission();
  }

  private static String onlyWordOf(String table) {
    return cluster.client().published(table).top(1).getFirst().getText(0);
  }
}
