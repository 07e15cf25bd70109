package tessera.core.driver;

import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import tessera.api.Aggregate;
import tessera.api.Codec;
import tessera.api.Controller;
import tessera.api.DoubleAggregate;
import tessera.api.Input;
import tessera.api.Kernel;
import tessera.api.LongAggregate;
import tessera.api.Output;
import tessera.api.Partitioner;
import tessera.api.Shared;
import tessera.core.driver.program.History.Looped;
import tessera.core.driver.program.History.Products;
import tessera.core.driver.program.History.Ran;
import tessera.core.job.Declarations;
import tessera.core.job.RoundCommand;
import tessera.core.job.RoundReport;
import tessera.core.job.Schemas;
import tessera.core.job.SmallValues;
import tessera.core.kernel.RoundResults;
import tessera.core.kernel.view.IllegalCall;
import tessera.core.output.OutputDirectory;
import tessera.core.step.Aborted;
import tessera.core.step.InputTable;
import tessera.internal.Schema;
import tessera.protocol.Failure;
import tessera.protocol.JobSpec;
import tessera.protocol.encoding.Bytes;

/**
 * One run of a program, in one epoch: it replays the recorded history, and then runs real rounds.
 */
final class ProgramRun implements Controller, InputTable.Loads {
  private static final String PART = "part-";
  private static final int MAX_WARNINGS = 16;

  private final Declarations job;
  private final DriverEpoch epoch;

  private final HistoryProxy history;
  private final BuiltInputs built;

  private final Map<Integer, byte[]> shared = new TreeMap<>();

  /** The shared values that this epoch's workers have not been sent yet. */
  private final Map<Integer, byte[]> unsent = new TreeMap<>();

  private final long[] sharedChecksums;
  private final RoundReport.Outcome nothing;
  private final IllegalCall illegalCall = new IllegalCall();
  private final Set<String> warnings = new LinkedHashSet<>();
  private @Nullable Thread thread;
  private Products products = Products.NONE;
  private RoundReport.Outcome last;
  private long round;
  private long expectedRounds;
  private long commands;
  private boolean failed;

  ProgramRun(DriverEpoch epoch, HistoryProxy history) {
    this.epoch = epoch;
    job = epoch.job;
    this.history = history;
    built = new BuiltInputs(epoch);
    sharedChecksums = new long[job.allShared().size()];
    nothing = RoundResults.empty(job);
    last = nothing;
  }

  /** Runs the program to its end, on the calling task, and returns its output. */
  Products run() {
    thread = Thread.currentThread();
    try {
      job.program().run(this);
    } finally {
      thread = null;
    }
    checkSound();
    if (history.isReplaying()) {
      throw diverged("ended");
    }
    if (!warnings.isEmpty()) {
      epoch.leader.tell(new DriverMessage.Warning(String.join("; ", warnings)));
    }
    return products;
  }

  @Override
  public <A> void round(Kernel<A> kernel, A argument) {
    step(kernel.name(), kernel.index(), kernel.argument().encode(argument), true);
  }

  @Override
  public <A> long repeat(Kernel<A> kernel, A argument, LongAggregate active, long maxRounds) {
    checkThread();
    if (maxRounds < 1) {
      throw new IllegalArgumentException("repeat needs at least 1 round, not " + maxRounds);
    }
    byte[] encoded = kernel.argument().encode(argument);
    long before = round;
    try {
      SmallValues.check("the argument of", kernel.name(), encoded.length);
      repeat(
          kernel,
          encoded,
          active,
          new RoundCommand.Repeat(
              active.index(), round + Math.min(maxRounds, Long.MAX_VALUE - round)));
    } catch (IOException | RuntimeException | Error e) {
      throw fail(e);
    }
    return round - before;
  }

