package tessera.core.driver;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import tessera.api.BadInputException;
import tessera.api.Column;
import tessera.api.Input;
import tessera.api.Kept;
import tessera.api.Output;
import tessera.api.Partitioner;
import tessera.api.PublishedInput;
import tessera.core.health.Patience;
import tessera.core.job.Arguments;
import tessera.core.job.Declarations;
import tessera.core.job.Schemas;
import tessera.core.kernel.InputProvider;
import tessera.core.kernel.kept.Keeper;
import tessera.core.listing.InputVolumes;
import tessera.core.metadata.JobMetadata;
import tessera.core.metadata.Writes;
import tessera.core.output.Claims;
import tessera.core.output.OutputDirectory;
import tessera.core.output.OutputFiles;
import tessera.core.output.Publication;
import tessera.core.spi.Environment;
import tessera.core.spi.FileStore;
import tessera.core.spi.JobLoader;
import tessera.core.step.KeptInput;
import tessera.core.store.DatasetDirectory;
import tessera.core.store.StoreLayout;
import tessera.core.task.Ticks;
import tessera.internal.volume.Mounts;
import tessera.protocol.Failure;
import tessera.protocol.Fault;
import tessera.protocol.JobSpec;
import tessera.protocol.KeptInfo;
import tessera.protocol.Volumes;

/** The checks that a job passes before it is recorded. They run on a task of its driver. */
public record Admission(Environment environment) {
  private static final long MIN_MEMORY_BYTES = 32 << 20;
  private static final int ATTEMPTS = 3;
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
  private static final Duration OUTAGE =
      Ticks.LENGTH.multipliedBy(Patience.OF_NEW_JOB.outageTicks());

  /**
   * Checks a job and makes its directories. Throws {@link BadInputException} if the job is at
   * fault, and {@link Failure.Expected} if a store keeps failing.
   */
  DriverMessage.Admitted admit(DriverMessage.Admit request, LeaderProxy leader) {
    Claims.Known known =
        new Claims.Known(
            request.claims().running(),
            new ArrayList<>(request.claims().stopped()),
            request.claims().committing());
    Claims claims = new Claims(environment.files(), known, leader.scope::sleep);
    long startNanos = environment.scheduler().nowNanos();
    for (int attempt = 1; ; attempt++) {
      try {
        return request.resumed().isPresent()
            ? readmit(request, claims, leader)
            : admitNew(request, claims, leader, attempt);
      } catch (IOException | UncheckedIOException e) {
        // The command that restores a job decides by itself when to give up.
        if (isOutage(e)
            && request.restored().isEmpty()
            && environment.scheduler().nowNanos() - startNanos < OUTAGE.toNanos()) {
          leader.note("waiting for storage: " + e.getMessage());
        } else if (isWrongLocation(e) || attempt >= ATTEMPTS) {
          throw unusable("input, output or checkpoints", e);
        }
        leader.scope.sleep(RETRY_DELAY);
      }
    }
  }

