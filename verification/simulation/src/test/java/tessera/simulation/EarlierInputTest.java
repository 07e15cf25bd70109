package tessera.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tessera.simulation.workload.InputProbe.CONTENT;
import static tessera.testkit.world.EventQueue.SECOND;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.TableRequest;
import tessera.core.backup.BackupContents;
import tessera.core.metadata.JobMetadata;
import tessera.core.store.Manifest;
import tessera.core.upgrade.EarlierInput;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.Wire;
import tessera.simulation.workload.InputProbe;
import tessera.testkit.world.Disk;
import tessera.testkit.world.EventQueue;
import tessera.testkit.world.Machine;
import tessera.testkit.world.World;

/**
 * A serving job that a release began reads its files once more, gets what that release got or
 * stops, and then needs them no longer. The releases made the backups: see {@code
 * src/test/backups/regenerate}.
 */
class EarlierInputTest {
  private static final String FORMAT_5 = "0.1.0-13fc7636";
  private static final String FORMAT_8 = "0.1.0-05501d78";

  /** The jobs of format 5, after format 8 has run them. */
  private static final String CARRIED = "0.1.0-13fc7636-in-05501d78";

  private static final String FILES = World.SHARED + "/input";
  private static final String CHANGED = "the input changed";
  private static final String DOUBT = "Put back any name that has changed, and then resume";

  /** A file that each job reads, and parses alike with a 2 in it turned into a 3. */
  private static final Map<String, String> READ =
      Map.of(
          "numbers", "/numbers/1",
          "text", "/urls/1",
          "hosts", "/urls/2",
          "changed-hosts", "/changes",
          "changed-text", "/url-list",
          "saved-graph", "/changes",
          "named-numbers", "/named/vertices.txt",
          "records", "/records/2.csv",
          "vectors", "/vectors/1.fvecs",
          "one-file", "/records/1.csv");

  private final List<Release> opened = new ArrayList<>();

  @AfterEach
  void close() {
    opened.forEach(Release::close);
  }

  static Stream<Arguments> jobsOnFiles() {
    return Stream.of(FORMAT_5, FORMAT_8, CARRIED)
        .flatMap(release -> READ.keySet().stream().sorted().map(job -> Arguments.of(release, job)));
  }

  @ParameterizedTest
  @MethodSource("jobsOnFiles")
  @CsvSource({
    FORMAT_5 + ", generated",
    FORMAT_8 + ", generated",
    FORMAT_5 + ", host-in-path",
    CARRIED + ", host-in-path"
  })
  void jobGetsWhatItsReleaseGotAndThenNeedsNoFiles(String release, String job) {
    Release old = open(release, job);
    old.world.shared().put(FILES + "/urls/_temporary/part-1", new byte[1]);

    old.restore();

    old.requireConverted();
  }

  @ParameterizedTest
  @MethodSource("jobsOnFiles")
  void changedFileStopsTheJobUntilItIsPutBack(String release, String job) {
    Release old = open(release, job);
    String file = FILES + READ.get(job);
    byte[] content = old.world.shared().read(file).orElseThrow();
    old.world.shared().put(file, withOneChange(content));
    old.restore();
    assertThat(old.failureOf("copy")).contains(CHANGED);

    old.world.shared().put(file, content);
    old.resume();
    if (release.equals(FORMAT_5) && !List.of("numbers", "vectors", "one-file").contains(job)) {
      old.resumeIfInDoubt();
    }

    old.requireConverted();
  }

  @ParameterizedTest
  @ValueSource(strings = {FORMAT_8, CARRIED})
  void digestsShowThatACopyIsTheSameInput(String release) {
    for (String job : List.of("numbers", "text", "saved-graph", "records", "vectors")) {
      Release old = open(release, job);
      old.copyInput();

      old.restore();

      old.requireConverted();
    }
  }

  /** Nothing but its digest shows it, since only kernels read a table of values. */
  @Test
  void changeThatKeepsTheVersionOfAFileWithoutChecksumsIsNoticed() {
    Release old = open(FORMAT_8, "numbers", FILES + "/number-values");

    old.restore();

    assertThat(old.failureOf("copy")).contains("number-values", CHANGED);
  }

  /** That release recorded nothing about the content of files that only kernels read. */
  @Test
  @Tag("known-bug")
  void copyOfFilesWithoutChecksumsIsTheSameInputInFormat5() {
    Release old = open(FORMAT_5, "numbers");
    old.copyInput();

    old.restore();

    assertThat(old.failureOf("copy")).contains("number-values", CHANGED);
  }

