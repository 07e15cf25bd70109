package tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The last thing that {@code ./tessera test} prints. */
class SkippedTestsIT {
  private static final String REPORT =
      """
      <testsuite name="a.PageIT" skipped="2">
        <testcase name="passes" classname="a.PageIT" time="1.0"/>
        <testcase name="renders" classname="a.PageIT" time="0.1">
          <skipped type="org.opentest4j.TestAbortedException"><![CDATA[org.opentest4j.TestAbortedException: Assumption failed: needs chromium
          at a.PageIT.renders(PageIT.java:1)
      ]]></skipped>
        </testcase>
        <testcase name="limits" classname="a.PageIT" time="0.0">
          <skipped message="Disabled on operating system: Mac OS X"/>
        </testcase>
      </testsuite>
      """;

  @Test
  void namesThoseOfThisRunWithTheirReasons(@TempDir Path work) throws IOException {
    Path reports = Files.createDirectories(work.resolve("cli/target/failsafe-reports"));
    Files.writeString(reports.resolve("TEST-a.PageIT.xml"), REPORT);
    Path old =
        Files.writeString(reports.resolve("TEST-a.OldIT.xml"), REPORT.replace("Page", "Old"));
    Files.setLastModifiedTime(old, FileTime.fromMillis(0));

    Command listing =
        Command.startProgram(
            work, List.of("bash", Markdown.ROOT + "/.ci/skipped-tests", ".", old.toString()));

    assertThat(listing.succeeds().out().lines())
        .containsExactly(
            "These tests were skipped:",
            "  a.PageIT.limits: Disabled on operating system: Mac OS X",
            "  a.PageIT.renders: needs chromium");
  }
}
