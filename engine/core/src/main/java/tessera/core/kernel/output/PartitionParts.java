package tessera.core.kernel.output;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tessera.api.Output;
import tessera.core.job.RoundCommand;
import tessera.core.kernel.view.KernelRun;
import tessera.protocol.rows.TypedLines;

/**
 * The files that one run of a kernel writes: at most one for each output. Closing abandons those
 * that were not committed.
 */
public final class PartitionParts implements Closeable {
  /**
   * A durable file.
   *
   * @param keptSuffix how its name ends, if an earlier epoch or another attempt wrote it
   */
  public record Committed(Optional<String> keptSuffix, int checksum) {}

  private static final long LARGE_BYTES = 8 << 20;
  private static final long LONG_NANOS = 5_000_000_000L;

  private final PartFactory parts;
  private final RoundCommand command;
  private final Optional<String> ownSuffix;
  private final KernelRun run;
  private final Stragglers.Run timed;

  private final @Nullable TypedLines[] linesByOutput;
  private final Map<Integer, ComparedPart> byNumber = new TreeMap<>();
  private final List<CheckedLines> checked = new ArrayList<>();
  private boolean handedOver;

  /** Which run of a kernel it is, on one partition in one round. */
  public enum Attempt {
    FIRST(""),
    /** The first was given up as one of the {@link Stragglers}. */
    SECOND("-again"),
    BORROWED("-lent");

    private final String infix;

    Attempt(String infix) {
      this.infix = infix;
    }
  }

  public PartitionParts(
      PartFactory parts,
      RoundCommand command,
      KernelRun run,
      Stragglers stragglers,
      Attempt attempt) {
    timed = stragglers.new Run(run, attempt != Attempt.FIRST || command.numbered());
    this.parts = parts;
    this.command = command.forRun(attempt.infix);
    ownSuffix = Optional.of(this.command.partSuffix()).filter(_ -> attempt != Attempt.FIRST);
    this.run = run;

    linesByOutput = new TypedLines[Math.max(1, parts.outputs().size())];
  }

  /** Cheap enough for a kernel's innermost loop. */
  public TypedLines of(Output handle) {
    TypedLines lines = linesByOutput[handle.index()];
    if (lines == null) {
      // A handle on the main output may be older than the declaration of its columns.
      lines = open(parts.outputs().isEmpty() ? handle : parts.outputs().get(handle.index()));
      linesByOutput[handle.index()] = lines;
    }
    return lines;
  }

  private TypedLines open(Output output) {
    int number = output.index() * parts.partitions() + run.partition();
    ComparedPart part = parts.of(command, run, number, output);
    part.file.timed = timed;
    byNumber.put(number, part);
    if (output.columns().isEmpty()) {
      return part;
    }
    checked.add(new CheckedLines(output, part, run));
    return checked.getLast();
  }

  public boolean isEmpty() {
    return byNumber.isEmpty();
  }

  /**
   * Once the files are written. A remote store takes as long over a commit marker as over a small
   * part.
   */
  public boolean areWorthACommitMarker() {
    return !command.partPrefix().contains(":/")
        || timed.bytes >= LARGE_BYTES
        || timed.ownNanos >= LONG_NANOS;
  }

  /** How much the store has been handed so far. From any thread. */
  public long writtenBytes() {
    return timed.bytes;
  }

  /**
   * On the kernel's thread, so that the formats' buffers are free before the next kernel fills its
   * own.
   */
  public void endWriting() {
    checked.forEach(CheckedLines::finish);
    if (!byNumber.isEmpty()) {
      byNumber.values().forEach(ComparedPart::endWriting);
      timed.finished();
    }
  }

  /** As {@link #commit}, but the thread may go on. Reports nothing if there are no files. */
  public void commitInBackground(
      Consumer<Map<Integer, Committed>> report, Function<Throwable, RuntimeException> blame)
      throws IOException {
    if (!byNumber.isEmpty()) {
      handedOver = true;
      run.thread().inBackground(this::closeParts, () -> report.accept(commit(blame)));
    }
  }

  /** After {@link #endWriting}: makes the files durable, and returns them by their numbers. */
  public Map<Integer, Committed> commit(Function<Throwable, RuntimeException> blame) {
    Map<Integer, Committed> durable = new TreeMap<>();
    try {
      for (Map.Entry<Integer, ComparedPart> each : byNumber.entrySet()) {
        ComparedPart part = each.getValue();
        if (part.commit()) {
          if (part.keptSuffix().isEmpty()) {
            parts.written().add(command, each.getKey(), part.fingerprint(), part.checksum());
          }
          durable.put(
              each.getKey(), new Committed(part.keptSuffix().or(() -> ownSuffix), part.checksum()));
        }
      }
    } catch (RuntimeException e) {
      throw blame.apply(e);
    }
    return durable;
  }

  /** What the store threw, whatever the kernel did about it. */
  public Optional<IOException> failure() {
    return byNumber.values().stream().flatMap(part -> part.file.failure().stream()).findFirst();
  }

  @Override
  public void close() throws IOException {
    if (!handedOver) {
      closeParts();
    }
  }

  private void closeParts() throws IOException {
    IOException first = null;
    for (ComparedPart part : byNumber.values()) {
      try {
        part.close();
      } catch (IOException e) {
        first = first == null ? e : first;
      }
    }
    if (first != null) {
      throw first;
    }
  }
}
