package tessera.core.job;

import java.util.Collections;
import java.util.List;
import java.util.Optional;
import tessera.api.Aggregate;
import tessera.api.DoubleAggregate;
import tessera.api.DoubleTable;
import tessera.api.Input;
import tessera.api.Job;
import tessera.api.Kernel;
import tessera.api.Keys;
import tessera.api.LongAggregate;
import tessera.api.LongTable;
import tessera.api.Output;
import tessera.api.Program;
import tessera.api.Service;
import tessera.api.Shared;
import tessera.api.Table;
import tessera.api.VectorTable;
import tessera.core.spi.JobLoader;
import tessera.protocol.JobSpec;

/** What a job declared. A handle's index is its place in the list of its kind. */
public final class Declarations {
  /** The name that the output's lines are published under, and an aggregate that counts them. */
  public record Published(String name, LongAggregate rows) {}

  private final Declarer declared;
  private final Program program;

  /** Runs the job's declarations, and refuses options that it does not take. */
  public Declarations(Job job, Arguments arguments) {
    declared = new Declarer(arguments);
    program = job.declare(declared, arguments);
    declared.close();
    arguments.refuseUnused();
  }

  /** Loads a submitted job and runs its declarations. May block. */
  public static Declarations of(JobSpec spec, JobLoader loader) {
    return new Declarations(
        loader.load(spec.code(), spec.jar()), new Arguments(spec.arguments(), spec.directory()));
  }

  public Optional<Published> published() {
    return declared.published;
  }

  public Program program() {
    return program;
  }

  public Output.Compression outputCompression() {
    return declared.declaredOutput().map(Output::compression).orElse(Output.Compression.NONE);
  }

  public Output.Format outputFormat() {
    return declared.declaredOutput().map(Output::format).orElse(Output.Format.TEXT);
  }

  public List<Table> allTables() {
    return declared.tables;
  }

  /** About what the tables that are dense over an input take on a worker, for each of its keys. */
  public long denseBytesPerKey(Input<?> input) {
    Keys keys = new Keys.Dense(input);
    long elements = 0;
    for (Table table : allTables()) {
      elements +=
          switch (table) {
            case LongTable longs when longs.keys().equals(keys) -> 1;
            case DoubleTable doubles when doubles.keys().equals(keys) -> 1;
            case VectorTable vectors when vectors.keys().equals(keys) -> vectors.length();
            default -> 0;
          };
    }
    // Two versions, and a packed copy while a checkpoint is written.
    return elements * (2 * Long.BYTES + 5);
  }

  public List<Input<?>> allInputs() {
    return declared.inputs;
  }

  public List<LongAggregate> allLongAggregates() {
    return declared.longAggregates;
  }

  public List<DoubleAggregate> allDoubleAggregates() {
    return declared.doubleAggregates;
  }

  public List<Aggregate<?>> allAggregates() {
    return declared.aggregates;
  }

  public List<Shared<?>> allShared() {
    return declared.shared;
  }

  public List<Kernel<?>> allKernels() {
    return declared.kernels;
  }

  public List<Service<?, ?>> allServices() {
    return declared.services;
  }

  /** The main output and then the named ones, or none. */
  public List<Output> allOutputs() {
    return Collections.unmodifiableList(declared.outputs);
  }

  public Optional<Output> declaredOutput() {
    return declared.declaredOutput();
  }
}