  private DriverMessage.Admitted admitNew(
      DriverMessage.Admit request, Claims claims, LeaderProxy leader, int attempt)
      throws IOException {
    Arguments arguments = argumentsOf(request);
    Declarations given = declare(request.spec(), arguments);
    List<String> inputs =
        given.allInputs().stream().flatMap(in -> in.locations().stream()).toList();
    JobSpec located =
        request
            .spec()
            .withVolumes(request.spec().volumes().expectedOf(environment.files().mounts(), inputs));
    JobSpec spec;
    try {
      checkFiles(located, given, arguments, request, leader);
      spec = withInferred(located, arguments, request);
    } catch (BadInputException | NoSuchFileException e) {
      if (!request.input().saved()) {
        InputVolumes.requireStillMounted(located.volumes(), inputs, environment.files());
      }
      throw e;
    }
    Declarations job =
        spec.inferred().equals(located.inferred())
            ? given
            : Declarations.of(spec, environment.jobs());
    Schemas schemas =
        request
            .restored()
            .map(backup -> RestoreCheck.fit(job, backup, () -> runFormerJar(request, leader)))
            .orElseGet(() -> Schemas.of(job));
    String location = job.declaredOutput().map(Output::location).orElse("");
    JobLoader.Needs needs = environment.jobs().needs(spec.code(), spec.jar());
    boolean serves = !job.allServices().isEmpty();
    if (request.isDryRun()) {
      for (Output output : job.declaredOutput().stream().toList()) {
        awaitVolume(mounts -> spec.volumes().requireMounted(location, mounts), leader);
        claims.checkUsable(location, output.overwrite());
        var _ = checkTables(job, request);
      }
      return new DriverMessage.Admitted(
          new JobMetadata.Submitted(spec, location, 0, serves, needs), writesOf(job));
    }
    long claim = 0;
    String replaced = "";
    if (!location.isEmpty()) {
      awaitVolume(mounts -> spec.volumes().requireMounted(location, mounts), leader);
      List<String> namesakes = checkTables(job, request);
      long seed = Partitioner.mix(spec.submission()) + Partitioner.mix(request.stamp());
      boolean overwrite = job.declaredOutput().orElseThrow().overwrite();
      Consumer<String> announce =
          staging -> {
            leader.ask(new DriverMessage.Claiming(staging));
            // A later attempt need not wait for this one's lease.
            claims
                .known()
                .stopped()
                .add(OutputDirectory.ofStaging(environment.files(), staging).claim());
          };
      claim =
          claims.acquire(location, overwrite, spec.name(), seed + ((attempt - 1L) << 32), announce);
      // Under the claim, so that no other job can commit after this.
      replaced = overwrite ? OutputFiles.identify(environment.files(), location) : "";
      if (!replaced.isEmpty() && !request.input().saved()) {
        OverwriteCheck.refuseAliasedInput(
            job, namesakes, new OutputDirectory(environment.files(), location, claim));
      }
    }
    if (!replaced.isEmpty()
        && !replaced.equals(
            request.restored().map(DriverMessage.Restoring::replacedOutput).orElse(replaced))) {
      throw new BadInputException(
          "%s holds an output that may be later than the backup, and the job would replace it; move it away first"
              .formatted(location));
    }
    refuseLaterOutput(request, location, replaced);
    Volumes seen = volumesOf(spec, job);
    for (String written : List.of(location, spec.store())) {
      if (written.startsWith("/")) {
        spec.volumes().requireMounted(written, environment.files().mounts());
      }
    }
    if (!request.input().saved()) {
      InputVolumes.requireStillMounted(spec.volumes(), inputs, environment.files());
    }
    return new DriverMessage.Admitted(
        new JobMetadata.Submitted(spec.withVolumes(seen), location, claim, serves, needs),
        Optional.of(
            new JobMetadata.Context(
                arguments.hasRelativePaths(), replaced, /* listsInput= */ true)),
        fixedTables(job),
        KeptInput.Need.of(job.allInputs()),
        writesOf(job),
        schemas);
  }

  private List<String> checkTables(Declarations job, DriverMessage.Admit request)
      throws IOException {
    return request.input().saved()
        ? List.of()
        : OverwriteCheck.checkTables(job, environment.files());
  }

  private Declarations runFormerJar(DriverMessage.Admit request, LeaderProxy leader) {
    byte[] jar = request.restored().flatMap(DriverMessage.Restoring::formerJar).orElseThrow();
    leader.ask(new DriverMessage.MayRunFormerJar());
    return Declarations.of(
        environment.jobs().load(request.spec().code(), jar), argumentsOf(request));
  }

  private static List<DriverMessage.FixedTable> fixedTables(Declarations job) {
    List<DriverMessage.FixedTable> tables = new ArrayList<>();
    for (Input<?> input : job.allInputs()) {
      if (input instanceof PublishedInput read && read.mode() != PublishedInput.Mode.LATEST) {
        boolean optional = read.mode() == PublishedInput.Mode.OPTIONAL;
        tables.add(new DriverMessage.FixedTable(read.table(), optional));
      }
    }
    return tables;
  }

  private static Writes writesOf(Declarations job) {
    Kept kept = job.keeping().map(keeping -> keeping.input().kept()).orElse(Kept.NONE);
    List<String> pieces = kept.target().isPresent() ? List.of(KeptInfo.BASE) : kept.into();
    if (kept.into().size() == 1 && job.allOutputs().getFirst().columns().size() > 2) {
      List<Column> declared = job.allOutputs().getFirst().columns();
      pieces = Keeper.namesOfFields(kept.into().getFirst(), declared, declared.size() - 1);
    }
    return new Writes(
        job.published().map(Declarations.Published::name),
        kept.target().or(kept::source).orElse(""),
        pieces);
  }

  private static Arguments argumentsOf(DriverMessage.Admit request) {
    JobSpec spec = request.spec();
    return new Arguments(spec.allArguments(), spec.directory(), request.input().argumentRules());
  }

