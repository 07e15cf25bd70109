package tessera.core.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tessera.core.task.Ticks;
import tessera.protocol.Fault;
import tessera.protocol.ProcessExit.Cause;

/**
 * Replays the transcripts in {@code src/test/resources/fate}. A line that begins with {@code job}
 * starts a job with no attempts, on the workers w1, w2 and so on. Every other is an attempt, then
 * {@code =>}, and the decision.
 *
 * <pre>
 * job new|loaded|serving [inherited] workers=N [least=N]
 * death WORKER...
 * no-driver
 * exit PROCESS:CAUSE... [at=PLACE] [idle] [saved] [ROOM]
 * fault PROCESS:FAULT... [restoring]
 * no-room ROOM, which is [left-out] [uneven] [all-room] [small=WORKER]
 * </pre>
 *
 * <p>An attempt may add {@code after=SECONDS}, and {@code times=N}. The decisions for one that is
 * repeated need only begin as expected.
 */
class FateTest {
  private final List<Attempt> attempts = new ArrayList<>();
  private Patience patience = Patience.OF_NEW_JOB;
  private List<String> workers = List.of();
  private int least;
  private long tick;

  static List<Path> transcripts() throws IOException {
    try (Stream<Path> files = Files.list(Path.of("src/test/resources/fate"))) {
      return files.sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("transcripts")
  void decidesAsTheTranscriptSays(Path transcript) throws IOException {
    int number = 0;
    for (String line : Files.readAllLines(transcript)) {
      number++;
      String[] sides = line.split("=>", -1);
      List<String> words = List.of(sides[0].strip().split(" +", -1));
      if (line.startsWith("job ")) {
        startJob(words);
      } else if (!line.isBlank() && !line.startsWith("#")) {
        replay(words, sides[1].strip(), transcript.getFileName() + ":" + number);
      }
    }
  }

  private void startJob(List<String> words) {
    attempts.clear();
    patience =
        Patience.of(words.contains("serving"), !words.contains("new"), words.contains("inherited"));
    workers = IntStream.rangeClosed(1, number(words, "workers")).mapToObj(n -> "w" + n).toList();
    least = number(words, "least");
  }

  private void replay(List<String> words, String expected, String place) {
    int times = number(words, "times");
    for (int time = 0; time < times; time++) {
      tick += (long) number(words, "after") * Ticks.PER_SECOND;
      attempts.add(new Attempt(tick, workers.size(), workers, least, endOf(words)));
      String decision = describe(Fate.decide(List.copyOf(attempts), patience));
      if (times == 1) {
        assertThat(decision).as(place).isEqualTo(expected);
      } else {
        assertThat(decision).as("%s, time %d", place, time + 1).startsWith(expected);
      }
    }
  }

  private static Attempt.End endOf(List<String> words) {
    Attempt.NoRoom room =
        new Attempt.NoRoom(
            words.contains("left-out"),
            words.contains("uneven"),
            words.contains("all-room"),
            option(words, "small").stream().toList());
    return switch (words.getFirst()) {
      case "death" -> new Attempt.Deaths(words.stream().filter(w -> w.matches("w\\d+")).toList());
      case "no-driver" -> new Attempt.NoDriver();
      case "no-room" -> room;
      case "fault" ->
          new Attempt.Faults(byProcess(words, FateTest::faultOf), words.contains("restoring"));
      case "exit" -> {
        Map<String, Cause> causes = byProcess(words, Cause::valueOf);
        boolean ofMemory =
            !causes.containsKey(Attempt.DRIVER)
                && List.of(Cause.FULL_HEAP, Cause.OUT_OF_MEMORY)
                    .contains(Collections.max(causes.values()));
        yield new Attempt.Exits(
            causes,
            byProcess(words, _ -> option(words, "at").orElse("")),
            words.contains("idle"),
            words.contains("saved"),
            Optional.of(room).filter(_ -> ofMemory));
      }
      default -> throw new IllegalArgumentException(words.getFirst());
    };
  }

  private static <T> Map<String, T> byProcess(List<String> words, Function<String, T> parser) {
    Map<String, T> all = new LinkedHashMap<>();
    for (String word : words) {
      String[] parts = word.split(":", -1);
      if (parts.length == 2) {
        all.put(parts[0].equals("driver") ? Attempt.DRIVER : parts[0], parser.apply(parts[1]));
      }
    }
    return all;
  }

  private static Fault faultOf(String name) {
    return switch (name) {
      case "bug" -> new Fault.OfJob();
      case "own-io" -> new Fault.OfJobIo();
      case "full-disk" -> new Fault.OfDisk(true);
      case "damage" -> new Fault.OfDisk(false);
      case "machine" -> new Fault.OfMachine();
      case "outage" -> new Fault.Outage();
      case "unknown-store" -> new Fault.UnknownStore("hdfs://a");
      case "missing-file" -> new Fault.MissingFile();
      case "refused" -> new Fault.Refused();
      case "out-of-memory" -> new Fault.NoRoom(false);
      default -> throw new IllegalArgumentException(name);
    };
  }

  private static String describe(Decision decision) {
    if (!(decision instanceof Decision.Retry retry)) {
      return "fail";
    }
    List<String> parts = new ArrayList<>();
    parts.add(
        retry.remedy() == Decision.Remedy.NONE
            ? "retry"
            : retry.remedy().name().toLowerCase(Locale.ROOT).replace('_', ' '));
    if (retry.pauseTicks() > 0) {
      parts.add((double) retry.pauseTicks() / Ticks.PER_SECOND + " s");
    }
    retry.blamed().forEach(b -> parts.add((b.conclusive() ? "without " : "suspect ") + b.worker()));
    if (!retry.pardoned().isEmpty()) {
      parts.add("pardon " + String.join(" ", retry.pardoned()));
    }
    return String.join(", ", parts);
  }

  private static Optional<String> option(List<String> words, String name) {
    return words.stream()
        .filter(word -> word.startsWith(name + "="))
        .map(word -> word.substring(name.length() + 1))
        .findFirst();
  }

  private static int number(List<String> words, String name) {
    return option(words, name).map(Integer::parseInt).orElse(1);
  }
}
