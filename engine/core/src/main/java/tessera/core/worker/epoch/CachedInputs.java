package tessera.core.worker.epoch;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import tessera.api.BadInputException;
import tessera.api.Output;
import tessera.core.input.LocalFiles;
import tessera.core.job.Declarations;
import tessera.core.kernel.KernelInput;
import tessera.core.kernel.output.WrittenParts;
import tessera.core.metadata.Term;
import tessera.core.output.OutputDirectory;
import tessera.core.saved.InputSaving;
import tessera.core.saved.WorkerParts;
import tessera.core.spi.Environment;
import tessera.core.spi.FileStore;
import tessera.core.stage.Stage;
import tessera.core.store.DatasetDirectory;
import tessera.core.table.KeptTables;
import tessera.protocol.EpochPlan;
import tessera.protocol.Fault;
import tessera.protocol.JobSpec;

/**
 * What a worker keeps of a job from one epoch to the next: its code, the parts that it has written,
 * the input that it has loaded, and its tables. One epoch at a time has it; the next waits until
 * the last one's tasks have ended.
 */
public record CachedInputs(
    Declarations job,
    long loadEpoch,
    List<KernelInput> inputs,
    LocalFiles localFiles,
    WorkerParts parts,
    WrittenParts written,
    KeptTables tables) {
  /** Keeps what the plan can use of what an earlier epoch cached. On a task. */
  static CachedInputs carriedInto(
      EpochPlan plan, long epoch, Optional<CachedInputs> earlier, Environment environment)
      throws IOException {
    if (earlier.isPresent() && earlier.get().canBeKeptFor(plan)) {
      return earlier.get();
    } else if (earlier.isPresent()
        && plan.loadEpoch() == epoch
        && !earlier.get().parts.savesAny()
        && earlier.get().localFiles.failure().isEmpty()) {
      // No load is recorded yet, and this one goes on from whatever earlier ones left.
      CachedInputs kept = earlier.get();
      kept.tables.clear();
      return new CachedInputs(
          kept.job,
          epoch,
          kept.inputs,
          kept.localFiles,
          kept.parts,
          kept.written,
          tablesOf(kept.job, plan.spec(), kept.localFiles));
    }
    Declarations job =
        earlier.isPresent() ? earlier.get().job : Declarations.of(plan, environment.jobs());
    checkSameDirectories(job, plan, environment);
    job.allOutputs().forEach(output -> environment.output().prepare(output.format()));
    job.declaredOutput()
        .ifPresent(output -> environment.files().loadLibrariesFor(output.location()));
    LocalFiles localFiles = new LocalFiles(environment);
    InputSaving saving = new InputSaving(job, plan, environment);
    List<KernelInput> inputs =
        new CopyOnWriteArrayList<>(saving.tables(environment.files(), localFiles));
    earlier.ifPresent(CachedInputs::release);
    return new CachedInputs(
        job,
        plan.loadEpoch(),
        inputs,
        localFiles,
        new WorkerParts(saving, localFiles),
        new WrittenParts(),
        tablesOf(job, plan.spec(), localFiles));
  }

  /** A round of serving changes little, and clients wait for a restore. */
  private static KeptTables tablesOf(Declarations job, JobSpec spec, LocalFiles files) {
    // The bundled jobs have no jar, and change with the release.
    List<Object> code = List.of(Term.FORMAT, spec.code(), spec.jarDigest(), spec.arguments());
    long hash = Stage.hash(0, code.toString().getBytes(StandardCharsets.UTF_8));
    return new KeptTables(/* undoable= */ !job.allServices().isEmpty(), Optional.of(files), hash);
  }

  boolean canBeKeptFor(EpochPlan plan) {
    return loadEpoch == plan.loadEpoch() && localFiles.failure().isEmpty();
  }

  /** Frees the inputs' memory and deletes their files, once no task can touch them. */
  public void release() {
    inputs.clear();
    tables.clear();
    parts.closeParser();
    localFiles.close();
  }

  /** The driver created these when the job was submitted, under names that nothing else has. */
  private static void checkSameDirectories(
      Declarations job, EpochPlan plan, Environment environment) throws IOException {
    List<String> made = new ArrayList<>();
    FileStore files = environment.files();
    for (Output output : job.declaredOutput().stream().toList()) {
      made.add(new OutputDirectory(files, output.location(), plan.staging()).staging());
    }
    DatasetDirectory.shared(files, plan.spec())
        .filter(shared -> shared.location().startsWith("/") && answers(shared))
        .ifPresent(shared -> made.add(shared.location()));
    for (String location : made) {
      if (location.startsWith("/") && files.describe(location).isEmpty()) {
        String parent = location.substring(0, location.lastIndexOf('/'));
        throw new Fault.UnknownStore(parent)
            .tag(
                new BadInputException(
                    "%s is not the same directory on %s as on the controller; use shared storage, hdfs:// or s3://"
                        .formatted(parent, environment.network().address())));
      }
    }
  }

  /** An outage of the checkpoints' store is left to the restore, which may do without it. */
  private static boolean answers(DatasetDirectory shared) {
    try {
      var _ = shared.files().describe(shared.location());
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