  /**
   * Where a series ends depends on the clock, so the history has one entry for all rounds so far.
   */
  private void repeat(
      Kernel<?> kernel, byte[] argument, LongAggregate active, RoundCommand.Repeat repeat)
      throws IOException {
    int before = history.size();
    long first = round + 1;
    long fingerprint =
        Partitioner.mix(Partitioner.mix(fingerprint(kernel.index(), argument)) + repeat.lastRound())
            + active.index();
    if (history.isReplaying()) {
      if (!(history.replay() instanceof Ran ran) || ran.fingerprint() != fingerprint) {
        throw diverged(
            "repeated " + kernel.name() + " in another way, or in place of something else,");
      }
      round = first + ran.repeats();
      observe(ran);
    }
    while (round < first || (round < repeat.lastRound() && get(active) > 0)) {
      round++;
      built.beforeRound();
      RoundReport report =
          epoch.runRound(
              command(kernel.index(), argument, true, Optional.of(untilCheckpoint(repeat))),
              expectedRounds);
      unsent.clear();
      round += report.earlier().size();
      Ran ran = new Ran(fingerprint, report.outcome(), "", Map.of(), round - first);
      history.truncate(before);
      history.add(ran);
      observe(ran);
      epoch.reached(round, true, history.takeDelta());
    }
  }

  /** A series must end where {@code --checkpoint-every} asks for a checkpoint. */
  private RoundCommand.Repeat untilCheckpoint(RoundCommand.Repeat repeat) {
    int every = epoch.plan.spec().checkpointEvery();
    return every == JobSpec.NEVER || every == JobSpec.AUTOMATIC
        ? repeat
        : new RoundCommand.Repeat(
            repeat.aggregate(), Math.min(repeat.lastRound(), Math.ceilDiv(round, every) * every));
  }

  @Override
  public <A> void pass(Kernel<A> kernel, A argument) {
    step(kernel.name(), kernel.index(), kernel.argument().encode(argument), false);
  }

  @Override
  public void build(Input<?> input, Kernel<Codec.Nothing> pass) {
    step(pass.name(), pass.index(), new byte[0], false, Optional.of(input));
  }

  @Override
  public void serve() {
    if (job.allServices().isEmpty()) {
      throw new IllegalStateException("serve() would wait for ever: the job declares no service");
    }
    step("serve", RoundCommand.SERVE, new byte[0], true);
  }

  @Override
  public <S> S loop(Codec<S> declared, S initial, Predicate<S> condition, UnaryOperator<S> step) {
    checkThread();
    int before = history.size();
    Optional<Looped> replayed =
        history.isReplaying() ? Optional.of(skipFinishedSteps()) : Optional.empty();
    Optional<Schema> saved = replayed.flatMap(Looped::schema);
    Codec<S> codec = saved.map(each -> codecOfState(declared, each)).orElse(declared);
    Schema own = Schema.of(declared);
    Schema schema = saved.map(own::inOrderOf).orElse(own);
    byte[] encoded =
        replayed.map(Looped::state).orElseGet(() -> beginStep(codec.encode(initial), schema));
    while (true) {
      // Always decoded, as after a recovery: a codec need not keep a map's order, say.
      S state = codec.decode(encoded);
      last = nothing;
      if (!condition.test(state)) {
        return state;
      }
      encoded = codec.encode(step.apply(state));
      if (history.isReplaying()) {
        throw diverged("ended a step of a loop");
      }
      history.truncate(before);
      beginStep(encoded, schema);
    }
  }

  private <S> Codec<S> codecOfState(Codec<S> declared, Schema saved) {
    try {
      return Schemas.apply("the state of its loop", saved, declared);
    } catch (Failure.Expected e) {
      throw fail(e);
    }
  }

  @Override
  public long get(LongAggregate aggregate) {
    // A round that is replayed may be older than the aggregate, if the job has a new jar.
    return (aggregate.index() < last.longs().length ? last : nothing).longs()[aggregate.index()];
  }

  @Override
  public double get(DoubleAggregate aggregate) {
    RoundReport.Outcome outcome = aggregate.index() < last.doubles().length ? last : nothing;
    return RoundResults.value(aggregate, outcome.doubles()[aggregate.index()]);
  }

