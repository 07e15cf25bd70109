package tessera.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.BadInputException;
import tessera.core.output.Claims;
import tessera.core.output.OutputDirectory;
import tessera.core.output.Publication;
import tessera.core.spi.FileStore;
import tessera.core.store.DatasetDirectory;
import tessera.formats.hdfs.HadoopFiles;

/** What a job leaves alone in a real output directory. */
class OutputDirectoryTest {
  private static final FileStore FILES = Storage.files();

  @TempDir Path directory;
  private int claimsMade;

  @Test
  void aDirectoryWhoseNameIsOnlyLikeThatOfStagingCountsAsContent() throws IOException {
    Files.createDirectory(directory.resolve("_staging-notes"));
    assertThatThrownBy(this::claim)
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("not empty");
  }

  @Test
  void outputThatAnotherProgramWroteMeanwhileKeepsItsSuccessFile() throws IOException {
    OutputDirectory output = claim();
    String staged = output.stage("part-00000", new byte[1], 1);
    Publication publication = output.prepare(Map.of("part-00000", staged), false, 1);
    Files.createFile(directory.resolve("theirs"));
    Files.createFile(directory.resolve("_SUCCESS"));
    assertThatThrownBy(() -> output.publish(publication)).isInstanceOf(BadInputException.class);
    assertThat(directory.toFile().list()).contains("theirs", "_SUCCESS");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "notes.txt",
        "part-list.csv",
        "part-aa",
        "part-00001.bak",
        "centroids.fvecs",
        "4000000007-0",
        "mine/authority/key.pem",
        "counters-1354c19/4000000007-0",
        "part-00002/inner",
        "_temporary/0/part-00000"
      })
  void overwriteRefusesADirectoryThatHoldsAnythingButOutput(String name) throws IOException {
    put("part-00000", "_SUCCESS", name);
    assertThatThrownBy(() -> claim(true))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("it holds " + name.split("/", -1)[0]);
  }

  @Test
  void overwriteReplacesWhatTesseraSparkAndHadoopWrote() throws IOException {
    publish(claim(true), "centroids.fvecs", "part-00007-1.tsv.zst", "hubs-part-00000");
    put(
        "part-00000-0b6f2a3c-59d1-4e0e-9d5e-7a1c2b3d4e5f-c000.snappy.parquet",
        ".part-00000-0b6f2a3c-59d1-4e0e-9d5e-7a1c2b3d4e5f-c000.snappy.parquet.crc",
        "part-r-00003.gz",
        "._SUCCESS.crc",
        "_common_metadata");
    publish(claim(true), "part-00001");
    assertThat(directory.toFile().list()).containsOnly("part-00001", "_SUCCESS");
  }

  @Test
  void overwriteLeavesAloneWhatAppearsWhileTheJobRuns() throws IOException {
    put("part-00009", "_SUCCESS");
    OutputDirectory output = claim(true);
    put("backup/_MANIFEST", "notes.txt");
    publish(output, "part-00000");
    assertThat(directory.toFile().list())
        .containsOnly("part-00000", "_SUCCESS", "backup", "notes.txt");
  }

  @ParameterizedTest
  @ValueSource(strings = {"part-00005", "model.bin"})
  void aLaterFileThatIsInTheWayFailsTheJobAndNothingIsRemoved(String name) throws IOException {
    put("part-00009", "_SUCCESS");
    OutputDirectory output = claim(true);
    put(name);
    assertThatThrownBy(() -> publish(output, "part-00000", "model.bin"))
        .hasMessageContaining(name + " appeared while the job ran");
    assertThat(directory.toFile().list()).contains("part-00009", "_SUCCESS", name);
  }

  @ParameterizedTest
  @ValueSource(strings = {"part-00005", "model.bin"})
  void aLaterFileAlsoStopsAJobThatTookOverAClaim(String name) throws IOException {
    claim(true);
    OutputDirectory output = claim(true);
    put(name);
    assertThatThrownBy(() -> publish(output, "part-00000", "model.bin"))
        .hasMessageContaining(name + " appeared while the job ran");
    assertThat(directory.resolve(name)).isEmptyFile();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void whatTheJobOfAnEarlierClaimHasMovedSinceIsReplaced(boolean whole) throws IOException {
    OutputDirectory earlier = claim(true);
    OutputDirectory output = claim(true);
    Publication late = prepare(earlier, "part-00000", "model.bin");
    moveFirstPart(earlier, late);
    if (whole) {
      earlier.publish(late);
    }
    publish(output, "part-00001");
    assertThat(directory.toFile().list()).containsOnly("part-00001", "_SUCCESS");
  }

  @ParameterizedTest
  @CsvSource({"part-00005,false", "part-00005,true", "part-00001,false", "part-00001,true"})
  void aLaterFileIsKeptBesideAnotherClaimsUnfinishedCommit(String name, boolean begun)
      throws IOException {
    OutputDirectory earlier = claim(true);
    Publication unfinished = prepare(earlier, "part-00000", "part-00001");
    OutputDirectory output = claim(true);
    if (begun) {
      moveFirstPart(earlier, unfinished);
    }
    Path mine = Files.writeString(directory.resolve(name), "x");

    assertThatThrownBy(() -> publish(output, "part-00002"))
        .hasMessageContaining(name + " appeared while the job ran");
    assertThat(mine).hasContent("x");

    Files.delete(mine);
    publish(output, "part-00002");
    assertThat(directory.toFile().list()).containsOnly("part-00002", "_SUCCESS");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitThatMovedNothingIsGivenUpForAnOutputThatWasCopiedThereSince(boolean tookOver)
      throws IOException {
    put("part-00000", "_SUCCESS");
    if (tookOver) {
      claim(true);
    }
    OutputDirectory output = claim(true);
    Publication failed = prepare(output, "part-00000");
    Path later = Files.writeString(directory.resolve("part-00000"), "later");

    assertThat(output.canFinish(failed)).isFalse();
    assertThatThrownBy(() -> output.publish(failed)).hasMessageContaining("was changed");
    assertThat(later).hasContent("later");
  }

  @Test
  void commitBesideAnEarlierClaimIsGivenUpForAFirstOutputThatWasCopiedThereSince()
      throws IOException {
    claim(true);
    OutputDirectory output = claim(true);
    Publication failed = prepare(output, "part-00000");
    put("part-00000", "_SUCCESS");

    assertThatThrownBy(() -> output.publish(failed)).hasMessageContaining("was changed");
    assertThat(directory.resolve("part-00000")).isEmptyFile();
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "failed", "cancelled", "begun", "published"})
  void whereverACommitStopsItReplacesNoPartThatIsCopiedThereAfterwards(String earlierClaim)
      throws IOException {
    for (int works = 0; ; works++) {
      Stopped commit = stopAfter(works, earlierClaim);
      if (!commit.output.isPending(commit.publication)) {
        return;
      }
      Path later = Files.writeString(directory.resolve("part-00000"), "x");
      Files.setLastModifiedTime(later, FileTime.fromMillis(0));

      assertThatThrownBy(() -> commit.output.publish(commit.publication), "call %d", works)
          .hasMessageFindingMatch("was changed|appeared");
      assertThat(later).hasContent("x");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "failed", "cancelled", "begun", "published"})
  void whereverACommitStopsItCanStillReplaceWhatAnEarlierClaimWrote(String earlierClaim)
      throws IOException {
    for (int works = 0; ; works++) {
      Stopped commit = stopAfter(works, earlierClaim);
      if (!commit.output.isPending(commit.publication)) {
        return;
      }
      commit.output.publish(commit.publication);
      assertThat(directory.toFile().list()).containsOnly("part-00000", "_SUCCESS");
    }
  }

  private record Stopped(OutputDirectory output, Publication publication) {}

  /** Prepares a commit, lets an earlier claim meet its fate, and fails after so many calls. */
  private Stopped stopAfter(int works, String earlierClaim) throws IOException {
    FILES.delete(location());
    put("part-00000", "_SUCCESS");
    OutputDirectory earlier = claim(true);
    if (earlierClaim.equals("none")) {
      FILES.delete(earlier.staging());
    }
    OutputDirectory output = claim(true);
    String staged = output.stage("part-00000", new byte[] {1}, 1);
    Publication publication = output.prepare(Map.of("part-00000", staged), true, 1);
    switch (earlierClaim) {
      case "cancelled" -> FILES.delete(earlier.staging());
      case "published" -> publish(earlier, "part-00000", "part-00001");
      case "begun" -> {
        Publication late = prepare(earlier, "part-00000", "part-00001");
        Files.delete(directory.resolve("_SUCCESS"));
        Files.delete(directory.resolve("part-00000"));
        moveFirstPart(earlier, late);
      }
      default -> {}
    }
    AtomicInteger left = new AtomicInteger(works);
    FileStore dying = failing(_ -> left.getAndDecrement() <= 0);
    try {
      new OutputDirectory(dying, location(), output.claim()).publish(publication);
    } catch (UncheckedIOException _) {
      // The outage.
    }
    return new Stopped(output, publication);
  }

  @Test
  void commitIsGivenUpForALaterOutputEvenIfTheOldOneWasRemovedWhileTheJobRan() throws IOException {
    put("part-00000", "_SUCCESS");
    OutputDirectory output = claim(true);
    Files.delete(directory.resolve("_SUCCESS"));
    Files.delete(directory.resolve("part-00000"));
    Publication failed = prepare(output, "part-00000");
    put("part-00000", "_SUCCESS");

    assertThatThrownBy(() -> output.publish(failed)).hasMessageContaining("was changed");
    assertThat(directory.resolve("part-00000")).isEmptyFile();
  }

  @Test
  void outputWhoseMarkerAnUnfinishedCommitHasRemovedIsReplaced() throws IOException {
    OutputDirectory first = claim(true);
    OutputDirectory second = claim(true);
    OutputDirectory third = claim(true);
    publish(first, "part-00000");
    prepare(second, "part-00001");
    Files.delete(directory.resolve("_SUCCESS"));

    publish(third, "part-00002");
    assertThat(directory.toFile().list()).containsOnly("part-00002", "_SUCCESS");
  }

  @Test
  void anInterruptedCommitWaitsForALaterFileToBeMovedAway() throws IOException {
    OutputDirectory output = claim(true);
    Publication publication = prepare(output, "part-00000", "part-00001");
    moveFirstPart(output, publication);
    Path mine = Files.writeString(directory.resolve("part-00001"), "x");
    assertThatThrownBy(() -> output.publish(publication))
        .hasMessageContaining("part-00001 appeared while the job ran");
    assertThat(mine).hasContent("x");

    Files.delete(mine);
    output.publish(publication);
    assertThat(output.whyNotPublished()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void anOutputWithAPartOfAnotherLengthIsNotPublished(int bytes) throws IOException {
    OutputDirectory output = claim(true);
    publish(output, "part-00000", "part-00001");
    Files.write(directory.resolve("part-00001"), new byte[bytes]);
    assertThat(output.whyNotPublished().orElseThrow())
        .contains("part-00001 has " + bytes + " bytes");
  }

  @Test
  void anOutputThatLacksAPartIsNotPublished() throws IOException {
    OutputDirectory output = claim(true);
    publish(output, "part-00000", "part-00001");
    Files.delete(directory.resolve("part-00001"));
    assertThat(output.whyNotPublished().orElseThrow()).contains("part-00001 has been removed");
  }

  @Test
  void removingCheckpointsLeavesWhatElseIsInTheirDirectory() throws IOException {
    put("4000000007-0", "4000000008-1/inner", "ranks/part-00000");
    new DatasetDirectory(FILES, location()).remove();
    assertThat(directory.toFile().list()).containsOnly("4000000008-1", "ranks");
  }

  @ParameterizedTest
  @ValueSource(strings = {"_staging-20270105", "_staging-20270105123000", "_staging-cafe"})
  void aUsersDirectoryThatIsNamedAsStagingIsNeverRemoved(String name) throws IOException {
    OutputDirectory output = claim(true);
    put(name + "/data.csv");
    publish(output, "part-00000");

    assertThatThrownBy(() -> claim(true)).hasMessageContaining("it holds " + name);
    assertThat(directory.resolve(name + "/data.csv")).exists();
  }

  @Test
  void whatAStaleWriterLeftOfAClaimIsRemoved() throws IOException {
    put("_staging-1000000000abc/part-00003-4000000007-2", "_staging-1000000000abc/_lease-7-1");
    publish(claim(true), "part-00000");
    assertThat(directory.toFile().list()).containsOnly("part-00000", "_SUCCESS");
  }

  @ParameterizedTest
  @ValueSource(strings = {"batch-20270105120000/data.csv", "log-1799150400", "part-00000-20270105"})
  void aTimeInANameDoesNotPassForAnEpoch(String name) throws IOException {
    put("_staging-20270105120000/" + name);
    assertThatThrownBy(this::claim).hasMessageContaining("not empty");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCommitIsNotFinishedOverAnOutputThatWasCopiedBack(boolean withMarker) throws IOException {
    OutputDirectory output = claim(true);
    Publication publication = prepare(output, "part-00000", "part-00001");
    FILES.delete(output.staging() + "/_bin");
    FILES.delete(output.staging() + "/" + publication.winners().get("part-00000"));
    // With a marker, not even equal lengths hide it.
    Files.write(directory.resolve("part-00000"), new byte[withMarker ? 1 : 2]);
    Files.writeString(directory.resolve("part-00001"), "old");
    if (withMarker) {
      put("_SUCCESS");
    }

    output.finishInterruptedCommit();
    assertThatThrownBy(() -> output.publish(publication)).hasMessageContaining("was changed");

    assertThat(directory.resolve("part-00001")).hasContent("old");
  }

  @ParameterizedTest
  @ValueSource(strings = {"part-00000", "part-00002"})
  void aCommitIsNotFinishedWithAnOldPartOfTheSameLength(String copiedBack) throws IOException {
    OutputDirectory output = claim(true);
    Publication publication = prepare(output, "part-00000", "part-00001");
    FILES.delete(output.staging() + "/_bin");
    String staged = output.staging() + "/" + publication.winners().get("part-00000");
    FILES.move(Map.of(staged, location() + "/part-00000"));
    assertThat(output.canFinish(publication)).isTrue();
    Files.setLastModifiedTime(
        Files.writeString(directory.resolve(copiedBack), "x"), FileTime.fromMillis(0));

    output.finishInterruptedCommit();
    assertThatThrownBy(() -> output.publish(publication)).hasMessageContaining("was changed");

    assertThat(directory.resolve("_SUCCESS")).doesNotExist();
  }

  @ParameterizedTest
  @CsvSource({"true,true", "true,false", "false,true", "false,false"})
  void inACopiedDirectoryAPartOfAnOldOnesLengthIsLeftAlone(boolean byTessera, boolean begun)
      throws IOException {
    Stopped commit = stopAndCopyDirectory(byTessera, begun);
    Path mine = Files.writeString(directory.resolve("part-00001"), "x");

    assertThatThrownBy(() -> commit.output.publish(commit.publication))
        .hasMessageFindingMatch("was changed|appeared");
    assertThat(mine).hasContent("x");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void inACopiedDirectoryOldPartsAreKnownByTheirChecksums(boolean begun) throws IOException {
    Stopped commit = stopAndCopyDirectory(/* byTessera= */ true, begun);
    commit.output.publish(commit.publication);
    assertThat(commit.output.whyNotPublished()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void inACopiedDirectoryOldPartsOfAnotherProgramAreKnownToo(boolean begun) throws IOException {
    Files.createFile(directory.resolve("_SUCCESS"));
    Stopped commit = stopAndCopyDirectory(/* byTessera= */ false, begun);
    commit.output.publish(commit.publication);
    assertThat(commit.output.whyNotPublished()).isEmpty();
  }

  /** Passes only while its bug shows. */
  @Test
  @Tag("known-bug")
  void inACopiedDirectoryALargeOutputOfAnotherProgramIsKnownToo() throws IOException {
    try (var sparse = new RandomAccessFile(directory.resolve("part-00002").toFile(), "rw")) {
      sparse.setLength(1L << 30);
    }
    Stopped commit = stopAndCopyDirectory(/* byTessera= */ false, /* begun= */ false);
    assertThatThrownBy(() -> commit.output.publish(commit.publication))
        .hasMessageContaining("was changed");
  }

  /** Each failed read may take long, and a named pipe, which has no length, never opens. */
  @Test
  void overwriteOpensNoEmptyOldFileAndNoneAfterOneThatFails() throws IOException {
    Files.createFile(directory.resolve("part-00000"));
    Files.writeString(directory.resolve("part-00001"), "s");
    Files.writeString(directory.resolve("part-00002"), "s");
    List<String> opened = new ArrayList<>();
    InvocationHandler lostBlocks =
        (_, method, arguments) -> {
          if (method.getName().equals("open")
              && arguments[0].toString().startsWith(location() + "/part-")) {
            opened.add(arguments[0].toString());
            throw new IOException("could not obtain block");
          }
          try {
            return method.invoke(FILES, arguments);
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        };
    FileStore damaged =
        (FileStore)
            Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {FileStore.class}, lostBlocks);
    var output = new OutputDirectory(damaged, location(), claim(true).claim());

    output.publish(prepare(output, "part-00000"));

    assertThat(opened).hasSize(1).doesNotContain(location() + "/part-00000");
    assertThat(output.whyNotPublished()).isEmpty();
  }

  private Stopped stopAndCopyDirectory(boolean byTessera, boolean begun) throws IOException {
    if (byTessera) {
      publish(claim(true), "part-00000", "part-00001");
    } else {
      Files.writeString(directory.resolve("part-00001"), "s");
    }
    OutputDirectory output = claim(true);
    Publication publication = prepare(output, "part-00000", "part-00001");
    if (begun) {
      Files.deleteIfExists(directory.resolve("_SUCCESS"));
      Files.deleteIfExists(directory.resolve("part-00000"));
      moveFirstPart(output, publication);
    }
    try (Stream<Path> all = Files.walk(directory)) {
      for (Path file : all.toList()) {
        Files.setLastModifiedTime(file, FileTime.fromMillis(0));
      }
    }
    return new Stopped(output, publication);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void commitMayBeGivenUpOnlyWhileAFileIsInItsWay(boolean begun) throws IOException {
    OutputDirectory output = claim();
    Map<String, String> winners = new TreeMap<>();
    for (String name : List.of("part-00000", "part-00001")) {
      winners.put(name, output.stage(name, new byte[1], 1));
    }
    Publication publication = output.prepare(winners, false, 1);
    if (begun) {
      moveFirstPart(output, publication);
    }
    Path mine = Files.writeString(directory.resolve("part-00001"), "x");
    assertThatThrownBy(() -> output.publish(publication)).hasMessageContaining("appeared");
    assertThat(output.isGivenUp(publication)).isTrue();

    Files.delete(mine);
    assertThat(output.isGivenUp(publication)).isFalse();
  }

  @Test
  void aCommitIsFinishedAfterAllItsFilesHaveGotNewTimes() throws IOException {
    OutputDirectory output = claim(true);
    Publication publication = prepare(output, "part-00000", "part-00001");
    FILES.delete(output.staging() + "/_bin");
    String staged = output.staging() + "/" + publication.winners().get("part-00000");
    FILES.move(Map.of(staged, location() + "/part-00000"));
    try (Stream<Path> all = Files.walk(directory)) {
      for (Path file : all.toList()) {
        Files.setLastModifiedTime(file, FileTime.fromMillis(0));
      }
    }

    output.publish(publication);

    assertThat(output.whyNotPublished()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"earlier release", "new times", "connector"})
  void anOldPartOfTheSameLengthIsNoticedWithoutVersions(String cause) throws IOException {
    long claim = claim(true).claim();
    OutputDirectory output =
        cause.equals("connector")
            ? new OutputDirectory(new HadoopFiles(), OtherConnector.ROOT + directory, claim)
            : new OutputDirectory(FILES, location(), claim);
    Publication publication = prepare(output, "part-00000", "part-00001");
    Path part = moveFirstPart(output, publication);
    if (cause.equals("earlier release")) {
      removeVersionsAndChecksums(output);
    } else if (cause.equals("new times")) {
      Files.setLastModifiedTime(
          Path.of(output.stagedSuccessFile(publication)), FileTime.fromMillis(0));
    }
    Files.setLastModifiedTime(Files.writeString(part, "x"), FileTime.fromMillis(0));

    output.finishInterruptedCommit();
    assertThatThrownBy(() -> output.publish(publication)).hasMessageEndingWith("run the job again");

    assertThat(directory.resolve("_SUCCESS")).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCommitIsFinishedOnAStoreWhoseMovesChangeTimes(boolean connector) throws IOException {
    long claim = claim(true).claim();
    OutputDirectory output =
        connector
            ? new OutputDirectory(new HadoopFiles(), OtherConnector.ROOT + directory, claim)
            : new OutputDirectory(FILES, location(), claim);
    Publication publication = prepare(output, "part-00000", "part-00001");
    Files.setLastModifiedTime(moveFirstPart(output, publication), FileTime.fromMillis(0));

    output.publish(publication);

    assertThat(output.whyNotPublished()).isEmpty();
  }

  @Test
  void aCommitOfAnEarlierReleaseIsKeptUntilTheUserVouchesForItsMovedParts() throws IOException {
    OutputDirectory output = claim(true);
    Publication publication = prepare(output, "part-00000", "part-00001");
    moveFirstPart(output, publication);
    removeVersionsAndChecksums(output);
    String unchanged = output.staging() + "/_unchanged";
    assertThatThrownBy(() -> output.publish(publication)).hasMessageContaining(unchanged);
    assertThat(output.canFinish(publication)).isTrue();

    Files.createFile(Path.of(unchanged));
    output.publish(publication);

    assertThat(directory.toFile().list()).containsOnly("part-00000", "part-00001", "_SUCCESS");
  }

  /** Without checksums, a moved part cannot be told from an old one that was put back. */
  @Test
  void aForgottenCommitWithoutChecksumsKeepsItsFilesAndGetsNoMarker() throws IOException {
    OutputDirectory output = claim(true);
    moveFirstPart(output, prepare(output, "part-00000", "part-00001"));
    removeVersionsAndChecksums(output);

    output.finishInterruptedCommit();

    assertThat(directory.resolve("_SUCCESS")).doesNotExist();
    assertThat(Path.of(output.staging()).toFile().list())
        .anyMatch(name -> name.startsWith("part-00001"));
  }

  @Test
  void anOldPartDoesNotPassForAStagedOneThatWasRemoved() throws IOException {
    Files.writeString(directory.resolve("part-00000"), "x");
    OutputDirectory output = claim(true);
    Publication publication = prepare(output, "part-00000", "part-00001");
    Files.setLastModifiedTime(directory.resolve("part-00000"), FileTime.fromMillis(0));
    FILES.delete(output.staging() + "/" + publication.winners().get("part-00000"));

    assertThatThrownBy(() -> output.publish(publication)).hasMessageContaining("were removed");
  }

  /** Leaves a commit as if it had been interrupted, and returns the part that it has moved. */
  private Path moveFirstPart(OutputDirectory output, Publication publication) throws IOException {
    Path staging = directory.resolve(OutputDirectory.stagingName(output.claim()));
    FILES.delete(staging + "/_bin");
    return Files.move(
        staging.resolve(publication.winners().get("part-00000")), directory.resolve("part-00000"));
  }

  private static void removeVersionsAndChecksums(OutputDirectory output) throws IOException {
    for (FileStore.Entry entry : FILES.list(output.staging())) {
      if (entry.name().matches("_(versions|checksums)-.*")) {
        FILES.delete(entry.location());
      }
    }
  }

  @Test
  void aStrayFileFailsNoJobWithoutOverwrite() throws IOException {
    OutputDirectory output = claim();
    put(".DS_Store");
    String staged = output.stage("part-00000", new byte[1], 1);
    output.publish(output.prepare(Map.of("part-00000", staged), false, 1));
    assertThat(directory.toFile().list()).containsOnly("part-00000", "_SUCCESS", ".DS_Store");
  }

  @Test
  void aCommitOutlastsAnUncheckedFailureOfTheStore() throws IOException {
    OutputDirectory output = claim(true);
    Publication publication = prepare(output, "part-00000");
    AtomicInteger calls = new AtomicInteger();
    FileStore flaky = failing(method -> method.equals("move") && calls.incrementAndGet() == 1);

    new OutputDirectory(flaky, location(), output.claim()).publishPatiently(publication, _ -> {});

    assertThat(output.whyNotPublished()).isEmpty();
  }

  @Test
  void whereverACommitStopsTheNextClaimFindsAWholeOutput() throws IOException {
    for (int works = 0; ; works++) {
      FILES.delete(location());
      OutputDirectory old = claim(true);
      publish(old, "model.bin", "part-00000", "part-00002");
      OutputDirectory next = claim(true);
      Publication publication = prepare(next, "other.bin", "part-00000", "part-00001");
      AtomicInteger left = new AtomicInteger(works);
      FileStore dying = failing(_ -> left.getAndDecrement() <= 0);
      try {
        new OutputDirectory(dying, location(), next.claim()).publish(publication);
        return;
      } catch (UncheckedIOException _) {
        boolean untouched = old.whyNotPublished().isEmpty();
        claim(true);
        assertThat((untouched ? old : next).whyNotPublished()).as("call %d", works).isEmpty();
      }
    }
  }

  @Test
  void theOldOutputStaysIfAStagedFileIsGoneBeforeTheCommit() throws IOException {
    OutputDirectory old = claim(true);
    publish(old, "part-00009");
    OutputDirectory next = claim(true);
    Publication publication = prepare(next, "part-00000");
    FILES.delete(next.staging() + "/" + publication.winners().get("part-00000"));

    assertThatThrownBy(() -> next.publish(publication)).hasMessageContaining("were removed");
    assertThat(old.whyNotPublished()).isEmpty();
  }

  /** The real store, but for calls whose method the predicate picks. */
  private static FileStore failing(Predicate<String> fails) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (fails.test(method.getName())) {
            throw new UncheckedIOException(new IOException("the answer broke off"));
          }
          return method.invoke(FILES, arguments);
        };
    Class<?>[] types = {FileStore.class};
    return (FileStore) Proxy.newProxyInstance(FileStore.class.getClassLoader(), types, handler);
  }

  private void put(String... names) throws IOException {
    for (String name : names) {
      FILES.makeDirectory(String.valueOf(directory.resolve(name).getParent()));
      Files.createFile(directory.resolve(name));
    }
  }

  private static void publish(OutputDirectory output, String... names) throws IOException {
    output.publish(prepare(output, names));
  }

  private static Publication prepare(OutputDirectory output, String... names) throws IOException {
    Map<String, String> winners = new TreeMap<>();
    for (String name : names) {
      winners.put(name, output.stage(name, new byte[1], 1));
    }
    return output.prepare(winners, true, 1);
  }

  private String location() {
    return directory.toString();
  }

  private OutputDirectory claim() throws IOException {
    return claim(false);
  }

  private OutputDirectory claim(boolean overwrite) throws IOException {
    Claims claims = new Claims(FILES, new Claims.Known(Map.of(), List.of()), _ -> {});
    long claim = claims.acquire(location(), overwrite, "job", ++claimsMade, _ -> {});
    return new OutputDirectory(Storage.files(), directory.toString(), claim);
  }
}
