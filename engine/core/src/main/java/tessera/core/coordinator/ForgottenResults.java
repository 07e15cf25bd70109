package tessera.core.coordinator;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tessera.api.Codec;
import tessera.core.metadata.JobMetadata;
import tessera.core.metadata.MetadataEntry;
import tessera.core.metadata.Term;
import tessera.protocol.JobSpec;
import tessera.protocol.Reply;

/**
 * The last finished jobs that were erased to make room, so that a late {@code --attach} does not
 * run one again, and replace a later result. Runs on the event loop.
 */
final class ForgottenResults {
  private static final int MOST = 1000;

  /** {@code command} is a hash of the job's name, code and arguments. */
  private record Result(long command, boolean hasOutput) {}

  private record Listed(List<Result> oldestFirst) {}

  private final MetadataEntry<Listed> entry;

  ForgottenResults(Term term) {
    entry = new MetadataEntry<>(term, "forgotten-results", Listed.class);
  }

  void add(JobMetadata.Submitted job, Term.Changes changes) {
    List<Result> all = new ArrayList<>(listed());
    all.add(new Result(commandOf(job.spec()), !job.output().isEmpty()));
    all.subList(0, Math.max(0, all.size() - MOST)).clear();
    entry.set(new Listed(all), changes);
  }

  /** The answer to a client that would attach to such a job. */
  Optional<Reply> check(JobSpec spec) {
    long command = commandOf(spec);
    Optional<String> why =
        Optional.of("it ended so long ago that its input and its result cannot be checked");
    return listed().stream()
        .filter(result -> result.command == command)
        .findAny()
        .map(result -> new Reply.ResultChecked(why, Optional.empty(), result.hasOutput));
  }

  private List<Result> listed() {
    return entry.get().map(Listed::oldestFirst).orElse(List.of());
  }

  /** A job that was run again has one more option than its command. */
  private static long commandOf(JobSpec spec) {
    List<String> words = new ArrayList<>(List.of(spec.name(), spec.code()));
    spec.arguments().stream().filter(word -> !word.equals("--overwrite")).forEach(words::add);
    return Codec.listOf(Codec.STRING).hash(words);
  }
}