  /** Checks that a failed job can go on with the files that it has staged, or has published. */
  private DriverMessage.Admitted readmit(
      DriverMessage.Admit request, Claims claims, LeaderProxy leader) throws IOException {
    DriverMessage.Resumed resumed = request.resumed().orElseThrow();
    JobMetadata.Submitted job = resumed.job();
    Optional<Publication> publication = resumed.publication();
    OutputDirectory output = new OutputDirectory(environment.files(), job.output(), job.staging());
    JobSpec spec = job.spec();
    if (publication.isEmpty()) {
      Arguments arguments = argumentsOf(request);
      checkFiles(spec, declare(spec, arguments), arguments, request, leader);
      spec = withInferred(spec, arguments, request);
    }
    awaitVolume(_ -> output.requireMounted(job.spec().volumes()), leader);
    if (publication.isPresent() ? output.isPending(publication.get()) : output.isClaimed()) {
      claims.reacquire(job.output());
      if (publication.isEmpty() && !output.holdsOnlyOldFiles()) {
        refuseLaterOutput(
            request, job.output(), OutputFiles.identify(environment.files(), job.output()));
      }
    } else {
      requirePublished(job);
    }
    if (spec.inferred().equals(job.spec().inferred())) {
      return new DriverMessage.Admitted(job, Writes.NONE);
    }
    Declarations now = Declarations.of(spec, environment.jobs());
    JobSpec changed = spec;
    return new DriverMessage.Admitted(
        job.mapSpec(_ -> changed),
        Optional.empty(),
        List.of(),
        List.of(),
        writesOf(now),
        Schemas.of(now));
  }

  /** A job that has saved nothing reads its files anew, and they may have been made again. */
  private JobSpec withInferred(JobSpec spec, Arguments arguments, DriverMessage.Admit request) {
    return request.hasSaved()
        ? spec
        : arguments.infer(spec, InputProvider.reader(environment.files()));
  }

  private static void refuseLaterOutput(
      DriverMessage.Admit request, String location, String present) {
    String atFirst = request.context().map(JobMetadata.Context::replacedOutput).orElse(present);
    if (!present.isEmpty() && !present.equals(atFirst)) {
      throw new Failure.Expected(
          "%s holds an output that may have been written after %s was submitted; move it away and resume the job, or run the job anew"
              .formatted(location, request.spec().name()));
    }
  }

  /** Checks that the job's output is there, and has not been replaced. Runs none of its code. */
  public void requirePublished(JobMetadata.Submitted job) {
    try {
      Optional<String> problem =
          new OutputDirectory(environment.files(), job.output(), job.staging()).whyNotPublished();
      if (problem.isPresent()) {
        job.spec().volumes().requireMounted(job.output(), environment.files().mounts());
        throw new Failure.Expected(problem.get());
      }
    } catch (IOException | UncheckedIOException e) {
      throw unusable("output", e);
    }
  }

  private static RuntimeException unusable(String what, Exception cause) {
    String message = "cannot use the job's " + what + ": " + cause;
    return isWrongLocation(cause)
        ? new BadInputException(message)
        : new Fault.Outage().tag(new Failure.Expected(message));
  }

  /** A local file system answers at once, if only that it is full or read-only. */
  private static boolean isOutage(Exception thrown) {
    Throwable cause = thrown instanceof UncheckedIOException ? thrown.getCause() : thrown;
    return Fault.of(thrown) instanceof Fault.Outage && !(cause instanceof FileSystemException);
  }

  /** Whether the store has answered that a location cannot be used, and has not merely failed. */
  public static boolean isWrongLocation(Exception thrown) {
    return thrown instanceof FileAlreadyExistsException
        || Fault.of(thrown) instanceof Fault.Refused;
  }

  private Declarations declare(JobSpec spec, Arguments arguments) {
    JobSpec.requireValidName(spec.name());
    if (spec.partitions() < 0
        || spec.partitions() > 1 << 16
        || spec.checkpointEvery() < JobSpec.AUTOMATIC) {
      throw new BadInputException(
          "--partitions takes 1 to 65536, and --checkpoint-every 0 or more");
    }
    if (spec.memoryBytes() != JobSpec.DEFAULT_MEMORY && spec.memoryBytes() < MIN_MEMORY_BYTES) {
      throw new BadInputException("--memory takes at least " + (MIN_MEMORY_BYTES >> 20) + "m");
    }
    return Declarations.of(spec, environment.jobs(), arguments);
  }