  /** It should go on by itself, since no file has another name or content. */
  @ParameterizedTest
  @Tag("known-bug")
  @ValueSource(strings = {"/records/2.csv", "/urls/2"})
  void copyNeedsNoConfirmationInFormat5(String file) {
    Release old = open(FORMAT_5, file.endsWith(".csv") ? "records" : "hosts");
    old.world.shared().put(FILES + file, old.world.shared().read(FILES + file).orElseThrow());

    old.restore();

    assertThat(old.failureOf("copy")).contains(DOUBT);
    old.resume();
    old.requireConverted();
  }

  @ParameterizedTest
  @CsvSource({
    "records, /records/2.csv, /records/2-renamed.csv",
    "hosts, /urls/2, /urls/2.tsv",
  })
  void renameThatFormat5CannotTellFromACopyStopsTheJobOnce(String job, String name, String other) {
    Release old = open(FORMAT_5, job);
    old.rename(name, other);
    old.restore();
    assertThat(old.failureOf("copy")).contains(DOUBT);

    old.restart();
    assertThat(old.failureOf("copy")).contains(DOUBT);
    old.rename(other, name);
    old.resume();

    old.requireConverted();
  }

  @Test
  void resumingAfterAnotherFailureConfirmsNoNames() {
    Release old = open(FORMAT_5, "hosts");
    old.world.shared().put(FILES + "/urls/3", "a,b\n".getBytes(UTF_8));
    old.restore();
    assertThat(old.failureOf("copy")).contains(CHANGED);

    old.world.shared().lose(FILES + "/urls/3");
    old.rename("/urls/2", "/urls/2.tsv");
    old.resume();

    assertThat(old.failureOf("copy")).contains(DOUBT);
  }

  @ParameterizedTest
  @ValueSource(strings = {FORMAT_8, CARRIED})
  void renameIsAChangeWhereNamesWereRecorded(String release) {
    Release old = open(release, "records");
    old.rename("/records/2.csv", "/records/2-renamed.csv");
    old.restore();
    assertThat(old.failureOf("copy")).contains(CHANGED);

    old.rename("/records/2-renamed.csv", "/records/2.csv");
    old.resume();

    old.requireConverted();
  }

  @Test
  void addedFileOfVectorsStopsTheJobUntilItIsRemoved() {
    Release old = open(FORMAT_8, "vectors");
    String added = FILES + "/vectors/3.fvecs";
    old.world
        .shared()
        .put(added, old.world.shared().read(FILES + "/vectors/1.fvecs").orElseThrow());
    old.restore();
    assertThat(old.failureOf("copy")).contains("3.fvecs: " + CHANGED);

    old.world.shared().lose(added);
    old.resume();

    old.requireConverted();
  }

  @Test
  void jobWithTooManyFilesToDigestKnowsTheirNames() {
    Release old = open(FORMAT_8, "many-files");
    for (int file = 0; file < 850; file++) {
      old.world.shared().put(FILES + "/many/" + file, (file + " 2\n").getBytes(UTF_8));
    }
    old.rename("/many/99", "/many/99.csv");
    old.restore();
    assertThat(old.failureOf("copy")).contains(CHANGED);

    old.rename("/many/99.csv", "/many/99");
    old.resume();

    old.requireConverted();
  }

  @Test
  void jobOfADevelopmentBuildIsRefusedByName() {
    Release old = open(FORMAT_8, "vectors");

    old.terminal.restore(
        Optional.empty(),
        backup -> {
          var job = (BackupContents.Job) backup.subject();
          JobMetadata.Inputs inputs = job.inputs().orElseThrow();
          EarlierInput was = EarlierInput.decode(inputs.earlier());
          var unmarked = was.files().subList(0, was.files().size() - 1);
          byte[] earlier = new EarlierInput(was.loaded(), unmarked, false, was.names()).encode();
          return new BackupContents(
              job.with(job.spec(), Optional.of(inputs.withEarlier(earlier))), backup.data());
        });

    assertThat(old.failureOf("copy")).contains("development build");
  }

