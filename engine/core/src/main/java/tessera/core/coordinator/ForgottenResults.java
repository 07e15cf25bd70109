package tessera.core.coordinator;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import tessera.api.Codec;
import tessera.core.metadata.JobMetadata;
import tessera.core.metadata.MetadataEntry;
import tessera.core.metadata.Term;
import tessera.protocol.JobSpec;
import tessera.protocol.Reply;

/**
 * The last jobs that were erased, to make room or for their names, so that a late {@code --attach}
 * does not run one again, and replace a later result. Runs on the event loop.
 */
final class ForgottenResults {
  private static final int MOST = 1000;

  /** {@code command} is a hash of all by which {@code --attach} knows a job. */
  private record Result(long command, boolean hasOutput) {}

  private record Listed(List<Result> oldestFirst) {}

  private final MetadataEntry<Listed> entry;

  ForgottenResults(Term term) {
    entry = new MetadataEntry<>(term, "forgotten-results", Listed.class);
  }

  void add(JobMetadata job, Term.Changes changes) {
    if (job.job().serves() && !job.hasResult()) {
      // It has no result that a retry could replace, and is cancelled to be started again.
      return;
    }
    JobSpec spec = job.spec();
    Optional<String> directory =
        Optional.of(spec.directory()).filter(_ -> job.specified().hasRelativePaths());
    Result result =
        new Result(commandOf(spec, spec.jarDigest(), directory), !job.job().output().isEmpty());
    List<Result> all = new ArrayList<>(listed());
    all.remove(result);
    all.add(result);
    all.subList(0, Math.max(0, all.size() - MOST)).clear();
    entry.set(new Listed(all), changes);
  }

  /** The answer to a client that would attach to such a job. */
  Optional<Reply> check(JobSpec spec) {
    List<Long> commands = new ArrayList<>();
    for (JobSpec each :
        List.of(spec, spellingOut(spec, /* words= */ 1), spellingOut(spec, /* words= */ 2))) {
      commands.add(commandOf(each, spec.jarDigest(), Optional.of(spec.directory())));
      commands.add(commandOf(each, spec.jarDigest(), Optional.empty()));
      // Format 9 recorded neither jars nor directories.
      commands.add(commandOf(each, Optional.empty(), Optional.empty()));
    }
    Optional<String> why =
        Optional.of(
            "its input and its result cannot be checked, since it ended so long ago or a later job took its name");
    return listed().stream()
        .filter(result -> commands.contains(result.command))
        .findAny()
        .map(result -> new Reply.ResultChecked(why, Optional.empty(), result.hasOutput, false));
  }

  /** Clients of 0.2.0 put an export's default columns after its graph, in one word or two. */
  private static JobSpec spellingOut(JobSpec spec, int words) {
    List<String> arguments = new ArrayList<>(spec.arguments());
    arguments.addAll(
        Math.min(2, arguments.size()),
        spec.inferred().stream().flatMap(option -> Stream.of(option.split("=", words))).toList());
    return spec.withArguments(arguments);
  }

  private List<Result> listed() {
    return entry.get().map(Listed::oldestFirst).orElse(List.of());
  }

  /** A job that was run again has one more option than its command. */
  private static long commandOf(JobSpec spec, Optional<String> jar, Optional<String> directory) {
    List<String> words = new ArrayList<>(List.of(spec.name(), spec.code()));
    spec.arguments().stream().filter(word -> !word.equals("--overwrite")).forEach(words::add);
    jar.ifPresent(words::add);
    directory.ifPresent(words::add);
    return Codec.listOf(Codec.STRING).hash(words);
  }
}