  @Override
  public <T> Optional<T> get(Aggregate<T> aggregate) {
    return Optional.ofNullable(last.objects().get(aggregate.index()))
        .map(aggregate.codec()::decode);
  }

  @Override
  public <T> void set(Shared<T> handle, T value) {
    checkThread();
    byte[] encoded = handle.codec().encode(value);
    SmallValues.check("the shared value", handle.name(), encoded.length);
    share(handle.index(), encoded);
  }

  @Override
  public long count(Input<?> input, Input.Count count) {
    String name = count.name().toLowerCase(Locale.ROOT);
    Long value =
        built.count(input, name).orElse(epoch.inputs.get(input.index()).counts().get(name));
    return Objects.requireNonNull(value, "the input has no count of " + name);
  }

  @Override
  public InputTable.Loaded loadOf(Input<?> input) {
    return epoch.inputs.get(input.index());
  }

  @Override
  public int partitions() {
    return epoch.placement.partitions();
  }

  @Override
  public void write(Output output, String fileName, byte[] content) {
    checkThread();
    if (!fileName.matches("[A-Za-z0-9][A-Za-z0-9._-]*")
        || products.parts().containsKey(fileName)
        || job.allOutputs().stream().map(Output::partPrefix).anyMatch(fileName::startsWith)) {
      throw new IllegalArgumentException(
          "\"" + fileName + "\" is not a plain file name, or is a part's");
    }
    products = products.withFile(fileName, content.clone());
  }

  @Override
  public void note(String message) {
    checkThread();
    if (!history.isReplaying()) {
      epoch.leader.note(message);
    }
  }

  /** Also in a replay, since the leader may not have heard of the first time. */
  @Override
  public void warn(String message) {
    checkThread();
    if (warnings.size() < MAX_WARNINGS) {
      warnings.add(LeaderProxy.shortened(message));
    }
  }

  @Override
  public void expectRounds(long expected) {
    checkThread();
    expectedRounds = expected;
  }

  /** Calls from several threads would race, and a replay could not repeat their order. */
  private void checkThread() {
    if (!Thread.currentThread().equals(thread)) {
      throw illegalCall.record(
          "the program used its controller from the thread \"%s\"; only the program's own thread may, until the program returns"
              .formatted(Thread.currentThread().getName()));
    }
    checkSound();
  }

  private void checkSound() {
    if (failed) {
      throw new Aborted();
    }
    illegalCall.check();
  }

  /**
   * Ends the epoch, and returns what unwinds the program. A program that caught the cause would go
   * on from tables that are wrong, or that its history does not lead to.
   */
  private Aborted fail(Throwable cause) {
    failed = true;
    epoch.leader.scope.fail(cause);
    return new Aborted();
  }

  private void step(String name, int kernel, byte[] argument, boolean numbered) {
    step(name, kernel, argument, numbered, Optional.empty());
  }

  /** Runs a round or a pass, unless the history already says what came of it. */
  private void step(
      String name, int kernel, byte[] argument, boolean numbered, Optional<Input<?>> toBuild) {
    checkThread();
    try {
      runOrReplay(name, kernel, argument, numbered, toBuild);
    } catch (IOException | RuntimeException | Error e) {
      throw fail(e);
    }
  }

  private void runOrReplay(
      String name, int kernel, byte[] argument, boolean numbered, Optional<Input<?>> toBuild)
      throws IOException {
    SmallValues.check("the argument of", name, argument.length);
    round += numbered ? 1 : 0;
    long fingerprint = fingerprint(kernel, argument);
    if (!history.isReplaying()) {
      built.beforeRound();
      RoundCommand command = command(kernel, argument, numbered, Optional.empty());
      RoundReport.Outcome outcome = epoch.runRound(command, expectedRounds).outcome();
      unsent.clear();
      Ran ran =
          new Ran(
              fingerprint,
              outcome,
              outcome.parts().length == 0 ? "" : command.partSuffix(),
              toBuild.isEmpty() ? Map.of() : built.build(toBuild.get()),
              0);
      history.add(ran);
      observe(ran);
      epoch.reached(round, numbered, history.takeDelta());
    } else if (history.replay() instanceof Ran ran && ran.fingerprint() == fingerprint) {
      observe(ran);
    } else {
      throw diverged("ran " + name + " with another argument, or in place of something else,");
    }
  }