  /** Each run has the fault a little later, from the first step to beyond the checkpoint. */
  @ParameterizedTest
  @ValueSource(strings = {"worker", "everything"})
  void conversionThatAFaultInterruptsIsRepeated(String lost) {
    int interrupted = 0;
    boolean saved = false;
    // The faults go on until one has come after the conversion, however long that takes.
    for (int millis = 0; millis <= 400 || !saved; millis += 8) {
      assertThat(millis).as("the conversion ends").isLessThan(1000);
      Release old = open(FORMAT_8, "changed-text");
      old.restore();
      old.world.eventQueue().runFor(millis * (SECOND / 1000));
      saved = old.isSaved();
      interrupted += saved ? 0 : 1;
      if (lost.equals("worker")) {
        old.cluster.workers().getFirst().kill();
        old.cluster.workers().getFirst().disk().erase();
      } else {
        old.cluster.machines().forEach(Machine::cutPower);
        old.cluster.machines().forEach(old.cluster::start);
      }
      old.requireConverted();
      opened.removeLast().close();
    }
    assertThat(interrupted).isGreaterThanOrEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void restoreWaitsForTheStoreOfItsInputUntilItsTimeLimit(boolean returns) {
    Release old = open(FORMAT_8, "records");
    EventQueue events = old.world.eventQueue();
    List<Runnable> recovery = new ArrayList<>();
    old.terminal.beforeFirstPoll =
        goOn ->
            events.after(
                10 * SECOND,
                () -> {
                  recovery.add(old.world.shared().health().takeDown());
                  goOn.run();
                });

    if (returns) {
      events.after(40 * SECOND, () -> recovery.getFirst().run());
      old.restore();
      old.requireConverted();
    } else {
      assertThatThrownBy(old::restore)
          .hasMessageContainingAll("gave up after", "cannot use the job's input");
    }
  }

  /** Build ab46c19e began it. It is {@code onGraph}, with text ids and a generated input. */
  @Test
  void jobOnTextIdsWithTheFirstLayoutIsConverted() throws IOException {
    Release old = open(FORMAT_5, "first");
    Path backup = Path.of("src/test/backups/text-ids-0.1.0");
    try (Stream<Path> files = Files.walk(backup)) {
      for (Path file : files.filter(Files::isRegularFile).sorted().toList()) {
        String location = old.terminal.location + "/" + backup.relativize(file);
        old.world.shared().put(location, Files.readAllBytes(file));
      }
    }
    old.cluster.offer("Visits", () -> ServingCluster::onGraph);

    old.restore();
    assertThat(old.get("copy")).isEqualTo(100);
    assertThat(old.isSaved()).isTrue();

    old.restart();
    assertThat(old.get("copy")).isEqualTo(100);
  }

  private static byte[] withOneChange(byte[] content) {
    byte[] changed = content.clone();
    // The vectors have no digit, and there it is the lowest bit of the last number.
    int at = new String(content, ISO_8859_1).lastIndexOf('2');
    changed[content[0] == 3 ? content.length - Float.BYTES : at] ^= 1;
    return changed;
  }

  /** The altered files have other content, under the versions that they had. */
  private Release open(String release, String job, String... altered) {
    opened.add(new Release(release, List.of(altered)));
    opened.getLast().terminal.location = World.SHARED + "/backups/" + job;
    return opened.getLast();
  }

  /** A cluster beside a release's input and backups. The restored job is named "copy". */
  private static final class Release extends ServingCluster {
    Release(String name, List<String> altered) {
      super(4, disk -> unpack(name, altered, disk));
      cluster.offer("probe", InputProbe::new);
    }

    private static void unpack(String name, List<String> altered, Disk disk) {
      Path archive = Path.of("src/test/backups", name + ".zip");
      try (var zip = new ZipInputStream(Files.newInputStream(archive))) {
        for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
          String file = "/" + entry.getName();
          byte[] content = zip.readAllBytes();
          disk.put(file, altered.contains(file) ? withOneChange(content) : content);
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    void restore() {
      terminal.restore(Optional.empty());
    }

    void resume() {
      assertThat(ask(new Request.Resume("copy"))).isInstanceOf(Reply.Accepted.class);
    }

    void resumeIfInDoubt() {
      if (!(ask(callOf("copy", new TableRequest.Get(1))) instanceof Reply.Served)) {
        assertThat(failureOf("copy")).contains(DOUBT);
        resume();
      }
    }

    void copyInput() {
      world
          .shared()
          .filesUnder(FILES)
          .forEach(file -> world.shared().put(file, world.shared().read(file).orElseThrow()));
    }

    void rename(String name, String other) {
      world.shared().put(FILES + other, world.shared().read(FILES + name).orElseThrow());
      world.shared().lose(FILES + name);
    }

    boolean isSaved() {
      return cluster.ensemble().metadata().entrySet().stream()
          .filter(entry -> entry.getKey().startsWith("checkpoint-"))
          .anyMatch(entry -> Wire.decode(Manifest.class, entry.getValue()).hasInput());
    }

    /** The job compares what it sees with what it saw under its release. */
    void requireConverted() {
      long content = valueOf("copy", CONTENT);
      requireIntact("copy", content);

      Stream.of(FILES, World.SHARED + "/graph", World.SHARED + "/backups")
          .flatMap(directory -> world.shared().filesUnder(directory).stream())
          .forEach(world.shared()::lose);
      restart();
      requireIntact("copy", content);
    }
  }
}
