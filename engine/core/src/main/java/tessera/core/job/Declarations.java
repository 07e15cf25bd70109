package tessera.core.job;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import tessera.api.Aggregate;
import tessera.api.BadInputException;
import tessera.api.Broadcast;
import tessera.api.DoubleAggregate;
import tessera.api.FloatRows;
import tessera.api.Input;
import tessera.api.IntRows;
import tessera.api.Job;
import tessera.api.Kernel;
import tessera.api.Keys;
import tessera.api.LongAggregate;
import tessera.api.Output;
import tessera.api.Program;
import tessera.api.Service;
import tessera.api.Shared;
import tessera.api.Table;
import tessera.core.spi.JobLoader;
import tessera.core.table.primitive.RowFormat;
import tessera.protocol.EpochPlan;
import tessera.protocol.Failure;
import tessera.protocol.JobSpec;

/**
 * What a job declared. A handle's index is its place in the list of its kind.
 *
 * @param allOutputs the main output and then the named ones, or none
 * @param heapValues the names of the broadcasts, replicas and derived values
 * @param confirmsComments whether {@code --comment '#'} is given. That also settles a doubt about a
 *     comment in those records whose files take no options
 */
public record Declarations(
    Program program,
    List<Table> allTables,
    List<Input<?>> allInputs,
    List<LongAggregate> allLongAggregates,
    List<DoubleAggregate> allDoubleAggregates,
    List<Aggregate<?>> allAggregates,
    List<Shared<?>> allShared,
    List<Broadcast<?>> allBroadcasts,
    List<Kernel<?>> allKernels,
    List<Service<?, ?>> allServices,
    List<Output> allOutputs,
    List<String> heapValues,
    Optional<Published> published,
    Optional<Keeping> keeping,
    boolean confirmsComments) {
  /** What four tables of numbers take. */
  private static final int MAX_NARROW_BYTES_PER_KEY = 128;

  /**
   * The input of which the job leaves something in the cluster, and an aggregate that counts the
   * lines that become columns, if any do.
   */
  public record Keeping(Input<?> input, Optional<LongAggregate> lines) {}

  /** The name that the output's lines are published under, and an aggregate that counts them. */
  public record Published(String name, LongAggregate rows) {}

  /** Runs the job's declarations, and refuses options that it does not take. */
  public static Declarations of(Job job, Arguments arguments) {
    return of(job, arguments, Schemas.NONE);
  }

  private static Declarations of(Job job, Arguments arguments, Schemas saved) {
    Declarations declared = new Declarer(arguments, saved).declare(job);
    arguments.refuseUnused();
    return declared;
  }

  /** Loads a submitted job and runs its declarations. May block. */
  public static Declarations of(JobSpec spec, JobLoader loader) {
    return of(spec, loader, new Arguments(spec.allArguments(), spec.directory()));
  }

  /** The same for the job of an epoch. */
  public static Declarations of(EpochPlan plan, JobLoader loader) {
    JobSpec spec = plan.spec();
    return of(
        spec,
        loader,
        new Arguments(spec.allArguments(), spec.directory(), plan.argumentRules()),
        new Schemas(plan.schemas()));
  }

  /** The same, for a caller that then asks the arguments what was read. */
  public static Declarations of(JobSpec spec, JobLoader loader, Arguments arguments) {
    return of(spec, loader, arguments, Schemas.NONE);
  }

  private static Declarations of(
      JobSpec spec, JobLoader loader, Arguments arguments, Schemas saved) {
    try {
      Declarations declared = of(loader.load(spec.code(), spec.jar()), arguments, saved);
      if (spec.priority() != 0 && arguments.lacks("--priority")) {
        throw new BadInputException(
            "--priority is an option of \"run\", and this job has one of that name too; give the job's own after \"--\", or rename it");
      }
      return declared;
    } catch (IncompatibleClassChangeError e) {
      throw new Failure.Expected(
          "the job's jar was built for another release of Tessera or of a library (%s); build it again. To keep a serving job's updates, back it up, and restore it with --jar"
              .formatted(e));
    }
  }

  /** How the names of the job's part files end. */
  public String partExtension() {
    return declaredOutput()
        .map(each -> each.format().extension() + each.compression().extension())
        .orElse("");
  }

  /** About what the tables that are dense over an input take on a worker, for each of its keys. */
  public long denseBytesPerKey(Input<?> input) {
    Keys keys = new Keys.Dense(input);
    long elements = 0;
    long sent = 0;
    long tables = 0;
    for (Table table : allTables()) {
      Optional<RowFormat<?>> format = RowFormat.of(table);
      if (table.keys().equals(keys) && format.isPresent()) {
        elements += format.get().width();
        sent += table instanceof FloatRows || table instanceof IntRows ? format.get().width() : 0;
        tables++;
      }
    }
    // Two versions, and a packed copy while a checkpoint is written. Rows have one more
    // while they are sent along edges, for which a job that sends vectors reserves room itself.
    long bytes = elements * (2 * Long.BYTES + 5) + sent * Long.BYTES;
    // Values that do not pack take 3 more, and totals that wait to be merged up to 8. The heap's
    // reserve covers that for one table only.
    bytes += Math.max(0, tables - 1) * 11;
    return bytes
        + Long.BYTES
            * allInputs.stream()
                .map(Input::kept)
                .filter(each -> each.source().equals(input.kept().source()))
                .mapToLong(each -> (long) each.columns().size() + each.into().size())
                .sum();
  }

  /** Whether it is a batch job whose whole state is a few numbers for each key of its one input. */
  public boolean hasOnlyNarrowTablesOnOneInput() {
    if (allInputs.size() != 1 || !allServices.isEmpty()) {
      return false;
    }
    Keys keys = new Keys.Dense(allInputs.getFirst());
    return allTables.stream().allMatch(table -> table.keys().equals(keys))
        && denseBytesPerKey(allInputs.getFirst()) <= MAX_NARROW_BYTES_PER_KEY;
  }

  /**
   * The aggregates that count lines which executors hold in memory until the program has returned.
   */
  public Stream<LongAggregate> heldLines() {
    return Stream.concat(
        published.map(Published::rows).stream(), keeping.flatMap(Keeping::lines).stream());
  }

  public Optional<Output> declaredOutput() {
    return allOutputs.stream().findFirst().filter(each -> !each.location().isEmpty());
  }
}
