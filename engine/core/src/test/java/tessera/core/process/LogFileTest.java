package tessera.core.process;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LogFileTest {
  private static final String LOG =
      """
      of an entry that was cut
      2027-01-01T00:00:01Z INFO WorkerProcess: worker-0 listens at host:1
      2027-01-01T00:00:02Z INFO WorkerJob: night: epoch 1
      2027-01-01T00:00:03Z INFO printed: night: day: is only a word here
      2027-01-01T00:00:04Z INFO WorkerJob: day: epoch 2
      2027-01-01T00:00:05Z INFO printed: day: hello
      2027-01-01T00:00:06Z WARNING WorkerJob: night: it broke
        at Night.java:7
      """;

  @Test
  void aJobsEntriesIncludeStacksAndWhatItPrinted() {
    assertThat(LogFile.select(LOG, "night", 10))
        .map(entry -> entry.substring(entry.indexOf(": ") + 2))
        .containsExactly(
            "night: epoch 1",
            "night: day: is only a word here",
            "night: it broke\n  at Night.java:7");
  }

  @Test
  void onlyTheLastWholeEntriesAreKept() {
    assertThat(LogFile.select(LOG, "", 10)).hasSize(6);
    assertThat(LogFile.select(LOG, "day", 1)).singleElement().asString().endsWith("hello");
  }
}
