package tessera.core.coordinator;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.core.coordinator.job.JobRun;
import tessera.core.coordinator.job.Jobs;
import tessera.core.jar.JarDirectory;
import tessera.core.metadata.Term;
import tessera.core.spi.Environment;
import tessera.core.spi.FileStore;
import tessera.core.store.DatasetDirectory;
import tessera.core.task.Scope;
import tessera.core.task.TickClock;
import tessera.core.task.Ticks;
import tessera.protocol.JobSpec;

/**
 * Saves a job's jar in its {@code --checkpoints} again if the copy there is gone or damaged, for as
 * long as the job may run. Runs on the event loop.
 */
final class CheckpointJars {
  private static final Logger LOG = LoggerFactory.getLogger(CheckpointJars.class);
  private static final int LISTING_TICKS = 10 * Ticks.PER_SECOND;

  /** Reading a store may cost money, so a copy rests for about a minute for each megabyte. */
  private static final int BYTES_PER_LISTING = 1_000_000 / 6;

  private final FileStore files;
  private final JarDirectory jars;
  private final TickClock clock;
  private final Term term;
  private final Jobs jobs;
  private final Scope scope;
  private final Map<JobRun, Copy> copies = new HashMap<>();

  CheckpointJars(
      Environment environment, String stateDirectory, TickClock clock, Term term, Jobs jobs) {
    files = environment.files();
    jars = new JarDirectory(files, stateDirectory);
    this.clock = clock;
    this.term = term;
    this.jobs = jobs;
    scope =
        new Scope(
            environment.scheduler(),
            failure -> LOG.warn("cannot keep a jar in --checkpoints: {}", failure.message()));
  }

  void tick() {
    if (clock.now() % LISTING_TICKS != 0) {
      return;
    }
    copies.keySet().removeIf(job -> !isKept(job));
    for (JobRun job : jobs.all()) {
      JobSpec spec = job.metadata().spec();
      Optional<DatasetDirectory> directory = DatasetDirectory.shared(files, spec);
      if (isKept(job) && directory.isPresent() && spec.jarDigest().isPresent()) {
        copies.computeIfAbsent(job, _ -> new Copy(job, directory.get())).check();
      }
    }
  }

  /** Whether the job's copy has been found to be gone or damaged, and has not been saved again. */
  boolean isLost(JobRun job) {
    Copy copy = copies.get(job);
    return copy != null && copy.lost;
  }

  void close() {
    scope.abort();
  }

  private boolean isKept(JobRun job) {
    return job.mayRunAgain()
        && !job.isStopping()
        && jobs.named(job.name()).equals(Optional.of(job));
  }

  private final class Copy {
    private final JobRun job;
    private final JobSpec spec;
    private final String digest;
    private final DatasetDirectory directory;
    private boolean checking;
    private boolean lost;

    /** The file that was last read whole, and for how many listings it is believed. Of the task. */
    private Optional<FileStore.Entry> intact = Optional.empty();

    private long restingListings;

    Copy(JobRun job, DatasetDirectory directory) {
      this.job = job;
      this.directory = directory;
      spec = job.metadata().spec();
      digest = spec.jarDigest().orElseThrow();
    }

    void check() {
      if (!checking) {
        checking = true;
        scope.start("check-jar", this::look, () -> checking = false);
      }
    }

    /** On a task. */
    private void look() throws IOException {
      List<FileStore.Entry> found = directory.jars();
      if (--restingListings > 0 && intact.filter(found::contains).isPresent()) {
        return;
      }
      intact = found.stream().filter(this::isIntact).findFirst();
      restingListings = intact.map(file -> file.bytes() / BYTES_PER_LISTING).orElse(0L);
      boolean gone = intact.isEmpty() && !directory.mayLackItsMount();
      setLost(gone);
      if (gone) {
        replace(found);
      }
    }

    /** On a task. */
    private void setLost(boolean now) {
      scope.<Boolean>call(
          done -> {
            lost = now;
            done.complete(true);
          });
    }

    private boolean isIntact(FileStore.Entry file) {
      try {
        return jars.readCopy(file, digest).isPresent();
      } catch (IOException | UncheckedIOException e) {
        LOG.warn("cannot read {}: {}", file.location(), e.toString());
        return false;
      }
    }

    /**
     * On a task. It deletes only files that were listed before it began to write, so two leaders
     * never delete each other's.
     */
    private void replace(List<FileStore.Entry> bad) throws IOException {
      long stamp = scope.<Long>call(next -> next.complete(term.nextStamp()));
      String location = directory.locationOfJar(digest, stamp);
      boolean kept = false;
      try {
        jars.copyToCheckpoints(spec, stamp);
        // An object store takes the file even if the job's directory has just been removed.
        kept = scope.<Boolean>call(answer -> answer.complete(isKept(job)));
      } catch (IOException | UncheckedIOException e) {
        LOG.warn("cannot write {}: {}", location, e.toString());
      }
      if (!kept) {
        files.delete(location);
        return;
      }
      setLost(false);
      LOG.warn("{} had lost the job's jar, which has been saved again", directory.location());
      for (FileStore.Entry file : bad) {
        if (!file.location().equals(location)) {
          files.delete(file.location());
        }
      }
    }
  }
}