  private long fingerprint(int kernel, byte[] argument) {
    long fingerprint = Partitioner.mix(Partitioner.mix(round) + kernel) + checksum(argument);
    for (long checksum : sharedChecksums) {
      fingerprint = Partitioner.mix(fingerprint) + checksum;
    }
    return fingerprint;
  }

  private RoundCommand command(
      int kernel, byte[] argument, boolean numbered, Optional<RoundCommand.Repeat> repeat) {
    String prefix = epoch.output.map(OutputDirectory::staging).orElse("") + "/" + PART;
    // No other round or attempt has this suffix.
    String suffix = "-" + Long.toHexString(epoch.number) + "-" + ++commands;
    return new RoundCommand(
        round,
        numbered,
        kernel,
        argument,
        unsent,
        prefix,
        suffix,
        products.writingRounds(),
        repeat);
  }

  private void observe(Ran ran) {
    last = ran.outcome();
    built.replayed(ran.built());
    if (last.parts().length > 0) {
      products = products.withRound(partsOf(ran));
    }
  }

  /** The final and staged names of what a round wrote. Only the first to write has plain names. */
  private Map<String, String> partsOf(Ran ran) {
    int earlier = products.writingRounds();
    Map<String, String> parts = new TreeMap<>();
    for (int number : ran.outcome().parts()) {
      Output output = job.allOutputs().get(number / partitions());
      String part = output.partPrefix() + RoundCommand.digitsOf(number % partitions());
      String name = (earlier == 0 ? part : part + "-" + earlier) + job.partExtension();
      if (output.isFile()) {
        name = output.name();
        if (parts.containsKey(name)
            || products.parts().containsKey(name)
            || products.files().containsKey(name)) {
          throw new Failure.Expected(
              "the file " + name + " was written by more than one partition or round");
        }
      }
      parts.put(name, stagedName(number, ran.outcome(), ran.partSuffix()));
    }
    return parts;
  }

  static String stagedName(int part, RoundReport.Outcome outcome, String roundSuffix) {
    return PART + RoundCommand.digitsOf(part) + outcome.keptParts().getOrDefault(part, roundSuffix);
  }

  /** Records the start of a loop's step, and returns its encoded state. */
  private byte[] beginStep(byte[] state, Schema schema) {
    history.add(
        new Looped(
            state, Optional.of(schema), round, new TreeMap<>(shared), products, built.latest()));
    return state;
  }

  /** Takes up the recorded start of a loop's latest step, and returns its encoded state. */
  private Looped skipFinishedSteps() {
    if (!(history.replay() instanceof Looped looped)) {
      throw diverged("began a loop");
    }
    round = looped.round();
    products = looped.products();
    built.replayed(looped.built());
    looped.shared().forEach(this::share);
    return looped;
  }

  private void share(int index, byte[] value) {
    shared.put(index, value);
    unsent.put(index, value);
    sharedChecksums[index] = checksum(value);
  }

  private static long checksum(byte[] bytes) {
    return (long) bytes.length << 32 | Integer.toUnsignedLong(Bytes.checksum(bytes, bytes.length));
  }

  private Aborted diverged(String did) {
    return fail(
        new IllegalStateException(
            "the program is not deterministic: replayed after a fault, it "
                + did
                + " at round "
                + round
                + ", unlike the first time. Decide only from options and from what the controller returns."
                + " If an upgrade has changed the program, cancel the job and run it again"));
  }
}
