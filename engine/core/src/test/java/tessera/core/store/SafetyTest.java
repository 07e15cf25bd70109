package tessera.core.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.core.store.Disks.Departure;
import tessera.core.store.Disks.Disk;
import tessera.core.store.Disks.Kind;
import tessera.core.store.Disks.State;
import tessera.core.store.FileCopies.Presence;
import tessera.core.store.Safety.Content;
import tessera.core.store.Safety.Stored;
import tessera.protocol.Member;
import tessera.protocol.Message.HandOver;
import tessera.protocol.SavedFileName;

/**
 * A cluster is written as its disks, each a letter and perhaps a state, as in {@code a b c:away}.
 * The letters from {@code x} are controllers. A file is written as its holders, each perhaps with
 * what is known of its copy, as in {@code a b:absent}.
 */
class SafetyTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # disks                | content      | store      | needed | enough disks
          a                      | UPDATES      | NO_STORE   | 1      | true
          a b                    | UPDATES      | NO_STORE   | 2      | true
          a b c d                | UPDATES      | NO_STORE   | 3      | true
          a b c:away             | UPDATES      | NO_STORE   | 3      | false
          a b c:lost             | UPDATES      | NO_STORE   | 3      | false
          a b c:lost x           | UPDATES      | NO_STORE   | 3      | true
          a b:lost c:lost x      | UPDATES      | NO_STORE   | 3      | false
          a b c:notice           | UPDATES      | NO_STORE   | 3      | true
          a b c:drained          | UPDATES      | NO_STORE   | 2      | true
          a b c:drained d:lost   | UPDATES      | NO_STORE   | 3      | false
          a b c                  | UPDATES      | CONFIRMED  | 3      | true
          a b c:away             | UPDATES      | CONFIRMED  | 2      | true
          a b c:away             | UPDATES      | TOO_LITTLE | 3      | false
          a b:lost c:lost        | UPDATES      | CONFIRMED  | 2      | false
          a b c:away x           | RESULT       | NO_STORE   | 3      | true
          a b c:lost x           | RESULT       | NO_STORE   | 3      | true
          a b c:lost             | RESULT       | NO_STORE   | 3      | false
          a b c:lost             | RESULT       | CONFIRMED  | 2      | true
          a b c:away             | RECOMPUTABLE | NO_STORE   | 2      | true
          a b c:unreadable       | RECOMPUTABLE | NO_STORE   | 3      | true
          """)
  void onlyADrainOrAStoreLowersTheCopiesOfWhatCannotBeComputedAgain(
      String disks, Content content, Stored stored, int needed, boolean enough) {
    Safety safety = safety(disks, content, stored);

    assertThat(safety.needed()).isEqualTo(needed);
    assertThat(safety.hasEnoughDisks()).isEqualTo(enough);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # disks                   | had all copies | writers | needed
          a b c:drained             | false          | a b c   | 3
          a b:drained c:drained     | true           | a       | 2
          a b:drained c:drained     | false          | a       | 1
          """)
  void drainLeavesACopyOnEachWriterAndNeverGoesFromThreeToOne(
      String disks, boolean hadAllCopies, String writers, int needed) {
    var data = new Safety.Data(Content.UPDATES, hadAllCopies, members(writers), Stored.NO_STORE);

    assertThat(new Safety(disks(disks), data).needed()).isEqualTo(needed);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # disks                      | content      | store     | holders          | as new | as inherited
          a b c                        | UPDATES      | NO_STORE  | a b c            | true   | true
          a b c                        | UPDATES      | NO_STORE  | a b              | false  | false
          a b c                        | UPDATES      | NO_STORE  | a b c:absent     | false  | false
          a b c                        | UPDATES      | NO_STORE  | a b c:unanswered | false  | false
          a b c                        | UPDATES      | NO_STORE  | a b c:unknown    | false  | true
          a b c                        | UPDATES      | NO_STORE  | a b c:found      | true   | true
          a b c:lost                   | RESULT       | NO_STORE  | a b              | false  | false
          a b c:unreadable             | UPDATES      | NO_STORE  | a b c            | false  | false
          a b c:lost                   | UPDATES      | NO_STORE  | a b              | false  | false
          a b c:lost                   | UPDATES      | NO_STORE  | a b c            | false  | true
          a b c:lost x                 | UPDATES      | NO_STORE  | a b x            | true   | true
          a b c:lost                   | UPDATES      | CONFIRMED | a b              | true   | true
          a b:away c:away              | UPDATES      | NO_STORE  | a b c            | false  | false
          a b c d:released             | UPDATES      | NO_STORE  | a b d            | false  | false
          a b c d:released             | RECOMPUTABLE | NO_STORE  | a b d            | false  | false
          a b c d:drained              | UPDATES      | NO_STORE  | a b d            | true   | true
          a:exits b:exits c:exits d    | UPDATES      | NO_STORE  | a b c            | false  | true
          a:exits b:exits c:exits d    | RESULT       | NO_STORE  | a b c            | false  | true
          a:exits b:exits c:exits d    | UPDATES      | CONFIRMED | a b c            | true   | true
          a:exits b:exits c:exits d    | RECOMPUTABLE | NO_STORE  | a b c            | true   | true
          a b c:away                   | RECOMPUTABLE | NO_STORE  | a b              | true   | true
          a b c:away                   | RESULT       | NO_STORE  | a b              | false  | false
          """)
  void fileIsRecordedOnlyWithTheCopiesThatItNeeds(
      String disks, Content content, Stored stored, String holders, boolean asNew, boolean asOld) {
    Safety safety = safety(disks, content, stored);

    assertThat(safety.mayRecord(file(disks, holders), true)).isEqualTo(asNew);
    assertThat(safety.mayRecord(file(disks, holders), false)).isEqualTo(asOld);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # the first holder has a whole copy, and the others a stripe each
          a b c d                      | true
          a b c d:absent               | false
          a:absent b c d               | false
          """)
  void stripesCountForWhatTheyAreWorth(String holders, boolean safe) {
    Safety safety = safety("a b c d", Content.RECOMPUTABLE, Stored.NO_STORE);

    assertThat(safety.mayRecord(file("a b c d", holders, 1024), true)).isEqualTo(safe);
  }

  @ParameterizedTest
  @CsvSource({"PRESENT,true,false", "FOREIGN,false,false", "MISSING,false,true"})
  void fileInSharedStorageMustBeThereAndOurOwn(
      FileCopies.Shared shared, boolean safe, boolean lost) {
    var saved = new Manifest.SavedFile(new SavedFileName(1, 0), List.of(), 0, 1);
    var file = new FileCopies(saved, List.of(), shared);

    assertThat(safety("a", Content.UPDATES, Stored.NO_STORE).mayRecord(file, true)).isEqualTo(safe);
    assertThat(file.isLost()).isEqualTo(lost);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # disks                   | store     | it has them | holders      | acknowledged
          a b c                     | NO_STORE  | false       | a b c        | true
          a b c                     | NO_STORE  | false       | a b c:absent | false
          a b c:away d              | NO_STORE  | false       | a b c        | false
          a b c:away d              | NO_STORE  | false       | a b c d      | true
          a b c:lost                | NO_STORE  | false       | a b          | false
          a b c:lost                | NO_STORE  | false       | a b c        | false
          a b c                     | NO_STORE  | false       | a b c:unknown | false
          a b c                     | NO_STORE  | false       | a b c:found  | true
          a b c:lost x              | NO_STORE  | false       | a b x        | true
          a b c x                   | NO_STORE  | false       | a b x        | true
          a b c x:lost              | NO_STORE  | false       | a b x        | false
          a b:lost c:lost           | NO_STORE  | false       | a b c        | false
          a:exits b:exits c:exits   | NO_STORE  | false       | a b c        | false
          a b c                     | CONFIRMED | false       | a b c        | false
          a b c:lost                | CONFIRMED | true        | a b          | true
          """)
  void updateIsAcknowledgedOnlyOnThreeDisksOrInTheStore(
      String disks, Stored stored, boolean inStore, String holders, boolean acknowledged) {
    Safety safety = safety(disks, Content.UPDATES, stored);

    assertThat(safety.mayAcknowledge(Stream.of(file(disks, holders)), inStore, true))
        .isEqualTo(acknowledged);
    assertThat(safety.mayAcknowledge(Stream.of(file(disks, holders)), inStore, false)).isFalse();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # disks                    | content      | holders             | targets | allowed
          a b c:lost d               | UPDATES      | a b c               | a b d   | true
          a b c:away d               | UPDATES      | a b c               | a d     | false
          a b:away c:away d          | RECOMPUTABLE | a b c               | a d     | false
          a b:lost c:lost d          | RECOMPUTABLE | a b c               | a d     | true
          a b:lost c:lost d          | RESULT       | a b c               | a d     | false
          a b:lost c:lost d x        | RESULT       | a b c               | a d x   | true
          a b:lost c:givenUp d       | RESULT       | a b c               | a d     | false
          a b:givenUp c:givenUp d    | RESULT       | a b c               | a d     | true
          a b c:lost x y             | RESULT       | a x y               | a b     | false
          a b c:lost                 | RESULT       | a b:absent c        | a b     | false
          a b:lost c:lost d          | UPDATES      | a b c               | a d     | false
          a b c                      | UPDATES      | a b:absent c:absent | a b     | true
          a b c                      | UPDATES      | a b c:absent        | a b     | false
          a b c:drained              | UPDATES      | a b c               | a b     | true
          a:exits b:exits c:exits d  | UPDATES      | a b d:absent        | a b c   | false
          """)
  void repairGivesUpNoCopyThatIsNeeded(
      String disks, Content content, String holders, String targets, boolean allowed) {
    Safety safety = safety(disks, content, Stored.NO_STORE);

    assertThat(safety.mayMoveTo(file(disks, holders), members(targets))).isEqualTo(allowed);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # disks                      | content      | store was seen | holders             | last holders | awaits a hand-over
          a:notice b c d               | UPDATES      | NO_STORE       | a b c               | ''           | true
          a:notice b c                 | UPDATES      | NO_STORE       | a b c               | ''           | false
          a:notice b:notice c          | UPDATES      | NO_STORE       | a b c:unknown       | a b c        | false
          a:notice b:notice c          | UPDATES      | NO_STORE       | a b c:absent        | a b          | true
          a:notice b:notice c:away     | UPDATES      | NO_STORE       | a b c               | a b c        | false
          a:notice b:notice c:drained  | UPDATES      | NO_STORE       | a b c               | a b c        | false
          a:notice b:notice d          | UPDATES      | NO_STORE       | a:absent b:absent   | a b          | false
          a:notice b:notice c:notice   | UPDATES      | TOO_LITTLE     | a b c               | a b c        | false
          a:notice b:notice c:notice   | UPDATES      | CONFIRMED      | a b c               | c            | false
          a:notice b:notice c:notice   | RECOMPUTABLE | CONFIRMED      | a b c               | a b c        | false
          a:notice b:notice c:notice   | UPDATES      | ALL            | a b c               | ''           | false
          """)
  void leaverIsALastHolderUntilACopyIsKnownToStay(
      String disks, Content content, Stored seen, String holders, String last, boolean awaits) {
    var safety = new Safety(disks(disks), new Safety.Data(content, true, members("a b"), seen));
    FileCopies file = file(disks, holders);

    assertThat(String.join(" ", safety.lastHolders(Stream.of(file), seen).toList()))
        .isEqualTo(last);
    assertThat(safety.awaitsHandOver(file)).isEqualTo(awaits);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # deadline | job   | files | last holder | too few stay | handed over | verdict
          false      | false | false | false       | false        | false       | RELEASED
          false      | false | false | false       | true         | false       | RELEASED
          false      | true  | false | false       | false        | false       | COPIED
          false      | false | true  | false       | true         | true        | COPIED
          true       | false | false | false       | false        | false       | RELEASED
          true       | false | true  | false       | false        | true        | COPIED
          true       | false | true  | false       | true         | true        | RELEASED
          true       | false | false | false       | true         | false       | COPIED
          true       | true  | true  | false       | true         | true        | COPIED
          true       | false | true  | true        | true         | true        | PENDING
          """)
  void noticeIsADrainThatCannotWaitForMoreWorkers(
      boolean deadline,
      boolean job,
      boolean files,
      boolean last,
      boolean tooFewStay,
      boolean handedOver,
      HandOver verdict) {
    var leaver = new Safety.Leaver(deadline, job, files, last);

    assertThat(Safety.mayLeave(leaver, tooFewStay, handedOver)).isEqualTo(verdict);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # disks               | holders                | given up
          a:drained b           | a:absent b:absent      | true
          a b                   | a:absent b:absent      | false
          a:drained b           | a:absent b:unanswered  | false
          a:drained b:lost      | a:absent b:unknown     | false
          """)
  void fileIsGivenUpOnlyForADrainAndOnceEveryHolderHasLooked(
      String disks, String holders, boolean givenUp) {
    assertThat(safety(disks, Content.RESULT, Stored.NO_STORE).mayGiveUp(file(disks, holders)))
        .isEqualTo(givenUp);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # disks                 | holders      | drained
          a b c:lost              | a b c        | true
          a b c:lost              | a b:absent c | false
          a b:lost c:lost         | a:unknown b c | false
          a b c:lost              | a b:found c  | false
          a:away b:away c:lost x  | a b x        | false
          a b c:lost x            | a b x        | true
          a b c:lost d            | a b c        | false
          a b c:lost d            | a b d        | true
          a:lost b:lost c:lost    | a b c        | false
          """)
  void lostWorkerIsDrainedOnceTheLiveOnesHaveAllThatTheyCanHold(
      String disks, String holders, boolean drained) {
    assertThat(
            safety(disks, Content.UPDATES, Stored.NO_STORE).mayDoWithout("c", file(disks, holders)))
        .isEqualTo(drained);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # disks              | content      | holders      | repaired
          a b c:lost x         | UPDATES      | a b c        | true
          a b c:lost x         | RESULT       | a b c        | false
          a b c:lost x         | RESULT       | a b          | true
          a b c:lost x         | RESULT       | a b x        | false
          a b c:lost x:lost y  | RESULT       | a b x        | true
          a b c:lost x y       | RESULT       | a x y        | true
          a b c x              | RESULT       | a b x        | true
          a b c:full x         | RESULT       | a b x        | false
          a b c:full x         | UPDATES      | a b c        | false
          a b c:full x         | UPDATES      | a b c:absent | true
          a b c:lost x         | RECOMPUTABLE | a b          | false
          """)
  void controllerStandsInForJustAsLongAsTooFewWorkersCanWrite(
      String disks, Content content, String holders, boolean repaired) {
    assertThat(safety(disks, content, Stored.NO_STORE).lacksCopies(file(disks, holders)))
        .isEqualTo(repaired);
  }

  @ParameterizedTest
  @CsvSource({"a b c,true", "a b c:found,false", "a b c:unknown,false"})
  void noticeEndsOnlyOnceTheCopiesThatStayAreIntact(String holders, boolean handedOver) {
    String disks = "a:notice b c";

    assertThat(safety(disks, Content.RESULT, Stored.NO_STORE).isHandedOver(file(disks, holders)))
        .isEqualTo(handedOver);
  }

  private static Safety safety(String disks, Content content, Stored stored) {
    return new Safety(disks(disks), new Safety.Data(content, false, List.of(), stored));
  }

  private static Disks disks(String text) {
    Map<String, Disk> disks = new HashMap<>();
    for (String each : text.split(" ", -1)) {
      Kind kind = each.charAt(0) >= 'x' ? Kind.CONTROLLER : Kind.WORKER;
      disks.put(each.substring(0, 1), disk(kind, each.substring(1)));
    }
    List<Disk> members =
        disks.values().stream().filter(it -> it.kind() == Kind.WORKER && !it.drained()).toList();
    long standIns =
        disks.values().stream().filter(it -> it.kind() == Kind.CONTROLLER && it.isLive()).count();
    return new Disks(disks, Math.clamp(members.size(), 1, 3), (int) standIns);
  }

  private static Disk disk(Kind kind, String state) {
    return switch (state) {
      case "" -> new Disk(kind, State.SOUND, Departure.NONE, false);
      case ":away" -> new Disk(kind, State.AWAY, Departure.NONE, false);
      case ":lost" -> new Disk(kind, State.LOST, Departure.NONE, false);
      case ":unreadable" -> new Disk(kind, State.UNREADABLE, Departure.NONE, false);
      case ":full" -> new Disk(kind, State.UNWRITABLE, Departure.NONE, false);
      case ":givenUp" -> Disk.GIVEN_UP;
      case ":notice" -> new Disk(kind, State.SOUND, Departure.REQUESTED, false);
      case ":exits" -> new Disk(kind, State.SOUND, Departure.MAY_EXIT, false);
      case ":drained" -> new Disk(kind, State.SOUND, Departure.REQUESTED, true);
      case ":released" -> new Disk(kind, State.SOUND, Departure.RELEASED, true);
      default -> throw new IllegalArgumentException(state);
    };
  }

  private static FileCopies file(String disks, String holders) {
    return file(disks, holders, 0);
  }

  private static FileCopies file(String disks, String holders, int cellBytes) {
    List<FileCopies.Copy> copies =
        Arrays.stream(holders.split(" ")).map(each -> copy(disks(disks), each)).toList();
    List<String> names =
        copies.stream()
            .map(
                it ->
                    it.disk().kind() == Kind.CONTROLLER
                        ? Holders.nameOfDisk(it.holder())
                        : it.holder())
            .toList();
    var saved = new Manifest.SavedFile(new SavedFileName(1, 0), names, cellBytes, 1 << 20);
    return new FileCopies(saved, copies, FileCopies.Shared.NO);
  }

  private static FileCopies.Copy copy(Disks disks, String text) {
    String holder = text.substring(0, 1);
    Disk disk = disks.of(holder);
    Presence presence =
        switch (text.substring(1)) {
          case "" ->
              switch (disk.state()) {
                case SOUND, UNWRITABLE -> Presence.INTACT;
                case UNREADABLE -> Presence.UNANSWERED;
                case AWAY, LOST -> Presence.UNKNOWN;
              };
          case ":found" -> Presence.FOUND;
          case ":absent" -> Presence.ABSENT;
          case ":unanswered" -> Presence.UNANSWERED;
          case ":unknown" -> Presence.UNKNOWN;
          default -> throw new IllegalArgumentException(text);
        };
    return new FileCopies.Copy(holder, disk, presence);
  }

  private static List<Member> members(String names) {
    return Arrays.stream(names.split(" "))
        .map(name -> new Member(name, 1, name + ":1", "", 1, 1))
        .toList();
  }
}