  private void checkFiles(
      JobSpec spec,
      Declarations job,
      Arguments arguments,
      DriverMessage.Admit request,
      LeaderProxy leader)
      throws IOException {
    FileStore files = environment.files();
    for (Input<?> input : request.input().saved() ? List.<Input<?>>of() : job.allInputs()) {
      if (!request.hasRun()) {
        arguments.refuseIfSlashMatters(input.locations(), files);
      }
      for (String location : input.locations()) {
        if (location.startsWith("/")) {
          awaitVolume(
              mounts -> InputVolumes.requireMounted(spec.volumes(), location, mounts), leader);
        }
        OverwriteCheck.checkInput(input, location, job.declaredOutput(), files);
      }
    }
    Optional<DatasetDirectory> checkpoints = DatasetDirectory.shared(files, spec);
    if (checkpoints.isPresent()) {
      prepareCheckpoints(
          checkpoints.get(), spec.volumes(), request, !job.allServices().isEmpty(), leader);
    }
    for (StoreLayout store : StoreLayout.of(spec).stream().toList()) {
      awaitVolume(mounts -> spec.volumes().requireMounted(store.jobDirectory(), mounts), leader);
      for (Output output : job.declaredOutput().stream().toList()) {
        if (files.liesIn(store.jobDirectory(), output.location())) {
          throw new BadInputException("--store lies within --output; choose another place for it");
        }
      }
      try {
        store.make(files, job.published().isPresent() || job.keeping().isPresent());
      } catch (FileSystemException e) {
        // A full store is waited for as one that is away, since running jobs will free some of it.
        throw isWrongLocation(e) ? e : new IOException(e.getMessage(), e);
      }
    }
  }

  private void prepareCheckpoints(
      DatasetDirectory directory,
      Volumes volumes,
      DriverMessage.Admit request,
      boolean serves,
      LeaderProxy leader)
      throws IOException {
    FileStore files = directory.files();
    String location = directory.location();
    boolean restored = request.restored().isPresent();
    String unseen =
        "cannot see the job's checkpoints at %s; mount them there, or put them back"
            .formatted(location);
    try {
      awaitVolume(
          mounts -> {
            volumes.requireMounted(location, mounts);
            if (restored && directory.mayLackItsMount()) {
              throw new Volumes.MissingException(unseen);
            }
          },
          leader);
    } catch (Failure.Expected e) {
      // Saved state that has been moved to another file system must not be out of reach for good.
      if (restored || !request.hasSaved() || directory.mayLackItsMount()) {
        throw e;
      }
    }
    if (!request.hasRun() && !files.list(location).stream().allMatch(DatasetDirectory::isJar)) {
      throw new BadInputException(
          location + " is not empty; choose another name, submission or --checkpoints");
    }
    if (request.hasSaved() && serves && directory.mayLackItsMount()) {
      throw new Failure.Expected(unseen);
    }
    files.makeDirectory(location);
    files.tryMakePrivate(location);
  }

  /** What is recorded: the client's mounts within the input, and this machine's on the way. */
  private Volumes volumesOf(JobSpec spec, Declarations job) throws IOException {
    List<String> locations = new ArrayList<>(List.of(spec.checkpoints(), spec.store()));
    job.declaredOutput().map(Output::location).ifPresent(locations::add);
    Volumes within = Volumes.NONE;
    for (Input<?> input : job.allInputs()) {
      for (String location : input.locations()) {
        locations.add(location);
        within = within.with(InputVolumes.within(spec.volumes(), location));
      }
    }
    return within.with(Volumes.above(locations, environment.files().mounts()));
  }

  private interface VolumeCheck {
    void run(Mounts mounts) throws IOException;
  }

  /** Waits while a check finds that this machine lacks a file system, but only so long. */
  private void awaitVolume(VolumeCheck check, LeaderProxy leader) throws IOException {
    for (long tick = 0; ; tick += Ticks.PER_SECOND) {
      try {
        check.run(environment.files().mounts());
        if (tick > 0) {
          leader.note("");
        }
        return;
      } catch (Volumes.MissingException e) {
        String why = String.valueOf(e.getMessage());
        if (tick >= Patience.OF_NEW_JOB.outageTicks()) {
          throw new Failure.Expected(why);
        }
        leader.note("waiting for storage: " + why);
        leader.scope.sleep(RETRY_DELAY);
      }
    }
  }
}
